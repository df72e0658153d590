package linkserver

import (
	"encoding/json"

	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// publishState runs on the loop. output.go explains why a router has a state before any reply that depends on it.
func (s *Server) publishState(previous, state *metadata.State) {
	hasSameLeader := previous != nil && previous.Epoch == state.Epoch && previous.Leader == state.Leader
	if hasSameLeader && state.GrantUpdateCount > 0 && previous.Version >= state.Version-state.GrantUpdateCount {
		return
	}
	s.catalog = newCatalog(&s.catalog, previous, state)
	for l := range s.open {
		l.sendState(state, l.hasChangedUser())
	}
}

func (l *link) sendState(state *metadata.State, mayHaveNewRights bool) {
	switch {
	case !l.release.Supports(state.GetClusterVersion()):
		l.connection.Abort()
	case l.isShared:
		l.sendUpdate(mayHaveNewRights)
	default:
		l.sendWholeState(state)
	}
}

// selectClusterState returns what a gateway needs of state beside the catalog. Its Losses are only the reports that are
// awaited from the link's router.
func (l *link) selectClusterState(state *metadata.State) *metadata.State {
	selected := &metadata.State{
		Version: state.Version, GrantUpdateCount: state.GrantUpdateCount, Epoch: state.Epoch, Leader: state.Leader,
		RemovedNames: state.RemovedNames, ClusterVersion: state.ClusterVersion, MembershipVersion: state.MembershipVersion,
		FormerLeaders: state.FormerLeaders,
	}
	for _, member := range state.Members {
		selected.Members = append(selected.Members, metadata.Member{
			ID: member.ID, Name: member.Name, Role: member.Role, Joining: member.Joining,
			ClientAddress: member.GetDialableClientAddress(),
		})
	}
	for _, key := range state.SigningKeys {
		selected.SigningKeys = append(selected.SigningKeys, metadata.SigningKey{ID: key.ID, ReplacementCount: key.ReplacementCount})
	}
	for _, reporter := range state.ListReporters() {
		if reporter.Router == l.router {
			selected.Losses = append(selected.Losses, metadata.Loss{Gateways: []metadata.Gateway{reporter}})
		}
	}
	return selected
}

// answerEpochQuery uses the loop, where the query follows every view that the control plane has published.
func (l *link) answerEpochQuery(body []byte) error {
	query, err := forward.DecodeEpochCheck(body)
	if err != nil {
		return err
	}
	l.runOnLoop(func() {
		if answer := gateway.AnswerEpochQuery(&l.server.view, query); answer != nil {
			l.enqueue(routerlink.KindEpochCheck, 0, answer)
		}
	})
	return nil
}

func (l *link) answerStatus(tag uint64, body []byte) error {
	var query routerlink.StatusQuery
	if err := json.Unmarshal(body, &query); err != nil {
		return err
	}
	status := l.describeStatus(&query)
	l.runOnLoop(func() {
		if clusterTime := &l.server.view.Time; status.HasContact && clusterTime.MeasuredAt != 0 {
			status.UnixMicros = clusterTime.GetUpperBound(l.server.service.ReadClock()).UnixMicro()
		}
		l.enqueue(routerlink.KindStatus, tag, metadata.EncodeJSON(status))
	})
	return nil
}

func (l *link) describeStatus(query *routerlink.StatusQuery) *routerlink.Status {
	s := l.server
	state, stats := s.service.GetState(), s.service.GetStats()
	status := &routerlink.Status{
		NodeName: state.GetNodeName(stats.Self), IsLeader: state.Leader == stats.Self,
		IsAuthorized:    l.isAuthorized.Load(),
		AdmitsAnonymous: s.service.GetAuthenticator().CheckIdentity(state, auth.Identity{}) == nil,
		HasContact:      stats.HasContact && s.backend.IsFollowingLeader(),
		WriteOutage:     stats.Leader.WriteOutage, MaxClientDelay: s.backend.GetMaxInputAge(),
		MaxUnstampedWait: s.config.MaxUnstampedWait,
	}
	if status.IsAuthorized {
		status.AppliedIndex = s.backend.GetAppliedIndex()
	}
	if !status.HasContact {
		return status
	}
	contactIndex := state.History.FindSharedIndex(openContact(state, query.SealedContact))
	// Otherwise anyone could find the log's position by a search over the query's Contact.
	if !l.access.isRestricted.Load() {
		contactIndex = max(contactIndex, state.History.FindSharedIndex(query.Contact))
	}
	status.HasGap = contactIndex < stats.StaleIndex
	if status.IsAuthorized {
		status.Contact = stats.Contact
	}
	status.SealedContact = sealContact(state, stats.Contact)
	return status
}
