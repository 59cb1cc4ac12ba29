package store

import (
	"fmt"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/store/mvcc"
)

// checkSpace refuses a file that would use the reserve (I24).
func (s *server) checkSpace(byteCount int64) error {
	if usage := s.space.Get(); !usage.CanFit(uint64(byteCount)) {
		return fmt.Errorf("store %d has %s free and keeps a reserve of %s: %w", s.identity.StoreID,
			humanize.IBytes(usage.AvailableBytes), humanize.IBytes(usage.GetReserveBytes()), syscall.ENOSPC)
	}
	return nil
}

// canMerge lets merges use most of the reserve, since they are what frees deleted rows. The rest is for the log.
func (s *server) canMerge(byteCount int64) bool {
	usage := s.space.Get()
	return usage.CapacityBytes == 0 || usage.AvailableBytes >= min(uint64(byteCount), usage.GetReserveBytes()/4)+usage.GetReserveBytes()/8
}

func newDiskFullError(groupID uint32) error {
	return sqlerror.Newf(pgerrcode.DiskFull, "the disks of group %d are full", groupID).
		WithHint("Delete rows, drop tables or add stores. 'ordex admin status' names the stores.")
}

// addsData reports whether a write request needs space that it does not give back.
func addsData(kind mvcc.CommandKind, request []byte) bool {
	prepare := &storepb.PrepareRequest{}
	if kind != mvcc.CommandPrepare || proto.Unmarshal(request, prepare) != nil {
		return kind == mvcc.CommandBackfill
	}
	for write, rest, err := storepb.NextWrite(prepare.Writes); err == nil; write, rest, err = storepb.NextWrite(rest) {
		if write.Kind.HasValue() {
			return true
		}
	}
	return false
}

// estimateGroupBytes returns what a copy of group takes on disk.
func (s *server) estimateGroupBytes(group *mvcc.Group) uint64 {
	sizeBytes := s.db.EstimateGroupBytes(group.ID())
	view := group.AcquireView()
	defer view.Release()
	for _, extent := range view.Extents() {
		sizeBytes += uint64(extent.EstimateSettled().Size)
	}
	return sizeBytes
}
