package respserver_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/respserver"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
)

func TestRefusedResendIsUnknown(t *testing.T) {
	var failure atomic.Pointer[api.Error]
	node := respservertest.Start(t, respservertest.Config{Respond: func(request *api.Request) api.Response {
		response := respservertest.EchoKey(request)
		response.Error = failure.Load()
		return response
	}})
	client := respservertest.Dial(t, node)
	refusal := api.Errorf(api.CodeRefused, "overload").WithReason(api.ErrorOverload)
	failure.Store(refusal)
	require.Regexp(t, "^-UNKNOWN id=x .*: REFUSED overload \\[reason=overload attempt=REFUSED\\]$",
		client.RunInline("PUT t k v ID x"))
	require.Equal(t, "-REFUSED overload [reason=overload]", client.RunInline("PUT t k v"))
	require.Equal(t, "-REFUSED overload [reason=overload]", client.RunInline("OUTCOME x"))
	for _, definite := range []*api.Error{refusal.MarkAllAttempts(), api.Errorf(api.CodeAborted, "timeout")} {
		failure.Store(definite)
		require.Equal(t, "-"+definite.FormatReply(), client.RunInline("PUT t k v ID x"))
	}
}

func TestRefusalBeforeTheGatewayDeniesNoResend(t *testing.T) {
	client := respservertest.Dial(t, respservertest.Start(t, respservertest.Config{IsUnjoined: true}))
	for command, expected := range map[string]string{
		"ADD t k 1 ID r": "^-UNKNOWN id=r ", "CANCEL r": "^-UNKNOWN id=r ", "HELLO 3 AUTH app secret": "^-UNKNOWN ",
		"PUT t k v": "^-REFUSED ", "GET t k": "^-REFUSED ",
	} {
		require.Regexp(t, expected, client.RunInline(command))
		reply, _ := respserver.RefuseInput([]byte(command+"\r\n"), errors.New("the node is starting"))
		require.Regexp(t, expected, string(reply))
	}
	largeWrite := "PUT t k " + strings.Repeat("v", 200_000)
	client.SendText(string(resp.AppendCommand(nil, strings.Fields(largeWrite+" ID r")...)))
	require.Regexp(t, "^-UNKNOWN id=r ", client.ReadReply())
	client.SendText(string(resp.AppendCommand(nil, strings.Fields(largeWrite)...)))
	require.Regexp(t, "^-REFUSED ", client.ReadReply())
	reply, _ := respserver.RefuseInput([]byte("*6\r\n$3\r\nPUT\r\n"), errors.New("the node is starting"))
	require.Regexp(t, "^-UNKNOWN ", string(reply), "the rest of the command may hold an ID")
}

func TestRefusalWithoutAServerNamesTheIDAfterALargeValue(t *testing.T) {
	for suffix, expected := range map[string]string{" ID r": "^-UNKNOWN id=r ", "": "^-REFUSED "} {
		command := resp.AppendCommand(nil, strings.Fields("PUT t k "+strings.Repeat("v", 200_000)+suffix)...)
		for range 20 { // That exceeds the number of slots.
			reply, _, err := respserver.RefuseCommand(t.Context(), bytes.NewReader(command), errors.New("starting"))
			require.NoError(t, err)
			require.Regexp(t, expected, string(reply))
			_, _, err = respserver.RefuseCommand(t.Context(), bytes.NewReader(command[:100_000]), errors.New("starting"))
			require.ErrorIs(t, err, io.EOF)
		}
	}
}

func TestRestartedNodeDeniesNoWriteOfItsLastProcess(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{IsRestart: true, IsUnjoined: true})
	client := respservertest.Dial(t, node)
	require.Contains(t, client.RunInline("ADD t k 1 ID r"), "-UNKNOWN id=r ")
	require.Contains(t, client.RunInline("GET t k"), "-REFUSED")
	client.SendText("HELLO 3 AUTH app secret\r\nADD t k 1 ID r\r\n")
	client.RequireEOF()
	node.SetState(metadata.State{})
	require.Equal(t, expectedReceipt, respservertest.Dial(t, node).RunInline("ADD t k 1 ID r"))
}
