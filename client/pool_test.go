package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyFurtherScopesShareAConnection(t *testing.T) {
	p := newPool(&Options{Addresses: []string{"127.0.0.1:1"}}) // findClass does not dial.
	defer p.cancel()
	requireOwnConnection := func(class string) {
		found, _ := p.findClass(class)
		require.Equal(t, class, found)
	}
	requireOwnConnection(snapshotClass)
	overflowClasses := map[string]bool{}
	for _, prefix := range []string{awaitClass, writeClass} {
		for index := range 16 {
			requireOwnConnection(fmt.Sprint(prefix, index))
		}
		for _, scope := range []string{"first", "second"} {
			found, _ := p.findClass(prefix + scope)
			overflowClasses[found] = true
		}
	}
	require.Len(t, overflowClasses, 2)
	requireOwnConnection(readClass)
	requireOwnConnection(cancelClass)
}
