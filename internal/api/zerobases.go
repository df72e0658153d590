package api

// ZeroBase says why an ADD has started from 0. A resubmission cannot derive that once the row has expired.
type ZeroBase byte

// ZeroBaseUnknown is also that of an ADD that has started from another value.
const (
	ZeroBaseUnknown ZeroBase = iota
	ZeroBaseAbsent
	ZeroBaseStored
)

// ZeroBases has a ZeroBase for each of a write's results, up to the last that is known. It is empty before ClusterVersion6.
// One element needs no allocation.
type ZeroBases string

// GetBase returns that of the result at index.
func (b ZeroBases) GetBase(index int) ZeroBase {
	if index >= len(b) {
		return ZeroBaseUnknown
	}
	return ZeroBase(b[index])
}

// AppendBase returns b with base for the result at index, which is at least len(b).
func (b ZeroBases) AppendBase(index int, base ZeroBase) ZeroBases {
	if index == 0 {
		return ZeroBases([]byte{byte(base)})
	}
	return b + ZeroBases(append(make([]byte, index-len(b), index-len(b)+1), byte(base)))
}
