package transaction

import (
	"context"
	"maps"
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

// statusCalls lets the workers of a queue, which all skip the same transactions, share their calls to meta. One is in flight,
// and the callers that arrive meanwhile share the next.
type statusCalls struct {
	mutex     sync.Mutex
	next      *statusCall
	isRunning bool
}

type statusCall struct {
	transactions map[uint64]*storepb.Transaction
	done         chan struct{}
	resolutions  map[uint64]*storepb.Resolution
	err          error
}

// findResolutionsTogether is findResolutions in a shared call.
func (c *Client) findResolutionsTogether(ctx context.Context, transactions []*storepb.Transaction) (resolutions []*storepb.Resolution, err error) {
	call := c.joinStatusCall(transactions)
	select {
	case <-call.done:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for _, transaction := range transactions {
		if resolution := call.resolutions[transaction.Id]; resolution != nil {
			resolutions = append(resolutions, resolution)
		}
	}
	return resolutions, call.err
}

func (c *Client) joinStatusCall(transactions []*storepb.Transaction) *statusCall {
	s := &c.statusCalls
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next == nil {
		s.next = &statusCall{transactions: map[uint64]*storepb.Transaction{}, done: make(chan struct{}), resolutions: map[uint64]*storepb.Resolution{}}
	}
	for _, transaction := range transactions {
		s.next.transactions[transaction.Id] = transaction
	}
	if !s.isRunning {
		s.isRunning = true
		go c.sendStatusCalls()
	}
	return s.next
}

func (s *statusCalls) takeNext() *statusCall {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call := s.next
	s.next, s.isRunning = nil, call != nil
	return call
}

func (c *Client) sendStatusCalls() {
	for call := c.statusCalls.takeNext(); call != nil; call = c.statusCalls.takeNext() {
		var resolutions []*storepb.Resolution
		resolutions, call.err = c.findResolutions(c.Context(), slices.Collect(maps.Values(call.transactions)))
		for _, resolution := range resolutions {
			call.resolutions[resolution.TransactionId] = resolution
		}
		close(call.done)
	}
}
