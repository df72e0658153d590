package linkserver

import (
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file sends each link the changes of its catalog, as routerlink.Update defines it. The node compares two states
// once, and a link then costs time only for what has changed: the tables of a new state, or everything if one of the link's
// own users has changed. All of it belongs to the loop.

// catalog is the part of a state that routers may get, and its difference from the previous one.
type catalog struct {
	tables map[api.TableID]catalogTable
	// changedTables includes the dropped ones, and changedUsers does too.
	changedTables []api.TableID
	changedUsers  []string
}

type catalogTable struct {
	*metadata.Table
	digest uint64
}

// newCatalog follows previous, which is the catalog of previousState. That is nil before the first.
func newCatalog(previous *catalog, previousState, state *metadata.State) catalog {
	c := catalog{tables: make(map[api.TableID]catalogTable, len(state.Tables))}
	for i := range state.Tables {
		if table := &state.Tables[i]; !metadata.IsInternalTable(table.Name) {
			digest := routerlink.ComputeTableDigest(table)
			c.tables[table.ID] = catalogTable{table, digest}
			if previous.tables[table.ID].digest != digest {
				c.changedTables = append(c.changedTables, table.ID)
			}
		}
	}
	for id := range previous.tables {
		if c.tables[id].Table == nil {
			c.changedTables = append(c.changedTables, id)
		}
	}
	if previousState == nil {
		return c
	}
	if (len(previousState.Users) == 0) != (len(state.Users) == 0) {
		c.changedUsers = []string{""}
	}
	for _, before := range previousState.Users {
		after := state.FindUser(before.Name)
		if after == nil || after.PasswordHash != before.PasswordHash || after.OldPasswordHash != before.OldPasswordHash ||
			!maps.Equal(after.Rights, before.Rights) {
			c.changedUsers = append(c.changedUsers, before.Name)
		}
	}
	return c
}

// subscription is what a link's router has, and may get.
type subscription struct {
	// sessions holds the valid ones and the link's own. Their users are the keys of users.
	sessions map[uint64]*subscribedSession
	users    map[string]bool
	// readable holds the names of the tables on which any session has a right, perhaps with auth.AllTables.
	readable map[string]bool
	// tables holds the digest of each table that the router has.
	tables map[api.TableID]uint64
	// isStarted follows routerlink.KindSubscribe, which had startDigest.
	isStarted   bool
	startDigest uint64
	// sentVersion is that of the last routerlink.Update.State, or 0.
	sentVersion uint64
}

type subscribedSession struct {
	identity auth.Identity
	// rightsDigest is of the rights that the router has.
	rightsDigest uint64
}

func newSubscription(own auth.Identity) subscription {
	return subscription{
		sessions: map[uint64]*subscribedSession{ownSessionID: {identity: own}}, tables: map[api.TableID]uint64{},
	}
}

func (l *link) applySessionChanges(changes []sessionChange) {
	for _, change := range changes {
		delete(l.subscription.sessions, change.id)
		if change.identity != nil {
			l.subscription.sessions[change.id] = &subscribedSession{identity: *change.identity}
		}
	}
	l.sendUpdate(true)
}

func (l *link) subscribe(digest uint64) {
	if !l.subscription.isStarted {
		l.subscription.isStarted, l.subscription.startDigest = true, digest
		l.sendUpdate(true)
	}
}

func (l *link) hasChangedUser() bool {
	return slices.ContainsFunc(l.server.catalog.changedUsers, func(name string) bool { return l.subscription.users[name] })
}

// sendUpdate follows each new catalog. It must have mayHaveNewRights set after a change of the sessions or their users.
func (l *link) sendUpdate(mayHaveNewRights bool) {
	s, state, c := &l.subscription, l.server.view.State, &l.server.catalog
	var update routerlink.Update
	changedTables := c.changedTables
	if mayHaveNewRights {
		l.reviewSessions(state, &update)
		changedTables = slices.AppendSeq(slices.Collect(maps.Keys(c.tables)), maps.Keys(s.tables))
	}
	if s.isStarted && l.isAuthorized.Load() {
		s.addTableChanges(c, changedTables, &update)
		if s.sentVersion == 0 {
			s.omitKnownCatalog(&update)
		}
		if s.sentVersion != state.Version || len(update.Tables)+len(update.RemovedTables)+len(update.Rights) > 0 {
			s.sentVersion, update.State = state.Version, l.selectClusterState(state)
		}
	}
	if update.State != nil || len(update.EndedSessions) > 0 {
		l.enqueue(routerlink.KindState, 0, metadata.EncodeJSON(&update))
	}
}

// reviewSessions adds the ended sessions and the changed rights to update.
func (l *link) reviewSessions(state *metadata.State, update *routerlink.Update) {
	s, isAuthorized := &l.subscription, false
	s.users, s.readable, update.Rights = map[string]bool{}, map[string]bool{}, map[uint64]map[string]string{}
	for id, session := range s.sessions {
		name := session.identity.Name
		s.users[name] = true
		if l.server.service.GetAuthenticator().CheckIdentity(state, session.identity) != nil {
			if id != ownSessionID {
				delete(s.sessions, id)
				update.EndedSessions = append(update.EndedSessions, id)
			}
			continue
		}
		isAuthorized = true
		user := state.FindUser(name)
		if user == nil {
			s.readable[auth.AllTables] = true // The cluster has no users.
			continue
		}
		for table := range user.Rights {
			s.readable[table] = true
		}
		if digest := routerlink.ComputeRightsDigest(id, user.Rights); s.isStarted && digest != session.rightsDigest {
			session.rightsDigest, update.Rights[id] = digest, user.Rights
		}
	}
	l.isAuthorized.Store(isAuthorized)
}

// addTableChanges adds those of ids to update that differ from what the router has. ids may have duplicates.
func (s *subscription) addTableChanges(c *catalog, ids []api.TableID, update *routerlink.Update) {
	readsAll := s.readable[auth.AllTables]
	for _, id := range ids {
		table := c.tables[id]
		isReadable := table.Table != nil && (readsAll || s.readable[table.Name])
		switch sentDigest := s.tables[id]; {
		case isReadable && sentDigest != table.digest:
			s.tables[id] = table.digest
			update.Tables = append(update.Tables, routerlink.SelectTable(table.Table))
		case !isReadable && sentDigest != 0:
			delete(s.tables, id)
			update.RemovedTables = append(update.RemovedTables, id)
		}
	}
}

// omitKnownCatalog takes the first update, which has the whole catalog.
func (s *subscription) omitKnownCatalog(update *routerlink.Update) {
	var digest uint64
	for _, tableDigest := range s.tables {
		digest += tableDigest
	}
	for _, session := range s.sessions {
		digest += session.rightsDigest
	}
	if update.IsComplete = digest != s.startDigest; !update.IsComplete {
		update.Tables, update.Rights = nil, nil
	}
}
