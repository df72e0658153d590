package tlsreload

import (
	"crypto/x509"
	"slices"
	"time"
)

// FindExpiry returns when the last of chains stops being valid.
func FindExpiry(chains [][]*x509.Certificate) (expiresAt time.Time) {
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(left, right *x509.Certificate) int {
			return left.NotAfter.Compare(right.NotAfter)
		})
		if first.NotAfter.After(expiresAt) {
			expiresAt = first.NotAfter
		}
	}
	return expiresAt
}
