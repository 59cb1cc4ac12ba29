package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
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

// runMaintenance sweeps intents and collects garbage in the groups that the store leads, once for
// each GC watermark that it receives.
func (s *server) runMaintenance(ctx context.Context, watermarks <-chan uint64) {
	var previous uint64
	for {
		select {
		case <-ctx.Done():
			return
		case watermark := <-watermarks:
			for _, group := range s.listLedGroups() {
				if err := errors.Join(s.sweepIntents(ctx, group), s.collectGarbage(ctx, group, previous, watermark)); err != nil {
					slog.Debug("maintenance was interrupted", "group_id", group.ID(), "error", err)
				}
			}
			previous = watermark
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

func buildReference(record *storepb.Transaction) *metapb.TransactionRef {
	return &metapb.TransactionRef{Id: record.Id, GatewayId: record.GatewayId, Snapshot: record.Snapshot}
}

// resolveDecided asks meta to abort the undecided transactions, or only the abandoned ones, and
// resolves the group's intents of all that are then decided.
func (s *server) resolveDecided(ctx context.Context, groupID uint32, records []*storepb.Transaction, onlyAbandoned bool) error {
	references := make([]*metapb.TransactionRef, len(records))
	for index, record := range records {
		references[index] = buildReference(record)
	}
	reply, err := s.meta.Abort(ctx, references, onlyAbandoned)
	if err != nil {
		return err
	}
	request := &storepb.ResolveRequest{GroupId: groupID}
	for index, status := range reply.Statuses {
		if status.Decision != metapb.Decision_DECISION_PENDING {
			request.Resolutions = append(request.Resolutions,
				&storepb.Resolution{TransactionId: records[index].Id, CommitTimestamp: status.CommitTimestamp})
		}
	}
	sweptTransactions.Add(float64(len(request.Resolutions)))
	for isUnfinished := len(request.Resolutions) > 0; isUnfinished; {
		outcome, err := s.propose(ctx, groupID, s.engine.GetGroup(groupID).GetResolveKind(), request)
		if err != nil {
			return err
		}
		isUnfinished = len(outcome.Unfinished) > 0
	}
	return nil
}

// collectGarbage logs nothing for a group without garbage, so an idle group stays idle. One lazy
// command suffices unless garbage is left from the previous watermark.
func (s *server) collectGarbage(ctx context.Context, group *mvcc.Group, previousWatermark, watermark uint64) error {
	request, replica := &storepb.CollectGarbageRequest{GcWatermark: watermark}, s.host.GetReplica(group.ID())
	if replica == nil || !group.HasGarbage(watermark) {
		return nil
	}
	if !group.HasGarbage(previousWatermark) {
		replica.ProposeLazily(mvcc.EncodeCommand(mvcc.CommandCollectGarbage, request))
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	for {
		outcome, err := s.propose(ctx, group.ID(), mvcc.CommandCollectGarbage, request)
		if err != nil || !outcome.HasMoreGarbage {
			return err
		}
	}
}
