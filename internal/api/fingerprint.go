package api

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// ComputeFingerprint returns the hash that tells a resend of operations from a reuse of their request ID. It is
// never 0. The values must not be compressed yet, because two gateways may give one value different stored forms.
// The result is part of the log format.
func ComputeFingerprint(operations []Operation) uint64 {
	var hash uint64
	for i := range operations {
		operation := &operations[i]
		fields := append(make([]byte, 0, 48), byte(operation.Kind), byte(operation.Condition))
		fields = binary.LittleEndian.AppendUint32(fields, operation.TTLSeconds)
		if operation.HasVersion() {
			fields = binary.LittleEndian.AppendUint64(fields, operation.Version.Epoch)
			fields = binary.LittleEndian.AppendUint64(fields, operation.Version.Index)
		}
		if operation.GetOperands() == CounterOperands {
			for _, number := range [...]int64{operation.Delta, operation.Min, operation.Max} {
				fields = binary.LittleEndian.AppendUint64(fields, uint64(number))
			}
		}
		hash = xxh3.HashSeed(fields, hash)
		hash = xxh3.HashSeed(operation.Table, hash)
		hash = xxh3.HashSeed(operation.Key, hash)
		hash = xxh3.HashSeed(operation.Value, hash)
		for j := range operation.FieldConditions {
			// Only NOW has an empty operand. The first byte is no operation's kind.
			condition := &operation.FieldConditions[j]
			hash = xxh3.HashSeed(append(fields[:0], 0xff, byte(condition.Comparison)), hash)
			hash = xxh3.HashSeed(condition.Operand, xxh3.HashSeed(condition.Pointer, hash))
		}
	}
	return max(hash, 1)
}
