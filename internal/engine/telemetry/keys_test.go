package telemetry

import (
	"testing"

	"github.com/tervola/quorate/internal/api"
)

// BenchmarkAddOperations has the transactions of 90,000 writes/s between two calls of Take.
func BenchmarkAddOperations(b *testing.B) {
	r, _ := newTestRecorder()
	operation := api.Operation{Table: []byte("bookings"), Key: []byte("booking-000000001")}
	operations := []api.Operation{operation, operation}
	for i := 1; b.Loop(); i++ {
		if r.AddOperations(operations, nil); i%22_500 == 0 {
			r.Take(nil)
		}
	}
}
