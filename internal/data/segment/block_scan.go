package segment

const (
	// Fewer rows, which may be large, are not worth a block.
	minBlockRowCount = 8
	// A row costs several times as much when it is decoded alone. So once the consumer has left over 1/rowCostRatio
	// of the recent rows, by a margin of maxExcessCost, the next pausedRowCount rows are decoded together.
	rowCostRatio, maxExcessCost = 3, 48
	pausedRowCount              = 1024
)

// BlockConsumer handles the rows of a scan by column, so that they need not be rebuilt.
type BlockConsumer interface {
	// LoadBlock precedes the calls for the rows of block.
	LoadBlock(block *Block)
	// ConsumeRows handles a prefix of the block's rows [first, end), and returns its length. first grows from call to call.
	ConsumeRows(first, end int) int
}

// ConsumeOptions bound the rows that a BlockConsumer gets.
type ConsumeOptions struct {
	IsReverse bool
	// StopKey, unless nil, follows them in scan order.
	StopKey                    []byte
	RowCount, MaxBlockRowCount int
}

// blockScan is the state of Iterator.ConsumeRows. The block has no rows unless it belongs to the current page.
type blockScan struct {
	block                      Block
	excessCost, pausedRowCount int
}

// ConsumeRows offers consumer the rows that follow the current one in its page, and returns how many it took. The next
// step in that direction skips them, and must precede any other use of the iterator. A scan has one consumer and direction.
func (it *Iterator) ConsumeRows(consumer BlockConsumer, options *ConsumeOptions) int {
	s := &it.blockScan
	if s.pausedRowCount > 0 {
		s.pausedRowCount--
		return 0
	}
	b, direction, remainingCount := &s.block, 1, it.rowLimit-1-it.row
	if options.IsReverse {
		direction, remainingCount = -1, it.row-it.firstRow
	}
	first := (it.row-b.startRow)*direction + 1
	if b.rowCount == 0 || first >= b.rowCount {
		rowCount := min(remainingCount, options.RowCount, options.MaxBlockRowCount)
		if rowCount < minBlockRowCount {
			return 0
		}
		*b, first = Block{page: &it.page, startRow: it.row + direction, direction: direction, rowCount: rowCount, texts: b.texts[:0]}, 0
		consumer.LoadBlock(b)
	}
	count := 0
	if maxCount := min(b.rowCount-first, options.RowCount, it.countRowsBefore(options.StopKey, direction)); maxCount > 0 {
		count = consumer.ConsumeRows(first, first+maxCount)
	}
	it.row, it.decodeCount = it.row+count*direction, 1
	if s.excessCost = max(s.excessCost+rowCostRatio-1-count, 0); s.excessCost > maxExcessCost {
		s.excessCost, s.pausedRowCount = 0, pausedRowCount
	}
	return count
}

// countRowsBefore returns the number of the page's rows between the current one and stopKey, which may be nil.
func (it *Iterator) countRowsBefore(stopKey []byte, direction int) int {
	if stopKey == nil {
		return it.page.RowCount()
	}
	row, isEqual := it.page.SeekKey(stopKey)
	switch {
	case it.page.Err() != nil:
		return 0
	case direction > 0:
		return row - it.row - 1
	case isEqual:
		return it.row - row - 1
	}
	return it.row - row
}
