// Command booking-service sells deck space over HTTP. It keeps no state, so any number of copies can run at once.
// docs/guide/application.md explains it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/client"
)

const (
	// sailingsTable maps a sailing to its free spaces, and bookingsTable an ID to the JSON of a booking.
	sailingsTable, bookingsTable = "sailings", "bookings"

	// taskInterval separates the runs of a background task.
	taskInterval = 250 * time.Millisecond
)

var (
	sailingIndex  = client.IndexDefinition{Table: bookingsTable, Name: "by_sailing", Fields: []string{"/sailing", "/state"}}
	deadlineIndex = client.IndexDefinition{Table: bookingsTable, Name: "by_deadline", Fields: []string{"/state", "/deadline"}}
)

type service struct {
	database     *client.Client
	holdDuration time.Duration
}

func main() {
	addresses := flag.String("addr", "127.0.0.1:7400,127.0.0.1:7401", "client addresses of data nodes or routers")
	listenAddress := flag.String("listen", "127.0.0.1:8080", "HTTP address; the service has no authentication")
	holdDuration := flag.Duration("hold", 15*time.Minute, "time after which an unconfirmed booking is released")
	flag.Parse()
	log.Fatal(runService(context.Background(), strings.Split(*addresses, ","), *listenAddress, *holdDuration))
}

func runService(ctx context.Context, addresses []string, listenAddress string, holdDuration time.Duration) error {
	database, err := client.New(client.Options{
		Addresses: addresses, User: os.Getenv("QUORATE_USER"), Password: os.Getenv("QUORATE_PASSWORD"),
	})
	if err != nil {
		return err
	}
	defer database.Close()
	s := &service{database, holdDuration}
	if err := s.createTables(ctx); err != nil {
		return err
	}
	// The consumer must exist before the first event is written.
	if _, err := database.GetChanges(ctx, eventQuery); err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", listenAddress)
	if err != nil {
		return err
	}
	fmt.Println("listening on", listener.Addr())
	go repeatTask(ctx, "release overdue holds", s.releaseOverdueHolds)
	go repeatTask(ctx, "publish events", s.publishEvents)
	server := http.Server{Handler: s.newHandler(), ReadHeaderTimeout: 10 * time.Second}
	return server.Serve(listener)
}

func (s *service) createTables(ctx context.Context) error {
	for _, name := range []string{sailingsTable, bookingsTable} {
		if s.hasTable(ctx, name) {
			continue
		}
		settings := client.TableSettings{Name: name, DefaultScope: new("strict"), MinimumRule: new("MAJORITY CLUSTER")}
		// Another copy of the service may create the table first.
		if _, err := s.database.CreateTable(ctx, settings); err != nil && !s.hasTable(ctx, name) {
			return fmt.Errorf("create table %s: %w", name, err)
		}
	}
	return errors.Join(s.database.EnsureIndex(ctx, sailingIndex), s.database.EnsureIndex(ctx, deadlineIndex))
}

func (s *service) hasTable(ctx context.Context, name string) bool {
	tables, _ := s.database.ListTables(ctx) // CreateTable then reports the failure.
	return slices.ContainsFunc(tables, func(table client.TableSettings) bool { return table.Name == name })
}

func repeatTask(ctx context.Context, name string, task func(context.Context) error) {
	for range time.Tick(taskInterval) {
		if err := task(ctx); err != nil {
			log.Printf("%s: %v", name, err)
		}
	}
}
