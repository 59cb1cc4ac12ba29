package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/base/varint"
)

const (
	formatVersion = 1
	magic         = "ORDEXSEG"
	// A file ends with magic, the format version, the footer's unit count, and the footer's CRC.
	footerTrailerLength = len(magic) + 4 + 4 + crcLength
	// The first read of a footer has minFooterReadSize, and a unit for each fileBytesPerFooterUnit of the file.
	minFooterReadSize      = 2 * UnitSize
	fileBytesPerFooterUnit = 2 << 20
)

// section is a sequence of pages that were written together. Its totals include all earlier sections.
type section struct {
	pageCount                int
	entryCount, logicalBytes int64
}

// footer accumulates what a Writer stores after the pages.
type footer struct {
	salt              uint64
	firstKey, lastKey []byte
	total             Estimate
	sections          []section
	unitCounts        []uint64
	separators        stringList
	// separatorBase is described by countSharedBytes.
	separatorBase []byte
}

func (f *footer) addPage(firstKey, lastKey []byte, contents Estimate) {
	if len(f.unitCounts) == 0 {
		f.firstKey = append(f.firstKey, firstKey...)
	} else {
		separator := getSeparator(f.lastKey, firstKey)
		f.separators.addString(separator)
		if isSeparatorBase(separator, countSharedBytes(f.separatorBase, separator)) {
			f.separatorBase = append(f.separatorBase[:0], separator...)
		}
	}
	f.lastKey = append(f.lastKey[:0], lastKey...)
	f.unitCounts = append(f.unitCounts, uint64(contents.Size/UnitSize))
	f.total = f.total.Add(contents)
}

func (f *footer) endSection() {
	f.sections = append(f.sections, section{len(f.unitCounts), f.total.EntryCount, f.total.LogicalBytes})
}

// appendFooter appends to buffer, which must be empty.
func (f *footer) appendFooter(buffer []byte, models []*textModel) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, f.salt)
	buffer = varint.AppendBytes(varint.AppendBytes(buffer, f.firstKey), f.lastKey)
	buffer = varint.Append(buffer, uint64(len(models)))
	for _, model := range models {
		buffer = varint.AppendBytes(buffer, model.encode())
	}
	buffer = varint.Append(buffer, uint64(len(f.sections)))
	for _, s := range f.sections {
		buffer = varint.Append(buffer, uint64(s.pageCount), uint64(s.entryCount), uint64(s.logicalBytes))
	}
	buffer = appendSeparators(varint.Append(buffer, f.unitCounts...), &f.separators)

	unitCount := getUnitCount(len(buffer) + footerTrailerLength)
	buffer = append(appendZeros(buffer, unitCount*UnitSize-footerTrailerLength-len(buffer)), magic...)
	buffer = binary.LittleEndian.AppendUint32(buffer, formatVersion)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(unitCount))
	buffer = appendZeros(buffer, crcLength)
	storeCRC(buffer, 0, f.total.Size)
	return buffer
}

// ReadIndex reads the footer of a file of size bytes. Its reads are aligned to UnitSize.
func ReadIndex(file io.ReaderAt, size int64) (*Index, error) {
	data, err := readFooter(file, size)
	if err != nil {
		return nil, err
	}
	offset := size - int64(len(data))
	if err := verifyCRC(data, 0, offset); err != nil {
		return nil, err
	}
	end := len(data) - footerTrailerLength
	if version := binary.LittleEndian.Uint32(data[end+len(magic):]); version != formatVersion {
		return nil, fmt.Errorf("segment has format version %d, and this version of Ordex reads only %d", version, formatVersion)
	}
	reader := varint.NewReader(data[:end])
	index := parseFooter(&reader)
	if reader.Err() != nil || index.PageOffset(index.pageCount) != offset {
		return nil, fmt.Errorf("%w: malformed footer at offset %d", ErrCorrupt, offset)
	}
	index.properties.Size = size
	index.footerCRC = binary.LittleEndian.Uint32(data[len(data)-crc32.Size:])
	return index, nil
}

// GetFingerprint returns hexadecimal digits that tell the file from others. Its salt ties every page to them.
func (x *Index) GetFingerprint() string { return fmt.Sprintf("%016x%08x", x.salt, x.footerCRC) }

func readFooter(file io.ReaderAt, size int64) ([]byte, error) {
	if size < UnitSize || size%UnitSize != 0 {
		return nil, fmt.Errorf("%w: file has %d bytes, expected a positive multiple of %d", ErrCorrupt, size, UnitSize)
	}
	tail := make([]byte, min(size, minFooterReadSize+size/fileBytesPerFooterUnit*UnitSize))
	if err := readFull(file, tail, size-int64(len(tail))); err != nil {
		return nil, err
	}
	trailer, hasMagic := bytes.CutPrefix(tail[len(tail)-footerTrailerLength:], []byte(magic))
	length := int64(binary.LittleEndian.Uint32(trailer[4:])) * UnitSize
	if !hasMagic || length > size {
		return nil, fmt.Errorf("%w: file of %d bytes does not end with a footer", ErrCorrupt, size)
	}
	if length <= int64(len(tail)) {
		return tail[len(tail)-int(length):], nil
	}
	data := make([]byte, length)
	return data, readFull(file, data, size-length)
}

// readCount reads the number of following items, each of which takes at least one byte.
func readCount(reader *varint.Reader) int { return int(reader.ReadAtMost(uint64(reader.Len()))) }

func parseFooter(reader *varint.Reader) *Index {
	x := &Index{salt: reader.ReadFixed64()}
	x.properties.FirstKey = slices.Clip(append([]byte(nil), reader.ReadBytes()...))
	x.properties.LastKey = slices.Clip(append([]byte(nil), reader.ReadBytes()...))
	for range readCount(reader) {
		model := parseTextModel(reader.ReadBytes())
		if model == nil {
			reader.Fail()
			break
		}
		x.models = append(x.models, model)
	}
	x.sections = parseSections(reader)
	total := x.sections[len(x.sections)-1]
	x.pageCount = total.pageCount
	x.properties.EntryCount, x.properties.LogicalBytes = total.entryCount, total.logicalBytes
	x.unitOffsets = parseUnitOffsets(reader, x.pageCount)
	x.separators.parse(reader, max(0, x.pageCount-1))
	return x
}

// parseSections returns an empty section and the stored ones.
func parseSections(reader *varint.Reader) []section {
	sections := make([]section, 1+readCount(reader))
	for index := 1; index < len(sections); index++ {
		sections[index].pageCount = readCount(reader)
		sections[index].entryCount = int64(reader.ReadAtMost(math.MaxInt64))
		sections[index].logicalBytes = int64(reader.ReadAtMost(math.MaxInt64))
		if sections[index].pageCount <= sections[index-1].pageCount {
			reader.Fail()
		}
	}
	return sections
}

// parseUnitOffsets returns nil if every page has one unit.
func parseUnitOffsets(reader *varint.Reader, pageCount int) []uint32 {
	offsets := make([]uint32, pageCount+1)
	for page := range pageCount {
		offsets[page+1] = offsets[page] + uint32(reader.ReadAtMost(2*MaxEntrySize/UnitSize))
		if offsets[page+1] <= offsets[page] {
			reader.Fail()
		}
	}
	if int(offsets[pageCount]) == pageCount {
		return nil
	}
	return offsets
}
