package gateway

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

const (
	agentProbeInterval = 50 * time.Millisecond
	// agentProbeSmoothing is the inverse of the weight of a new probe.
	agentProbeSmoothing = 16
	// agentReferenceLatency is the probe latency at which the weight is a quarter.
	agentReferenceLatency = 10 * time.Millisecond
)

// agent tells load balancers which share of new connections the gateway should get, in the protocol of
// HAProxy's agent-check.
//
// The latency of statements depends on what clients ask, so it does not compare between gateways. The agent
// measures fixed work instead: waking on time and taking a snapshot. That is late whenever the gateway lacks
// CPU, through its own load or another tenant's, or its link is congested. See journal/decisions/client-balancing.md.
type agent struct {
	mutex   sync.Mutex
	latency time.Duration
	// dueTime is when the current probe should have started.
	dueTime time.Time
}

// startAgent serves Config.AgentAddress, if it is set, until stop is called. It reports a drain once ctx has ended.
func startAgent(ctx context.Context, config Config, client *kv.Client) (stop func(), err error) {
	if config.AgentAddress == "" {
		return func() {}, nil
	}
	if err := config.CheckListenAddress(config.AgentAddress); err != nil {
		return nil, err
	}
	listener, err := machine.Listen(config.AgentAddress)
	if err != nil {
		return nil, fmt.Errorf("--agent-listen: %w", err)
	}
	a := &agent{dueTime: time.Now()}
	client.Go(func() { a.runProbes(client) })
	client.Go(func() { a.serve(ctx, listener) })
	return func() { listener.Close() }, nil
}

func (a *agent) runProbes(client *kv.Client) {
	for ctx := client.Context(); wait.Sleep(ctx, time.Until(a.dueTime)) == nil; {
		_, _ = client.RefreshView(ctx) // A failure takes long enough to count.
		a.mutex.Lock()
		a.latency = a.estimateLatencyLocked()
		a.dueTime = time.Now().Add(agentProbeInterval)
		a.mutex.Unlock()
	}
}

// estimateLatencyLocked returns the moving average as if the current probe ended now.
func (a *agent) estimateLatencyLocked() time.Duration {
	return a.latency + (min(time.Since(a.dueTime), time.Second)-a.latency)/agentProbeSmoothing
}

func (a *agent) getWeightPercent() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	speed := float64(agentReferenceLatency) / float64(agentReferenceLatency+max(a.latency, a.estimateLatencyLocked()))
	return int(math.Ceil(100 * speed * speed))
}

func (a *agent) serve(ctx context.Context, listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(agentProbeInterval)
			continue
		}
		state := "ready"
		if ctx.Err() != nil {
			state = "drain"
		}
		fmt.Fprintf(connection, "%s %d%%\n", state, a.getWeightPercent())
		connection.Close()
	}
}
