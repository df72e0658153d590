package router

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// catalog keeps the sessions equal on all links, and merges the routerlink.Update values that those return. It belongs
// to the loop.
//
// Each node sends its changes before any reply that depends on them, but the nodes are at different versions, and have
// read different numbers of the sessions. So an entry only moves to a later version, and a table stays while any link has it.
type catalog struct {
	router   *Router
	sessions map[uint64]*login
	tables   map[api.TableID]catalogTable
	// linkTables holds, for each open link, the tables that its node knows the router to have.
	linkTables map[*nodeConnection]map[api.TableID]bool
	// sortedTables caches listTables, or is nil.
	sortedTables []metadata.Table
}

type catalogTable struct {
	*metadata.Table
	// version is that of the state in which a node last had it.
	version, digest uint64
}

func newCatalog(r *Router) *catalog {
	return &catalog{
		router: r, sessions: map[uint64]*login{}, tables: map[api.TableID]catalogTable{},
		linkTables: map[*nodeConnection]map[api.TableID]bool{},
	}
}

// addLink precedes every other message of n. Its node sends no catalog if the router's is current, so a failover
// transfers none.
func (c *catalog) addLink(n *nodeConnection) {
	var digest uint64
	for id, l := range c.sessions {
		n.link.enqueue(routerlink.KindSession, id, l.encodeSession())
		if l.rights != nil {
			digest += routerlink.ComputeRightsDigest(id, l.rights.Users[0].Rights)
		}
	}
	ids := make(map[api.TableID]bool, len(c.tables))
	for id, table := range c.tables {
		ids[id] = true
		digest += table.digest
	}
	c.linkTables[n] = ids
	n.link.enqueue(routerlink.KindSubscribe, digest, nil)
	n.link.flush()
}

func (c *catalog) removeLink(n *nodeConnection) { delete(c.linkTables, n) }

func (l *login) encodeSession() []byte {
	body, _ := json.Marshal(routerlink.Session{Login: l.credentials.describeLogin(), Proof: *l.proof.Load()})
	return body
}

func (c *catalog) openSession(l *login) {
	c.sessions[l.sessionID] = l
	c.sendSession(l.sessionID, l.encodeSession())
}

func (c *catalog) closeSession(l *login) {
	delete(c.sessions, l.sessionID)
	c.sendSession(l.sessionID, nil)
}

func (c *catalog) sendSession(id uint64, body []byte) {
	for n := range c.linkTables {
		n.link.enqueue(routerlink.KindSession, id, body)
		n.link.flush()
	}
}

// hasMissingTokens reports whether a node may need the slow hash for a session of a new link.
func (c *catalog) hasMissingTokens() bool {
	for _, l := range c.sessions {
		if l.proof.Load().Token == nil {
			return true
		}
	}
	return false
}

// reviewTokens makes Router.fetchMissingTokens replace the tokens that the nodes no longer accept, or soon may not.
func (c *catalog) reviewTokens(state *metadata.State) {
	for _, l := range c.sessions {
		proof := l.proof.Load()
		if isAccepted, isCurrent := auth.ReviewToken(state, proof.Token); proof.Token != nil && !isCurrent {
			replacement := *proof
			if replacement.IsOutdated = true; !isAccepted {
				replacement.Token = nil
			}
			l.proof.CompareAndSwap(proof, &replacement)
		}
	}
}

// listTables returns them in order of their IDs, so of two with one name, the newer comes last.
func (c *catalog) listTables() []metadata.Table {
	if c.sortedTables == nil {
		for _, id := range slices.Sorted(maps.Keys(c.tables)) {
			c.sortedTables = append(c.sortedTables, *c.tables[id].Table)
		}
	}
	return c.sortedTables
}

func (c *catalog) applyUpdate(n *nodeConnection, update *routerlink.Update) {
	for _, id := range update.EndedSessions {
		c.router.revokeLogin(c.sessions[id])
	}
	if update.State == nil {
		return
	}
	c.applyTables(n, update)
	c.router.forwarder.setState(update.State)
	reduced := map[uint64]*login{}
	for id, rights := range update.Rights {
		if l := c.sessions[id]; l != nil && update.State.Version > l.rightsVersion {
			next := &metadata.State{Users: []metadata.User{{Name: l.credentials.user, Rights: rights}}}
			if l.rights != nil && auth.HasRevocation(l.rights, next) {
				reduced[id] = l
			}
			l.rights, l.rightsVersion = next, update.State.Version
		}
	}
	if len(reduced) > 0 {
		c.router.revokeReads(reduced)
	}
}

// applyTables also accepts the update of a link that has closed since, because replies may follow it.
func (c *catalog) applyTables(n *nodeConnection, update *routerlink.Update) {
	version, ids, removed := update.State.Version, c.linkTables[n], update.RemovedTables
	if ids == nil {
		ids = map[api.TableID]bool{}
	}
	if update.IsComplete {
		clear(ids)
		removed = slices.Collect(maps.Keys(c.tables))
	}
	for _, id := range update.RemovedTables {
		delete(ids, id)
	}
	for i := range update.Tables {
		table := &update.Tables[i]
		ids[table.ID] = true
		if previous := c.tables[table.ID]; version > previous.version {
			digest := routerlink.ComputeTableDigest(table)
			c.tables[table.ID] = catalogTable{table, version, digest}
			c.recordChange(digest != previous.digest)
		}
	}
	for _, id := range removed {
		if table, exists := c.tables[id]; exists && !ids[id] && version >= table.version && !c.isOnAnyLink(id) {
			delete(c.tables, id)
			c.recordChange(true)
		}
	}
}

func (c *catalog) recordChange(hasChanged bool) {
	if hasChanged {
		c.sortedTables = nil
		c.router.isStateOutdated = true
	}
}

func (c *catalog) isOnAnyLink(id api.TableID) bool {
	for _, ids := range c.linkTables {
		if ids[id] {
			return true
		}
	}
	return false
}

// revokeReads ends the waiting reads that the rights of logins deny. New requests are left to the nodes, because those
// rights may lack one that has just been granted.
func (r *Router) revokeReads(logins map[uint64]*login) {
	check := func(request *api.Request) *api.Error {
		l := logins[request.Credential]
		if l == nil {
			return nil
		}
		denial, _ := errors.AsType[*api.Error](auth.AuthorizeRequest(l.rights, request.User, request))
		return denial
	}
	r.service.RefuseWaitingReads(check)
	r.service.RevokeReads(check, func(ctx context.Context) error {
		for _, l := range logins {
			if l.ctx.Err() == nil {
				return r.confirmState(ctx, l)
			}
		}
		return errRevoked
	})
}

var errUnconfirmedState = errors.New("the relaying node may be behind the write leader's control state")

// confirmState returns nil if the catalog includes the rights that the leader had at some time during the call. The
// leader's own link carries them before its reply. It asks as the user of l, and runs outside the loop.
func (r *Router) confirmState(ctx context.Context, l *login) error {
	f, result := r.forwarder, make(chan error, 1)
	request := api.Request{Kind: api.KindStateVersion, User: l.credentials.user, Credential: l.sessionID}
	call := &gateway.Call{Request: request, Done: func(call *gateway.Call) {
		version, _ := strconv.ParseUint(string(call.Response.Value), 10, 64) // The leader has formatted it.
		switch isDirect := f.leader != nil && f.path == f.leader.node; {
		case call.Response.Error != nil:
			result <- call.Response.Error
		case isDirect || f.state.Version >= version:
			result <- nil
		default:
			result <- errUnconfirmedState
		}
	}}
	r.loop.Post(func() { f.Submit(call) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
