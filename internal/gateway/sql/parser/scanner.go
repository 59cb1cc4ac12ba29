package parser

import (
	"math"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// LiteralKind is the class of a literal that decides its type.
type LiteralKind uint8

// The kinds of literal. An integer has the narrowest kind that holds it without its sign.
const (
	Int4Literal LiteralKind = iota + 1
	Int8Literal
	NumericLiteral
	StringLiteral
	// BooleanLiteral and NullLiteral occur only as elements.
	BooleanLiteral
	NullLiteral
	// IntegerListLiteral and StringListLiteral are a long list after IN, with its parentheses.
	IntegerListLiteral
	StringListLiteral
	// RowsLiteral is the many rows of constants, all of one width, of an INSERT.
	RowsLiteral
)

// Literal is an unsigned decimal number, a plain quoted string or a list of constants at text[Start:End].
type Literal struct {
	Start, End int32
	Kind       LiteralKind
}

// GetValue returns the digits of a number, or the contents of a string with its quotes undone.
func (l Literal) GetValue(text string) string {
	if l.Kind != StringLiteral {
		return text[l.Start:l.End]
	}
	return strings.ReplaceAll(text[l.Start+1:l.End-1], "''", "'")
}

// Scanner makes one pass over a query string, following PostgreSQL's lexical rules. It enforces the
// size and depth limits, and separates the literals from the rest. It can be reused.
type Scanner struct {
	// Key is the text with each of Literals replaced by a zero byte and its kind. Two texts with
	// the same Key have the same tokens, apart from the values of Literals.
	Key []byte
	// Literals omits the rarer forms (E'...', dollar quotes, 0x10, 1_000), which stay in Key.
	Literals []Literal
	// HasParameters reports that the text has $1 or the like.
	HasParameters bool
	TokenCount    int

	text        string
	copiedBytes int
	isAfterDot  bool
	// isInInsert is set from INSERT to the first VALUES or SELECT.
	isInInsert bool
	depth      depthEstimator
}

// Scan fills Key and Literals from text. Malformed tokens are left for the parser to report.
func (s *Scanner) Scan(text string) error {
	if err := validateText(text); err != nil {
		return err
	}
	*s = Scanner{Key: s.Key[:0], Literals: s.Literals[:0], text: text, depth: s.depth.reset()}
	for offset := 0; offset < len(text); {
		if isSpace(text[offset]) {
			offset++
			continue
		}
		start := offset
		offset = s.scanToken(start)
		if isComment := offset-start > 1 && (text[start] == '-' || text[start] == '/'); !isComment {
			s.isAfterDot = offset-start == 1 && text[start] == '.'
		}
		if s.depth.getHeight() > MaxDepth {
			return newDepthError()
		}
		s.TokenCount++
		if s.TokenCount > MaxTokenCount {
			return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "query string has more than %d tokens", MaxTokenCount)
		}
	}
	s.Key = append(s.Key, text[s.copiedBytes:]...)
	s.text = ""
	return nil
}

func validateText(text string) error {
	if len(text) > MaxTextBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "query string of %d bytes exceeds the limit of %d bytes", len(text), MaxTextBytes)
	}
	if !utf8.ValidString(text) || strings.IndexByte(text, 0) >= 0 {
		return sqlerror.New(pgerrcode.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)
	}
	return nil
}

// scanToken consumes the token or comment at start and returns its end.
func (s *Scanner) scanToken(start int) int {
	first, second := s.text[start], s.getByte(start+1)
	switch {
	case isWordStart(first):
		return s.scanWord(start)
	case isDigit(first) || first == '.' && isDigit(second):
		return s.scanNumber(start)
	case first == '\'':
		end, isPlain := s.skipString(start, false)
		if isPlain {
			s.addLiteral(start, end, StringLiteral)
		}
		return end
	case first == '"':
		return s.skipPast(start+1, `"`)
	case first == '$':
		return s.skipDollarToken(start)
	case first == '-' && second == '-':
		return s.skipLine(start)
	case first == '/' && second == '*':
		return s.skipBlockComment(start)
	case first == '(' || first == '[':
		s.depth.openLevel(false)
	case first == ')' || first == ']':
		s.depth.closeCases()
		s.depth.closeLevel()
	case first == ',':
		s.depth.closeCases()
		s.depth.endOperand()
	case first == ';':
		s.depth.closeCases()
		s.depth.endStatement()
	case first != '.':
		s.depth.addOperator()
	}
	return start + 1
}

func (s *Scanner) scanWord(start int) int {
	end := start + 1
	for end < len(s.text) && isWordPart[s.text[end]] {
		end++
	}
	if end == start+1 && s.getByte(end) == '\'' && strings.IndexByte("bBeEnNxX", s.text[start]) >= 0 {
		end, _ = s.skipString(end, s.text[start]|0x20 == 'e')
		return end
	}
	// After a dot, a keyword is an ordinary name.
	if end-start > maxKeywordLength || s.isAfterDot {
		return end
	}
	var buffer [maxKeywordLength]byte
	lowered := buffer[:end-start]
	for i := range lowered {
		lowered[i] = s.text[start+i] | 0x20
	}
	s.depth.applyKeyword(lowered)
	switch string(lowered) {
	case "in":
		return s.scanInList(end)
	case "insert", "select":
		s.isInInsert = lowered[0] == 'i'
	case "values":
		if s.isInInsert {
			s.isInInsert = false
			return s.scanRows(end)
		}
	}
	return end
}

func (s *Scanner) readNumber(start int) (end int, kind LiteralKind) {
	end = s.skipDigits(start)
	kind = getIntegerKind(s.text[start:end])
	if s.getByte(end) == '.' {
		end, kind = s.skipDigits(end+1), NumericLiteral
	}
	if s.getByte(end)|0x20 == 'e' {
		exponent := end + 1
		if sign := s.getByte(exponent); sign == '+' || sign == '-' {
			exponent++
		}
		if isDigit(s.getByte(exponent)) {
			end, kind = s.skipDigits(exponent), NumericLiteral
		}
	}
	return end, kind
}

func (s *Scanner) scanNumber(start int) int {
	end, kind := s.readNumber(start)
	if s.getByte(end) == '_' {
		// The decimal point of a number such as 1_000. does not make the next keyword a name.
		for s.getByte(end) == '_' {
			end = s.skipDigits(end + 1)
		}
		if s.getByte(end) == '.' {
			end++
		}
		return end
	}
	touchesPrevious := start > 0 && (isWordPart[s.text[start-1]] || s.text[start-1] == '.')
	if next := s.getByte(end); !touchesPrevious && !isWordPart[next] && next != '.' && !changesTypeWithSign(s.text[start:end]) {
		s.addLiteral(start, end, kind)
	}
	return end
}

// changesTypeWithSign reports whether the negated number fits a narrower type than the number.
func changesTypeWithSign(digits string) bool {
	if len(digits) < 10 {
		return false
	}
	digits = strings.TrimLeft(digits, "0")
	return digits == "2147483648" || digits == "9223372036854775808"
}

func getIntegerKind(digits string) LiteralKind {
	if len(digits) < 10 {
		return Int4Literal
	}
	var value uint64
	for i := range len(digits) {
		if value > math.MaxInt64/10 {
			return NumericLiteral
		}
		value = value*10 + uint64(digits[i]-'0')
	}
	switch {
	case value <= math.MaxInt32:
		return Int4Literal
	case value <= math.MaxInt64:
		return Int8Literal
	}
	return NumericLiteral
}

func (s *Scanner) addLiteral(start, end int, kind LiteralKind) {
	s.Key = append(append(s.Key, s.text[s.copiedBytes:start]...), 0, byte(kind))
	s.copiedBytes = end
	s.Literals = append(s.Literals, Literal{Start: int32(start), End: int32(end), Kind: kind})
}

// skipString returns the end of the string whose opening quote is at start. A plain string is
// terminated, and is neither continued on another line nor prefixed by U&.
func (s *Scanner) skipString(start int, hasEscapes bool) (end int, isPlain bool) {
	isPlain = start == 0 || s.text[start-1] != '&'
	for offset := start + 1; offset < len(s.text); offset++ {
		switch character := s.text[offset]; {
		case character == '\\' && hasEscapes:
			offset++
		case character != '\'':
		case s.getByte(offset+1) == '\'':
			offset++
		default:
			next := s.skipSpacesAndLineComments(offset + 1)
			if s.getByte(next) != '\'' || !strings.ContainsAny(s.text[offset:next], "\r\n") {
				return offset + 1, isPlain
			}
			offset, isPlain = next, false
		}
	}
	return len(s.text), false
}

// skipDollarToken returns the end of the parameter or dollar-quoted string at start.
func (s *Scanner) skipDollarToken(start int) int {
	end := start + 1
	if isDigit(s.getByte(end)) {
		s.HasParameters = true
		return s.skipDigits(end)
	}
	for isWordPart[s.getByte(end)] && s.text[end] != '$' {
		end++
	}
	if s.getByte(end) != '$' {
		return start + 1
	}
	return s.skipPast(end+1, s.text[start:end+1])
}

func (s *Scanner) skipBlockComment(start int) int {
	openCount := 0
	for offset := start; offset+1 < len(s.text); offset++ {
		switch s.text[offset : offset+2] {
		case "/*":
			openCount++
			offset++
		case "*/":
			offset++
			openCount--
			if openCount == 0 {
				return offset + 1
			}
		}
	}
	return len(s.text)
}

func (s *Scanner) skipSpacesAndLineComments(offset int) int {
	for {
		switch character := s.getByte(offset); {
		case isSpace(character):
			offset++
		case character == '-' && s.getByte(offset+1) == '-':
			offset = s.skipLine(offset)
		default:
			return offset
		}
	}
}

func (s *Scanner) skipLine(offset int) int {
	if length := strings.IndexAny(s.text[offset:], "\r\n"); length >= 0 {
		return offset + length
	}
	return len(s.text)
}

func (s *Scanner) skipPast(offset int, terminator string) int {
	if length := strings.Index(s.text[offset:], terminator); length >= 0 {
		return offset + length + len(terminator)
	}
	return len(s.text)
}

func (s *Scanner) skipDigits(offset int) int {
	for isDigit(s.getByte(offset)) {
		offset++
	}
	return offset
}

// getByte returns zero past the end of the text.
func (s *Scanner) getByte(offset int) byte {
	if offset < len(s.text) {
		return s.text[offset]
	}
	return 0
}

func isDigit(character byte) bool { return character-'0' < 10 }

func isSpace(character byte) bool { return character == ' ' || character-'\t' < 5 }

func isWordStart(character byte) bool {
	return (character|0x20)-'a' < 26 || character == '_' || character >= utf8.RuneSelf
}

var isWordPart = func() (table [256]bool) {
	for i := range table {
		table[i] = isWordStart(byte(i)) || isDigit(byte(i)) || i == '$'
	}
	return table
}()
