package service

import (
	"context"
	"sync"
	"sync/atomic"
)

// lifetime holds the two phases of a shutdown, which all protocols share.
type lifetime struct {
	shutdownContext, abortContext context.Context
	startShutdown, abortCalls     context.CancelFunc
	// httpContext ends with shutdownContext, unless isHTTPDetached is set.
	httpContext    context.Context
	stopHTTP       context.CancelFunc
	isHTTPDetached atomic.Bool

	mutex sync.Mutex
	// requestCount counts the requests between BeginRequest and EndRequest.
	requestCount int
}

func newLifetime() *lifetime {
	l := new(lifetime)
	l.shutdownContext, l.startShutdown = context.WithCancel(context.Background())
	l.abortContext, l.abortCalls = context.WithCancel(context.Background())
	l.httpContext, l.stopHTTP = context.WithCancel(context.Background())
	return l
}

// StartShutdown ends GetShutdownContext. The requests that have begun still get their replies.
func (s *Service) StartShutdown() {
	if !s.lifetime.isHTTPDetached.Load() {
		s.lifetime.stopHTTP()
	}
	s.lifetime.startShutdown()
}

// DetachHTTP exempts HTTP requests from StartShutdown. Their shutdown starts at the call of the result instead.
func (s *Service) DetachHTTP() (startShutdown func()) {
	s.lifetime.isHTTPDetached.Store(true)
	return s.lifetime.stopHTTP
}

// AbortCalls ends GetAbortContext, and with it every wait for the loop.
func (s *Service) AbortCalls() { s.lifetime.abortCalls() }

// GetShutdownContext returns a context that ends at StartShutdown.
func (s *Service) GetShutdownContext() context.Context { return s.lifetime.shutdownContext }

// GetAbortContext returns a context that ends at AbortCalls.
func (s *Service) GetAbortContext() context.Context { return s.lifetime.abortContext }

// BeginRequest has a shutdown wait for an HTTP request that has been read whole, until EndRequest. Once the shutdown
// has started it returns a refusal instead, and the request must not run.
func (s *Service) BeginRequest() error {
	s.lifetime.mutex.Lock()
	defer s.lifetime.mutex.Unlock()
	if s.lifetime.httpContext.Err() != nil {
		return ErrConnectionClosing
	}
	s.lifetime.requestCount++
	return nil
}

// EndRequest follows a successful BeginRequest, once the reply is in the socket.
func (s *Service) EndRequest() {
	s.lifetime.mutex.Lock()
	defer s.lifetime.mutex.Unlock()
	s.lifetime.requestCount--
}

// NewHookContext returns the context for a feed or administrative request over HTTP. Such a request may block for
// minutes, so the context ends when the shutdown starts, like that of a node's RESP connection.
func (s *Service) NewHookContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	stop := context.AfterFunc(s.lifetime.httpContext, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// HasRequests reports whether a successful BeginRequest lacks its EndRequest.
func (s *Service) HasRequests() bool {
	s.lifetime.mutex.Lock()
	defer s.lifetime.mutex.Unlock()
	return s.lifetime.requestCount > 0
}
