package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newOperations() []Operation {
	return []Operation{
		{Table: []byte("t"), Key: []byte("key"), Value: []byte("value"), Condition: IfVersion, Version: Position{1, 2}},
		{Kind: OpAdd, Table: []byte("t"), Key: []byte("counter"), Delta: 1, Min: 2, Max: 3},
	}
}

func TestFingerprintCoversEveryField(t *testing.T) {
	seen := map[uint64]string{ComputeFingerprint(newOperations()): "unchanged"}
	for name, change := range map[string]func(operations []Operation){
		"kind":      func(o []Operation) { o[0].Kind = OpCheck },
		"condition": func(o []Operation) { o[1].Condition = IfExists },
		"TTL":       func(o []Operation) { o[0].TTLSeconds = 1 },
		"table":     func(o []Operation) { o[0].Table = []byte("u") },
		"key":       func(o []Operation) { o[0].Key = []byte("other") },
		"value":     func(o []Operation) { o[0].Value = nil },
		"boundary": func(o []Operation) {
			o[0].Key = []byte("keyv")
			o[0].Value = []byte("alue")
		},
		"epoch": func(o []Operation) { o[0].Version.Epoch++ },
		"index": func(o []Operation) { o[0].Version.Index++ },
		"delta": func(o []Operation) { o[1].Delta++ },
		"min":   func(o []Operation) { o[1].Min++ },
		"max":   func(o []Operation) { o[1].Max++ },
		"order": func(o []Operation) { o[0], o[1] = o[1], o[0] },
	} {
		operations := newOperations()
		change(operations)
		fingerprint := ComputeFingerprint(operations)
		require.NotContains(t, seen, fingerprint, name)
		seen[fingerprint] = name
	}
}

// Stored request records hold fingerprints, so the function must not change between releases.
func TestFingerprintIsStable(t *testing.T) {
	require.Equal(t, uint64(0xe92259f4ee29fe1c), ComputeFingerprint(newOperations()))
}
