package spill

import (
	"encoding/binary"
)

const (
	// maxHeaderBytes bounds the two varints, the lengths of the key and of the value, with which a record starts.
	maxHeaderBytes = 2 * binary.MaxVarintLen32
	maxBlockBytes  = 64 * pageDataBytes
)

func appendHeader(data []byte, keyLength, valueLength int) []byte {
	if keyLength|valueLength < 0x80 {
		return append(data, byte(keyLength), byte(valueLength))
	}
	return binary.AppendUvarint(binary.AppendUvarint(data, uint64(keyLength)), uint64(valueLength))
}

func appendRecord(data, key, value []byte) []byte {
	return append(append(appendHeader(data, len(key), len(value)), key...), value...)
}

// parseHeader returns the offsets in the first record of data. If data has only a part of that, end exceeds its length.
func parseHeader(data []byte) (keyStart, valueStart, end int) {
	if len(data) >= 2 && data[0]|data[1] < 0x80 {
		return 2, 2 + int(data[0]), 2 + int(data[0]) + int(data[1])
	}
	keyLength, keyWidth := binary.Uvarint(data)
	valueLength, valueWidth := binary.Uvarint(data[keyWidth:])
	if valueWidth == 0 {
		return 0, 0, maxHeaderBytes
	}
	keyStart = keyWidth + valueWidth
	return keyStart, keyStart + int(keyLength), keyStart + int(keyLength+valueLength)
}

// getBlockBytes rounds byteCount to a size in which a log is written or read.
func getBlockBytes(byteCount int) int {
	return min(max(byteCount/pageDataBytes, 1)*pageDataBytes, maxBlockBytes)
}

// log is a sequence of records. Its bytes are those of resident, then those of its pages in file, and then those of tail.
type log struct {
	file *File
	// resident has whole records.
	resident  []byte
	extents   []int32
	pageCount int
	// tail is the write buffer, whose capacity is a number of pages.
	tail                      []byte
	sizeBytes, maxRecordBytes int
}

// locatePages returns the number in the file of the log's page at index, and how many of maxCount pages from it are adjacent.
func (l *log) locatePages(index, maxCount int) (firstPage, pageCount int) {
	return int(l.extents[index/pagesPerExtent])*pagesPerExtent + index%pagesPerExtent, min(maxCount, pagesPerExtent-index%pagesPerExtent)
}

// write appends data to resident or, once there is a tail, to that.
func (l *log) write(data []byte) error {
	l.sizeBytes += len(data)
	if l.tail == nil {
		l.resident = append(l.resident, data...)
		return nil
	}
	for len(data) > cap(l.tail)-len(l.tail) {
		data = data[copy(l.tail[len(l.tail):cap(l.tail)], data):]
		if err := l.writePages(l.tail[:cap(l.tail)]); err != nil {
			return err
		}
		l.tail = l.tail[:0]
	}
	l.tail = append(l.tail, data...)
	return nil
}

// writePages appends data to the pages. Only the last call may leave a page incomplete.
func (l *log) writePages(data []byte) error {
	for len(data) > 0 {
		if l.pageCount == len(l.extents)*pagesPerExtent {
			extent, err := l.file.allocateExtent()
			if err != nil {
				return err
			}
			l.extents = append(l.extents, extent)
		}
		firstPage, pageCount := l.locatePages(l.pageCount, countPages(len(data)))
		byteCount := min(pageCount*pageDataBytes, len(data))
		if err := l.file.writePages(firstPage, data[:byteCount]); err != nil {
			return err
		}
		l.pageCount += pageCount
		data = data[byteCount:]
	}
	return nil
}

// getReadBufferBytes returns the capacity that read needs for byteCount bytes at any offset.
func getReadBufferBytes(byteCount int) int { return (countPages(byteCount) + 1) * pageBytes }

// read returns the bytes from start up to end, which follow resident, in buffer.
func (l *log) read(buffer []byte, start, end int) (_ []byte, err error) {
	start, end, buffer = start-len(l.resident), end-len(l.resident), buffer[:0]
	index, endIndex := start/pageDataBytes, min(countPages(end), l.pageCount)
	for index < endIndex {
		firstPage, pageCount := l.locatePages(index, endIndex-index)
		if buffer, err = l.file.appendPages(buffer, firstPage, pageCount); err != nil {
			return nil, err
		}
		index += pageCount
	}
	if tailStart := l.pageCount * pageDataBytes; end > tailStart {
		buffer = append(buffer, l.tail[index*pageDataBytes-tailStart:end-tailStart]...)
	}
	return buffer[start%pageDataBytes:][:end-start], nil
}

func (l *log) close() {
	if len(l.extents) > 0 {
		l.file.releaseExtents(l.extents)
	}
	*l = log{file: l.file}
}

// growingLog is a log that is resident up to the first refusal of memory. For random reads and for repeated scans, no
// cache of that size has more hits.
type growingLog struct {
	log
	memory Memory
}

// reserveCapacity precedes writes of byteCount bytes that are read together.
func (l *growingLog) reserveCapacity(byteCount int) error {
	if l.tail != nil || byteCount <= cap(l.resident)-len(l.resident) {
		return nil
	}
	const minGrowthBytes = 128
	growthBytes := max(byteCount, cap(l.resident)/4, minGrowthBytes)
	isReserved, err := l.memory.TryReserve(growthBytes)
	if err != nil {
		return err
	}
	if isReserved {
		l.resident = append(make([]byte, 0, cap(l.resident)+growthBytes), l.resident...)
		return nil
	}
	blockBytes := getBlockBytes(l.memory.GetLimitBytes() / 32)
	if err := l.memory.Reserve(blockBytes); err != nil {
		return err
	}
	l.tail = make([]byte, 0, blockBytes)
	return nil
}

func (l *growingLog) appendRecord(key, value []byte) error {
	if l.tail == nil && maxHeaderBytes+len(key)+len(value) <= cap(l.resident)-len(l.resident) {
		l.resident = appendRecord(l.resident, key, value)
		l.sizeBytes = len(l.resident)
		return nil
	}
	var buffer [maxHeaderBytes]byte
	header := appendHeader(buffer[:0], len(key), len(value))
	recordBytes := len(header) + len(key) + len(value)
	l.maxRecordBytes = max(l.maxRecordBytes, recordBytes)
	err := l.reserveCapacity(recordBytes)
	for _, part := range [...][]byte{header, key, value} {
		if err == nil {
			err = l.write(part)
		}
	}
	return err
}

func (l *growingLog) close() {
	if byteCount := cap(l.resident) + cap(l.tail); byteCount > 0 {
		l.memory.Release(byteCount)
		l.log.close()
	}
}

// integerArray is a growingLog of 64-bit integers in place of records.
type integerArray struct {
	growingLog
	buffer []byte
}

const integerBytes = 8

func (a *integerArray) getLength() int { return a.sizeBytes / integerBytes }

func (a *integerArray) appendInteger(value int) error {
	if err := a.reserveCapacity(integerBytes); err != nil {
		return err
	}
	var buffer [integerBytes]byte
	return a.write(binary.LittleEndian.AppendUint64(buffer[:0], uint64(value)))
}

// readPair returns the integers at index and after it.
func (a *integerArray) readPair(index int) (pair [2]int, err error) {
	var data []byte
	for i := range pair {
		switch start := (index + i) * integerBytes; {
		case len(data) > 0:
		case start < len(a.resident):
			data = a.resident[start:]
		default:
			if a.buffer == nil {
				a.buffer = make([]byte, getReadBufferBytes(len(pair)*integerBytes))
			}
			if data, err = a.read(a.buffer, start, (index+len(pair))*integerBytes); err != nil {
				return pair, err
			}
		}
		pair[i], data = int(binary.LittleEndian.Uint64(data)), data[integerBytes:]
	}
	return pair, nil
}
