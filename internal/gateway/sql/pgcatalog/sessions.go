package pgcatalog

import (
	"context"
	"sync/atomic"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/data/expr"
)

const (
	// maxParallelListCount bounds the lists of sessions that are being built, whose size is not known yet.
	maxParallelListCount = 8
	// maxListSizeAge is how long the size of the latest list is a reason to refuse another.
	maxListSizeAge = 5 * time.Second
)

var (
	listSemaphore = make(chan struct{}, maxParallelListCount)
	// lastListBytes is the size of the latest list, which a scan reserves before it builds its own.
	lastListBytes atomic.Int64
	lastListTime  atomic.Pointer[time.Time]
)

func listSessions(ctx *expr.Context) ([]*metapb.Session, error) {
	if err := admitList(ctx); err != nil {
		return nil, err
	}
	sessions, sizeBytes, err := buildList(ctx.Session.(Source), ctx.Session.GetBackendPID())
	if err != nil {
		return nil, err
	}
	return sessions, ctx.Retain(sizeBytes)
}

// admitList acquires listSemaphore. It does not hold that while it waits for memory.
func admitList(ctx *expr.Context) error {
	const toleratedGrowthBytes = 64 << 10
	statementContext := ctx.Session.GetStatementContext()
	for {
		expectedBytes := lastListBytes.Load()
		// Only a new list shows whether sessions have ended, so an old size refuses no scan.
		if err := ctx.Reserve(int(expectedBytes)); err != nil && (expectedBytes == 0 || time.Since(*lastListTime.Load()) < maxListSizeAge) {
			return err
		}
		select {
		case listSemaphore <- struct{}{}:
		case <-statementContext.Done():
			return context.Cause(statementContext)
		}
		if lastListBytes.Load() <= expectedBytes+toleratedGrowthBytes {
			return nil
		}
		<-listSemaphore
	}
}

// buildList releases listSemaphore.
func buildList(source Source, ownProcessID int32) (sessions []*metapb.Session, sizeBytes int, err error) {
	defer func() { <-listSemaphore }()
	sessions, err = source.ListSessions()
	if err != nil {
		return nil, 0, err
	}
	const sessionBytes = 256
	for _, session := range sessions {
		sizeBytes += sessionBytes
		// The texts of this gateway's sessions are shared with them.
		if session.ProcessId/metapb.ProcessIDsPerGateway != ownProcessID/metapb.ProcessIDsPerGateway {
			sizeBytes += len(session.Query) + len(session.ApplicationName)
		}
	}
	lastListTime.Store(new(time.Now()))
	lastListBytes.Store(int64(sizeBytes))
	return sessions, sizeBytes, nil
}
