package window

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// partition is the rows of one partition, and a position in them.
type partition struct {
	*Scan
	*rowCache
	rowCount, index int
	// The rows from peerStart up to peerEnd are the peers of the current row, and peer group number peerGroup.
	peerStart, peerEnd, peerGroup int
	// rangeBounds has the last result of findRangeBound for each key field.
	rangeBounds []int
}

// block has the fields of the rows from start up to end.
type block struct {
	start, end, sizeBytes int
	fields                []types.Datum
}

// rowCache has the decoded rows of a partition. It never reuses their memory, so a row stays valid after its block is dropped.
type rowCache struct {
	context *expr.Context
	source  plan.Partition
	reader  plan.PartitionReader
	// blocks starts with the one that was used last.
	blocks []block
	// err is the failure of a read. All rows are NULL from then on.
	err error
}

func (s *Scan) openPartition(ctx *expr.Context, input []types.Datum, reader plan.PartitionReader) (*partition, error) {
	value, err := s.Rows.Eval(ctx, input)
	if err != nil {
		return nil, err
	}
	// The input row may be reused while the iterator is alive.
	cache := &rowCache{context: ctx, reader: reader, source: plan.Partition{Rows: value.Clone().Bytes()}}
	if s.ReadsPartition && !value.IsNull() {
		cache.source.Decode(cache.source.Rows)
	}
	p := &partition{Scan: s, rowCache: cache, index: -1}
	if err := p.addBlock(0, cache.source.Rows); err != nil {
		return nil, err
	}
	p.rowCount = p.blocks[0].end + p.source.StoredRowCount
	return p, nil
}

// addBlock decodes an array of rows, of which the first has the index start.
func (p *partition) addBlock(start int, packed []byte) error {
	releasedBytes := 0
	// The current row, the end of its peers, and both bounds of each frame advance on their own, and each can be at a boundary.
	if last := len(p.blocks) - 1; last > 4+3*len(p.Calls) {
		releasedBytes = p.blocks[last].sizeBytes
		p.blocks = p.blocks[:last]
	}
	rows := types.NewBytes(packed)
	rowCount := int(expr.CountElements(rows))
	added := block{start: start, end: start + rowCount, sizeBytes: len(packed) + rowCount*p.FieldCount*types.DatumSize}
	if err := p.context.Retain(added.sizeBytes - releasedBytes); err != nil {
		return err
	}
	added.fields = make([]types.Datum, 0, rowCount*p.FieldCount)
	for row := range rows.Elements() {
		added.fields = types.AppendElements(added.fields, row)
	}
	p.blocks = slices.Insert(p.blocks, 0, added)
	return nil
}

func (b *block) contains(index int) bool { return index >= b.start && index < b.end }

func (p *partition) getRow(index int) []types.Datum {
	if !p.blocks[0].contains(index) && !p.loadBlock(index) {
		return make([]types.Datum, p.FieldCount)
	}
	return p.blocks[0].fields[(index-p.blocks[0].start)*p.FieldCount:][:p.FieldCount]
}

// loadBlock makes the block of the row at index the first, or sets err and reports false.
func (p *partition) loadBlock(index int) bool {
	for i, cached := range p.blocks {
		if cached.contains(index) {
			copy(p.blocks[1:], p.blocks[:i])
			p.blocks[0] = cached
			return true
		}
	}
	if p.err == nil {
		var start int
		var rows []byte
		if start, rows, p.err = p.reader.ReadBlock(&p.source, index); p.err == nil {
			p.err = p.addBlock(start, rows)
		}
	}
	return p.err == nil
}

func (p *partition) arePeers(left, right []types.Datum) bool {
	for i := range p.OrderKeys {
		key := &p.OrderKeys[i]
		if types.CompareInOrder(types.GetComparator(key.Type), left[key.Slot], right[key.Slot], false, false) != 0 {
			return false
		}
	}
	return true
}

// advanceRow reports whether there is another row.
func (p *partition) advanceRow() bool {
	p.index++
	if p.index == p.peerEnd && p.index < p.rowCount {
		p.peerStart, p.peerEnd = p.index, p.index+1
		p.peerGroup++
		if len(p.OrderKeys) == 0 {
			p.peerEnd = p.rowCount
		}
		for row := p.getRow(p.index); p.peerEnd < p.rowCount && p.err == nil && p.arePeers(row, p.getRow(p.peerEnd)); {
			p.peerEnd++
		}
	}
	return p.index < p.rowCount && p.err == nil
}
