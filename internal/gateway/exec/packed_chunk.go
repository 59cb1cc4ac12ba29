package exec

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"ordex.invalid/ordex.git/internal/data/types"
)

// Over a slow network, a query's speed is the number of rows that its budget can hold for a round trip. Nothing looks at
// a chunk between its request and its turn as the first one, so it spends that time serialized, in a third of the
// memory. See journal/decisions/export.md.

const (
	// minPackingBytes is the least read-ahead in which packing gains more than the memory that unpacking needs.
	minPackingBytes = 1 << 20
	// minPackingWaitShare exceeds the tenth of a query's CPU time that packing costs.
	minPackingWaitShare = 0.25
	// batchItemBytes covers one item of a kv.Batch without its key, and its element of page.itemIndexes.
	batchItemBytes = 80
	// unpackedPositionBytes covers a position and its element of page.positions.
	unpackedPositionBytes = int(unsafe.Sizeof(position{})) + 8
)

// A packed datum starts with one of these, or with packedBytes plus its length.
const (
	packedNull = iota
	packedScalar
	packedBytes
)

// packedChunk replaces the rows and positions of a chunk.
type packedChunk struct {
	// data has the datums of all rows, and then each position's row index as a difference, its event and its bounds.
	data                    []byte
	rowCount, positionCount int
	// page has all positions that have bounds, in order. It is nil once the replies were discarded.
	page *page
}

// chunkPacker is the state of a window for packing.
type chunkPacker struct {
	// unpackingBytes stays reserved for the first chunk, so that unpacking cannot fail (I15).
	unpackingBytes int
	// isDisabled is set once memory was short, since a packed chunk is requested again only when it is the first.
	isDisabled bool
}

// mayPack also holds for the small chunks of Options.MaxBatchRows, so that tests with few rows pack them.
func (w *window) mayPack() bool {
	return (w.account.readAheadBytes >= minPackingBytes || w.query.options.MaxBatchRows > 0) && !w.packer.isDisabled && !w.query.isConcurrent
}

// getBatchBytes returns the memory of the items of p. The capacity of a batch is a power of two.
func getBatchBytes(p *page) int { return batchItemBytes << bits.Len(uint(p.referenceCount-1)) }

// findOnlyPage returns the page that is the first request of all positions of c and of no other, or nil.
func findOnlyPage(c *chunk) (only *page) {
	memberCount := 0
	for i := range c.positions {
		member := &c.positions[i]
		if member.state == positionGroupEnd {
			continue
		}
		if memberCount == 0 {
			only = member.page
		}
		if member.state != positionRequested || member.page != only || only.positions[memberCount] != member || member.stallCount > 0 || member.needsOwnPage() {
			return nil
		}
		memberCount++
	}
	if only == nil || memberCount != len(only.positions) || memberCount != only.referenceCount {
		return nil
	}
	return only
}

// packLastChunk replaces the last chunk by a packed one, if it is large and only waits for its reply.
func (w *window) packLastChunk(minPositionCount int) {
	c := w.chunks[len(w.chunks)-1]
	if len(w.chunks) == 1 || len(c.positions) < minPositionCount || c.isDivided || c.headIndex > 0 || !w.mayPack() {
		return
	}
	if !w.query.hasWaitedFor(minPackingWaitShare) && w.query.options.MaxBatchRows == 0 {
		return
	}
	p := findOnlyPage(c)
	if p == nil {
		return
	}
	w.query.packingBuffer = appendPackedChunk(w.query.packingBuffer[:0], c)
	keptBytes := len(w.query.packingBuffer) + getBatchBytes(p)
	missingBytes := max(len(c.positions)*unpackedPositionBytes+len(c.rows.datums)*datumBytes-w.packer.unpackingBytes, 0)
	if !w.account.tryGrow(keptBytes + missingBytes - c.reservedBytes) {
		return
	}
	w.chunks[len(w.chunks)-1] = &chunk{
		reservedBytes: keptBytes,
		packed:        &packedChunk{data: bytes.Clone(w.query.packingBuffer), rowCount: c.rows.rowCount, positionCount: len(c.positions), page: p},
	}
	p.positions = nil
	w.recycleChunk(c)
	w.packer.unpackingBytes += missingBytes
	w.account.add(keptBytes + missingBytes)
}

func appendPackedChunk(data []byte, c *chunk) []byte {
	for _, datum := range c.rows.datums {
		switch {
		case datum.IsNull():
			data = append(data, packedNull)
		case datum.IsBytes():
			data = append(binary.AppendUvarint(data, uint64(packedBytes+len(datum.Bytes()))), datum.Bytes()...)
		default:
			data = binary.LittleEndian.AppendUint64(append(data, packedScalar), uint64(datum.Int()))
		}
	}
	var rowIndex int32
	for i := range c.positions {
		member := &c.positions[i]
		data = append(data, byte(member.rowIndex-rowIndex))
		rowIndex = member.rowIndex
		if member.state == positionGroupEnd {
			data = binary.AppendUvarint(data, uint64(member.groupEnd-eventRow))
			continue
		}
		data = append(data, 0)
		data = append(binary.AppendUvarint(data, uint64(len(member.start))), member.start...)
		data = append(binary.AppendUvarint(data, uint64(len(member.end))), member.end...)
	}
	return data
}

// packedReader reads what appendPackedChunk has written.
type packedReader struct {
	data   []byte
	offset int
}

func (r *packedReader) readCount() int {
	if first := r.data[r.offset]; first < 0x80 {
		r.offset++
		return int(first)
	}
	value, length := binary.Uvarint(r.data[r.offset:])
	r.offset += length
	return int(value)
}

func (r *packedReader) readBytes(length int) []byte {
	r.offset += length
	return r.data[r.offset-length : r.offset : r.offset]
}

func (r *packedReader) readDatum() types.Datum {
	switch kind := r.readCount(); kind {
	case packedNull:
		return types.Null
	case packedScalar:
		return types.NewInt(int64(binary.LittleEndian.Uint64(r.readBytes(8))))
	default:
		return types.NewBytes(r.readBytes(kind - packedBytes))
	}
}

// unpackFirstChunk replaces a packed first chunk. The values and bounds of the new one refer to the packed data.
func (w *window) unpackFirstChunk() {
	packed, c := w.chunks[0].packed, w.newChunk()
	c.reservedBytes = w.chunks[0].reservedBytes
	w.chunks[0] = c
	reader := packedReader{data: packed.data}
	c.rows.rowCount = packed.rowCount
	for range packed.rowCount * len(c.rows.slots) {
		c.rows.datums = append(c.rows.datums, reader.readDatum())
	}
	c.positions = slices.Grow(c.positions, packed.positionCount)[:packed.positionCount]
	clear(c.positions)
	p := packed.page
	if p != nil {
		p.positions = make([]*position, 0, p.referenceCount)
	}
	var rowIndex int32
	for i := range c.positions {
		member := &c.positions[i]
		rowIndex += int32(reader.readCount())
		member.rowIndex = rowIndex
		if e := eventRow + event(reader.readCount()); e != eventRow {
			member.state, member.groupEnd = positionGroupEnd, e
			continue
		}
		member.start = reader.readBytes(reader.readCount())
		if length := reader.readCount(); length > 0 {
			member.end = reader.readBytes(length)
		}
		if p != nil {
			member.state, member.page = positionRequested, p
			p.positions = append(p.positions, member)
		}
	}
}

func (w *window) discardPackedReplies(c *chunk) {
	w.packer.isDisabled = true
	if p := c.packed.page; p != nil {
		c.reservedBytes -= getBatchBytes(p)
		w.account.release(getBatchBytes(p))
		w.freePage(p)
		c.packed.page = nil
	}
}
