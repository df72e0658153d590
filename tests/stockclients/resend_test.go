package stockclients

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// lateReplyDelay exceeds the default reply timeout of each library that has one.
	lateReplyDelay = 7 * time.Second
	// noEffectError matches the errors that say that a write did not take effect.
	noEffectError = `^error: (ERR|NOAUTH|NOPERM|CONFLICT|REFUSED|ABORTED)`
)

var workDirectory = os.Getenv("QUORATE_WORK_DIRECTORY")

// sender sends one command through a new client with default options. It returns the reply, or "error: " and the error.
type sender func(ctx context.Context, address string, command []string) string

var senders = map[string]sender{
	"go-redis":   sendWithGoRedis,
	"rueidis":    sendWithRueidis,
	"ioredis":    newScriptSender("node", filepath.Join(workDirectory, "send.mjs"), "ioredis"),
	"node-redis": newScriptSender("node", filepath.Join(workDirectory, "send.mjs"), "node-redis"),
	"redis-py":   newScriptSender(os.Getenv("PYTHON"), "send.py"),
}

func formatResult(reply any, err error) string {
	if err != nil {
		return "error: " + err.Error()
	}
	return fmt.Sprint(reply)
}

func sendWithGoRedis(ctx context.Context, address string, command []string) string {
	client := redis.NewClient(&redis.Options{Addr: address, Username: user, Password: password})
	defer client.Close()
	return formatResult(client.Do(ctx, convertArguments(command)...).Result())
}

func sendWithRueidis(ctx context.Context, address string, command []string) string {
	client, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: []string{address}, Username: user, Password: password,
	})
	if err != nil {
		return formatResult(nil, err)
	}
	defer client.Close()
	return formatResult(client.Do(ctx, client.B().Arbitrary(command...).Build()).ToAny())
}

func newScriptSender(program string, arguments ...string) sender {
	return func(ctx context.Context, address string, command []string) string {
		script := exec.CommandContext(ctx, program, arguments...)
		script.Args = append(append(script.Args, address), command...)
		output, err := script.CombinedOutput()
		if err != nil {
			return fmt.Sprintf("the script failed: %v: %s", err, output)
		}
		return string(output)
	}
}

// sendDirectly bypasses the proxy.
func sendDirectly(t *testing.T, line string) string {
	return sendWithGoRedis(t.Context(), address, strings.Fields(line))
}

func buildBooking(key string) []string {
	return strings.Fields(fmt.Sprintf("TXN ID %[1]s ADD sailings %[1]s 1 MAX 5 PUT bookings %[1]s held IFABSENT", key))
}

// forEachLibrary runs check for all libraries at once, each with its own key.
func forEachLibrary(check func(library string, send sender, key string)) {
	var group sync.WaitGroup
	for library, send := range senders {
		group.Go(func() { check(library, send, rand.Text()) })
	}
	group.Wait()
}

func TestLostOrLateReplyChangesNoOutcome(t *testing.T) {
	for name, intercept := range map[string]func() bool{
		"lost": func() bool { return false },
		"late": func() bool {
			time.Sleep(lateReplyDelay)
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachLibrary(func(library string, send sender, key string) {
				result := send(t.Context(), startProxy(t, intercept), buildBooking(key))
				t.Log(library, result)
				assert.NotRegexp(t, noEffectError, result, library)
				if library == "go-redis" || library == "ioredis" {
					assert.Contains(t, result, "replayed", library)
				}
				assert.Contains(t, sendDirectly(t, "GET sailings "+key), "value:1 ", library)
			})
		})
	}
}

func TestConditionWithoutAnIDDoesNotRun(t *testing.T) {
	forEachLibrary(func(library string, send sender, key string) {
		assert.Contains(t, send(t.Context(), address, strings.Fields("PUT bookings "+key+" v IFABSENT")), "add ID", library)
		assert.Equal(t, "error: redis: nil", sendDirectly(t, "GET bookings "+key), library)
	})
}

func injectFault(t *testing.T, arguments ...string) {
	arguments = append([]string{"fault", "--dir", filepath.Join(workDirectory, "cluster")}, arguments...)
	output, err := exec.CommandContext(t.Context(), filepath.Join(workDirectory, "quorate"), arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestResendToANodeWithoutALeaderIsNotDenied(t *testing.T) {
	var committed sync.WaitGroup
	committed.Add(len(senders))
	cutOffNode := sync.OnceFunc(func() {
		injectFault(t, "partition", "a1")
		// A leader answers for a moment longer.
		for !strings.HasPrefix(sendDirectly(t, "POSITION"), "error: ") {
			time.Sleep(100 * time.Millisecond)
		}
	})
	forEachLibrary(func(library string, send sender, key string) {
		markCommitted := sync.OnceFunc(committed.Done)
		defer markCommitted()
		result := send(t.Context(), startProxy(t, func() bool {
			markCommitted()
			committed.Wait()
			cutOffNode()
			return false
		}), buildBooking(key))
		t.Log(library, result)
		if library == "ioredis" {
			assert.Regexp(t, "^error: UNKNOWN id="+key, result)
		}
		assert.NotRegexp(t, noEffectError, result, library)
	})
	injectFault(t, "heal")
	require.Eventually(t, func() bool {
		return strings.Contains(sendDirectly(t, "PUT bookings healed v"), "position")
	}, time.Minute, 100*time.Millisecond)
}
