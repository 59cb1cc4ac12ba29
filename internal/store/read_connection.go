package store

import (
	"bytes"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"ordex/internal/store/readwire"
	"ordex/internal/transport"
)

// readConnection handles the read requests of one connection.
type readConnection struct {
	service *readService
	conn    *transport.Conn
	worker
	// burst holds the requests that EndBurst executes together.
	burst [][]byte
	// deviceReadCount is the number of blocks that the process had read at the last slow burst.
	deviceReadCount int64
	checkedAt       time.Time
}

func (c *readConnection) HandleMessage(request []byte) error {
	if len(request) > maxInlineRequestBytes || readwire.IsBulk(request) {
		return c.deferRequest(request, c.service.bulkSlots, deferredBySize)
	}
	c.burst = append(c.burst, request)
	return nil
}

func (c *readConnection) executeBurst() error {
	prefetchedCount := 0
	c.checkedAt = time.Now()
	for index, request := range c.burst {
		if c.isWaitingForDisk() {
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

// isWaitingForDisk reports whether the burst is slow because its cache misses read the device.
func (c *readConnection) isWaitingForDisk() bool {
	statistics := &c.reader.Statistics
	if statistics.ItemCount == statistics.CacheHitCount || time.Since(c.checkedAt) < slowBurstDuration {
		return false
	}
	// A burst is also slow when it is long or its thread is preempted. Goroutines would not help then.
	var usage unix.Rusage
	previousCount := c.deviceReadCount
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		c.deviceReadCount = usage.Inblock
	}
	c.checkedAt = time.Now()
	return c.deviceReadCount > previousCount
}

// deferAll lets the disk reads of requests overlap.
func (c *readConnection) deferAll(requests [][]byte) error {
	for _, request := range requests {
		if err := c.deferRequest(request, c.service.pageSlots, deferredByDisk); err != nil {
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
		return c.deferRequest(request, c.service.pageSlots, deferredByLag)
	case len(c.reader.Obstacles.Undecided) > 0:
		return c.deferRequest(request, c.service.pageSlots, deferredByIntent)
	case c.conn.Append(readwire.MethodReply, c.reply) != nil:
		return c.deferRequest(request, c.service.bulkSlots, deferredBySize)
	}
	return nil
}

func (c *readConnection) EndBurst() {
	if err := c.executeBurst(); err != nil {
		slog.Warn("closing a read connection", "error", err)
		c.conn.Close()
	}
	clear(c.burst)
	c.burst = c.burst[:0]
	c.endBurst()
	if cap(c.reply) > retainedReplyBytes {
		c.reply = nil
	}
}

func (c *readConnection) Close() { c.endBurst() }

// deferRequest answers request later, or refuses it now if too many wait. An error closes the
// connection, which makes the gateway retry.
func (c *readConnection) deferRequest(request []byte, slots *semaphore.Weighted, reason prometheus.Counter) (err error) {
	service, cost := c.service, int64(min(len(request)+deferredOverheadBytes, deferredBudgetBytes))
	if !service.deferred.TryAcquire(cost) {
		refusedReads.Inc()
		if c.reply, err = readwire.AppendRefusal(c.reply[:0], request, readwire.Unavailable); err != nil {
			return err
		}
		return c.conn.Append(readwire.MethodReply, c.reply)
	}
	reason.Inc()
	request = bytes.Clone(request)
	service.server.tasks.Go(func() {
		defer service.deferred.Release(cost)
		ctx := c.conn.Context()
		if err := service.executeDeferred(ctx, request, slots, func(reply []byte) error { return sendReply(c.conn, reply) }); err != nil {
			c.conn.Close()
		}
	})
	return nil
}
