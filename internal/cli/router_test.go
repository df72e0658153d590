package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Release 0.4.0 served only monitoring on --http, so an upgrade must not open the database there.
func TestRouterForLocalClientsAdmitsNoAnonymousRemoteHTTPClient(t *testing.T) {
	for _, test := range []struct {
		listen, http string
		expected     bool
	}{
		{"127.0.0.1:7410", "0.0.0.0:7510", true}, {"127.0.0.1:7410", "127.0.0.1:7510", false}, {"0.0.0.0:7410", "0.0.0.0:7510", false},
	} {
		options, err := (&RouterCommand{Listen: test.listen, HTTP: test.http, Insecure: true}).buildOptions()
		require.NoError(t, err)
		require.Equal(t, test.expected, options.RequireHTTPAuth, test)
	}
}
