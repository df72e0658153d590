package linkserver_test

import (
	"crypto/tls"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/textfile"
	"github.com/tervola/quorate/internal/base/tlsreload"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/frontend/linkserver"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
	"github.com/tervola/quorate/internal/node/certs"
)

func newStateWithUser(t *testing.T) metadata.State {
	hash, err := auth.HashPassword("secret")
	require.NoError(t, err)
	return metadata.State{Users: []metadata.User{{Name: "app", PasswordHash: hash}}}
}

func TestOnlyTheRouterCertificateSparesAUsersValuesTheDecoding(t *testing.T) {
	t.Parallel()
	ownDirectory, otherDirectory := t.TempDir(), t.TempDir()
	for _, directory := range []string{ownDirectory, otherDirectory} {
		_, err := certs.Generate(directory, []metadata.Member{{Name: "a1"}}, time.Hour, "router.example")
		require.NoError(t, err)
	}
	loadPair := func(directory, name string) []tls.Certificate {
		pair, err := tls.LoadX509KeyPair(certs.GetPaths(directory, name))
		require.NoError(t, err)
		return []tls.Certificate{pair}
	}
	authorityPath, _ := certs.GetPaths(ownDirectory, certs.AuthorityName)
	authorities, err := textfile.ReadAuthorities(authorityPath)
	require.NoError(t, err)
	current := &tls.Config{Certificates: loadPair(ownDirectory, "a1")}
	server := tlsreload.NewDynamicConfig(func() *tls.Config { return current })
	server.RootCAs = authorities
	sent := make(chan []byte, 1)
	node := respservertest.Start(t, respservertest.Config{
		TLS:          linkserver.RequestRouterCertificate(server),
		SendRequests: func(_ api.NodeID, batch *forward.RequestBatch, _ int) { sent <- batch.Requests[0].Operations[0].Value },
	})
	node.SetState(newStateWithUser(t))

	protocols := []string{routerlink.ProtocolName}
	for name, test := range map[string]struct {
		certificates []tls.Certificate
		protocols    []string
		isDecoded    bool
	}{
		"router":          {loadPair(ownDirectory, certs.RouterName), protocols, false},
		"no certificate":  {nil, protocols, true},
		"other authority": {loadPair(otherDirectory, certs.RouterName), protocols, true},
		"other name":      {loadPair(ownDirectory, "a1"), protocols, true},
		"not asked":       {loadPair(ownDirectory, certs.RouterName), nil, true},
	} {
		config := &tls.Config{ServerName: "a1", RootCAs: authorities, Certificates: test.certificates, NextProtos: test.protocols}
		client := respservertest.NewClient(t, tls.Client(respservertest.Dial(t, node).Conn, config))
		require.Equal(t, "OK", client.RunInline("AUTH app secret"), name)
		client.SendText(fmt.Sprintf("%s %s r\r\n", routerlink.CommandName, routerlink.Version))
		_, err := client.Read(make([]byte, 1))
		require.NoError(t, err)
		batch := forward.RequestBatch{Requests: []api.Request{newStoredWrite("t", []byte("\xff\x28\xb5\x2f\xfd\x20\x05damaged"))}}
		client.SendText(string(routerlink.AppendMessage(nil, routerlink.KindBatch, 0, forward.EncodeRequests(&batch))))
		require.Equal(t, test.isDecoded, storedvalue.GetDictionaryID(<-sent) == math.MaxUint32, name)
	}
}
