package textsearch

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// tokenKind groups the token types of PostgreSQL's parser by the treatment that the built-in configurations give them.
type tokenKind uint8

const (
	// ignoredToken is a separator, a tag, an entity or the scheme of a URL.
	ignoredToken tokenKind = iota
	// wordToken has only letters, and is stemmed.
	wordToken
	// literalToken is a number, a word with digits, a path or an email address.
	literalToken
	hostToken
	// The parts of a hyphenatedToken and of a urlToken follow it as tokens of their own.
	hyphenatedToken
	urlToken
)

// tokenizer divides text as PostgreSQL's default parser does in a UTF-8 locale. Its methods take the offset at which
// a construct may start. A find method returns the offset after it, or 0 if it is not there.
type tokenizer struct {
	text string
	// isInScript is set within a script or style element, which has no tokens.
	isInScript bool
	// lookaheadBytes counts what the current token has read beyond its end.
	lookaheadBytes int
}

type tokenVisitor func(token string, isWord bool) error

func visitTokens(text string, countWork WorkCounter, visit tokenVisitor) error {
	const unitsPerToken = 32
	t := tokenizer{text: text}
	for start := 0; start < len(text); {
		t.lookaheadBytes = 0
		kind, end := t.scanToken(start)
		token := text[start:end]
		err := countWork(unitsPerToken + t.lookaheadBytes)
		if err == nil && kind != ignoredToken {
			err = visit(token, kind == wordToken || kind == hyphenatedToken && !strings.ContainsAny(token, digitCharacters))
		}
		if err == nil && kind == hyphenatedToken {
			end, err = t.visitHyphenatedParts(start, visit)
		}
		if err == nil && kind == urlToken {
			err = visitURLParts(token, visit)
		}
		if err != nil {
			return err
		}
		start = end
	}
	return nil
}

// characterClass is a set of the classes below.
type characterClass uint8

const (
	asciiLetters characterClass = 1 << iota
	digits
	otherLetters
	// marks continue a word, but do not start one.
	marks

	letters        = asciiLetters | otherLetters
	wordCharacters = letters | digits | marks
)

func isDigit(character byte) bool       { return character-'0' <= 9 }
func isASCIILetter(character byte) bool { return character|0x20-'a' < 26 }

// isLetter includes the digits beyond ASCII, as the C library does.
func isLetter(character rune) bool {
	if character < utf8.RuneSelf {
		return isASCIILetter(byte(character))
	}
	return unicode.IsLetter(character) || unicode.In(character, unicode.Nd, unicode.Nl, unicode.Other_Alphabetic)
}

// peekByte returns 0 at the end of the text.
func (t *tokenizer) peekByte(offset int) byte {
	if offset < len(t.text) {
		return t.text[offset]
	}
	return 0
}

func (t *tokenizer) classifyCharacter(offset int) (class characterClass, width int) {
	switch first := t.peekByte(offset); {
	case isASCIILetter(first):
		return asciiLetters, 1
	case isDigit(first):
		return digits, 1
	case first < utf8.RuneSelf:
		return 0, 1
	}
	character, width := utf8.DecodeRuneInString(t.text[offset:])
	switch {
	case isLetter(character):
		return otherLetters, width
	case unicode.In(character, unicode.M, unicode.Cf):
		return marks, width
	}
	return 0, width
}

func (t *tokenizer) hasClass(offset int, expected characterClass) bool {
	class, _ := t.classifyCharacter(offset)
	return class&expected != 0
}

func (t *tokenizer) skipClass(offset int, skipped characterClass) int {
	for {
		class, width := t.classifyCharacter(offset)
		if class&skipped == 0 {
			return offset
		}
		offset += width
	}
}

func (t *tokenizer) scanToken(start int) (kind tokenKind, end int) {
	switch first := t.text[start]; {
	case first == '<':
		end = t.findTagEnd(start)
	case t.isInScript || first == ' ':
	case t.hasClass(start, letters|digits):
		return t.scanAlphanumeric(start)
	case first == '&':
		end = t.findEntityEnd(start)
	case first == '-' || first == '+':
		// The sign before a version number is a separator.
		if numberEnd := t.findNumberEnd(start + 1); numberEnd > 0 && strings.Count(t.text[start:numberEnd], ".") < 2 {
			kind, end = literalToken, numberEnd
		}
	case first == '/' || first == '~' || first == '.' && !isPathStart(t.peekByte(start+1)):
		kind, end = literalToken, t.findPathEnd(start)
	}
	if end > 0 {
		return kind, end
	}
	return ignoredToken, t.skipSeparator(start)
}

func (t *tokenizer) skipSeparator(start int) int {
	_, width := t.classifyCharacter(start)
	for end := start + width; end < len(t.text); end += width {
		var class characterClass
		class, width = t.classifyCharacter(end)
		if t.text[end] == '<' || !t.isInScript && (class&(letters|digits) != 0 || strings.IndexByte("-+&/", t.text[end]) >= 0) {
			return end
		}
	}
	return len(t.text)
}

func (t *tokenizer) scanAlphanumeric(start int) (tokenKind, int) {
	if kind, end := t.scanAddress(start); end > 0 {
		return kind, end
	}
	if end := t.findNumberEnd(start); end > 0 && (end > t.skipClass(start, digits) || !t.hasClass(end, wordCharacters)) {
		if t.peekByte(end) == '/' && end == t.skipClass(start, digits) {
			return literalToken, max(end, t.findPathEnd(end))
		}
		return literalToken, end
	}
	asciiEnd := t.skipClass(start, asciiLetters)
	lettersEnd := t.skipClass(asciiEnd, letters|marks)
	end := t.skipClass(lettersEnd, wordCharacters)
	isASCIIWord, hasDigit := end == asciiEnd, end > lettersEnd
	longerKind, longerEnd := literalToken, 0
	switch next := t.peekByte(end); {
	case next == '-':
		longerKind, longerEnd = hyphenatedToken, t.findHyphenatedEnd(end)
	case !isASCIIWord && !hasDigit:
	case next == '/' || next == '.' && isPathStart(t.peekByte(end+1)):
		longerEnd = t.findPathEnd(end)
	case next == '@':
		longerEnd, _ = t.findHostEnd(end + 1)
	case isASCIIWord && strings.HasPrefix(t.text[end:], "://"):
		longerKind, longerEnd = ignoredToken, end+len("://")
	}
	switch {
	case longerEnd > 0:
		return longerKind, longerEnd
	case hasDigit:
		return literalToken, end
	}
	return wordToken, end
}

// findNumberEnd accepts an integer or a decimal, either with an exponent, or a version such as 1.2.3.
func (t *tokenizer) findNumberEnd(start int) int {
	end, pointCount := t.skipClass(start, digits), 0
	if end == start {
		return 0
	}
	for ; t.peekByte(end) == '.' && isDigit(t.peekByte(end+1)); pointCount++ {
		end = t.skipClass(end+1, digits)
	}
	if pointCount > 1 {
		return end
	}
	return max(end, t.findExponentEnd(end))
}

func (t *tokenizer) findExponentEnd(start int) int {
	digitsStart := start + 1
	if sign := t.peekByte(digitsStart); sign == '+' || sign == '-' {
		digitsStart++
	}
	if t.peekByte(start)|0x20 != 'e' || !isDigit(t.peekByte(digitsStart)) {
		return 0
	}
	return t.skipClass(digitsStart, digits)
}

// findPartEnd accepts a part of a hyphenated word, which cannot be a number.
func (t *tokenizer) findPartEnd(start int) int {
	digitsEnd := t.skipClass(start, digits)
	if end := t.skipClass(digitsEnd, wordCharacters); end > digitsEnd && !t.hasClass(start, marks) {
		return end
	}
	return 0
}

// findHyphenatedEnd accepts the parts after the first, each with its hyphen.
func (t *tokenizer) findHyphenatedEnd(start int) (end int) {
	for start > 0 && t.peekByte(start) == '-' {
		start = t.findPartEnd(start + 1)
		end = max(end, start)
	}
	return end
}

// visitHyphenatedParts returns the start of the next token. A hyphen between the word and a number is no sign.
func (t *tokenizer) visitHyphenatedParts(start int, visit tokenVisitor) (int, error) {
	for end := t.findPartEnd(start); end > 0; end = t.findPartEnd(start) {
		if err := visit(t.text[start:end], !strings.ContainsAny(t.text[start:end], digitCharacters)); err != nil {
			return 0, err
		}
		start = end
		if t.peekByte(end) == '-' && t.hasClass(end+1, wordCharacters) {
			start++
		}
	}
	return start, nil
}
