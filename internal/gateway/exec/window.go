package exec

import (
	"slices"
	"unsafe"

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
	chunks []*chunk
	packer chunkPacker
	// positionCount counts the points and spans of all input rows so far.
	positionCount int
	// lastRowBytes is the size of the last input event's row.
	lastRowBytes int
}

func (w *window) getPositionsFromHead() []position {
	return w.chunks[0].positions[w.chunks[0].headIndex:]
}

func (w *window) newChunk() *chunk {
	c := takeOrAllocate(w.freeChunks)
	c.rows.slots = w.liveSlots
	return c
}

// appendEvent appends the positions of an input event, which is in the shared row.
func (w *window) appendEvent(c *chunk, e event) error {
	row, rowIndex := w.query.row, int32(c.rows.rowCount)
	spanCount, byteCount := len(c.spans.List), positionOverheadBytes
	if e == eventRow {
		var err error
		if byteCount, err = w.appendSpans(c); err != nil || byteCount == 0 {
			return err
		}
	} else {
		w.clearGroupSlots(row, e)
	}
	w.lastRowBytes = c.rows.appendRow(row)
	if err := w.reserveForChunk(c, byteCount+w.lastRowBytes); err != nil {
		return err
	}
	if e == eventRow {
		w.positionCount += len(c.spans.List) - spanCount
		c.appendPositions(spanCount, rowIndex)
	} else {
		c.positions = append(c.positions, position{state: positionGroupEnd, groupEnd: e, rowIndex: rowIndex})
	}
	return nil
}

// appendSpans appends the spans of the shared row, and returns the bytes to reserve before they get positions, which are
// many times their size.
func (w *window) appendSpans(c *chunk) (byteCount int, err error) {
	spanCount, keyBytes := len(c.spans.List), len(c.spans.Keys)
	if err = w.step.Spans.AppendSpans(w.query.context, w.query.row, &c.spans); err != nil || len(c.spans.List) == spanCount {
		c.spans.List, c.spans.Keys = c.spans.List[:spanCount], c.spans.Keys[:keyBytes]
	}
	if w.step.Reverse {
		slices.Reverse(c.spans.List[spanCount:])
	}
	return len(c.spans.Keys) - keyBytes + (len(c.spans.List)-spanCount)*positionOverheadBytes, err
}

// appendPositions appends a position for each span from firstSpan on.
func (c *chunk) appendPositions(firstSpan int, rowIndex int32) {
	c.positions = slices.Grow(c.positions, len(c.spans.List)-firstSpan)
	for _, span := range c.spans.List[firstSpan:] {
		// Filling the new element avoids building and copying a large temporary.
		c.positions = append(c.positions, position{})
		added := &c.positions[len(c.positions)-1]
		added.start, added.end = c.spans.GetBounds(span)
		added.rowIndex = rowIndex
	}
}

// trimBuffers follows the last appendEvent. It gives up what larger contents have left in c.
func (c *chunk) trimBuffers() {
	c.positions, c.rows.datums = trimSlice(c.positions), trimSlice(c.rows.datums)
	c.spans.List, c.spans.Keys = trimSlice(c.spans.List), trimSlice(c.spans.Keys)
}

// updateBounds keeps the positions from referring to the arrays that the keys of c have left.
func (c *chunk) updateBounds(initialKeyCapacity int) {
	if cap(c.spans.Keys) == initialKeyCapacity {
		return
	}
	spans := c.spans.List
	for i := range c.positions {
		if member := &c.positions[i]; member.state != positionGroupEnd {
			member.start, member.end = c.spans.GetBounds(spans[0])
			spans = spans[1:]
		}
	}
}

// isWithinShare reports whether the capacity that the stage always has covers the buffers of c, so that each page reuses them whole.
func (w *window) isWithinShare(c *chunk) bool {
	return !w.query.isConcurrent && c.getBufferBytes() <= w.account.shareBytes/2
}

func (c *chunk) getBufferBytes() int {
	return int(unsafe.Sizeof(*c)) + cap(c.positions)*int(unsafe.Sizeof(position{})) + cap(c.spans.Keys) +
		cap(c.spans.List)*int(unsafe.Sizeof(plan.Span{})) + cap(c.rows.datums)*datumBytes + cap(c.rows.block)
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
	if !w.isWithinShare(c) {
		c.rows.block = trimSlice(c.rows.block)
	}
	c.rows.reset()
	c.spans.Reset()
	clear(c.positions)
	c.positions, c.reservedBytes = c.positions[:0], 0
	c.headIndex, c.requestIndex = 0, 0
	c.isDivided = false
	w.freeChunks.put(c, c.getBufferBytes())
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

func (w *window) close() {
	w.skipToGroupEnd(-1)
	w.releasePacker()
	w.positionCount = 0
}

// dropLastChunk releases the memory of a lookup that has ended, which may stay open for as long as its query runs.
func (w *window) dropLastChunk() {
	w.releasePacker()
	if c := w.chunks[0]; c.reservedBytes > w.account.shareBytes {
		w.account.release(c.reservedBytes)
		w.chunks = slices.Delete(w.chunks, 0, 1)
	}
}

// releasePacker needs a window without packed chunks.
func (w *window) releasePacker() {
	w.account.release(w.packer.unpackingBytes)
	w.packer = chunkPacker{}
}
