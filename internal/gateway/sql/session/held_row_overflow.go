package session

import (
	"context"
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// heldRowOverflow is a queue of rows in a temporary file. It implements spill.Memory for its buffers.
type heldRowOverflow struct {
	owner     *components
	file      spill.File
	list      spill.List
	cursor    spill.ListCursor
	readCount int
	memory    exec.Reservation
	usedBytes int
	// maxResidentBytes of rows need no file.
	maxResidentBytes int
	packed           []byte
	row              []types.Datum
}

func newHeldRowOverflow(owner *components) *heldRowOverflow {
	o := &heldRowOverflow{owner: owner, file: spill.File{Directory: owner.engine.config.TempDirectory, LimitBytes: owner.settings.Current.TempFileLimitBytes}}
	o.list = spill.NewList(&o.file, o)
	o.cursor = o.list.NewCursor(o)
	return o
}

func (o *heldRowOverflow) appendRow(row []types.Datum) error {
	o.packed = o.packed[:0]
	for _, value := range row {
		o.packed = value.AppendPacked(o.packed)
	}
	if err := o.list.Append(o.packed); err != nil {
		return err
	}
	// The row may be read after the commit, when the statement can no longer be refused.
	return o.cursor.ReserveBuffer()
}

func (o *heldRowOverflow) hasUnreadRow() bool { return o != nil && o.readCount < o.list.GetLength() }

// readRow returns the next row, which is valid until the next call.
func (o *heldRowOverflow) readRow() ([]types.Datum, error) {
	packed, err := o.cursor.Read(o.readCount)
	if err != nil {
		return nil, err
	}
	o.readCount++
	return o.unpackRow(packed), nil
}

func (o *heldRowOverflow) unpackRow(packed []byte) []types.Datum {
	// A row without columns must not be nil.
	o.row = types.AppendElements(slices.Grow(o.row[:0], 1), types.NewBytes(packed))
	return o.row
}

func (o *heldRowOverflow) close() {
	o.file.Close()
	o.memory.Release(o.owner.engine.pool)
}

func (o *heldRowOverflow) Release(byteCount int)       { o.usedBytes -= byteCount }
func (o *heldRowOverflow) GetLimitBytes() int          { return o.owner.settings.Current.MemoryBudgetBytes / 4 }
func (o *heldRowOverflow) GetContext() context.Context { return o.owner.getContext() }

func (o *heldRowOverflow) Reserve(byteCount int) error {
	o.usedBytes += byteCount
	return o.memory.GrowTo(o.GetContext(), o.owner.engine.pool, o.usedBytes+cap(o.packed))
}

func (o *heldRowOverflow) TryReserve(byteCount int) (bool, error) {
	if o.usedBytes+byteCount > o.maxResidentBytes {
		return false, nil
	}
	return true, o.Reserve(byteCount)
}
