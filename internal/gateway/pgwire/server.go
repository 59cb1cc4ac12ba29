// Package pgwire serves the PostgreSQL wire protocol, version 3.0.
//
// One goroutine per connection reads messages, runs their statements through a session.Session and
// writes the results. Rows are encoded straight into a bounded output buffer, so a client that does
// not read blocks its own query and nothing else (I15). A prepared statement whose result fits the
// buffer costs one write, and no allocation in this package.
//
// That goroutine cannot watch its socket while it waits for storage. One monitor per server does so
// for the statements that outlast a tick: it cancels those whose client has disconnected (I16), and
// sends the rows that the others have produced so far.
package pgwire

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/sql/session"
)

const (
	monitorInterval = 100 * time.Millisecond
	// maxPollCount bounds the sockets that the monitor polls in a tick. Polling 5,000 queued ones would hold a core for 9 ms.
	maxPollCount = 256
	// balancerReactionTime is how long a balancer may send new clients to a gateway that has become unready.
	balancerReactionTime = 3 * time.Second
	acceptRetryDelay     = 50 * time.Millisecond
	// maxStartupCount is how many connections beyond the limit may be in their startup exchange, so
	// that a full server can still receive cancel requests and report why it refuses a client.
	maxStartupCount = 1024
)

var errShutdown = sqlerror.New(pgerrcode.AdminShutdown, "terminating connection because the gateway is shutting down")

// Config holds the settings of a Server.
type Config struct {
	// GetPassword returns the current password of the built-in administrator. If it is nil, clients are not authenticated.
	GetPassword func() string
	// TLS, if set, is offered to clients.
	TLS *tls.Config
	// RequireTLS refuses the clients that do not negotiate TLS.
	RequireTLS         bool
	MaxConnectionCount int
	// DrainDelay is how long all clients are served after the context of Serve has ended.
	DrainDelay time.Duration
	// DrainTimeout is how long open transactions may continue after DrainDelay.
	DrainTimeout time.Duration
}

// Server accepts client connections.
type Server struct {
	config        Config
	engine        *session.Engine
	authenticator authenticator
	goroutines    sync.WaitGroup

	mutex       sync.Mutex
	connections map[*connection]struct{}
	// sessions has the authenticated connections by process ID.
	sessions map[int32]*connection
}

// NewServer returns a server that runs statements on engine.
func NewServer(engine *session.Engine, config Config) *Server {
	return &Server{
		config: config, engine: engine,
		connections: map[*connection]struct{}{}, sessions: map[int32]*connection{},
	}
}

// Serve accepts connections until DrainDelay after ctx ends. It then closes listener, ends each connection once it
// is outside a transaction or DrainTimeout has passed, and returns when all have ended.
func (s *Server) Serve(ctx context.Context, listener *net.TCPListener) {
	var acceptor sync.WaitGroup
	acceptor.Go(func() { s.acceptConnections(listener) })
	for range wait.Tick(ctx, monitorInterval) {
		s.monitorConnections()
	}
	s.waitForClientsToLeave()
	listener.Close()
	acceptor.Wait()
	s.drainConnections()
}

func (s *Server) acceptConnections(listener *net.TCPListener) {
	for {
		tcp, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Warn("cannot accept a client connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		c := newConnection(s, tcp)
		if !s.addConnection(c) {
			refusedConnectionCount.Inc()
			tcp.Close()
			continue
		}
		s.goroutines.Go(func() {
			defer s.removeConnection(c)
			c.serve()
		})
	}
}

func (s *Server) addConnection(c *connection) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.connections) >= s.config.MaxConnectionCount+maxStartupCount {
		return false
	}
	s.connections[c] = struct{}{}
	return true
}

// addSession counts an authenticated connection against the limit, and shows it to the monitor.
func (s *Server) addSession(c *connection) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.sessions) >= s.config.MaxConnectionCount {
		refusedConnectionCount.Inc()
		return sqlerror.Newf(pgerrcode.TooManyConnections,
			"sorry, too many clients already: --max-connections is %d", s.config.MaxConnectionCount)
	}
	s.sessions[c.session.GetBackend().ProcessID] = c
	openConnectionCount.Inc()
	return nil
}

func (s *Server) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
	if c.session != nil && s.sessions[c.session.GetBackend().ProcessID] == c {
		delete(s.sessions, c.session.GetBackend().ProcessID)
		openConnectionCount.Dec()
	}
}

func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}

// monitorConnections attends to the connections that have not read from their socket since the last tick.
func (s *Server) monitorConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The order of a map is random, so all connections get polled in time.
	busyCount := 0
	for _, c := range s.sessions {
		if c.state.CompareAndSwap(stateBusy, stateBusyAtTick) || c.state.Load() != stateBusyAtTick {
			continue
		}
		busyCount++
		if busyCount <= maxPollCount && c.socket.isPeerClosed() {
			c.session.GetBackend().Cancel(errDisconnected)
		} else {
			c.output.flushIfParked(&s.goroutines)
		}
	}
}

// waitForClientsToLeave lets pools close their connections themselves: one that the server closes fails its next request.
func (s *Server) waitForClientsToLeave() {
	ctx, cancel := context.WithTimeout(context.Background(), s.config.DrainDelay)
	defer cancel()
	start := time.Now()
	for range wait.Tick(ctx, monitorInterval) {
		s.monitorConnections()
		if time.Since(start) > balancerReactionTime && len(s.listConnections()) == 0 {
			return
		}
	}
}

func (s *Server) drainConnections() {
	deadline := time.Now().Add(s.config.DrainTimeout)
	for connections := s.listConnections(); len(connections) > 0 && time.Now().Before(deadline); connections = s.listConnections() {
		for _, c := range connections {
			if c.state.CompareAndSwap(stateIdle, stateDrained) {
				c.socket.setReadDeadline(expiredDeadline)
			} else if c.isStreaming.Load() {
				// A stream has no end, and its client continues at another gateway.
				c.terminate(errShutdown)
			}
		}
		s.monitorConnections()
		time.Sleep(monitorInterval / 10)
	}
	for _, c := range s.listConnections() {
		c.terminate(errShutdown)
	}
	s.engine.GetRegistry().CancelAll(errShutdown)
	s.goroutines.Wait()
}
