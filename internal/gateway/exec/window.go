package exec

import (
	"slices"

	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const (
	// maxChunkPositions is the default size limit of one chunk, and so of one page.
	maxChunkPositions = 2048
	// From efficientChunkPositions on, a request costs little per key, and smaller chunks keep the window fuller.
	efficientChunkPositions = 256
	maxWindowChunks         = 64
	// A query that waits for less than minDeepWindowWaitShare of its time has windows of shallowWindowChunks, which
	// stay in the CPU's caches.
	shallowWindowChunks    = 4
	minDeepWindowWaitShare = 0.03
)

// chunk is a run of consecutive input events and their positions. It is immutable in length once
// it is in the window, since pages point into positions.
type chunk struct {
	rows      rowBuffer
	spans     plan.Spans
	positions []position
	// headIndex is the first position whose entries have not all been emitted.
	headIndex int
	// requestIndex is where read-ahead continues to look for unrequested positions.
	requestIndex  int
	reservedBytes int
	// isDivided marks the parts of one long span.
	isDivided bool
	// packed, unless it is nil, replaces all other fields but reservedBytes. The first chunk is never packed.
	packed *packedChunk
}

// window holds a lookup's positions in output order: from the head, whose entries are emitted next, to
// those of the last input event taken. It keeps them and their memory, and starts no read.
type window struct {
	*stageLayout
	*fetcher
	chunks     []*chunk
	freeChunks freeList[chunk]
	packer     chunkPacker
	// positionCount counts the points and spans of all input rows so far.
	positionCount int
	// lastRowBytes is the size of the last input event's row.
	lastRowBytes int
}

func (w *window) getPositionsFromHead() []position {
	return w.chunks[0].positions[w.chunks[0].headIndex:]
}

func (w *window) newChunk() *chunk {
	c := w.freeChunks.take()
	c.rows.slots = w.liveSlots
	return c
}

// appendEvent appends the positions of an input event, which is in the shared row.
func (w *window) appendEvent(c *chunk, e event) error {
	row, rowIndex := w.query.row, int32(c.rows.rowCount)
	positionCount, keyBytes := len(c.positions), len(c.spans.Keys)
	if e == eventRow {
		if err := w.appendPositions(c, rowIndex); err != nil || len(c.positions) == positionCount {
			return err
		}
		w.positionCount += len(c.positions) - positionCount
	} else {
		w.clearGroupSlots(row, e)
		c.positions = append(c.positions, position{state: positionGroupEnd, groupEnd: e, rowIndex: rowIndex})
	}
	w.lastRowBytes = c.rows.appendRow(row)
	byteCount := w.lastRowBytes + len(c.spans.Keys) - keyBytes + (len(c.positions)-positionCount)*positionOverheadBytes
	err := w.reserveForChunk(c, byteCount)
	if err != nil {
		c.positions = c.positions[:positionCount]
	}
	return err
}

// appendPositions appends a position for each span of the shared row.
func (w *window) appendPositions(c *chunk, rowIndex int32) error {
	spanCount, keyBytes := len(c.spans.List), len(c.spans.Keys)
	if err := w.step.Spans.AppendSpans(w.query.context, w.query.row, &c.spans); err != nil {
		return err
	}
	if len(c.spans.List) == spanCount {
		c.spans.Keys = c.spans.Keys[:keyBytes]
	}
	// Positions are many times the size of their spans, so a list that cannot fit is refused before they exist.
	if neededBytes := (len(c.spans.List) - spanCount) * positionOverheadBytes; neededBytes > w.query.budget.limitBytes {
		return newBudgetError(neededBytes, w.query.budget.limitBytes)
	}
	if w.step.Reverse {
		slices.Reverse(c.spans.List[spanCount:])
	}
	for _, span := range c.spans.List[spanCount:] {
		// Filling the new element avoids building and copying a large temporary.
		c.positions = append(c.positions, position{})
		added := &c.positions[len(c.positions)-1]
		added.start, added.end = c.spans.GetBounds(span)
		added.rowIndex = rowIndex
	}
	return nil
}

func (w *window) reserveForChunk(c *chunk, byteCount int) error {
	err := w.account.reserve(w.query.ctx, byteCount)
	if err == nil {
		c.reservedBytes += byteCount
	}
	return err
}

// freeChunk skips the remaining positions of a chunk that is not in the window, and releases it.
func (w *window) freeChunk(c *chunk) {
	for i := c.headIndex; i < len(c.positions); i++ {
		w.skip(&c.positions[i])
	}
	w.account.recordFlow(c.reservedBytes)
	w.recycleChunk(c)
}

func (w *window) recycleChunk(c *chunk) {
	w.account.release(c.reservedBytes)
	c.rows.reset()
	c.spans.Reset()
	c.positions, c.reservedBytes = c.positions[:0], 0
	c.headIndex, c.requestIndex = 0, 0
	c.isDivided = false
	w.freeChunks.put(c)
}

func (w *window) removeFirstChunk() {
	w.freeChunk(w.chunks[0])
	w.chunks = slices.Delete(w.chunks, 0, 1)
	if len(w.chunks) > 0 && w.chunks[0].packed != nil {
		w.unpackFirstChunk()
	}
}

// skipToGroupEnd drops positions until the head ends a group of the given depth, and reports
// whether the window held such a position.
func (w *window) skipToGroupEnd(depth int) bool {
	for len(w.chunks) > 0 {
		for c := w.chunks[0]; c.headIndex < len(c.positions); c.headIndex++ {
			head := &c.positions[c.headIndex]
			if head.state == positionGroupEnd && head.groupEnd.endsGroup(depth) {
				return true
			}
			w.skip(head)
		}
		w.removeFirstChunk()
	}
	return false
}

func (w *window) discardChunkReplies(c *chunk) {
	if c.packed != nil {
		w.discardPackedReplies(c)
	}
	for i := c.headIndex; i < len(c.positions); i++ {
		w.discardReplies(&c.positions[i])
	}
	c.requestIndex = 0
}

// close empties the window, and keeps buffers for at most maxRetainedCount positions.
func (w *window) close(maxRetainedCount int) {
	w.skipToGroupEnd(-1)
	w.account.release(w.packer.unpackingBytes)
	w.packer = chunkPacker{}
	w.positionCount = 0
	// A page query needs one chunk, and a second for its prefetched positions.
	w.freeChunks.truncate(2)
	for _, c := range w.freeChunks {
		if cap(c.positions) > maxRetainedCount {
			w.freeChunks = nil
		}
		c.rows.close()
	}
}
