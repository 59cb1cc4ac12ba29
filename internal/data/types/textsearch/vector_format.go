package textsearch

import (
	"strconv"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

var errBinaryFormat = sqlerror.New(pgerrcode.InvalidBinaryRepresentation, "incorrect binary data format")

// AppendText appends the text format of v.
func (v Vector) AppendText(buffer []byte) []byte {
	start := len(buffer)
	for lexeme, positions := range v.entries() {
		if len(buffer) > start {
			buffer = append(buffer, ' ')
		}
		buffer = appendQuotedLexeme(buffer, lexeme)
		for index := range positions.getCount() {
			current := positions.get(index)
			buffer = strconv.AppendInt(append(buffer, ":,"[min(index, 1)]), int64(current.getWordNumber()), 10)
			if current.getWeight() > 0 {
				buffer = append(buffer, weightLetters[current.getWeight()])
			}
		}
	}
	return buffer
}

// ParseVector parses the text format.
func ParseVector(text string) (Vector, error) {
	input, builder := scanner{"tsvector", text, text}, vectorBuilder{maxPositionCount: maxPositionCount}
	for input.skipSpaces(); input.rest != "" && builder.err == nil; input.skipSpaces() {
		lexeme, err := input.readLexeme(spaceCharacters + ":")
		if err != nil {
			return "", err
		}
		if !input.startsWithAny(":") {
			builder.add(lexeme, 0)
		}
		for separator := ":"; input.skipPrefix(separator); separator = "," {
			current, err := input.readPosition()
			if err != nil {
				return "", err
			}
			builder.add(lexeme, current)
		}
	}
	return builder.build()
}

func (s *scanner) readPosition() (position, error) {
	wordNumber, weight := s.readInteger(maxWordNumber), 0
	for s.rest != "" && !s.startsWithAny(spaceCharacters+",") && weight >= 0 {
		switch character := s.readByte(); {
		case isDigit(character): // PostgreSQL ignores digits after a weight.
		case weight > 0:
			weight = -1
		case character == '*':
			weight = ParseWeight('A')
		default:
			weight = ParseWeight(character)
		}
	}
	if wordNumber <= 0 || weight < 0 {
		return 0, s.newSyntaxError()
	}
	return newPosition(wordNumber, weight), nil
}

// ParseBinaryVector validates the binary format, in which a client may send the lexemes in any order.
func ParseBinaryVector(data string) (Vector, error) {
	if len(data) < countBytes {
		return "", errBinaryFormat
	}
	lexemeCount, sizeBytes := 0, countBytes
	for lexeme, positions := range Vector(data).entries() {
		if lexeme == "" || !utf8.ValidString(lexeme) {
			return "", errBinaryFormat
		}
		for index := range positions.getCount() {
			if positions.get(index).getWordNumber() == 0 {
				return "", errBinaryFormat
			}
		}
		lexemeCount, sizeBytes = lexemeCount+1, sizeBytes+len(lexeme)+3+len(positions)
	}
	if lexemeCount != readCount(data) || sizeBytes != len(data) {
		return "", errBinaryFormat
	}
	builder := vectorBuilder{maxPositionCount: maxPositionCount}
	builder.addVector(Vector(data), 0)
	return builder.build()
}
