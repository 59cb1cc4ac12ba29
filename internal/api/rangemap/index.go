package rangemap

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"sort"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	// maxChunkLength bounds the bytes that one edit copies.
	maxChunkLength = 512
	// blockLength abbreviations fill two cache lines.
	blockLength = 16
)

// Index holds the ranges of one index. Every key passed to its methods belongs to that index.
type Index struct {
	// firstKeys has the first range start of each chunk.
	firstKeys  keyList
	chunks     []*chunk
	end        []byte
	rangeCount int
}

// chunk is a run of consecutive ranges.
type chunk struct {
	starts   keyList
	groupIDs []uint32
}

// keyList is a sorted list of keys. A search compares their abbreviations, which are contiguous.
type keyList struct {
	// blockStarts has the first abbreviation of each block. It is small enough to stay in the CPU cache.
	blockStarts   []uint64
	abbreviations []uint64
	ends          []uint32
	data          []byte
}

// abbreviateKey returns the 8 bytes after the index ID, zero-padded. It preserves order, not strictly.
func abbreviateKey(key []byte) uint64 {
	if len(key) >= encoding.IndexIDLength+8 {
		return binary.BigEndian.Uint64(key[encoding.IndexIDLength:])
	}
	if len(key) >= 8 {
		// The last 8 bytes overlap the index ID, which the shift removes.
		return binary.BigEndian.Uint64(key[len(key)-8:]) << (8 * (encoding.IndexIDLength + 8 - len(key)))
	}
	var abbreviation uint64
	for i, value := range key[encoding.IndexIDLength:] {
		abbreviation |= uint64(value) << (56 - 8*i)
	}
	return abbreviation
}

func (l *keyList) add(key []byte) {
	if len(l.abbreviations)%blockLength == 0 {
		l.blockStarts = append(l.blockStarts, abbreviateKey(key))
	}
	l.abbreviations = append(l.abbreviations, abbreviateKey(key))
	l.data = append(l.data, key...)
	l.ends = append(l.ends, uint32(len(l.data)))
}

func (l *keyList) get(i int) []byte {
	start := uint32(0)
	if i > 0 {
		start = l.ends[i-1]
	}
	return l.data[start:l.ends[i]:l.ends[i]]
}

// findLast returns the position of the last key at or before key, or 0 if there is none.
func (l *keyList) findLast(key []byte, abbreviation uint64) int {
	return l.findLastFromBlock(l.findBlock(abbreviation), key, abbreviation)
}

// findBlock returns the first position of the last block that starts at or before abbreviation, or 0.
func (l *keyList) findBlock(abbreviation uint64) int {
	return blockLength * findLastValue(l.blockStarts, abbreviation)
}

func (l *keyList) getBlock(first int) []uint64 {
	return l.abbreviations[first:min(first+blockLength, len(l.abbreviations))]
}

func (l *keyList) findLastFromBlock(first int, key []byte, abbreviation uint64) int {
	last := first + findLastValue(l.getBlock(first), abbreviation)
	if l.abbreviations[last] != abbreviation || bytes.Compare(l.get(last), key) <= 0 {
		return last
	}
	return sort.Search(last, func(i int) bool { return bytes.Compare(l.get(i+1), key) > 0 })
}

// findLastValue returns the position of the last of values that is at most limit, or 0. It has no
// branch on the data, since a random key would mispredict half of them.
func findLastValue(values []uint64, limit uint64) int {
	last := 0
	for length := len(values); length > 1; length -= length >> 1 {
		last = advanceSearch(values, limit, last, length>>1)
	}
	return last
}

// advanceSearch returns last+step if the value there is at most limit, and otherwise last.
func advanceSearch(values []uint64, limit uint64, last, step int) int {
	_, isAbove := bits.Sub64(limit, values[last+step], 0)
	return last + step&int(isAbove-1)
}

func newIndex(indexID uint32, chunks []*chunk) *Index {
	index := &Index{chunks: chunks, end: GetIndexStart(indexID + 1)}
	for _, current := range chunks {
		index.firstKeys.add(current.starts.get(0))
		index.rangeCount += len(current.groupIDs)
	}
	return index
}

func (x *Index) findChunk(key []byte, abbreviation uint64) int {
	if len(x.chunks) == 1 {
		return 0
	}
	return x.firstKeys.findLast(key, abbreviation)
}

func (x *Index) locate(key []byte) (chunkIndex, offset int) {
	abbreviation := abbreviateKey(key)
	chunkIndex = x.findChunk(key, abbreviation)
	return chunkIndex, x.chunks[chunkIndex].starts.findLast(key, abbreviation)
}

func (x *Index) getRange(chunkIndex, offset int) Range {
	current := x.chunks[chunkIndex]
	result := Range{Start: current.starts.get(offset), End: x.end, GroupID: current.groupIDs[offset]}
	if offset+1 < len(current.groupIDs) {
		result.End = current.starts.get(offset + 1)
	} else if chunkIndex+1 < len(x.chunks) {
		result.End = x.firstKeys.get(chunkIndex + 1)
	}
	return result
}

// Len returns the number of ranges.
func (x *Index) Len() int { return x.rangeCount }

// FindGroup returns the owner of key. It is cheaper than Find.
func (x *Index) FindGroup(key []byte) uint32 {
	chunkIndex, offset := x.locate(key)
	return x.chunks[chunkIndex].groupIDs[offset]
}

// Find returns the range that contains key.
func (x *Index) Find(key []byte) Range { return x.getRange(x.locate(key)) }

// FindBefore returns the range in which a reverse scan with the exclusive bound end begins. end is
// above the first key of the index, and may lie beyond the index.
func (x *Index) FindBefore(end []byte) Range {
	if bytes.Compare(end, x.end) >= 0 {
		last := len(x.chunks) - 1
		return x.getRange(last, len(x.chunks[last].groupIDs)-1)
	}
	chunkIndex, offset := x.locate(end)
	if bytes.Equal(x.chunks[chunkIndex].starts.get(offset), end) {
		if offset > 0 {
			offset--
		} else if chunkIndex > 0 {
			chunkIndex--
			offset = len(x.chunks[chunkIndex].groupIDs) - 1
		}
	}
	return x.getRange(chunkIndex, offset)
}

// All yields every range in key order.
func (x *Index) All() iter.Seq[Range] { return x.From(x.firstKeys.get(0)) }

// From yields the range that contains key and all later ones.
func (x *Index) From(key []byte) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for chunkIndex, offset := x.locate(key); chunkIndex < len(x.chunks); chunkIndex, offset = chunkIndex+1, 0 {
			for ; offset < len(x.chunks[chunkIndex].groupIDs); offset++ {
				if !yield(x.getRange(chunkIndex, offset)) {
					return
				}
			}
		}
	}
}

func (x *Index) apply(edits []Edit) *Index {
	chunks := make([]*chunk, 0, len(x.chunks)+1)
	for i, current := range x.chunks {
		count := 0
		for count < len(edits) && (i+1 == len(x.chunks) || bytes.Compare(edits[count].Start, x.firstKeys.get(i+1)) < 0) {
			count++
		}
		if count == 0 {
			chunks = append(chunks, current)
			continue
		}
		chunks = buildChunks(chunks, mergeEdits(current, edits[:count]))
		edits = edits[count:]
	}
	return newIndex(encoding.GetIndexID(x.firstKeys.get(0)), chunks)
}

// mergeEdits returns the boundaries of old after edits.
func mergeEdits(old *chunk, edits []Edit) []Edit {
	merged := make([]Edit, 0, len(old.groupIDs)+len(edits))
	for next := 0; next < len(old.groupIDs) || len(edits) > 0; {
		order := -1
		if next == len(old.groupIDs) {
			order = 1
		} else if len(edits) > 0 {
			order = bytes.Compare(old.starts.get(next), edits[0].Start)
		}
		if order < 0 {
			merged = append(merged, Edit{Start: old.starts.get(next), GroupID: old.groupIDs[next]})
		} else {
			if edits[0].GroupID != 0 {
				merged = append(merged, edits[0])
			}
			edits = edits[1:]
		}
		if order <= 0 {
			next++
		}
	}
	return merged
}

// buildChunks appends boundaries to chunks, as the fewest chunks of equal length.
func buildChunks(chunks []*chunk, boundaries []Edit) []*chunk {
	for remaining := (len(boundaries) + maxChunkLength - 1) / maxChunkLength; remaining > 0; remaining-- {
		length := len(boundaries) / remaining
		built := &chunk{groupIDs: make([]uint32, length)}
		built.starts.abbreviations = make([]uint64, 0, length)
		built.starts.ends = make([]uint32, 0, length)
		for i, boundary := range boundaries[:length] {
			built.starts.add(boundary.Start)
			built.groupIDs[i] = boundary.GroupID
		}
		chunks = append(chunks, built)
		boundaries = boundaries[length:]
	}
	return chunks
}
