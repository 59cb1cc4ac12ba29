package copyformat

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
)

// readLine consumes one row of the text or CSV format and returns it without its line ending.
func (r *Reader) readLine() (line []byte, err error) {
	r.lineNumber, r.extraLineCount = r.lineNumber+1+r.extraLineCount, 0
	length, endingLength := r.findPlainLine(), len(r.lineEnding)
	if length < 0 {
		length, endingLength, err = r.scanLine()
		if err != nil {
			return nil, err
		}
	}
	if length+endingLength == 0 {
		return nil, io.EOF
	}
	line = r.input.consume(length + endingLength)[:length]
	if string(line) == endMarker && !r.config.isCSV() {
		// An archive of pg_dump has empty lines after the marker.
		if err := r.input.skipEmptyLines(); err != nil {
			return nil, err
		}
		return nil, r.input.checkEnd()
	}
	// With one column, an empty line is a row.
	if length == 0 && len(r.config.columns) > 1 && !r.isImport {
		return nil, r.skipTrailingEmptyLines()
	}
	return line, r.input.checkRowLength(length)
}

// isEmptyRow reports whether line has only delimiters, spaces and tabs.
func (c *Config) isEmptyRow(line []byte) bool {
	return !slices.ContainsFunc(line, func(character byte) bool { return character != c.delimiter && character != ' ' && character != '\t' })
}

// skipTrailingEmptyLines follows an empty line. It returns io.EOF if no row comes after it.
func (r *Reader) skipTrailingEmptyLines() error {
	if err := r.input.skipEmptyLines(); err != nil {
		return err
	}
	return newFormatError(fmt.Sprintf("missing data for column %q", r.config.columns[1].Name)).WithHint(r.getLineHint(nil))
}

// skipEmptyLines returns io.EOF if nothing else follows them.
func (in *input) skipEmptyLines() error {
	for {
		hasMore, err := in.require(1)
		if !hasMore {
			return cmp.Or(err, io.EOF)
		}
		if in.unread = bytes.TrimLeft(in.unread, "\r\n"); len(in.unread) > 0 {
			return nil
		}
	}
}

// getSpecialCharacter returns the character without which a line is its values and delimiters.
func (c *Config) getSpecialCharacter() byte {
	if c.isCSV() {
		return c.quote
	}
	return '\\'
}

// findPlainLine returns the length of the next row if it is buffered, has no line breaks inside it,
// and that can be seen without a scan, and otherwise -1. It is the vectorized path for nearly all rows.
func (r *Reader) findPlainLine() int {
	if r.lineEnding == "" || r.lineEnding == "\r" {
		return -1
	}
	unread := r.input.unread
	length := bytes.IndexByte(unread, '\n') + 1 - len(r.lineEnding)
	if length < 0 || unread[length] != r.lineEnding[0] || bytes.IndexByte(unread[:length], '\r') >= 0 {
		return -1
	}
	line, config := unread[:length], r.config
	if config.isCSV() && (bytes.Count(line, []byte{config.quote})%2 != 0 || config.escape != config.quote && bytes.IndexByte(line, config.escape) >= 0) ||
		!config.isCSV() && bytes.HasSuffix(line, []byte(`\`)) {
		return -1
	}
	return length
}

// scanLine finds the first line ending that is neither quoted nor escaped. At the end of the input
// endingLength is zero.
func (r *Reader) scanLine() (length, endingLength int, err error) {
	config, isCSV := r.config, r.config.isCSV()
	isQuoted, isEscaped := false, false
	for ; ; length++ {
		if isAvailable, err := r.input.require(length + 1); !isAvailable {
			return length, 0, err
		}
		character := r.input.unread[length]
		switch {
		case (character == '\n' || character == '\r') && !isQuoted && !isEscaped:
			endingLength, err = r.checkLineEnding(length)
			return length, endingLength, err
		case character == '\n':
			r.extraLineCount++
			isEscaped = false
		case isEscaped:
			isEscaped = false
		case !isCSV:
			isEscaped = character == '\\'
		case character == config.quote:
			isQuoted = !isQuoted
		default:
			isEscaped = isQuoted && character == config.escape
		}
	}
}

// checkLineEnding returns the length of the line ending at unread[offset:].
func (r *Reader) checkLineEnding(offset int) (int, error) {
	ending := "\n"
	if r.input.unread[offset] == '\r' {
		hasNext, err := r.input.require(offset + 2)
		if err != nil {
			return 0, err
		}
		ending = "\r"
		if hasNext && r.input.unread[offset+1] == '\n' {
			ending = "\r\n"
		}
	}
	// A lone carriage return among other endings may be part of a value.
	if r.lineEnding == "" || r.isImport && r.lineEnding != "\r" && ending != "\r" {
		r.lineEnding = ending
	}
	if ending != r.lineEnding {
		return 0, newFormatError("unquoted carriage return or newline found in data").WithHint(
			`All lines must end like the first. A line break inside a value must be quoted in CSV, or written \r or \n in text.`)
	}
	return len(ending), nil
}
