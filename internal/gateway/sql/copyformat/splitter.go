package copyformat

import (
	"errors"
	"io"
)

// Splitter finds the rows of a file without parsing them, so that a client can sample it and divide it into parts.
type Splitter struct{ reader *Reader }

// NewSplitter returns a splitter for a config without columns.
func NewSplitter(source io.Reader, fileName string, config *Config, maxRowBytes int) *Splitter {
	// Every supported encoding extends ASCII, so the rows need no decoding, which would change their offsets.
	return &Splitter{&Reader{config: config, sourceName: fileName, acceptsAnyFieldCount: true, isImport: true, input: input{source: source, maxRowBytes: maxRowBytes}}}
}

// ReadHeader must precede ReadRow. It returns the header line as UTF-8, or "" if there is none.
func (s *Splitter) ReadHeader() (string, error) {
	r := s.reader
	header, err := r.readStart()
	if err == nil && r.config.characterSet != nil {
		header, err = r.config.characterSet.NewDecoder().Bytes(header)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return "", r.AddContext(err)
	}
	return string(header), nil
}

// ReadRow returns the next row without its line ending, or io.EOF. The row is valid until the next call.
func (s *Splitter) ReadRow() (row []byte, err error) {
	r := s.reader
	if r.config.IsBinary() {
		row, err = r.readBinaryRow()
	} else {
		row, err = r.readLine()
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, r.AddContext(err)
	}
	return row, err
}

// GetPosition returns the number of bytes and lines up to the end of the last row.
func (s *Splitter) GetPosition() (byteCount, lineCount int64) {
	r := s.reader
	return r.input.readBytes - int64(len(r.input.unread)), r.lineNumber + r.extraLineCount
}
