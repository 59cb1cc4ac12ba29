package expr

import (
	"encoding/binary"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"ordex.invalid/ordex.git/internal/data/types"
)

// maxFoldedScratchBytes bounds the scratch space that a Context keeps.
const maxFoldedScratchBytes = 64 << 10

// matchLike folds the case of both operands if ignoreCase is set, as PostgreSQL does.
func (c *Context) matchLike(text, pattern string, ignoreCase, isLegacy bool) (bool, error) {
	if !ignoreCase {
		return c.matchPattern(text, pattern)
	}
	convert := convertToLower
	if isLegacy {
		convert = unicode.ToLower
	}
	folded := appendLowerCase(c.folded[:0], pattern, convert)
	patternLength := len(folded)
	folded = appendLowerCase(folded, text, convert)
	if c.isCaching && cap(folded) <= maxFoldedScratchBytes {
		c.folded = folded
	}
	both := types.NewBytes(folded).Text()
	return c.matchPattern(both[patternLength:], both[:patternLength])
}

// appendLowerCase converts eight ASCII characters at a time.
func appendLowerCase(result []byte, text string, convert func(rune) rune) []byte {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	result = slices.Grow(result, len(text))
	for remaining := types.NewText(text).Bytes(); len(remaining) > 0; {
		if len(remaining) >= 8 {
			if word := binary.LittleEndian.Uint64(remaining); word&highBits == 0 {
				isUpper := (word + (0x80-'A')*ones) &^ (word + (0x80-'Z'-1)*ones) & highBits
				result = binary.LittleEndian.AppendUint64(result, word|isUpper>>2)
				remaining = remaining[8:]
				continue
			}
		}
		character, size := utf8.DecodeRune(remaining)
		result = utf8.AppendRune(result, convert(character))
		remaining = remaining[size:]
	}
	return result
}

// matchPattern takes the leftmost match of each part between two % signs, so its time is at most
// len(text) * len(pattern). A substring search finds the candidates.
func (c *Context) matchPattern(text, pattern string) (_ bool, err error) {
	text, pattern, isMatch := matchPart(text, pattern)
	for isMatch && pattern != "" {
		pattern = strings.TrimLeft(pattern, "%")
		literal := pattern
		for index := range len(pattern) {
			if pattern[index] == '%' || pattern[index] == '_' || pattern[index] == '\\' {
				literal = pattern[:index]
				break
			}
		}
		if len(literal) == len(pattern) {
			return strings.HasSuffix(text, literal), nil
		}
		text, pattern, isMatch, err = c.findPart(text, pattern, literal)
	}
	return isMatch && text == "", err
}

// findPart is matchPart at the first possible offset in text. pattern starts with literal.
func (c *Context) findPart(text, pattern, literal string) (remainingText, remainingPattern string, isMatch bool, err error) {
	for text != "" {
		offset := strings.Index(text, literal)
		if offset < 0 {
			break
		}
		remainingText, remainingPattern, isMatch = matchPart(text[offset+len(literal):], pattern[len(literal):])
		if isMatch && (remainingPattern != "" || remainingText == "") {
			return remainingText, remainingPattern, true, nil
		}
		if err := c.countWork(len(pattern)); err != nil {
			return "", "", false, err
		}
		_, size := utf8.DecodeRuneInString(text[offset:])
		text = text[offset+size:]
	}
	return "", "", false, nil
}

// matchPart matches the start of text with pattern up to its first %, and returns the rest of both.
func matchPart(text, pattern string) (remainingText, remainingPattern string, isMatch bool) {
	for ; pattern != "" && pattern[0] != '%'; pattern = pattern[1:] {
		size := 1
		if pattern[0] == '_' && text != "" {
			_, size = utf8.DecodeRuneInString(text)
		} else {
			pattern = strings.TrimPrefix(pattern, `\`)
			if text == "" || pattern == "" || text[0] != pattern[0] {
				return "", "", false
			}
		}
		text = text[size:]
	}
	return text, pattern, true
}
