package plan

import (
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Partition is the result of an AggregateCall with IsPartition: the rows of a window's partition, each as its packed fields.
type Partition struct {
	// Rows is the array of those rows, if they are few.
	Rows []byte
	// Otherwise the executor stores them, for a PartitionReader.
	StoredRowCount, StoreIndex, FirstStoredRow int
	Prefix
}

// Prefix describes a result of an Aggregate with EmitsPrefixes. Its zero value stands for a whole group.
type Prefix struct {
	// PreviousRowCount is the number of rows in the group's previous result.
	PreviousRowCount int
	HasLaterRows     bool
}

func (p *Partition) listNumbers() [4]*int {
	return [...]*int{&p.StoredRowCount, &p.StoreIndex, &p.FirstStoredRow, &p.PreviousRowCount}
}

// AppendTo appends the value that stands for p in a slot.
func (p *Partition) AppendTo(data []byte) []byte {
	data = types.NewBool(p.HasLaterRows).AppendPacked(data)
	for _, number := range p.listNumbers() {
		data = types.AppendPackedScalar(data, int64(*number))
	}
	return append(data, p.Rows...)
}

// Decode sets p from a result of AppendTo, to which Rows then refers.
func (p *Partition) Decode(data []byte) {
	value, offset := types.ReadPacked(data, 0)
	p.HasLaterRows = value.Bool()
	for _, number := range p.listNumbers() {
		value, offset = types.ReadPacked(data, offset)
		*number = int(value.Int())
	}
	p.Rows = data[offset:]
}

// PartitionReader reads the rows that the executor stores.
type PartitionReader interface {
	// ReadBlock returns a new array of some consecutive rows of partition, among which is that at rowIndex.
	ReadBlock(partition *Partition, rowIndex int) (firstRowIndex int, rows []byte, err error)
}

// PartitionScanner is a Generator whose argument can be a Partition. The executor calls StartWithReader in place of Start.
type PartitionScanner interface {
	StartWithReader(ctx *expr.Context, row []types.Datum, reader PartitionReader) (func(row []types.Datum) (bool, error), error)
}
