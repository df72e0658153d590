package respserver_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

// Four blocked pages fill the pipeline, so the node stops reading.
var blockingCommands = strings.Repeat("CHANGES 0:0 BLOCK 300\r\n", 4)

func TestWriteThatWaitedUnreadDoesNotRun(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{MaxInputAge: time.Millisecond})
	padding := strings.Repeat("\r\n", 100_000)
	for input, expected := range map[string]string{
		"PUT t k v ID r": "^-UNKNOWN id=r this attempt had no effect", padding + "PUT t k v ID r": "^-UNKNOWN id=r ",
		"PUT t k v": "^-REFUSED the command waited", "ADMIN table.drop {}": "^-REFUSED the command waited",
	} {
		client := respservertest.Dial(t, node)
		client.SendText(blockingCommands + "PING\r\n" + input + "\r\nPUT t k v\r\n")
		for range 4 {
			require.Contains(t, client.ReadReply(), "changes")
		}
		require.Equal(t, "PONG", client.ReadReply())
		require.Regexp(t, expected, client.ReadReply())
		client.RequireEOF()
	}
	require.Zero(t, node.Service.GetStats().SuccessCount)
}

func TestBackpressureDoesNotAgeLaterInput(t *testing.T) {
	client := respservertest.Dial(t, respservertest.Start(t, respservertest.Config{MaxInputAge: time.Millisecond}))
	client.SendText(blockingCommands + "PING\r\n")
	for range 5 {
		require.NotRegexp(t, "^-", client.ReadReply())
	}
	require.Equal(t, "PONG", client.RunInline("PING"))
	require.Equal(t, expectedReceipt, client.RunInline("PUT t k v"))
}

func TestWriteThatWaitedInsideTLSDoesNotRun(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	clientConfig := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	clientConfig.RootCAs.AddCert(certificateSource.Certificate())
	clientConfig.DynamicRecordSizingDisabled = true
	node := respservertest.Start(t, respservertest.Config{MaxInputAge: 200 * time.Millisecond, TLS: certificateSource.TLS})
	client := respservertest.NewClient(t, tls.Client(respservertest.Dial(t, node).Conn, clientConfig))
	// TLS reads whole records, of which each read of the connection takes only a part.
	padding := strings.Repeat("\r\n", node.RESP.UseRouterBuffers()*7/4)
	client.SendText(blockingCommands + "PING\r\n" + padding + "PUT t k v ID r\r\n")
	for range 5 {
		require.NotRegexp(t, "^-", client.ReadReply())
	}
	require.Regexp(t, "^-UNKNOWN id=r ", client.ReadReply())
}

func TestPipelineThatFillsTheBufferDoesNotAgeLaterInput(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{MaxInputAge: time.Millisecond})
	client, commands := respservertest.Dial(t, node), blockingCommands+"PING\r\n"
	client.SendText(strings.Repeat("\r\n", (node.RESP.UseRouterBuffers()-len(commands))/2) + commands)
	for range 5 {
		require.NotRegexp(t, "^-", client.ReadReply())
	}
	time.Sleep(100 * time.Millisecond)
	require.Equal(t, expectedReceipt, client.RunInline("PUT t k v"))
}

func TestDiscardDropsCommandsThatWereReadButNotSubmitted(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, node *respservertest.Node, dial func() *respservertest.Client) {
		client := dial()
		require.Equal(t, "PONG", client.RunInline("PING"))
		isStalled, resume := make(chan struct{}), make(chan struct{})
		node.Loop.Post(func() {
			close(isStalled)
			<-resume
			node.Listener.Discard()
		})
		<-isStalled
		// The reply to PING shows that the reader has passed the first write on.
		require.Equal(t, "PONG", client.RunInline("PING\r\nPUT t k v\r\n"+blockingCommands+"PUT t k v"))
		close(resume)
		_, _ = io.Copy(io.Discard, client)
		respservertest.WaitUntil(t, func() bool { return node.RESP.CountConnections() == 0 })
		require.Zero(t, node.Service.GetStats().SuccessCount)
	})
}
