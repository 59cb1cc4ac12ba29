package sortedrun

import (
	"encoding/binary"
	"slices"
)

const (
	// A chunk starts with the start and end offsets of the previous chunk's entries.
	chunkLinkBytes = 8
	// The first chunks of all partitions take about a quarter of the memory, within these bounds.
	minFirstChunkBytes, maxFirstChunkBytes = 256, 4 << 10
)

// Partitioner encodes entries straight into one block for each partition. A partition that fills its
// block reuses the memory, so ascending keys leave nearly all of it to the keys that scatter.
type Partitioner struct {
	memory                                 []byte
	usedBytes, limitBytes, firstChunkBytes int
	blocks                                 []openBlock
	emit                                   func(partitionIndex, entryCount int, block []byte) error
	// compressors is keyed by the first four bytes of a key, its index ID.
	compressors       map[uint32]*blockCompressor
	entries, finished []byte
	// prefetched keeps the compiler from dropping the load of Prefetch.
	prefetched byte
}

// openBlock is a list of chunks of memory.
type openBlock struct {
	entryEncoder
	entryCount uint32
	// The last chunk has entries from start up to end, and ends at limit. The others have earlierBytes.
	start, end, limit, earlierBytes uint32
}

// NewPartitioner returns a partitioner that uses limitBytes of buffer. A block is valid until emit returns.
func NewPartitioner(buffer *Buffer, limitBytes, partitionCount int, emit func(partitionIndex, entryCount int, block []byte) error) *Partitioner {
	return &Partitioner{
		memory: buffer.mapping, limitBytes: limitBytes, blocks: make([]openBlock, partitionCount), emit: emit,
		firstChunkBytes: min(max(limitBytes/4/max(partitionCount, 1), minFirstChunkBytes), maxFirstChunkBytes),
		compressors:     map[uint32]*blockCompressor{},
	}
}

// Prefetch loads the memory that the next entry of a partition will use.
func (p *Partitioner) Prefetch(partitionIndex int) {
	p.prefetched += p.memory[p.blocks[partitionIndex].end+copyWordBytes]
}

// Add copies an entry. line is that of Entry.
func (p *Partitioner) Add(partitionIndex int, key, value []byte, line uint32) error {
	block := &p.blocks[partitionIndex]
	if neededBytes := getMaxEncodedBytes(key, value); neededBytes > int(block.limit-block.end) {
		if err := p.addChunk(partitionIndex, neededBytes); err != nil {
			return err
		}
	}
	block.end += uint32(block.encodeEntry(p.memory[block.end:block.limit], key, value, line))
	block.entryCount++
	return nil
}

func (p *Partitioner) addChunk(partitionIndex, neededBytes int) error {
	if p.usedBytes >= p.limitBytes {
		if err := p.Flush(); err != nil {
			return err
		}
	}
	block := &p.blocks[partitionIndex]
	sizeBytes := int(block.earlierBytes + block.end - block.start)
	chunkBytes := max(neededBytes, p.firstChunkBytes, sizeBytes/4)
	if sizeBytes+neededBytes > maxBlockBytes {
		chunkBytes = max(neededBytes, maxBlockBytes)
		if err := p.finishBlock(partitionIndex); err != nil || int(block.limit-block.start) >= chunkBytes {
			return err
		}
	}
	binary.LittleEndian.PutUint64(p.memory[p.usedBytes:], uint64(block.start)<<32|uint64(block.end))
	block.earlierBytes += block.end - block.start
	block.start = uint32(p.usedBytes + chunkLinkBytes)
	block.end, block.limit = block.start, block.start+uint32(chunkBytes)
	p.usedBytes = int(block.limit)
	return nil
}

// finishBlock emits a block unless it is empty, and leaves its last chunk to the next.
func (p *Partitioner) finishBlock(partitionIndex int) error {
	block := p.blocks[partitionIndex]
	if block.entryCount == 0 {
		return nil
	}
	p.blocks[partitionIndex] = openBlock{start: block.start, end: block.start, limit: block.limit}
	indexID := uint32(block.head[0])
	if p.compressors[indexID] == nil {
		p.compressors[indexID] = &blockCompressor{}
	}
	p.finished = p.compressors[indexID].appendBlock(p.finished[:0], p.joinChunks(&block))
	return p.emit(partitionIndex, int(block.entryCount), p.finished)
}

func (p *Partitioner) joinChunks(block *openBlock) []byte {
	start, end := block.start, block.end
	if block.earlierBytes == 0 {
		return p.memory[start:end]
	}
	offset := block.earlierBytes + end - start
	p.entries = slices.Grow(p.entries[:0], int(offset))[:offset]
	for offset > 0 {
		offset -= end - start
		copy(p.entries[offset:], p.memory[start:end])
		link := binary.LittleEndian.Uint64(p.memory[start-chunkLinkBytes:])
		start, end = uint32(link>>32), uint32(link)
	}
	return p.entries
}

// Flush emits all blocks.
func (p *Partitioner) Flush() error {
	for partitionIndex := range p.blocks {
		if err := p.finishBlock(partitionIndex); err != nil {
			return err
		}
	}
	clear(p.blocks)
	p.usedBytes = 0
	return nil
}
