package store

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/merger"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// sweepAge is how long a gateway has to resolve its own intents before the store asks meta.
	sweepAge = 2 * time.Second
	// maintenanceTimeout bounds one round of work on one group. The next round continues it.
	maintenanceTimeout = 2 * time.Second
	// maxStatusBatch bounds the transactions in one call to meta.
	maxStatusBatch = 1024
)

// runMaintenance starts the store's background work. It sweeps intents in the groups that the store leads,
// and logs their GC watermarks, once for each watermark that it receives.
func (s *server) runMaintenance(ctx context.Context, watermarks <-chan *storepb.CollectGarbageRequest) {
	s.tasks.Go(func() { merger.Run(ctx, s.engine, s.config.Merger, s.canMerge) })
	s.tasks.Go(func() { s.runReclamation(ctx) })
	s.tasks.Go(func() { s.runFileRemoval(ctx) })
	s.tasks.Go(func() { s.runScrubs(ctx) })
	s.tasks.Go(func() { s.runRepairs(ctx) })
	s.tasks.Go(func() { s.populatePageCache(ctx) })
	// Simulated stores share one process.
	if s.config.Network == nil {
		s.tasks.Go(func() { s.adaptPageCacheCapacity(ctx) })
	}
	for {
		select {
		case <-ctx.Done():
			return
		case watermark := <-watermarks:
			for _, group := range s.listLedGroups() {
				s.logWatermark(group, watermark)
				if err := s.sweepIntents(ctx, group); err != nil {
					slog.Debug("maintenance was interrupted", "group_id", group.ID(), "error", err)
				}
			}
		}
	}
}

// sweepIntents resolves the old intents of decided or abandoned transactions.
func (s *server) sweepIntents(ctx context.Context, group *mvcc.Group) error {
	var records []*storepb.Transaction
	_, transactions := group.ListTransactions()
	for _, transaction := range transactions {
		if time.Since(transaction.FirstSeen) >= sweepAge {
			records = append(records, transaction.Record)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	for batch := range slices.Chunk(records, maxStatusBatch) {
		if err := s.resolveDecided(ctx, group.ID(), batch, true); err != nil {
			return err
		}
	}
	return nil
}

// resolveDecided asks meta to abort the undecided transactions, or only the abandoned ones, and
// resolves the group's intents of all that are then decided.
func (s *server) resolveDecided(ctx context.Context, groupID uint32, records []*storepb.Transaction, onlyAbandoned bool) error {
	reply, err := s.meta.Abort(ctx, metapb.ListTransactionRefs(records), onlyAbandoned)
	if err != nil {
		return err
	}
	resolutions := reply.ListResolutions(records)
	sweptTransactions.Add(float64(len(resolutions)))
	return s.resolveInSteps(ctx, groupID, resolutions)
}

func (s *server) logWatermark(group *mvcc.Group, watermark *storepb.CollectGarbageRequest) {
	isAwaited := group.GetGCWatermark() < min(watermark.GcWatermark, s.erasedTimestamp.Load())
	if replica := s.host.GetReplica(group.ID()); replica != nil && (isAwaited || group.NeedsWatermark(watermark)) {
		replica.ProposeLazily(mvcc.EncodeCommand(mvcc.CommandCollectGarbage, watermark))
	}
}
