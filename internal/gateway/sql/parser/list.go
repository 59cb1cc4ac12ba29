package parser

import (
	"encoding/binary"
	"iter"
	"strings"
)

// minListLength is the number of values or rows from which a list is one literal. A shorter list has
// few enough variants, and its plan gains from knowing the length.
const minListLength = 8

// Elements yields the values of a list literal, or the cells of a rows literal row by row. A number
// may start with a minus sign, and a cell may be NULL, TRUE or FALSE.
func (l Literal) Elements(text string) iter.Seq[Literal] {
	return func(yield func(Literal) bool) {
		s := Scanner{text: text[:l.End]}
		for offset := int(l.Start); offset < len(s.text); offset++ {
			if element, ok := s.readElement(offset); ok {
				if !yield(element) {
					return
				}
				offset = int(element.End) - 1
			}
		}
	}
}

var keywordKinds = [...]struct {
	word string
	kind LiteralKind
}{{"null", NullLiteral}, {"true", BooleanLiteral}, {"false", BooleanLiteral}}

// readElement returns the constant at start. The caller checks that a separator follows it.
func (s *Scanner) readElement(start int) (Literal, bool) {
	first, digits := s.getByte(start), start
	if first == '-' {
		digits++
	}
	switch {
	case isDigit(s.getByte(digits)):
		end, kind := s.readNumber(digits)
		return Literal{int32(start), int32(end), kind}, !changesTypeWithSign(s.text[digits:end])
	case first == '\'':
		end, isPlain := s.skipString(start, false)
		return Literal{int32(start), int32(end), StringLiteral}, isPlain
	case isWordStart(first):
		for _, keyword := range keywordKinds {
			if end := start + len(keyword.word); end <= len(s.text) && strings.EqualFold(s.text[start:end], keyword.word) {
				return Literal{int32(start), int32(end), keyword.kind}, true
			}
		}
	}
	return Literal{}, false
}

// readTuple reads the constants in the parentheses at start. It returns their number, which is 0 if
// there is anything else, a bit for each of their kinds, and the offset after the parentheses.
func (s *Scanner) readTuple(start int) (count int, kinds uint, end int) {
	for offset, separator := start, byte('('); s.getByte(offset) == separator; separator = ',' {
		element, ok := s.readElement(s.skipSpaces(offset + 1))
		if !ok {
			break
		}
		count, kinds = count+1, kinds|1<<element.Kind
		offset = s.skipSpaces(int(element.End))
		if s.getByte(offset) == ')' {
			return count, kinds, offset + 1
		}
	}
	return 0, 0, start
}

// scanInList makes a long list after IN one literal, and returns the offset at which to continue.
func (s *Scanner) scanInList(offset int) int {
	start := s.skipSpaces(offset)
	count, kinds, end := s.readTuple(start)
	switch {
	case count < minListLength:
		return offset
	case kinds == 1<<StringLiteral:
		s.addLiteral(start, end, StringListLiteral)
	case kinds&^(1<<Int4Literal|1<<Int8Literal) == 0:
		s.addLiteral(start, end, IntegerListLiteral)
	default:
		return offset
	}
	s.TokenCount += 2 * count
	return end
}

// scanRows makes many rows of constants after VALUES one literal, and returns the offset at which to continue.
func (s *Scanner) scanRows(offset int) int {
	start := s.skipSpaces(offset)
	width, _, end := s.readTuple(start)
	rowCount := 1
	for next := s.skipSpaces(end); width > 0 && s.getByte(next) == ','; next = s.skipSpaces(end) {
		var count int
		count, _, end = s.readTuple(s.skipSpaces(next + 1))
		if count != width {
			return offset
		}
		rowCount++
	}
	if rowCount < minListLength {
		return offset
	}
	s.addLiteral(start, end, RowsLiteral)
	s.Key = binary.BigEndian.AppendUint32(s.Key, uint32(width))
	s.TokenCount += 2 * rowCount * (width + 1)
	return end
}

func (s *Scanner) skipSpaces(offset int) int {
	for isSpace(s.getByte(offset)) {
		offset++
	}
	return offset
}
