package plpgsql

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// tokenStream reads the tokens of source. A word is the text of a token in lower case, so a quoted name is never a keyword.
type tokenStream struct {
	source string
	tokens []*pg.ScanToken
	// newlineCount counts the line ends in the first countedBytes of source.
	newlineCount, countedBytes int
}

func (s *tokenStream) isAtEnd() bool { return len(s.tokens) == 0 }

// getOffset returns where the next token starts.
func (s *tokenStream) getOffset() int {
	if s.isAtEnd() {
		return len(s.source)
	}
	return int(s.tokens[0].Start)
}

func (s *tokenStream) getLineNumber() int {
	s.newlineCount += strings.Count(s.source[s.countedBytes:s.getOffset()], "\n")
	s.countedBytes = s.getOffset()
	return s.newlineCount + 1
}

// peekWord returns the word that follows skippedCount others, or "" at the end.
func (s *tokenStream) peekWord(skippedCount int) string {
	if skippedCount >= len(s.tokens) {
		return ""
	}
	token := s.tokens[skippedCount]
	return strings.ToLower(s.source[token.Start:max(token.Start, token.End)])
}

func (s *tokenStream) readWord() string {
	word := s.peekWord(0)
	s.tokens = s.tokens[min(1, len(s.tokens)):]
	return word
}

func (s *tokenStream) isNextWord(words ...string) bool { return slices.Contains(words, s.peekWord(0)) }

// acceptWord consumes the next word if it is one of words.
func (s *tokenStream) acceptWord(words ...string) bool {
	isNext := s.isNextWord(words...)
	if isNext {
		s.readWord()
	}
	return isNext
}

// expectWords consumes all of words, in order.
func (s *tokenStream) expectWords(words ...string) error {
	for _, word := range words {
		if !s.acceptWord(word) {
			return s.newSyntaxError()
		}
	}
	return nil
}

func (s *tokenStream) newSyntaxError() error {
	if s.isAtEnd() {
		return sqlerror.New(pgerrcode.SyntaxError, "syntax error at end of input")
	}
	return sqlerror.Newf(pgerrcode.SyntaxError, `syntax error at or near "%s" in line %d of the block`, s.peekWord(0), s.getLineNumber())
}

// parseToken consumes a token, and parses the expression that it forms after prefix.
func (s *tokenStream) parseToken(prefix string) (*pg.Node, error) {
	start := s.getOffset()
	s.readWord()
	return parser.ParseExpression(prefix + s.source[start:s.getOffset()])
}

func (s *tokenStream) readName() (string, error) {
	if s.isAtEnd() || s.tokens[0].Token != pg.Token_IDENT && s.tokens[0].Token != pg.Token_UIDENT && s.tokens[0].KeywordKind == pg.KeywordKind_NO_KEYWORD {
		return "", s.newSyntaxError()
	}
	// Every keyword is a name after a qualifier.
	node, err := s.parseToken("qualifier.")
	if err != nil {
		return "", err
	}
	return node.GetColumnRef().Fields[1].GetString_().Sval, nil
}

func (s *tokenStream) isStringNext() bool {
	return !s.isAtEnd() && s.tokens[0].Token == pg.Token_SCONST
}

func (s *tokenStream) readString() (string, error) {
	if !s.isStringNext() {
		return "", s.newSyntaxError()
	}
	node, err := s.parseToken("")
	return node.GetAConst().GetSval().GetSval(), err
}

// readLabel consumes <<label>>, or returns "".
func (s *tokenStream) readLabel() (string, error) {
	if !s.acceptWord("<<") {
		return "", nil
	}
	label, err := s.readName()
	if err != nil {
		return "", err
	}
	return label, s.expectWords(">>")
}

// skipEndLabel consumes the optional repetition of label after END.
func (s *tokenStream) skipEndLabel(label string) error {
	if s.isAtEnd() || s.isNextWord(";") {
		return nil
	}
	name, err := s.readName()
	if err == nil && name != label {
		return sqlerror.Newf(pgerrcode.SyntaxError, `end label "%s" differs from block's label "%s"`, name, label)
	}
	return err
}

// readTextBefore returns the source up to a semicolon, or up to one of terminators outside parentheses and brackets.
func (s *tokenStream) readTextBefore(terminators ...string) string {
	start := s.getOffset()
	for depth := 0; !s.isAtEnd() && !s.isNextWord(";") && (depth > 0 || !s.isNextWord(terminators...)); {
		switch s.readWord() {
		case "(", "[":
			depth++
		case ")", "]":
			depth--
		}
	}
	return s.source[start:s.getOffset()]
}
