package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/sleep"
)

const (
	inputProbeInterval = 200 * time.Millisecond
	// newUserCount users are created before each run, so that each login needs the slow hash.
	newUserCount = 3
)

// inputProbe is another client's request to the node or router that gets the input. Each one uses a new connection.
type inputProbe struct {
	name string
	run  func(ctx context.Context, t *interference) error
}

var inputProbes = []inputProbe{
	{"First login", probeLogin}, {"PUT 1 MiB", probeLargePut}, {"/readyz", probeReadiness}, {"Feed delay", probeFeed},
}

func (t *interference) createNewUsers(ctx context.Context) error {
	t.newUsers = nil
	for range newUserCount {
		name := fmt.Sprint("new", t.drawSerial())
		if _, err := t.client.CreateUser(ctx, client.User{Name: name, Password: testPassword}); err != nil {
			return err
		}
		t.newUsers = append(t.newUsers, name)
	}
	return nil
}

func (t *interference) connectAs(ctx context.Context, user string) (*plainConnection, error) {
	socket, err := dialPlain(ctx, t.entry.ClientAddress)
	if err != nil {
		return nil, err
	}
	return socket, socket.logIn(user)
}

func probeLogin(ctx context.Context, t *interference) error {
	user := t.newUsers[0]
	t.newUsers = append(t.newUsers[1:], user)
	_, err := t.connectAs(ctx, user)
	return err
}

func probeLargePut(ctx context.Context, t *interference) error {
	socket, err := t.connectAs(ctx, mainUser)
	if err != nil {
		return err
	}
	reply, err := socket.runCommand("PUT", largeProbeTable, "probe", getLargeValue())
	if err != nil {
		return err
	}
	t.probeCursor.Store(new(reply.GetField("position").GetText()))
	return nil
}

func probeReadiness(ctx context.Context, t *interference) error {
	_, err := fetchPage(ctx, t.entry.HTTPAddress, "/readyz")
	return err
}

// fetchPage uses a new connection, and fails unless the status is 200.
func fetchPage(ctx context.Context, address, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.200s", response.Status, body)
	}
	return body, errors.Join(err, response.Body.Close())
}

// probeFeed writes a key, and waits until the feed has it.
func probeFeed(ctx context.Context, t *interference) error {
	socket, err := t.connectAs(ctx, mainUser)
	if err != nil {
		return err
	}
	receipt, err := t.client.Put(ctx, probeTable, "k", []byte("v"))
	if err != nil {
		return err
	}
	before := client.Position{Epoch: receipt.Position.Epoch, Index: receipt.Position.Index - 1}
	_, err = socket.readChanges(before.String(), probeTable)
	return err
}

// repeatInput returns the longest duration until ctx ends, and the errors.
func (p inputProbe) repeatInput(ctx context.Context, t *interference) (longest time.Duration, failures []error) {
	for sleep.For(ctx, inputProbeInterval) {
		attemptContext, cancel := context.WithCancel(ctx)
		start := time.Now()
		err := p.run(attemptContext, t)
		cancel()
		longest = max(longest, time.Since(start))
		if err != nil && ctx.Err() == nil {
			failures = append(failures, fmt.Errorf("%s: %w", p.name, err))
		}
	}
	return longest, failures
}
