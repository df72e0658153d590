// Command booking-go sells the deck space of one sailing to concurrent customers without overselling it.
//
//	go run ./cmd/quorate dev
//	go run ./examples/booking-go
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/client"
)

const capacity, customerCount = 3, 5

func main() {
	addresses := flag.String("addr", "127.0.0.1:7400,127.0.0.1:7401", "client addresses of data nodes")
	flag.Parse()
	if err := sellSailing(context.Background(), strings.Split(*addresses, ",")); err != nil {
		log.Fatal(err)
	}
}

func sellSailing(ctx context.Context, addresses []string) error {
	database, err := client.New(client.Options{Addresses: addresses})
	if err != nil {
		return err
	}
	defer database.Close()
	if err := database.Connect(ctx); err != nil {
		return err
	}

	sailing := "sailing-" + rand.Text()[:8]
	if _, err := database.Put(ctx, "sailings", sailing, fmt.Append(nil, capacity)); err != nil {
		return err
	}
	var customers errgroup.Group
	for customer := range customerCount {
		customers.Go(func() error { return createBooking(ctx, database, sailing, fmt.Sprint(sailing, "/", customer)) })
	}
	if err := customers.Wait(); err != nil {
		return err
	}

	remaining, err := database.Get(ctx, "sailings", sailing, client.ReadOptions{})
	if err != nil {
		return err
	}
	// "0" is the byte after "/", so the range holds the keys with this sailing's prefix.
	bookings, err := database.GetRange(ctx, client.RangeQuery{Table: "bookings", Start: sailing + "/", End: sailing + "0"})
	if err != nil {
		return err
	}
	fmt.Printf("%d bookings, remaining capacity %s\n", len(bookings.Rows), remaining.Value)
	return nil
}

func createBooking(ctx context.Context, database *client.Client, sailing, booking string) error {
	// With the booking as the request ID, a repeated call takes no further capacity.
	receipt, err := database.Commit(ctx, client.WriteOptions{Scope: "strict", RequestID: booking},
		client.Add("sailings", sailing, -1).WithMin(0),
		client.Put("bookings", booking, []byte(`{"cargo": "trailer"}`)).IfAbsent())
	switch {
	case errors.Is(err, client.ErrConflict):
		fmt.Printf("%s: sold out\n", booking)
	case errors.Is(err, client.ErrUnknown):
		return fmt.Errorf("%s may be booked; repeat the call to find out: %w", booking, err)
	case err != nil:
		return fmt.Errorf("%s is not booked: %w", booking, err)
	default:
		fmt.Printf("%s: booked at %v under %s, capacity now %d\n", booking, receipt.Position, receipt.Rule, receipt.Results[0])
	}
	return nil
}
