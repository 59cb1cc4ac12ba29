// Package textsearch implements the types tsvector and tsquery, and the conversion of documents and search terms to them.
//
// Both types are held in PostgreSQL's binary format. Indexes store the results of Configuration.ParseDocument, so a
// change of the tokenizer, the stop words or the stemmer needs a new expr.Variant.
package textsearch

import (
	"encoding/binary"
	"iter"
	"strings"
)

// Vector is a tsvector: a 4-byte count, and that many lexemes in ascending order. Each has its text, a zero byte, a
// 2-byte count and ascending positions.
type Vector string

// position has the number of a word from 1 in its low 14 bits, and above them a weight from 0 for D to 3 for A.
type position uint16

const (
	countBytes    = 4
	weightShift   = 14
	weightLetters = "DCBA"

	// These are PostgreSQL's limits.
	maxWordNumber    = 1<<weightShift - 1
	maxPositionCount = 256
	maxLexemeBytes   = 2046
	maxValueBytes    = 1<<20 - 1
)

func newPosition(wordNumber, weight int) position {
	return position(weight<<weightShift | min(wordNumber, maxWordNumber))
}

func (p position) getWordNumber() int { return int(p & maxWordNumber) }
func (p position) getWeight() int     { return int(p >> weightShift) }

// positionList has 2 bytes for each position.
type positionList string

func (l positionList) getCount() int          { return len(l) / 2 }
func (l positionList) get(index int) position { return position(readUint16(string(l[2*index:]))) }

func readUint16(data string) int { return int(data[0])<<8 | int(data[1]) }
func readCount(data string) int  { return readUint16(data)<<16 | readUint16(data[2:]) }

// HasHeader reports whether data is long enough for a Vector or Query. Their methods tolerate other damage.
func HasHeader(data string) bool { return len(data) >= countBytes }

// CountLexemes returns the number of distinct lexemes.
func (v Vector) CountLexemes() int { return readCount(string(v)) }

// entries ends at a truncated lexeme.
func (v Vector) entries() iter.Seq2[string, positionList] {
	return func(yield func(string, positionList) bool) {
		for rest := string(v[countBytes:]); ; {
			length := strings.IndexByte(rest, 0)
			if length < 0 || length+3 > len(rest) {
				return
			}
			end := length + 3 + 2*readUint16(rest[length+1:])
			if end > len(rest) || !yield(rest[:length], positionList(rest[length+3:end])) {
				return
			}
			rest = rest[end:]
		}
	}
}

// Lexemes yields the lexemes in ascending order.
func (v Vector) Lexemes() iter.Seq[string] {
	return func(yield func(string) bool) {
		for lexeme := range v.entries() {
			if !yield(lexeme) {
				return
			}
		}
	}
}

func appendLexemeHeader(buffer []byte, lexeme string, positionCount int) []byte {
	return binary.BigEndian.AppendUint16(append(append(buffer, lexeme...), 0), uint16(positionCount))
}

// StripPositions returns v without positions and weights.
func (v Vector) StripPositions() Vector {
	result := []byte(v[:countBytes])
	for lexeme := range v.entries() {
		result = appendLexemeHeader(result, lexeme, 0)
	}
	return Vector(result)
}

// ParseWeight returns the weight with a letter from A to D in either case, or -1.
func ParseWeight(letter byte) int { return strings.IndexByte(weightLetters, letter&^0x20) }

// SetWeight returns v with a result of ParseWeight in every position.
func (v Vector) SetWeight(weight int) Vector {
	result := append(make([]byte, 0, len(v)), v[:countBytes]...)
	for lexeme, positions := range v.entries() {
		result = appendLexemeHeader(result, lexeme, positions.getCount())
		for index := range positions.getCount() {
			result = binary.BigEndian.AppendUint16(result, uint16(newPosition(positions.get(index).getWordNumber(), weight)))
		}
	}
	return Vector(result)
}

// Concatenate returns the lexemes of both vectors. The positions of right follow those of left.
func Concatenate(left, right Vector) (Vector, error) {
	builder := vectorBuilder{maxPositionCount: maxPositionCount}
	builder.addVector(right, builder.addVector(left, 0))
	return builder.build()
}

// AppendSortKey appends bytes with PostgreSQL's order of vectors, in which their size in its storage comes first.
func (v Vector) AppendSortKey(key []byte) []byte {
	const entryHeaderBytes = 4
	sizeBytes := 0
	for lexeme, positions := range v.entries() {
		sizeBytes = addStoredBytes(sizeBytes, lexeme, positions.getCount())
	}
	key = binary.BigEndian.AppendUint32(key, uint32(sizeBytes+entryHeaderBytes*v.CountLexemes()))
	key = append(key, v[:countBytes]...)
	for lexeme, positions := range v.entries() {
		key = append(key, ^byte(min(positions.getCount(), 1)))
		key = appendLexemeHeader(key, lexeme, ^positions.getCount())
		for index := range positions.getCount() {
			current := positions.get(index)
			key = binary.BigEndian.AppendUint16(key, ^uint16(current.getWordNumber()<<2|current.getWeight()))
		}
	}
	return key
}

// addStoredBytes adds the size of a lexeme in PostgreSQL's storage, where positions are aligned, to totalBytes.
func addStoredBytes(totalBytes int, lexeme string, positionCount int) int {
	totalBytes += len(lexeme)
	if positionCount > 0 {
		totalBytes += totalBytes%2 + 2 + 2*positionCount
	}
	return totalBytes
}
