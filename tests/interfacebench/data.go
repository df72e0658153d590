package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"

	"github.com/tervola/quorate/client"
)

const (
	table = "bookings"
	// The table holds smallRowCount rows of smallValue and largeRowCount rows of largeValue.
	smallRowCount, largeRowCount = 100_000, 32
	transactionSize              = 1000
)

// The values are random base64 text, which barely compresses.
var smallValue, largeValue = generateText(200), generateText(1 << 20)

func generateText(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails.
	return base64.RawURLEncoding.EncodeToString(data)[:size]
}

func formatKey(prefix string, index int) string { return fmt.Sprintf("%s/%07d", prefix, index) }

func getSmallKey(serial int) string { return formatKey("small", serial*7919%(smallRowCount-10_000)) }

func getLargeKey(serial int) string { return formatKey("large", serial%largeRowCount) }

// loadRows writes the rows that the read cases use, unless an earlier run has written them.
func (t *target) loadRows(ctx context.Context) error {
	item, err := t.client.Get(ctx, table, getLargeKey(largeRowCount-1), client.ReadOptions{})
	for first := 0; err == nil && !item.Found && first < smallRowCount; first += transactionSize {
		_, err = t.client.Commit(ctx, client.WriteOptions{}, listPuts("small", first)...)
	}
	for index := 0; err == nil && !item.Found && index < largeRowCount; index++ {
		_, err = t.client.Put(ctx, table, getLargeKey(index), []byte(largeValue))
	}
	return err
}

func listPuts(prefix string, firstIndex int) []client.Operation {
	operations := make([]client.Operation, transactionSize)
	for i := range operations {
		operations[i] = client.Put(table, formatKey(prefix, firstIndex+i), []byte(smallValue))
	}
	return operations
}

// buildTransaction returns a TXN of transactionSize operations on consecutive keys, each followed by suffix.
func buildTransaction(operation, prefix string, firstIndex int, suffix ...string) []string {
	arguments := []string{"TXN"}
	for i := range transactionSize {
		arguments = append(append(arguments, operation, table, formatKey(prefix, firstIndex+i)), suffix...)
	}
	return arguments
}
