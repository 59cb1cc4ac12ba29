package disk

import (
	"sync/atomic"
	"time"
)

const (
	// The time of a read is recorded after every sampledReadCount items.
	sampledReadCount = 64
	// A store is serving for servingTimeout after two consecutive seconds with servingReadRate items each.
	servingReadRate = 1000
	servingTimeout  = 5 * time.Second
)

// readActivity records when, and how much, queries of any class read.
type readActivity struct {
	readCount, lastReadTime atomic.Int64
	// sampledCount items were read since sampledAt.
	sampledCount, sampledAt, servingUntil atomic.Int64
	wasSampleBusy                         atomic.Bool
}

// RecordReads tells the DB that queries have read count items.
func (db *DB) RecordReads(count int) { db.reads.record(count, servingReadRate) }

// RecordDeltaReads tells the DB that count items have searched it, or will once a large transaction has committed.
func (db *DB) RecordDeltaReads(count int) { db.scheduler.deltaReads.record(count, busyDeltaReadRate) }

func (a *readActivity) record(count int, busyRate float64) {
	if a.readCount.Add(int64(count)) < sampledReadCount {
		return
	}
	now, sampledAt := time.Now().UnixNano(), a.sampledAt.Load()
	a.lastReadTime.Store(now)
	a.sampledCount.Add(a.readCount.Swap(0))
	if elapsed := time.Duration(now - sampledAt); elapsed >= time.Second && a.sampledAt.CompareAndSwap(sampledAt, now) {
		isBusy := float64(a.sampledCount.Swap(0)) >= busyRate*elapsed.Seconds()
		if a.wasSampleBusy.Swap(isBusy) && isBusy {
			a.servingUntil.Store(now + int64(servingTimeout))
		}
	}
}

// IsServing reports whether queries have been reading at a sustained rate.
func (db *DB) IsServing() bool { return db.reads.isServing() }

func (a *readActivity) isServing() bool { return time.Now().UnixNano() < a.servingUntil.Load() }

// HasReadWithin reports whether queries have read more than a few items during the last window.
func (db *DB) HasReadWithin(window time.Duration) bool {
	return time.Now().Add(-window).UnixNano() < db.reads.lastReadTime.Load()
}
