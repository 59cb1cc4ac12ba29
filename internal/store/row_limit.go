package store

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/store/widerows"
)

// diskBytesPerRowByte keeps a row, with its copies in the log, in intents and in a compaction, within half of the disk's reserve.
const diskBytesPerRowByte = 64

// measureRowLimits returns the limits of this store alone.
func (s *server) measureRowLimits() *metapb.RowLimits {
	return &metapb.RowLimits{
		MemoryRowBytes: uint64(s.memory.getMaxRowBytes()),
		DiskRowBytes:   max(s.initialCapacityBytes, s.space.Get().CapacityBytes) / diskBytesPerRowByte,
		WidestRowBytes: uint64(s.files.GetWidestValueBytes()),
	}
}

func formatMemoryLimit(rowBytes uint64) string {
	return fmt.Sprint((getRequiredLimitBytes(int64(rowBytes))-1)>>20+1, "MiB")
}

// checkRowSize refuses a new row that some store, to which it may move, could not hold within its limits.
func (s *server) checkRowSize(valueBytes int) error {
	if valueBytes < widerows.MinBytes {
		return nil
	}
	switch limits, rowBytes := s.measureRowLimits().Combine(s.clusterRowLimits.Load()), uint64(valueBytes); {
	case rowBytes > limits.MemoryRowBytes:
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "row is too big for the smallest --memory-limit of a store: size %d, maximum size %d", rowBytes, limits.MemoryRowBytes).
			WithHint(fmt.Sprintf("Give every store a --memory-limit of at least %s.", formatMemoryLimit(rowBytes)))
	case rowBytes > limits.DiskRowBytes && limits.DiskRowBytes != 0:
		return sqlerror.Newf(pgerrcode.DiskFull, "row is too big for the smallest disk of a store: size %d, maximum size %d", rowBytes, max(limits.DiskRowBytes, widerows.MinBytes-1)).
			WithHint(fmt.Sprintf("Give every store a capacity of at least %s. 'ordex admin status' lists the stores.", humanize.IBytes(rowBytes*diskBytesPerRowByte)))
	}
	return nil
}

// checkWriteSizes is checkRowSize for packed writes.
func (s *server) checkWriteSizes(writes []byte) error {
	for len(writes) >= widerows.MinBytes {
		// The state machine refuses malformed writes.
		write, rest, _ := storepb.NextWrite(writes)
		if err := s.checkRowSize(len(write.Value)); err != nil {
			return err
		}
		writes = rest
	}
	return nil
}

// checkStoredRows refuses to start with a memory limit that the rows of the cluster would exceed.
func (s *server) checkStoredRows() error {
	own := s.measureRowLimits()
	if rowBytes := own.Combine(s.clusterRowLimits.Load()).WidestRowBytes; rowBytes > own.MemoryRowBytes {
		return fmt.Errorf("--memory-limit is %s, but the cluster has a row of at least %d bytes, which needs %s",
			humanize.IBytes(uint64(s.memory.limitBytes)), rowBytes, formatMemoryLimit(rowBytes))
	}
	return nil
}
