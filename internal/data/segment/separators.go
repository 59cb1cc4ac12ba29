package segment

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"

	"ordex.invalid/ordex.git/internal/base/varint"
	"ordex.invalid/ordex.git/internal/data/encoding"
)

// getSeparator returns the shortest prefix of firstKey that is greater than previousKey and has a whole index ID.
func getSeparator(previousKey, firstKey []byte) []byte {
	return firstKey[:max(getCommonPrefixLength(previousKey, firstKey)+1, len(getIndexPrefix(firstKey)))]
}

func getIndexPrefix(key []byte) []byte { return key[:min(len(key), encoding.IndexIDLength)] }

const (
	headLength = 8
	// searchRadius is the expected error of guessPosition.
	searchRadius = 4
	// minSharedBytes is the least first part that separators share in memory.
	minSharedBytes = 64
	// A Writer extends a page until it has pageBytesPerSeparatorByte for each byte that the next separator takes in memory.
	pageBytesPerSeparatorByte = 32
)

// separatorIndex holds the separators between the pages of a file, in 8 bytes each where possible.
type separatorIndex struct {
	// prefix is in prefixBuffer if it fits.
	prefix       []byte
	prefixBuffer [16]byte
	// heads has the 8 bytes of each separator that follow prefix, zero-padded and big-endian.
	heads               []uint64
	firstHead, lastHead uint64
	// suffixes has all bytes after prefix of each separator that its head does not determine, and an
	// empty string for the others. It is the zero value if the heads determine all separators.
	suffixes stringList
	// sharedParts is nil unless a string in suffixes omits a first part that an earlier one has.
	sharedParts []sharedPart
}

// sharedPart is the first length bytes of a string in separatorIndex.suffixes.
type sharedPart struct{ index, length uint32 }

// countSharedBytes returns the length of the first part of separator that is kept in memory only in base, which is the last
// earlier separator that has minSharedBytes and shares nothing.
func countSharedBytes(base, separator []byte) int {
	length := getCommonPrefixLength(base, separator)
	if length < minSharedBytes || len(separator)-length > UnitSize/pageBytesPerSeparatorByte {
		return 0
	}
	return length
}

func isSeparatorBase(separator []byte, sharedBytes int) bool {
	return sharedBytes == 0 && len(separator) >= minSharedBytes
}

func loadHead(suffix []byte) uint64 {
	var head [headLength]byte
	copy(head[:], suffix)
	return binary.BigEndian.Uint64(head[:])
}

func appendSeparators(buffer []byte, separators *stringList) []byte {
	var prefix []byte
	count := separators.getCount()
	if count > 0 {
		first := separators.getString(0)
		prefix = first[:getCommonPrefixLength(first, separators.getString(count-1))]
	}
	buffer = varint.AppendBytes(buffer, prefix)
	for index := range count {
		buffer = varint.AppendBytes(buffer, separators.getString(index)[len(prefix):])
	}
	return buffer
}

func (s *separatorIndex) parse(reader *varint.Reader, count int) {
	s.prefix = append(s.prefixBuffer[:0], reader.ReadBytes()...)
	s.heads = make([]uint64, count)
	suffixes := stringList{ends: make([]uint32, 0, count)}
	var base []byte
	baseIndex := 0
	for index := range count {
		suffix := reader.ReadBytes()
		s.heads[index] = loadHead(suffix)
		// A byte remains, because an empty string stands for the head.
		switch sharedBytes := countSharedBytes(base, suffix[:max(len(suffix)-1, 0)]); {
		case sharedBytes > 0:
			if s.sharedParts == nil {
				s.sharedParts = make([]sharedPart, count)
			}
			s.sharedParts[index] = sharedPart{uint32(baseIndex), uint32(sharedBytes)}
			suffix = suffix[sharedBytes:]
		case isSeparatorBase(suffix, sharedBytes):
			base, baseIndex = suffix, index
		case len(suffix) <= headLength && !bytes.HasSuffix(suffix, []byte{0}):
			suffix = nil
		}
		suffixes.addString(suffix)
	}
	if count > 0 {
		s.firstHead, s.lastHead = s.heads[0], s.heads[count-1]
	}
	if len(suffixes.data) > 0 {
		s.suffixes = stringList{data: bytes.Clone(suffixes.data), ends: suffixes.ends}
	}
}

// appendSuffix appends the bytes of a separator that follow prefix.
func (s *separatorIndex) appendSuffix(buffer []byte, index int) []byte {
	if suffix := s.getStoredSuffix(index); len(suffix) > 0 {
		return append(append(buffer, s.getSharedPart(index)...), suffix...)
	}
	for head := s.heads[index]; head != 0; head <<= 8 {
		buffer = append(buffer, byte(head>>56))
	}
	return buffer
}

func (s *separatorIndex) getStoredSuffix(index int) []byte {
	if s.suffixes.ends == nil {
		return nil
	}
	return s.suffixes.getString(index)
}

func (s *separatorIndex) getSharedPart(index int) []byte {
	if s.sharedParts == nil {
		return nil
	}
	part := s.sharedParts[index]
	return s.suffixes.getString(int(part.index))[:part.length]
}

func (s *separatorIndex) getSeparator(index int) []byte {
	return s.appendSuffix(slices.Clone(s.prefix), index)
}

// countBelow returns the number of separators that are less than key, or equal to it if isInclusive.
func (s *separatorIndex) countBelow(key []byte, isInclusive bool) int {
	suffix, hasPrefix := bytes.CutPrefix(key, s.prefix)
	if !hasPrefix {
		if bytes.Compare(key, s.prefix) < 0 {
			return 0
		}
		return len(s.heads)
	}
	head := loadHead(suffix)
	low, high := s.narrowSearch(head)
	for low < high {
		middle := int(uint(low+high) >> 1)
		if s.heads[middle] < head || s.heads[middle] == head && s.isSuffixBelow(middle, suffix, isInclusive) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// guessPosition interpolates, unless head is outside the separators.
func (s *separatorIndex) guessPosition(head uint64) (position int, found bool) {
	if head <= s.firstHead || head >= s.lastHead {
		return 0, false
	}
	return int(float64(head-s.firstHead) / float64(s.lastHead-s.firstHead) * float64(len(s.heads)-1)), true
}

// narrowSearch returns bounds of the position of head. For evenly spread keys they lie in one or two
// CPU cache lines, where a binary search would miss seven.
func (s *separatorIndex) narrowSearch(head uint64) (low, high int) {
	low, high = 0, len(s.heads)
	guess, found := s.guessPosition(head)
	if !found {
		return low, high
	}
	if guess > searchRadius && s.heads[guess-searchRadius] < head {
		low = guess - searchRadius + 1
	}
	if guess+searchRadius < high && s.heads[guess+searchRadius] > head {
		high = guess + searchRadius
	}
	return low, high
}

func (s *separatorIndex) isSuffixBelow(index int, suffix []byte, isInclusive bool) bool {
	shared := s.getSharedPart(index)
	if !bytes.HasPrefix(suffix, shared) {
		return bytes.Compare(shared, suffix) < 0
	}
	stored, suffix := s.getStoredSuffix(index), suffix[len(shared):]
	if len(stored) == 0 {
		stored = s.appendSuffix(make([]byte, 0, headLength), index)
	}
	order := bytes.Compare(stored, suffix)
	return order < 0 || order == 0 && isInclusive
}

func (s *separatorIndex) getMemorySize() int {
	return len(s.prefix) + headLength*len(s.heads) + s.suffixes.getMemorySize() + int(unsafe.Sizeof(sharedPart{}))*len(s.sharedParts)
}
