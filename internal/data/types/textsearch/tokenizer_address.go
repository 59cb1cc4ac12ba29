package textsearch

import "strings"

// scanAddress accepts a host name, a URL without its scheme, or an email address. end is 0 if there is none.
func (t *tokenizer) scanAddress(start int) (kind tokenKind, end int) {
	hostEnd, labelsEnd := t.findHostEnd(start)
	if labelsEnd > start && t.peekByte(labelsEnd) == '@' {
		if end, _ := t.findHostEnd(labelsEnd + 1); end > 0 {
			return literalToken, end
		}
	}
	if hostEnd == 0 || t.peekByte(hostEnd) != '/' || !isURLCharacter(t.peekByte(hostEnd+1)) {
		return hostToken, hostEnd
	}
	for end = hostEnd; isURLCharacter(t.peekByte(end)); {
		end++
	}
	return urlToken, end
}

func isURLCharacter(character byte) bool {
	return ' ' < character && character <= '~' && strings.IndexByte("\"<>\\^`{|}", character) < 0
}

// findHostEnd reads labels with a period, a hyphen or an underscore between them, up to labelsEnd. The host name ends with
// the last label that follows a period and consists of two or more letters, or with its port.
func (t *tokenizer) findHostEnd(start int) (hostEnd, labelsEnd int) {
	if isDigit(t.peekByte(start)) && t.findExponentEnd(t.skipClass(start, digits)) > 0 {
		return 0, start
	}
	labelsEnd = start
	for offset := start; t.hasClass(offset, asciiLetters|digits); offset = labelsEnd + 1 {
		lettersEnd := t.skipClass(offset, asciiLetters)
		labelsEnd = t.skipClass(lettersEnd, asciiLetters|digits)
		if offset > start && t.text[offset-1] == '.' && labelsEnd == lettersEnd && lettersEnd-offset >= 2 {
			hostEnd = labelsEnd
		}
		if next := t.peekByte(labelsEnd); next != '.' && next != '-' && next != '_' {
			break
		}
	}
	t.lookaheadBytes += labelsEnd - start
	if hostEnd > 0 && t.peekByte(hostEnd) == ':' && isDigit(t.peekByte(hostEnd+1)) {
		hostEnd = t.skipClass(hostEnd+1, digits)
	}
	return hostEnd, labelsEnd
}

func visitURLParts(url string, visit tokenVisitor) error {
	pathStart := strings.IndexByte(url, '/')
	if err := visit(url[:pathStart], false); err != nil {
		return err
	}
	return visit(url[pathStart:], false)
}

// isPathStart reports whether a name in a path can start with character.
func isPathStart(character byte) bool {
	return isASCIILetter(character) || isDigit(character) || character == '_'
}

// findPathEnd accepts the rest of a file's path, from a slash, a period or a tilde.
func (t *tokenizer) findPathEnd(start int) (end int) {
	offset := start
	if t.text[start] == '/' {
		offset++
	}
	for {
		componentEnd, canEndPath := t.scanPathComponent(offset)
		if canEndPath {
			end = componentEnd
		}
		if componentEnd == offset || t.peekByte(componentEnd) != '/' {
			t.lookaheadBytes += componentEnd - start
			return end
		}
		offset = componentEnd + 1
	}
}

func (t *tokenizer) scanPathComponent(start int) (end int, canEndPath bool) {
	if strings.HasPrefix(t.text[start:], "..") {
		end = start + len("..")
		return end, end == len(t.text) || t.text[end] == '/' || t.findSpaceEnd(end) > 0
	}
	end = start
	if first := t.peekByte(start); first == '.' || first == '~' {
		end++
	}
	if !isPathStart(t.peekByte(end)) {
		return end, false
	}
	for next := t.peekByte(end); isPathStart(next) || next == '-' || next == '.' && isPathStart(t.peekByte(end+1)); next = t.peekByte(end) {
		end++
	}
	return end, true
}
