package store

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/merger"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

const (
	// sweepAge is how long a gateway has to resolve its own intents before the store asks meta.
	sweepAge = 2 * time.Second
	// A new leader sweeps what it has inherited after doubling delays between these.
	minInheritedSweepDelay, maxInheritedSweepDelay = time.Millisecond, 128 * time.Millisecond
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
	s.tasks.Go(func() { s.reloader.RunSaves(ctx) })
	s.tasks.Go(func() { s.reloader.RunPeerLoads(ctx) })
	// Simulated stores share one process.
	if s.config.Network == nil {
		s.tasks.Go(func() { s.adaptCacheCapacity(ctx) })
	}
	for {
		select {
		case <-ctx.Done():
			return
		case watermark := <-watermarks:
			for _, group := range s.listLedGroups() {
				s.logWatermark(group, watermark)
				s.logCaptureSettings(group)
				if err := s.sweepIntents(ctx, group, sweepAge); err != nil {
					slog.Debug("maintenance was interrupted", "group_id", group.ID(), "error", err)
				}
			}
		}
	}
}

// sweepIntents resolves the intents and locks of decided or abandoned transactions that have minAge.
func (s *server) sweepIntents(ctx context.Context, group *mvcc.Group, minAge time.Duration) error {
	var records []*storepb.Transaction
	for _, transaction := range listOldTransactions(group, minAge) {
		records = append(records, transaction.Record)
	}
	if table, err := s.getLockTable(group.ID()); err == nil {
		records = append(records, table.ListOwners(minAge, nil)...)
	}
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	for batch := range slices.Chunk(records, maxStatusBatch) {
		if err := s.resolveDecided(ctx, group.ID(), batch, true); err != nil {
			return err
		}
	}
	if s.node.GetClusterVersion() < version.Sale {
		return nil
	}
	// The group's reports then let meta forget the commits that followed the snapshot of a long writer.
	return s.statuses.confirm(ctx, listOldTransactions(group, sweepAge), 0)
}

func listOldTransactions(group *mvcc.Group, minAge time.Duration) []*intents.Transaction {
	_, transactions := group.ListTransactions()
	return slices.DeleteFunc(transactions, func(transaction *intents.Transaction) bool { return time.Since(transaction.FirstSeen) < minAge })
}

// sweepInheritedIntents resolves the transactions that began under an earlier leader, to which their gateways send the decisions.
// A writer of the same rows would otherwise wait until it reports to meta.
func (s *server) sweepInheritedIntents(leadership context.Context, group *mvcc.Group) {
	startTime := time.Now()
	for delay := minInheritedSweepDelay; delay <= maxInheritedSweepDelay && wait.Sleep(leadership, delay) == nil; delay *= 2 {
		_ = s.sweepIntents(leadership, group, time.Since(startTime)) // The regular sweep repeats it.
	}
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
	if err := s.releaseLocks(groupID, resolutions); err != nil {
		return err
	}
	return s.resolveInSteps(ctx, groupID, resolutions)
}

func (s *server) logWatermark(group *mvcc.Group, watermark *storepb.CollectGarbageRequest) {
	isAwaited := group.GetGCWatermark() < min(watermark.GcWatermark, s.erasedTimestamp.Load())
	if replica := s.host.GetReplica(group.ID()); replica != nil && (isAwaited || group.NeedsWatermark(watermark)) {
		replica.ProposeLazily(mvcc.EncodeCommand(mvcc.CommandCollectGarbage, watermark))
	}
}
