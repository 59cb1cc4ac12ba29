package store

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/replication"
)

const (
	defaultScrubInterval = 24 * time.Hour
	// minScrubPause is the least time for which a scrub that is ahead of its schedule sleeps.
	minScrubPause = 10 * time.Millisecond
	// A damaged file is looked for on the other replicas at intervals between these.
	minRepairDelay, maxRepairDelay = 500 * time.Millisecond, 10 * time.Second
)

// runScrubs reads all files once per Config.ScrubInterval, at an even rate.
func (s *server) runScrubs(ctx context.Context) {
	interval := max(cmp.Or(s.config.ScrubInterval, defaultScrubInterval), time.Second)
	for ctx.Err() == nil {
		start, readBytes := time.Now(), 0.0
		totalBytes := float64(s.files.GetDiskBytes() + s.db.GetMetrics().Total().TablesSize + 1)
		_, err := s.scrub(func(byteCount int) error {
			readBytes += float64(byteCount)
			if pause := time.Duration(min(readBytes/totalBytes, 1)*float64(interval)) - time.Since(start); pause >= minScrubPause {
				return wait.Sleep(ctx, min(pause, time.Second))
			}
			return s.pauseScrub(ctx)
		})
		if err != nil && ctx.Err() == nil {
			slog.Warn("scrubbing failed", "error", err)
		}
		_ = wait.Sleep(ctx, interval-time.Since(start))
	}
}

func (s *server) pauseScrub(ctx context.Context) error {
	s.db.Pacing.PauseIfDue()
	return ctx.Err()
}

// scrub reads every listed file from the device, and returns the damage of the segment files. Their order is
// random, so that restarts starve none.
func (s *server) scrub(pace func(byteCount int) error) (damage []error, err error) {
	if err := s.db.Scrub(pace); err != nil {
		return nil, err
	}
	for checksum := range s.engine.ListFiles() {
		file := s.files.AcquireEvenIfDamaged(checksum)
		if file == nil {
			continue
		}
		err := s.files.Scrub(file, func(chunk []byte) error { return pace(len(chunk)) })
		file.Release()
		if file.GetDamage() != nil {
			damage = append(damage, file.GetDamage())
		} else if err != nil {
			return nil, err
		}
	}
	return damage, nil
}

func (s *server) handleScrub(ctx context.Context, _ *storepb.ScrubRequest) (*storepb.ScrubReply, error) {
	damage, err := s.scrub(func(int) error { return s.pauseScrub(ctx) })
	reply := &storepb.ScrubReply{}
	for _, problem := range slices.AppendSeq(damage, maps.Values(s.db.ListDamage())) {
		reply.Problems = append(reply.Problems, fmt.Sprintf("store %d: %v", s.identity.StoreID, problem))
	}
	return reply, err
}

// runRepairs replaces each damaged segment file by a copy with its checksum. A replica that stays damaged is copied whole (I20).
func (s *server) runRepairs(ctx context.Context) {
	for backoff := wait.NewBackoff(minRepairDelay, maxRepairDelay); wait.SleepAligned(ctx, backoff.NextBackOff()) == nil; {
		if err := s.db.LocateDamage(func(int) error { return s.pauseScrub(ctx) }); err != nil && ctx.Err() == nil {
			slog.Warn("scrubbing failed", "error", err)
		}
		if err := s.db.RepairPurgeTables(); err != nil {
			slog.Warn("cannot drop a damaged table that an erasure left", "error", err)
		}
		damagedCount, deltaDamage := 0, s.db.ListDamage()
		for _, replica := range s.host.ListReplicas() {
			isDamaged := s.repairFiles(ctx, replica) != nil || deltaDamage[replica.GroupID()] != nil
			replica.SetDamaged(isDamaged)
			if isDamaged {
				damagedCount++
			}
		}
		damagedReplicas.Set(float64(damagedCount))
		if damagedCount == 0 {
			backoff.Reset()
		}
	}
}

var damagedReplicas = promauto.NewGauge(prometheus.GaugeOpts{Name: "ordex_store_damaged_replicas", Help: "Replicas with a damaged file that wait for a copy."})

// repairFiles returns the damage that remains in the replica's segment files.
func (s *server) repairFiles(ctx context.Context, replica *replication.Replica) error {
	group := s.engine.GetGroup(replica.GroupID())
	checksums, damage := group.ListDamage()
	if len(checksums) == 0 {
		return damage
	}
	for checksum := range slices.Chunk(checksums, 1) {
		if err := s.copier.Prefetch(ctx, &storepb.FetchFilesRequest{Checksums: checksum, SourceAddresses: replica.ListOtherAddresses()}); err != nil {
			slog.Debug("no other replica has a damaged file", "error", err)
		}
	}
	group.AdoptRepairedFiles()
	_, damage = group.ListDamage()
	return damage
}
