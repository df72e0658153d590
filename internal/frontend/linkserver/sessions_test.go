package linkserver_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// sharedLink is the router's end of a link with sessions. It applies each update to its own copy of the catalog.
type sharedLink struct {
	*respservertest.Client
	fixture *linkFixture
	reader  *bufio.Reader
	tables  map[api.TableID]metadata.Table
	rights  map[uint64]map[string]string
	ended   []uint64
}

// newUserState has users whose hashes no password matches, so only a token opens a session.
func newUserState(names ...string) metadata.State {
	state := metadata.State{Version: 1, TokenKey: "key"}
	for _, name := range names {
		state.Users = append(state.Users, metadata.User{Name: name, PasswordHash: "hash of " + name})
	}
	return state
}

func (f *linkFixture) openSharedLink(routerID string) *sharedLink {
	l := &sharedLink{Client: respservertest.Dial(f.t, f.Node), fixture: f}
	l.tables, l.rights = map[api.TableID]metadata.Table{}, map[uint64]map[string]string{}
	l.SendText(fmt.Sprintf("%s %s %s 1 %s\r\n", routerlink.CommandName, routerlink.Version, routerID,
		routerlink.SharedArgument))
	l.reader = bufio.NewReader(l.Conn)
	line, err := l.reader.ReadString('\n')
	require.NoError(f.t, err)
	require.Equal(f.t, "+OK\r\n", line)
	return l
}

func (l *sharedLink) sendMessage(kind routerlink.Kind, tag uint64, body []byte) {
	_, _ = l.Write(routerlink.AppendMessage(nil, kind, tag, body))
}

func (l *sharedLink) openSession(id uint64, state *metadata.State, user string) {
	identity := auth.NewIdentity(state.FindUser(user))
	l.sendMessage(routerlink.KindSession, id, metadata.EncodeJSON(routerlink.Session{
		Login: routerlink.Login{User: []byte(user), Password: []byte("secret")},
		Proof: routerlink.Proof{
			Credential: identity.GetCredential(), StateVersion: state.Version, Token: auth.NewTokenIssuer().IssueToken(state, identity, "secret"),
		},
	}))
}

// readUpdates returns those that precede the answer to a status query, or an error if the node has ended the link.
func (l *sharedLink) readUpdates() (updates []routerlink.Update, err error) {
	l.sendMessage(routerlink.KindStatus, 1, []byte("{}"))
	for {
		header, err := routerlink.ReadHeader(l.reader)
		if err != nil {
			return nil, err
		}
		body, err := header.ReadBody(l.reader)
		if err != nil || header.Kind == routerlink.KindStatus {
			return updates, err
		}
		var update routerlink.Update
		require.NoError(l.fixture.t, json.Unmarshal(body, &update))
		updates = append(updates, update)
		for _, table := range update.Tables {
			l.tables[table.ID] = table
		}
		for _, id := range update.RemovedTables {
			delete(l.tables, id)
		}
		maps.Copy(l.rights, update.Rights)
		l.ended = append(l.ended, update.EndedSessions...)
	}
}

func (l *sharedLink) requireUpdates() []routerlink.Update {
	updates, err := l.readUpdates()
	require.NoError(l.fixture.t, err)
	return updates
}

// forwardBatch returns what the leader gets.
func (l *sharedLink) forwardBatch(batch forward.RequestBatch) forward.RequestBatch {
	batch.Sequence = 1
	l.sendMessage(routerlink.KindBatch, 0, forward.EncodeRequests(&batch))
	l.requireUpdates()
	received, err := forward.DecodeRequests(<-l.fixture.sent)
	require.NoError(l.fixture.t, err)
	return received
}

// isAllowed reports whether the leader would accept the login with which it gets request, and then requires its user.
func (l *sharedLink) isAllowed(state *metadata.State, request api.Request, expectedUser string) bool {
	received := l.forwardBatch(forward.RequestBatch{Requests: []api.Request{request}}).Requests[0]
	if auth.CheckRequest(state, &received) != nil {
		return false
	}
	require.Equal(l.fixture.t, expectedUser, received.User)
	return true
}

func TestRequestHasOnlyTheUserOfItsSession(t *testing.T) {
	t.Parallel()
	f, state := newLinkFixture(t), newUserState("alice", "bob", "root")
	f.SetState(state)
	l, forged := f.openSharedLink("r"), state
	forged.TokenKey = "guess"
	l.openSession(10, &state, "alice")
	l.openSession(11, &state, "bob")
	l.openSession(12, &forged, "root")
	claimRoot := func(id uint64) api.Request {
		return api.Request{Kind: api.KindPosition, User: "root", Credential: id}
	}
	require.True(t, l.isAllowed(&state, claimRoot(10), "alice"))
	require.True(t, l.isAllowed(&state, claimRoot(11), "bob"))
	require.Equal(t, []uint64{12}, l.ended)
	l.sendMessage(routerlink.KindSession, 11, nil)
	for _, id := range []uint64{0, 1, 11, 12, auth.NewIdentity(state.FindUser("root")).GetCredential()} {
		require.False(t, l.isAllowed(&state, claimRoot(id), ""), id)
	}

	other := f.openSharedLink("other")
	other.openSession(20, &state, "bob")
	require.False(t, other.isAllowed(&state, claimRoot(10), ""), "a session belongs to its link")

	mirrored := forward.RequestBatch{MirroredWrites: []forward.RetainedWrite{{User: "bob"}}}
	require.Equal(t, "bob", l.forwardBatch(mirrored).MirroredWrites[0].User, "its receipt may follow the session's end")
	mirrored.MirroredWrites[0].User = "root"
	l.sendMessage(routerlink.KindBatch, 0, forward.EncodeRequests(&mirrored))
	_, err := l.readUpdates()
	require.Error(t, err)
}

func TestLinkWithoutASessionLearnsAndSendsNothing(t *testing.T) {
	t.Parallel()
	f, state := newLinkFixture(t), newUserState("alice")
	state.Tables = []metadata.Table{{ID: 1, Name: "t"}}
	f.SetState(state)
	l := f.openSharedLink("r")
	l.sendMessage(routerlink.KindSubscribe, 0, nil)
	require.Empty(t, l.requireUpdates())
	l.sendMessage(routerlink.KindBatch, 0, forward.EncodeRequests(&forward.RequestBatch{}))
	_, err := l.readUpdates()
	require.Error(t, err)
	require.Empty(t, f.sent)
}

func TestSessionThatIsAheadOfTheNodeDelaysNoOtherUser(t *testing.T) {
	t.Parallel()
	f, behind, ahead := newLinkFixture(t), newUserState("alice"), newUserState("alice", "bob")
	ahead.Version = 2
	f.SetState(behind)
	l := f.openSharedLink("r")
	l.openSession(10, &behind, "alice")
	l.openSession(11, &ahead, "bob")
	require.True(t, l.isAllowed(&ahead, api.Request{Kind: api.KindPosition, Credential: 10}, "alice"))
	require.Empty(t, l.ended)
	go f.SetState(ahead)
	require.True(t, l.isAllowed(&ahead, api.Request{Kind: api.KindPosition, Credential: 11}, "bob"))
}

func TestOnlyTheAwaitedRouterReportsLostWrites(t *testing.T) {
	t.Parallel()
	f, state := newLinkFixture(t), newUserState("alice", "bob")
	f.SetState(state)
	awaited, other := f.openSharedLink("awaited"), f.openSharedLink("other")
	awaited.openSession(10, &state, "alice")
	other.openSession(10, &state, "alice")
	stream := awaited.forwardBatch(forward.RequestBatch{}).Stream
	reporter := metadata.Gateway{Epoch: 3, User: "bob"}
	reporter.GatewayID = metadata.GatewayID{Node: api.NoNode, Router: stream.Router, Run: stream.Run}
	state.Losses = []metadata.Loss{{Epoch: 3, Gateways: []metadata.Gateway{reporter}}}
	f.SetState(state)
	newRow := func(user string, key []byte) api.Request {
		request := newStoredWrite(metadata.FormatLostWriteTableName(3), []byte("v"))
		request.User, request.Credential, request.Operations[0].Key = user, 10, key
		return request
	}
	ownRow, lastRow := newRow("alice", metadata.EncodeLostWritePrefix(9, "alice")), newRow("bob", reporter.EncodeReportKey())
	require.True(t, awaited.isAllowed(&state, ownRow, "alice"))
	require.True(t, awaited.isAllowed(&state, lastRow, ""))
	require.False(t, awaited.isAllowed(&state, newRow("bob", metadata.EncodeLostWritePrefix(9, "bob")), ""))
	require.False(t, other.isAllowed(&state, ownRow, ""))
	require.False(t, other.isAllowed(&state, lastRow, ""))
}

// The model computes the whole catalog from each state. A second link then starts with its digest, and gets no copy.
func TestUpdatesKeepExactlyTheCatalogOfTheSessions(t *testing.T) {
	t.Parallel()
	names, random := []string{"u0", "u1", "u2", "u3"}, rand.New(rand.NewPCG(1, 2))
	f, state, sessions := newLinkFixture(t), newUserState(names...), map[uint64]string{2: "u0"}
	f.SetState(state)
	l := f.openSharedLink("r")
	l.openSession(2, &state, "u0")
	l.sendMessage(routerlink.KindSubscribe, 0, nil)
	for step := range uint64(300) {
		state.Users, state.Tables = slices.Clone(state.Users), slices.Clone(state.Tables)
		state.Version++
		user, tableName := &state.Users[1+random.IntN(3)], fmt.Sprint("t", random.IntN(6))
		table, id, maxTableCount := state.FindTable(tableName), step+10, 1
		switch random.IntN(7) {
		case 0, 1:
			if table == nil {
				state.Tables = append(state.Tables, metadata.Table{ID: api.TableID(id), Name: tableName})
			} else {
				table.Dictionaries = append(slices.Clip(table.Dictionaries), metadata.Dictionary{ID: uint32(id)})
			}
		case 2:
			state.Tables = slices.DeleteFunc(state.Tables, func(t metadata.Table) bool { return t.Name == tableName })
		case 3:
			user.Rights, maxTableCount = map[string]string{[]string{tableName, tableName, "*"}[random.IntN(3)]: "read"}, 6
		case 4:
			user.PasswordHash += "x"
			maps.DeleteFunc(sessions, func(_ uint64, name string) bool { return name == user.Name })
		case 5:
			if maxTableCount = 6; !slices.Contains(slices.Collect(maps.Values(sessions)), user.Name) {
				sessions[id] = user.Name
				l.openSession(id, &state, user.Name)
			}
		default:
			state.Epoch, maxTableCount = state.Epoch+1, 0
		}
		f.SetState(state)
		for _, update := range l.requireUpdates() {
			require.LessOrEqual(t, len(update.Tables), maxTableCount)
			require.Empty(t, update.State.Users)
		}

		expected, digest, second := map[api.TableID]metadata.Table{}, uint64(0), f.openSharedLink("r")
		for id, name := range sessions {
			require.NotContains(t, l.ended, id)
			require.Equal(t, state.FindUser(name).Rights, l.rights[id])
			second.openSession(id, &state, name)
			digest += routerlink.ComputeRightsDigest(id, l.rights[id])
			for _, table := range state.Tables {
				if auth.Authorize(&state, name, auth.Read, table.Name) == nil {
					expected[table.ID] = table
				}
			}
		}
		require.Equal(t, expected, l.tables)
		require.Len(t, l.rights, len(sessions)+len(l.ended))
		for _, table := range l.tables {
			digest += routerlink.ComputeTableDigest(&table)
		}
		second.sendMessage(routerlink.KindSubscribe, digest, nil)
		updates := second.requireUpdates()
		require.Equal(t, []routerlink.Update{{State: updates[0].State}}, updates)
		require.Equal(t, state.Epoch, updates[0].State.Epoch)
		require.NoError(t, second.Close())
	}
	require.NotEmpty(t, l.ended)
}
