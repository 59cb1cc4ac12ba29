package store

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/diskspace"
	"ordex.invalid/ordex.git/internal/base/pacing"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

var errQuorumAtDiskReserve = errors.New("every quorum of the group has a disk at its reserve")

// checkSpace refuses a file that would use the reserve (I24).
func (s *server) checkSpace(byteCount int64) error {
	if usage := s.space.Get(); !usage.CanFit(uint64(byteCount)) {
		return fmt.Errorf("store %d has %s free and keeps a reserve of %s: %w", s.identity.StoreID,
			humanize.IBytes(usage.AvailableBytes), humanize.IBytes(usage.GetReserveBytes()), syscall.ENOSPC)
	}
	return nil
}

// canMerge lets merges use half of the reserve, since they are what frees deleted rows. The rest is for the
// compactions that must follow them, and for the log.
func (s *server) canMerge(byteCount int64) bool {
	usage := s.space.Get()
	return usage.AvailableBytes >= min(uint64(byteCount), usage.GetReserveBytes()/4)+usage.GetReserveBytes()/2
}

// getUsageForWrites counts as used what accepted writes will still need, so that new ones cannot take that space.
func (s *server) getUsageForWrites() diskspace.Usage {
	usage := s.space.Get()
	usage.AvailableBytes -= min(s.engine.EstimatePendingBytes(), usage.AvailableBytes)
	if !usage.CanFit(2 * usage.GetReserveBytes()) {
		usage.AvailableBytes -= min(s.db.EstimatePendingBytes(), usage.AvailableBytes)
	}
	// A smaller volume for the log bounds the rate of writes.
	if log, isSeparate := s.space.GetVolume(logDirectory); isSeparate && !usage.IsAtReserve() && log.GetHeadroomBytes() < usage.GetHeadroomBytes() {
		return log
	}
	return usage
}

// runReclamation frees what merges and deletions have left in the delta, while space is short.
func (s *server) runReclamation(ctx context.Context) {
	for pause := fullDiskFlushDelay; wait.SleepAligned(ctx, pause) == nil; {
		start := time.Now()
		if s.space.Get().IsAtReserve() {
			_ = s.db.ReclaimSpace(ctx) // It is repeated, and a storage failure stops the store.
		}
		pause = max(fullDiskFlushDelay, 2*time.Since(start))
	}
}

func newDiskFullError(groupID uint32) error {
	return sqlerror.Newf(pgerrcode.DiskFull, "the disks of group %d are full", groupID).
		WithHint("Drop or truncate tables, delete rows in smaller transactions, or add stores. 'ordex admin status' names the stores.")
}

// spaceUse is how a command uses the disks of its group.
type spaceUse uint8

const (
	// usesNoSpace is a command whose space was counted when its intents were admitted.
	usesNoSpace spaceUse = iota
	// deletesOrLocks takes space only until it is resolved and merged.
	deletesOrLocks
	addsData
)

// deletionCostFactor relates a request of bare keys to the intents, versions and tombstones that it becomes.
const deletionCostFactor = 4

// getSpaceUse classifies the packed writes of a prepare.
func getSpaceUse(writes []byte) spaceUse {
	for write, rest, err := storepb.NextWrite(writes); err == nil; write, rest, err = storepb.NextWrite(rest) {
		if write.Kind.HasValue() || write.Kind == storepb.LockEscrow {
			return addsData
		}
	}
	return deletesOrLocks
}

// admitRate reports whether the free space of group allows a request of sizeBytes now.
func (s *server) admitRate(group groupCapacity, use spaceUse, sizeBytes int) bool {
	if use == deletesOrLocks {
		sizeBytes *= deletionCostFactor
	}
	return s.limiter.TryAdmit(time.Now(), group.GetHeadroomBytes(), sizeBytes)
}

// estimateGroupBytes returns what a copy of group takes on disk.
func (s *server) estimateGroupBytes(group *mvcc.Group, pacer *pacing.Task) uint64 {
	sizeBytes := s.db.EstimateGroupBytes(group.ID())
	view := group.AcquireView()
	defer view.Release()
	for _, extent := range view.Extents() {
		pacer.PauseIfDue()
		sizeBytes += uint64(extent.EstimateSettled().Size)
	}
	return sizeBytes
}
