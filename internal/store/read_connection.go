package store

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// readConnection handles the read requests of one connection.
type readConnection struct {
	service *readService
	conn    *transport.Conn
	worker
	// burst holds the requests that EndBurst executes together.
	burst [][]byte
	// lagging and undecided collect the requests of the burst that wait for a log position or a status.
	lagging, undecided [][]byte
	// deviceReadCount is the number of blocks that the process had read at the last slow burst.
	deviceReadCount int64
	checkedAt       time.Time
}

func (c *readConnection) HandleMessage(request []byte) error {
	if len(request) > maxInlineRequestBytes || readwire.IsBulk(request) {
		return c.deferRequests(c.service.bulkSlots, deferredBySize, request)
	}
	c.burst = append(c.burst, request)
	return nil
}

func (c *readConnection) executeBurst() error {
	prefetchedCount := 0
	c.checkedAt = time.Now()
	for index, request := range c.burst {
		if c.needsParallelMisses() {
			return c.deferAll(c.burst[index:])
		}
		if index == prefetchedCount {
			prefetchedCount += c.reader.Prefetch(c.burst[index:])
		}
		if err := c.executeInline(request); err != nil {
			return err
		}
	}
	return nil
}

func (c *readConnection) hasCacheMisses() bool { return c.reader.Statistics.DiskItemCount > 0 }

// needsParallelMisses reports whether the burst is slow because of cache misses that could overlap, on
// other cores or in the device's queue.
func (c *readConnection) needsParallelMisses() bool {
	if !c.hasCacheMisses() || time.Since(c.checkedAt) < slowBurstDuration {
		return false
	}
	if machine.GetCoreCount() > 1 {
		return true
	}
	// On one core, goroutines help only while the misses wait for the device.
	var usage unix.Rusage
	previousCount := c.deviceReadCount
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		c.deviceReadCount = usage.Inblock
	}
	c.checkedAt = time.Now()
	return c.deviceReadCount > previousCount
}

// deferAll lets the cache misses of requests overlap.
func (c *readConnection) deferAll(requests [][]byte) error {
	for group := range slices.Chunk(requests, diskGroupSize) {
		if err := c.deferRequests(c.service.pageSlots, deferredByDisk, group...); err != nil {
			return err
		}
	}
	return nil
}

func (c *readConnection) executeInline(request []byte) error {
	err := c.execute(request, inlineLimits)
	if lagging := c.reader.Obstacles.Lagging; err == nil && len(lagging) > 0 && c.service.tryApply(lagging) {
		err = c.execute(request, inlineLimits)
	}
	if err != nil {
		return err
	}
	switch {
	case len(c.reader.Obstacles.Lagging) > 0:
		c.lagging = append(c.lagging, request)
	case len(c.reader.Obstacles.Undecided) > 0:
		c.undecided = append(c.undecided, request)
	case c.conn.Append(readwire.MethodReply, c.reply) != nil:
		return c.deferRequests(c.service.bulkSlots, deferredBySize, request)
	}
	return nil
}

func (c *readConnection) EndBurst() {
	arrivedAt, startedAt := c.conn.GetArrivalTime(), time.Now()
	schedulingSeconds.Observe(startedAt.Sub(arrivedAt).Seconds())
	err := errors.Join(c.executeBurst(),
		c.deferRequests(c.service.pageSlots, deferredByLag, c.lagging...),
		c.deferRequests(c.service.pageSlots, deferredByIntent, c.undecided...))
	if err != nil {
		slog.Warn("closing a read connection", "error", err)
		c.conn.Close()
	}
	// The replies do not wait for the cache fills of endBurst.
	c.conn.Flush()
	observeSince(inlineSeconds, arrivedAt)
	if c.hasCacheMisses() {
		observeSince(cacheMissSeconds, startedAt)
	}
	for _, requests := range []*[][]byte{&c.burst, &c.lagging, &c.undecided} {
		clear(*requests)
		*requests = (*requests)[:0]
	}
	c.endBurst()
	if cap(c.reply) > retainedReplyBytes {
		c.reply = nil
	}
}

func (c *readConnection) Close() { c.endBurst() }

// deferRequests answers requests later, or refuses them now if too many wait. An error closes the
// connection, which makes the gateway retry.
func (c *readConnection) deferRequests(slots *semaphore.Weighted, reason deferralMetrics, requests ...[]byte) error {
	if len(requests) == 0 {
		return nil
	}
	service, cost := c.service, int64(deferredOverheadBytes)
	for _, request := range requests {
		cost = min(cost+int64(len(request)), deferredBudgetBytes)
	}
	if !service.deferred.TryAcquire(cost) {
		return c.refuseRequests(requests)
	}
	reason.requestCount.Add(float64(len(requests)))
	arrivedAt := c.conn.GetArrivalTime()
	copies := make([][]byte, len(requests))
	for index, request := range requests {
		copies[index] = bytes.Clone(request)
	}
	service.server.tasks.Go(func() {
		defer service.deferred.Release(cost)
		defer observeSince(reason.seconds, arrivedAt)
		sink := replySink{add: func(reply []byte) error { return appendReply(c.conn, reply) }, flush: c.conn.Flush}
		if err := service.executeDeferred(c.conn.Context(), copies, slots, sink); err != nil {
			c.conn.Close()
		}
	})
	return nil
}

func (c *readConnection) refuseRequests(requests [][]byte) (err error) {
	refusedReads.Add(float64(len(requests)))
	for _, request := range requests {
		if c.reply, err = readwire.AppendRefusal(c.reply[:0], request, readwire.Unavailable); err != nil {
			return err
		}
		if err := c.conn.Append(readwire.MethodReply, c.reply); err != nil {
			return err
		}
	}
	return nil
}
