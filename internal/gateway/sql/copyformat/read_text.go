package copyformat

import (
	"bytes"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// readTextStart consumes a byte order mark and the header line.
func (r *Reader) readTextStart() (header []byte, err error) {
	if _, err := r.input.require(len(binarySignature)); err != nil {
		return nil, err
	}
	if err := checkFileSignature(r.input.unread); err != nil {
		return nil, err
	}
	if characterSet := r.config.characterSet; characterSet != nil {
		if decodedMark, _ := characterSet.NewDecoder().Bytes([]byte(ByteOrderMark)); bytes.HasPrefix(r.input.unread, decodedMark) {
			return nil, newFormatError("the data starts with the byte order mark of UTF-8, but has another encoding").WithHint("Load it with the encoding UTF8.")
		}
	}
	if rest, hasMark := bytes.CutPrefix(r.input.unread, []byte(ByteOrderMark)); !r.config.mayStartWithMarkAsData() {
		r.input.unread = rest
	} else if hasMark && !r.config.IsInDump {
		return nil, sqlerror.Newf(pgerrcode.BadCopyFileFormat, `the data starts with U+FEFF, which may be a byte order mark or a character of column "%s"`, r.config.columns[0].Name).
			WithHint("Save the file without a byte order mark, or give it a header line. To load the character, put a backslash before it.")
	}
	if !r.config.hasHeader {
		return nil, nil
	}
	line, err := r.readLine()
	// A Splitter does not know the delimiter yet.
	for err == nil && r.isImport && len(bytes.Trim(line, " "+HeaderDelimiters)) == 0 {
		line, err = r.readLine()
	}
	if err != nil || r.acceptsAnyFieldCount {
		return line, err
	}
	if err := r.splitFields(line); err != nil {
		return nil, err
	}
	return line, r.checkHeader(line)
}

// readTextFields splits the next line into fields, and returns the line.
func (r *Reader) readTextFields() (line []byte, err error) {
	line, err = r.readLine()
	if err != nil {
		return nil, err
	}
	return line, r.splitFields(line)
}

func (r *Reader) splitFields(line []byte) (err error) {
	config := r.config
	if config.characterSet != nil && bytes.ContainsRune(line, utf8.RuneError) {
		return sqlerror.Newf(pgerrcode.UntranslatableCharacter, "the line has a byte that is not defined in encoding %s", config.characterSet)
	}
	r.fields, r.scratch = r.fields[:0], r.scratch[:0]
	if len(line) == 0 && len(config.columns) == 0 {
		return nil
	}
	special := config.getSpecialCharacter()
	isPlainLine := bytes.IndexByte(line, special) < 0
	// A row with more fields than this is refused anyway, and its field list must stay small.
	for rest := line; len(r.fields) <= len(config.columns); {
		end := bytes.IndexByte(rest, config.delimiter)
		if end < 0 {
			end = len(rest)
		}
		data := rest[:end]
		if !isPlainLine && bytes.IndexByte(data, special) >= 0 {
			data, end, err = r.unescapeField(rest)
			if err != nil {
				return err
			}
		}
		isNull := string(rest[:end]) == config.null
		if index := len(r.fields); index < len(config.columns) && string(data) == config.null {
			isNull = config.columns[index].forceNull && !isNull || isNull && !config.columns[index].forceNotNull
		}
		r.fields = append(r.fields, field{data: data, isNull: isNull})
		if end == len(rest) {
			break
		}
		rest = rest[end+1:]
	}
	return nil
}

// unescapeField decodes the field at the start of text into scratch. end is the offset of its delimiter.
func (r *Reader) unescapeField(text []byte) (data []byte, end int, err error) {
	start, config := len(r.scratch), r.config
	if config.isCSV() && text[0] == config.quote {
		// A field that is quoted as a whole and has no escapes needs no copy.
		end = bytes.IndexByte(text[1:], config.quote) + 2
		if end > 1 && (end == len(text) || text[end] == config.delimiter) && bytes.IndexByte(text[1:end-1], config.escape) < 0 {
			return text[1 : end-1], end, nil
		}
	}
	if config.isCSV() {
		r.scratch, end, err = config.appendUnquoted(r.scratch, text)
	} else {
		r.scratch, end, err = config.appendUnescaped(r.scratch, text)
	}
	return r.scratch[start:], end, err
}

func (c *Config) appendUnquoted(data, text []byte) (result []byte, end int, err error) {
	isQuoted := false
	for ; end < len(text) && (isQuoted || text[end] != c.delimiter); end++ {
		switch character := text[end]; {
		case isQuoted && character == c.escape && end+1 < len(text) && (text[end+1] == c.quote || text[end+1] == c.escape):
			end++
			data = append(data, text[end])
		case character == c.quote:
			isQuoted = !isQuoted
		default:
			data = append(data, character)
		}
	}
	if isQuoted {
		return data, end, newFormatError("unterminated CSV quoted field")
	}
	return data, end, nil
}

// The text format writes each of controlCharacters as a backslash and one of controlLetters.
const (
	controlCharacters = "\b\f\n\r\t\v"
	controlLetters    = "bfnrtv"
)

func (c *Config) appendUnescaped(data, text []byte) (result []byte, end int, err error) {
	for end < len(text) && text[end] != c.delimiter {
		character := text[end]
		end++
		if character != '\\' {
			data = append(data, character)
			continue
		}
		if end == len(text) {
			break
		}
		character = text[end]
		if value, length := parseDigits(text[end:], 8, 3); length > 0 {
			data, end = append(data, value), end+length
		} else if value, length := parseDigits(text[end+1:], 16, 2); character == 'x' && length > 0 {
			data, end = append(data, value), end+1+length
		} else if index := strings.IndexByte(controlLetters, character); index >= 0 {
			data, end = append(data, controlCharacters[index]), end+1
		} else if character == '.' {
			return data, end, newFormatError("end-of-copy marker is not alone on its line")
		} else {
			data, end = append(data, character), end+1
		}
	}
	return data, end, nil
}

// parseDigits parses up to maxLength leading digits of text.
func parseDigits(text []byte, base, maxLength int) (value byte, length int) {
	for ; length < min(len(text), maxLength); length++ {
		digit := strings.IndexByte("0123456789abcdefABCDEF", text[length])
		if digit >= 16 {
			digit -= 6
		}
		if digit < 0 || digit >= base {
			break
		}
		value = value*byte(base) + byte(digit)
	}
	return value, length
}
