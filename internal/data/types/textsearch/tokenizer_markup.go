package textsearch

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// findSpaceEnd accepts one space character that allows a line break.
func (t *tokenizer) findSpaceEnd(start int) int {
	character, width := utf8.DecodeRuneInString(t.text[start:])
	if !unicode.IsSpace(character) || strings.ContainsRune("\u0085\u00a0\u2007\u202f", character) {
		return 0
	}
	return start + width
}

// findNameEnd accepts the name of an XML element or entity.
func (t *tokenizer) findNameEnd(start int) int {
	if first := t.peekByte(start); !isASCIILetter(first) && first != ':' && first != '_' {
		return 0
	}
	end := t.skipClass(start, letters|digits)
	for strings.IndexByte(":_.-", t.peekByte(end)) >= 0 {
		end = t.skipClass(end+1, letters|digits)
	}
	return end
}

func (t *tokenizer) findEntityEnd(start int) int {
	end := t.findNameEnd(start + 1)
	if t.peekByte(start+1) == '#' {
		codeStart, codeCharacters := start+2, digitCharacters
		if t.peekByte(codeStart)|0x20 == 'x' {
			codeStart, codeCharacters = codeStart+1, digitCharacters+"abcdefABCDEF"
		}
		if codeEnd := len(t.text) - len(strings.TrimLeft(t.text[codeStart:], codeCharacters)); codeEnd > codeStart {
			end = codeEnd
		}
	}
	if end == 0 || t.peekByte(end) != ';' {
		return 0
	}
	return end + 1
}

// findTagEnd accepts a tag, a comment or a declaration. It sets isInScript, even if the tag is not complete.
func (t *tokenizer) findTagEnd(start int) int {
	rest, nameStart := t.text[start:], start+1
	switch {
	case strings.HasPrefix(rest, "<!--"):
		comment, after, isClosed := strings.Cut(rest[len("<!--"):], "-->")
		if isClosed {
			return len(t.text) - len(after)
		}
		t.lookaheadBytes += len(comment)
		return 0
	case strings.HasPrefix(rest, "<!D"), strings.HasPrefix(rest, "<!d"), strings.HasPrefix(rest, "<?x"):
		return t.findAttributesEnd(start + len("<?x"))
	case t.peekByte(nameStart) == '/' && isASCIILetter(t.peekByte(nameStart+1)):
		nameStart++
	}
	nameEnd := t.findNameEnd(nameStart)
	switch {
	case nameEnd == 0:
		return 0
	case strings.HasPrefix(t.text[nameEnd:], "/>"):
		return nameEnd + len("/>")
	case t.peekByte(nameEnd) != '>' && t.findSpaceEnd(nameEnd) == 0:
		return 0
	}
	if name := strings.ToLower(t.text[nameStart:nameEnd]); name == "script" || name == "style" {
		t.isInScript = nameStart == start+1
	}
	return t.findAttributesEnd(nameEnd)
}

// findAttributesEnd accepts the rest of a tag after its name.
func (t *tokenizer) findAttributesEnd(offset int) int {
	for offset > 0 && offset < len(t.text) {
		t.lookaheadBytes++
		switch character := t.text[offset]; {
		case character == '>':
			return offset + 1
		case character == '"' || character == '\'':
			offset = t.findQuotedEnd(offset)
		case isPathStart(character) || strings.IndexByte("=-#/:.&?%~", character) >= 0:
			offset++
		default:
			offset = t.findSpaceEnd(offset)
		}
	}
	return 0
}

func (t *tokenizer) findQuotedEnd(start int) int {
	for offset := start + 1; offset < len(t.text); offset++ {
		t.lookaheadBytes++
		switch t.text[offset] {
		case t.text[start]:
			return offset + 1
		case '\\':
			offset++
		}
	}
	return 0
}
