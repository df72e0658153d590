package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
)

var (
	errInvalid = errors.New("invalid request")
	// namePattern excludes "/" and spaces, which separate the parts of an event.
	namePattern = regexp.MustCompile(`^[\w-]{0,64}$`)
)

func (s *service) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT /sailings/{sailing}", route(func(r *http.Request) (any, error) {
		capacity, err := strconv.ParseUint(r.FormValue("capacity"), 10, 31)
		if err != nil {
			return nil, fmt.Errorf("%w: capacity: %w", errInvalid, err)
		}
		return struct{}{}, s.createSailing(r.Context(), r.PathValue("sailing"), capacity)
	}))
	mux.Handle("GET /sailings/{sailing}", route(func(r *http.Request) (any, error) {
		state := r.FormValue("state")
		if !slices.Contains([]string{"", stateHeld, stateConfirmed, stateReleased}, state) {
			return nil, fmt.Errorf("%w: state is %.32q; expected held, confirmed or released", errInvalid, state)
		}
		return s.listSailing(r.Context(), r.PathValue("sailing"), state)
	}))
	mux.Handle("PUT /sailings/{sailing}/bookings/{id}", route(func(r *http.Request) (any, error) {
		return s.createHold(r.Context(), r.PathValue("sailing"), r.PathValue("id"))
	}))
	mux.Handle("POST /bookings/{id}/confirm", route(func(r *http.Request) (any, error) {
		return s.confirmHold(r.Context(), r.PathValue("id"))
	}))
	mux.Handle("POST /bookings/{id}/release", route(func(r *http.Request) (any, error) {
		return s.releaseHold(r.Context(), r.PathValue("id"))
	}))
	return http.NewCrossOriginProtection().Handler(mux)
}

// route returns the value to send as JSON.
type route func(*http.Request) (any, error)

func (run route) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !namePattern.MatchString(r.PathValue("sailing")) || !namePattern.MatchString(r.PathValue("id")) {
		http.Error(w, "invalid name: expected 1 to 64 letters, digits, '_' or '-'", http.StatusBadRequest)
		return
	}
	result, err := run(r)
	switch {
	case err == nil:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(result) // It fails only if the caller has disconnected.
	case errors.Is(err, errInvalid):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case errors.Is(err, errNotFound):
		http.Error(w, err.Error(), http.StatusNotFound)
	case errors.Is(err, errRejected):
		http.Error(w, err.Error(), http.StatusConflict)
	default:
		// After client.ErrUnknown the write may have taken effect. Every route is idempotent, so the caller repeats it.
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}
