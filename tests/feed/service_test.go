package feed_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

type booking struct{ ID, State string }

type sailingListing struct {
	FreeSpaces int `json:"free_spaces"`
	Bookings   []booking
}

// bookingService runs examples/booking-service.
type bookingService struct {
	*fixture
	executable string
	address    atomic.Pointer[string]

	mutex sync.Mutex
	// events maps each booking to its published states, without repetitions.
	events map[string][]string
}

func (s *bookingService) startProcess() (killProcess func()) {
	command := exec.CommandContext(s.t.Context(), s.executable,
		"-addr", strings.Join(s.addresses, ","), "-listen", "127.0.0.1:0", "-hold", "500ms")
	command.Stderr = s.t.Output()
	output, err := command.StdoutPipe()
	require.NoError(s.t, err)
	require.NoError(s.t, command.Start())
	lines := bufio.NewScanner(output)
	require.True(s.t, lines.Scan())
	s.address.Store(new(strings.TrimPrefix(lines.Text(), "listening on ")))
	var reader sync.WaitGroup
	reader.Go(func() {
		for lines.Scan() {
			id, state, _ := strings.Cut(strings.Fields(lines.Text())[1], "/")
			s.mutex.Lock()
			if !slices.Contains(s.events[id], state) {
				s.events[id] = append(s.events[id], state)
			}
			s.mutex.Unlock()
		}
		_ = command.Wait() // It reports the kill.
	})
	s.t.Cleanup(reader.Wait)
	return func() {
		require.NoError(s.t, command.Process.Kill())
		reader.Wait()
	}
}

// sendRequest repeats a request until its result is final, as docs/guide/application.md tells callers to. It returns 0
// at a timeout.
func (s *bookingService) sendRequest(method, path string, result any) (statusCode int) {
	ctx, cancel := context.WithTimeout(s.t.Context(), waitTimeout)
	defer cancel()
	for isFirst := true; isFirst || sleep.For(ctx, pollInterval); isFirst = false {
		request, _ := http.NewRequestWithContext(ctx, method, "http://"+*s.address.Load()+path, nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			continue
		}
		if response.StatusCode == http.StatusOK {
			err = json.NewDecoder(response.Body).Decode(result)
		}
		_ = response.Body.Close()
		if err == nil && response.StatusCode != http.StatusServiceUnavailable {
			return response.StatusCode
		}
	}
	return 0
}

// bookSpace returns the state in which the booking must end.
func (s *bookingService) bookSpace(id string, number int) (finalState string) {
	statusCode := s.sendRequest(http.MethodPut, "/sailings/s1/bookings/"+id, new(booking))
	assert.Equal(s.t, http.StatusOK, statusCode)
	switch number % 3 {
	case 0:
		statusCode = s.sendRequest(http.MethodPost, "/bookings/"+id+"/confirm", new(booking))
		if statusCode == http.StatusOK {
			return "confirmed"
		}
		assert.Equal(s.t, http.StatusConflict, statusCode)
	case 1:
		assert.Equal(s.t, http.StatusOK, s.sendRequest(http.MethodPost, "/bookings/"+id+"/release", new(booking)))
	}
	return "released"
}

// checkListings returns the state of each booking.
func (s *bookingService) checkListings(capacity int) (states map[string]string, heldCount int) {
	var held, all sailingListing
	require.Equal(s.t, http.StatusOK, s.sendRequest(http.MethodGet, "/sailings/s1?state=held", &held))
	for _, listed := range held.Bookings {
		require.Equal(s.t, "held", listed.State)
	}
	require.Equal(s.t, http.StatusOK, s.sendRequest(http.MethodGet, "/sailings/s1", &all))
	states, counts := map[string]string{}, map[string]int{}
	for _, listed := range all.Bookings {
		states[listed.ID] = listed.State
		counts[listed.State]++
	}
	require.Equal(s.t, capacity, all.FreeSpaces+counts["held"]+counts["confirmed"])
	return states, counts["held"]
}

func TestBookingServiceThroughAFailover(t *testing.T) {
	const capacity, customerCount, bookingsPerPhase = 100_000, 6, 100
	s := &bookingService{fixture: startFixture(t, devcluster.Options{}), events: map[string][]string{}}
	s.executable = filepath.Join(t.TempDir(), "booking-service")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", s.executable,
		"../../examples/booking-service").CombinedOutput()
	require.NoError(t, err, string(output))
	killService := s.startProcess()
	require.Equal(t, http.StatusOK, s.sendRequest(http.MethodPut, fmt.Sprint("/sailings/s1?capacity=", capacity),
		new(any)))

	var customers sync.WaitGroup
	var bookingCount atomic.Int64
	expected := map[string]string{}
	ctx, stopCustomers := context.WithCancel(t.Context())
	defer customers.Wait()
	defer stopCustomers()
	for customer := range customerCount {
		customers.Go(func() {
			for number := 0; sleep.For(ctx, pollInterval); number++ {
				id := fmt.Sprint(customer, "-", number)
				state := s.bookSpace(id, number)
				s.mutex.Lock()
				expected[id] = state
				s.mutex.Unlock()
				bookingCount.Add(1)
			}
		})
	}
	runPhase := func() {
		target := bookingCount.Load() + bookingsPerPhase
		s.waitUntil("the customers have booked", func() bool {
			s.checkListings(capacity)
			return bookingCount.Load() >= target
		})
	}
	runPhase()
	leader, _ := s.listNodes()
	require.NoError(t, s.InjectFault("kill", leader.Name))
	runPhase()
	killService()
	s.startProcess()
	runPhase()
	stopCustomers()
	customers.Wait()

	s.waitUntil("every hold has ended", func() bool {
		_, heldCount := s.checkListings(capacity)
		return heldCount == 0
	})
	states, _ := s.checkListings(capacity)
	require.Equal(t, expected, states)
	for id, state := range expected {
		s.waitUntil("the events of "+id+" are published in order", func() bool {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return slices.Equal(s.events[id], []string{"held", state})
		})
	}

	require.Equal(t, http.StatusOK, s.sendRequest(http.MethodPut, "/sailings/full?capacity=0", new(any)))
	for path, expectedCode := range map[string]int{
		"/sailings/full/bookings/b": http.StatusConflict, "/sailings/absent/bookings/b": http.StatusNotFound,
		"/sailings/s1/bookings/a%2Fb": http.StatusBadRequest, "/sailings/s1/bookings/0-0": http.StatusOK,
	} {
		assert.Equal(t, expectedCode, s.sendRequest(http.MethodPut, path, new(booking)), path)
	}
	s.checkListings(capacity)
}
