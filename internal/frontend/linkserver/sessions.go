package linkserver

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/frontend/nodebackend"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A session binds an ID of the router's choice to a password that this node has verified. A request names its session,
// and the node replaces that ID with the user and the credential, which the leader checks. So the router's word for a
// user counts for nothing, and a session needs no removal to be revoked.
//
// Opening one has no answer, so a new link carries batches at once. With a token it takes microseconds. The only wait is
// for a control state that has the user: the session is pending meanwhile, and delays only a batch that uses it.

const (
	// maxUserSessionCount leaves room for the sessions of ended passwords, which a router closes when it learns of that.
	maxUserSessionCount = 8
	// maxPendingCount bounds what a link without any login can make the node keep.
	maxPendingCount = 64
	// maxChangeCount session messages share one visit to the loop.
	maxChangeCount = 1024
	// sessionOperation marks the opening of a session in the audit log.
	sessionOperation = "session"
)

// ownSessionID names the login of the link's connection, which is anonymous unless the router is of release 0.4.0.
var ownSessionID = auth.Identity{}.GetCredential()

// sessionTable belongs to the link's goroutine.
type sessionTable struct {
	open    map[uint64]session
	pending map[uint64]*routerlink.Session
	// userCounts holds the number of open sessions of each user that has ever had one.
	userCounts map[string]int
	// changes have yet to reach the link's subscription.
	changes []sessionChange
	// isIdentified says that the connection is charged to one of the users.
	isIdentified bool
}

type session struct {
	identity   auth.Identity
	credential uint64
}

type sessionChange struct {
	id uint64
	// identity is nil if the router has closed the session.
	identity *auth.Identity
}

func newSessionTable(own auth.Identity) sessionTable {
	return sessionTable{
		open:    map[uint64]session{ownSessionID: {own, own.GetCredential()}},
		pending: map[uint64]*routerlink.Session{}, userCounts: map[string]int{own.Name: 1},
	}
}

// changeSession handles a routerlink.KindSession.
func (l *link) changeSession(id uint64, body []byte) error {
	if id == ownSessionID {
		return fmt.Errorf("the session ID %d is reserved", id)
	}
	l.closeSession(id)
	if len(body) == 0 {
		return nil
	}
	requested := new(routerlink.Session)
	if err := json.Unmarshal(body, requested); err != nil {
		return err
	}
	if len(requested.User) == 0 || len(body) > smallMessageBytes {
		return fmt.Errorf("a session has %d bytes and a user name of %d", len(body), len(requested.User))
	}
	return l.openSession(id, requested)
}

func (l *link) openSession(id uint64, requested *routerlink.Session) error {
	t, s, name := &l.sessions, l.server, string(requested.User)
	state := s.service.GetState()
	identity, err := s.service.GetAuthenticator().ResumeLogin(l.getLoginContext(), state, name, string(requested.Password),
		requested.Credential, requested.Token)
	isUnknown := errors.Is(err, auth.ErrUnknownLogin)
	switch {
	case isUnknown && state.Version < requested.StateVersion && len(t.pending) < maxPendingCount:
		t.pending[id] = requested
		return nil
	case isUnknown && state.Version < requested.StateVersion:
		return nodebackend.ErrStateLag
	case isUnknown || service.HasCode(err, api.CodeNoAuth):
		l.auditLogin(name, sessionOperation, errNoSession)
		// No state accepts this identity, so the next update reports the session as ended.
		t.changes = append(t.changes, sessionChange{id, &auth.Identity{Name: name}})
		return nil
	case err != nil:
		return err
	case t.userCounts[name] >= maxUserSessionCount:
		return fmt.Errorf("a link has %d sessions of user %q, which is the limit", t.userCounts[name], name)
	}
	l.auditLogin(name, sessionOperation, nil)
	t.open[id] = session{identity, identity.GetCredential()}
	t.userCounts[name]++
	t.changes = append(t.changes, sessionChange{id, &identity})
	s.logins.addCount(Login{identity, l.owner.Address}, 1)
	if !t.isIdentified {
		t.isIdentified, l.owner.User = l.accepted.Identify(name), name
	}
	return nil
}

func (l *link) closeSession(id uint64) {
	t := &l.sessions
	delete(t.pending, id)
	if closed, isOpen := t.open[id]; isOpen && id != ownSessionID {
		delete(t.open, id)
		t.userCounts[closed.identity.Name]--
		t.changes = append(t.changes, sessionChange{id, nil})
		l.server.logins.addCount(Login{closed.identity, l.owner.Address}, -1)
		l.server.service.GetAuthenticator().RecordUse(closed.identity)
	}
}

// publishSessions precedes any other message, so the router has a session's tables before a reply to that.
func (l *link) publishSessions() error {
	t := &l.sessions
	for id, requested := range t.pending {
		if l.server.service.GetState().Version >= requested.StateVersion {
			delete(t.pending, id)
			if err := l.openSession(id, requested); err != nil {
				return err
			}
		}
	}
	if changes := t.changes; len(changes) > 0 {
		t.changes = nil
		l.runOnLoop(func() { l.applySessionChanges(changes) })
	}
	return nil
}

// awaitSessions returns once no request of batch has a pending session.
func (l *link) awaitSessions(batch *forward.RequestBatch) error {
	if len(l.sessions.pending) == 0 {
		return nil
	}
	var version uint64
	for i := range batch.Requests {
		// A local read is left to the leader instead.
		if requested := l.sessions.pending[batch.Requests[i].Credential]; requested != nil && batch.Sequence != 0 {
			version = max(version, requested.StateVersion)
		}
	}
	if !l.waitUntil(func() bool { return l.server.service.GetState().Version >= version }) {
		return nodebackend.ErrStateLag
	}
	return l.publishSessions()
}

// assignUser replaces the session of request with its user, or with a credential that the leader denies.
func (l *link) assignUser(request *api.Request) {
	id := request.Credential
	if !l.isShared {
		id = ownSessionID
	}
	request.User, request.Credential, request.Author = "", auth.DeniedCredential, nil
	if found, isOpen := l.sessions.open[id]; isOpen {
		request.User, request.Credential = found.identity.Name, found.credential
	}
}

// checkMirroredWrites keeps a router from listing a lost write under a user whose password it has never had.
func (l *link) checkMirroredWrites(writes []forward.RetainedWrite) error {
	for i := range writes {
		if _, isKnown := l.sessions.userCounts[writes[i].User]; !isKnown && l.isShared {
			return fmt.Errorf("the link has had no session of user %.64q, whose write it mirrors", writes[i].User)
		}
	}
	return nil
}

// assignReportUser is assignUser for a write to an internal table. That must be part of a report of lost writes, which
// is denied unless it is awaited from this router. Its last row needs no session: the router's ID is its proof, and it
// must follow even if every user has been dropped.
func (l *link) assignReportUser(request *api.Request) error {
	if !metadata.IsOwnReport(request) {
		return errors.New("a request uses an internal table")
	}
	claimedUser, first := request.User, &request.Operations[0]
	l.assignUser(request)
	for _, reporter := range l.server.service.GetState().ListReporters() {
		if reporter.Router != l.router || metadata.FormatLostWriteTableName(reporter.Epoch) != string(first.Table) {
			continue
		}
		if l.isShared && reporter.IsLastRow(request.Operations) {
			request.User, request.Credential = "", 0
			return nil
		}
		if request.User == claimedUser {
			return nil
		}
	}
	request.User, request.Credential = "", auth.DeniedCredential
	return nil
}

// changeOwner charges the link's further messages to another of its users. A link may use the share of any of them, so a
// user who exhausts its own share does not stop the other users of its routers. It reports false if there is none.
func (l *link) changeOwner() bool {
	for _, other := range l.sessions.open { // The order is random.
		if name := other.identity.Name; name != l.owner.User && name != "" {
			l.owner.User = name
			return true
		}
	}
	return false
}
