package textsearch

import (
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

const (
	spaceCharacters = " \t\n\r\v\f"
	digitCharacters = "0123456789"
)

// scanner reads the parts that the text formats of both types have.
type scanner struct{ typeName, input, rest string }

func (s *scanner) newSyntaxError() error {
	return sqlerror.Newf(pgerrcode.SyntaxError, `syntax error in %s: "%.200s"`, s.typeName, s.input)
}

func (s *scanner) skipSpaces() { s.rest = strings.TrimLeft(s.rest, spaceCharacters) }

func (s *scanner) skipPrefix(prefix string) (isFound bool) {
	s.rest, isFound = strings.CutPrefix(s.rest, prefix)
	return isFound
}

func (s *scanner) startsWithAny(characters string) bool {
	return s.rest != "" && strings.IndexByte(characters, s.rest[0]) >= 0
}

func (s *scanner) readByte() (character byte) {
	character, s.rest = s.rest[0], s.rest[1:]
	return character
}

// readInteger returns at most limit, or -1 if there is no digit.
func (s *scanner) readInteger(limit int) int {
	value := -1
	for s.startsWithAny(digitCharacters) {
		value = min(max(value, 0)*10+int(s.readByte()-'0'), limit)
	}
	return value
}

// readLexeme reads a quoted lexeme, or one that ends before one of delimiters. It needs remaining input.
func (s *scanner) readLexeme(delimiters string) (string, error) {
	var lexeme []byte
	for isQuoted := s.skipPrefix("'"); ; {
		if isQuoted && s.skipPrefix("'") && !s.startsWithAny("'") || !isQuoted && lexeme != nil && (s.rest == "" || s.startsWithAny(delimiters)) {
			break
		}
		s.skipPrefix(`\`)
		if s.rest == "" {
			return "", s.newSyntaxError()
		}
		lexeme = append(lexeme, s.readByte())
	}
	if lexeme == nil {
		return "", s.newSyntaxError()
	}
	return string(lexeme), nil
}

func appendQuotedLexeme(buffer []byte, lexeme string) []byte {
	buffer = append(buffer, '\'')
	for _, character := range []byte(lexeme) {
		if character == '\'' || character == '\\' {
			buffer = append(buffer, character)
		}
		buffer = append(buffer, character)
	}
	return append(buffer, '\'')
}
