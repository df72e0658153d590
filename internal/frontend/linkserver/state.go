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
	if hasSameLeader && previous.Version >= state.Version-state.GrantUpdateCount {
		return
	}
	encodedByUser := map[string][]byte{}
	for l := range s.open {
		l.sendState(state, encodedByUser)
	}
}

func (l *link) sendState(state *metadata.State, encodedByUser map[string][]byte) {
	if !l.release.Supports(state.GetClusterVersion()) {
		l.connection.Abort()
		return
	}
	if l.server.service.GetAuthenticator().CheckIdentity(state, l.identity) != nil {
		return
	}
	user := l.identity.Name
	if encodedByUser[user] == nil {
		encodedByUser[user], _ = json.Marshal(selectRouterState(state, user)) // The control plane stores it as JSON too.
	}
	l.enqueue(routerlink.KindState, 0, encodedByUser[user])
}

// selectRouterState returns what a gateway needs of state: the rights of user, the tables that it may read, and as
// Losses only the reports that are awaited from that user's routers.
func selectRouterState(state *metadata.State, user string) *metadata.State {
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
	for _, reporter := range state.ListReporters() {
		if reporter.Router != 0 && reporter.User == user {
			selected.Losses = append(selected.Losses, metadata.Loss{Gateways: []metadata.Gateway{reporter}})
		}
	}
	if own := state.FindUser(user); own != nil {
		selected.Users = []metadata.User{{Name: own.Name, Rights: own.Rights}}
	}
	for _, table := range state.Tables {
		if auth.Authorize(state, user, auth.Read, table.Name) == nil {
			selected.Tables = append(selected.Tables, metadata.Table{
				ID: table.ID, Name: table.Name, DictionaryMode: table.DictionaryMode, Dictionaries: table.Dictionaries,
				ReplacesAfter: table.ReplacesAfter,
			})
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
		IsAuthorized: s.service.GetAuthenticator().CheckIdentity(state, l.identity) == nil,
		HasContact:   s.backend.IsFollowingLeader(),
		WriteOutage:  stats.Leader.WriteOutage, MaxClientDelay: s.backend.GetMaxInputAge(),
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
