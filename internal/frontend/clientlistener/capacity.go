package clientlistener

// The live memory of a connection, rounded up. TLS keeps the buffers of the largest records that a connection has had.
const respConnectionBytes, httpConnectionBytes, tlsBytes = 4 << 10, 32 << 10, 48 << 10

// minLimitBytes leaves room beside the reserved connections.
const minLimitBytes = 16 << 20

// maxHeaderPoolBytes bounds the charges for long HTTP headers, as does a quarter of Memory.LimitBytes.
const maxHeaderPoolBytes = 256 << 20

// Memory bounds the connections by what they keep in memory. The zero value has no limit.
type Memory struct {
	LimitBytes int
	IsTLS      bool
}

// weights holds what a connection counts toward Limits. That is its memory, but at least a descriptor's part of the limit.
// So one sum bounds both resources.
type weights struct{ descriptor, resp, http int }

func (m Memory) computeWeights(descriptorCount int) weights {
	if m.LimitBytes == 0 {
		return weights{1, 1, 1}
	}
	descriptorBytes, addedBytes := max(m.LimitBytes, minLimitBytes)/max(descriptorCount, 1), 0
	if m.IsTLS {
		addedBytes = tlsBytes
	}
	return weights{descriptorBytes, max(descriptorBytes, respConnectionBytes+addedBytes), max(descriptorBytes, httpConnectionBytes+addedBytes)}
}

// GetIdentifiedLimit returns the number of RESP connections that may be charged to users.
func (l *Limits) GetIdentifiedLimit() int { return l.identified.Limit / l.weights.resp }

// CountIdentified returns the number of RESP connections that equal those which are charged to users.
func (l *Limits) CountIdentified() int { return l.identified.GetTotal() / l.weights.resp }
