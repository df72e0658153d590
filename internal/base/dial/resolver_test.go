package dial

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/dial/dnstest"
)

// The tests' servers listen at serverIP. The dialer of openAddress intercepts the attempts at the other two.
const serverIP, silentIP, refusingIP = "127.0.0.1", "127.0.0.2", "127.0.0.3"

const testTimeout = 30 * time.Second

func answerWith(ips ...string) dnstest.Answer { return dnstest.Answer{IPs: ips} }

// startNamedServer returns a name with the given answer, and the address of a TLS server under that name.
func startNamedServer(t *testing.T, answer dnstest.Answer) (*dnstest.Name, string, *tls.Config) {
	server := httptest.NewTLSServer(http.NotFoundHandler()) // Its certificate covers *.example.com and serverIP.
	t.Cleanup(server.Close)
	name, config := dnstest.NewName(answer), &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(server.Certificate())
	return name, name.ReplaceHost(server.Listener.Addr().String()), config
}

// openAddress calls onSilentAttempt, unless that is nil, at each attempt at silentIP.
func openAddress(address string, config *tls.Config, timeout time.Duration, onSilentAttempt func()) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	dialer := net.Dialer{ControlContext: func(ctx context.Context, _, target string, _ syscall.RawConn) error {
		switch {
		case strings.HasPrefix(target, refusingIP):
			return syscall.ECONNREFUSED
		case strings.HasPrefix(target, silentIP):
			if onSilentAttempt != nil {
				onSilentAttempt()
			}
			<-ctx.Done()
			return ctx.Err()
		}
		return nil
	}}
	connection, err := Open(ctx, address, Options{Dialer: dialer, TLS: config}, CompleteTLS)
	if err != nil {
		return err
	}
	return connection.Close()
}

func TestLastAnswerOutlastsEveryFailureOfDNS(t *testing.T) {
	failures := map[string]dnstest.Answer{
		"SERVFAIL": {}, "NXDOMAIN": {IsNotFound: true}, "silence": {Release: t.Context().Done()},
	}
	for kind, failure := range failures {
		name, address, config := startNamedServer(t, answerWith(serverIP))
		require.NoError(t, openAddress(address, config, testTimeout, nil))
		name.SetAnswer(failure)
		for range 3 {
			require.NoError(t, openAddress(address, config, testTimeout, nil), kind)
		}
	}
}

func TestFamilyKeepsItsLastAnswerUntilItsOwnQuerySucceeds(t *testing.T) {
	name := dnstest.NewName(dnstest.Answer{IPs: []string{serverIP}, IPv6: "::1"})
	record := findHostRecord(name.ReplaceHost("host:1"))
	for _, step := range []struct {
		answer   dnstest.Answer
		expected []string
	}{
		{dnstest.Answer{IPs: []string{serverIP}, IPv6: "::1"}, []string{serverIP, "::1"}},
		{dnstest.Answer{IPv6: "::1"}, []string{serverIP, "::1"}},
		{dnstest.Answer{IPv6: "::1", IsNotFound: true}, []string{"::1"}},
	} {
		name.SetAnswer(step.answer)
		<-record.joinLookup().ended
		require.ElementsMatch(t, step.expected, record.getLastIPs(time.Time{}))
	}
}

func TestUnknownNameFailsWithTheResolversError(t *testing.T) {
	_, address, config := startNamedServer(t, dnstest.Answer{IsNotFound: true})
	failure, isLookupError := errors.AsType[*net.DNSError](openAddress(address, config, testTimeout, nil))
	require.True(t, isLookupError)
	require.True(t, failure.IsNotFound)
}

func TestLookupOutlivesTheDialThatBeganIt(t *testing.T) {
	release := make(chan struct{})
	name, address, config := startNamedServer(t, dnstest.Answer{IPs: []string{serverIP}, Release: release})
	require.ErrorIs(t, openAddress(address, config, 20*time.Millisecond, nil), context.DeadlineExceeded)
	close(release)
	require.Eventually(t, func() bool { return len(findHostRecord(address).getLastIPs(time.Time{})) > 0 }, testTimeout, time.Millisecond)
	name.SetAnswer(dnstest.Answer{})
	require.NoError(t, openAddress(address, config, testTimeout, nil))
}

func TestChangedRecordIsFollowed(t *testing.T) {
	name, address, config := startNamedServer(t, answerWith(serverIP))
	require.NoError(t, openAddress(address, config, testTimeout, nil))
	name.SetAnswer(answerWith(refusingIP)) // The former address still accepts connections.
	require.Eventually(t, func() bool {
		return errors.Is(openAddress(address, config, testTimeout, nil), syscall.ECONNREFUSED)
	}, testTimeout, time.Millisecond)
}

func TestLateAnswerJoinsADialOfTheFormerAddress(t *testing.T) {
	name, address, config := startNamedServer(t, answerWith(silentIP))
	require.NoError(t, AwaitAnyAddress(t.Context(), []string{address}, time.Time{}))
	release := make(chan struct{})
	name.SetAnswer(dnstest.Answer{IPs: []string{serverIP}, Release: release})
	require.NoError(t, openAddress(address, config, testTimeout, func() { close(release) }))
}

func TestRefusalDoesNotWaitForASilentResolver(t *testing.T) {
	name, address, config := startNamedServer(t, answerWith(refusingIP))
	require.NoError(t, AwaitAnyAddress(t.Context(), []string{address}, time.Time{}))
	release := make(chan struct{})
	defer close(release)
	name.SetAnswer(dnstest.Answer{IPs: []string{serverIP}, Release: release})
	require.ErrorIs(t, openAddress(address, config, testTimeout, nil), syscall.ECONNREFUSED)
}

func TestEachAddressOfANameIsTried(t *testing.T) {
	_, address, config := startNamedServer(t, dnstest.Answer{})
	findHostRecord(address).lastIPs = []string{silentIP, refusingIP, serverIP} // A lookup would sort them.
	require.NoError(t, openAddress(address, config, testTimeout, nil))
}

func TestTLSVerifiesTheNameAndNotItsAddress(t *testing.T) {
	_, address, config := startNamedServer(t, dnstest.Answer{})
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	address = net.JoinHostPort("not-in-the-certificate.test", port)
	findHostRecord(address).lastIPs = []string{serverIP}
	require.ErrorAs(t, openAddress(address, config, testTimeout, nil), new(x509.HostnameError))
}

func TestPrefetcherRepeatsALookupUntilItSucceeds(t *testing.T) {
	name, address, config := startNamedServer(t, dnstest.Answer{})
	var prefetcher Prefetcher
	prefetcher.SetAddresses(t.Context(), []string{address})
	require.Error(t, openAddress(address, config, testTimeout, nil))
	name.SetAnswer(answerWith(serverIP))
	require.Eventually(t, func() bool { return len(findHostRecord(address).getLastIPs(time.Time{})) > 0 }, testTimeout, time.Millisecond)
}

func TestAwaitAnyAddressNeedsOneAnswer(t *testing.T) {
	silent := dnstest.NewName(dnstest.Answer{Release: t.Context().Done()}).ReplaceHost(":1")
	failing := dnstest.NewName(dnstest.Answer{}).ReplaceHost(":1")
	resolved := dnstest.NewName(answerWith(serverIP)).ReplaceHost(":1")
	require.NoError(t, AwaitAnyAddress(t.Context(), []string{silent, failing, resolved}, time.Time{}))
	require.NoError(t, AwaitAnyAddress(t.Context(), []string{silent, serverIP + ":1"}, time.Time{}))
	require.ErrorAs(t, AwaitAnyAddress(t.Context(), []string{failing}, time.Time{}), new(*net.DNSError))
}
