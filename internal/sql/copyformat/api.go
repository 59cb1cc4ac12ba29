// Package copyformat reads and writes the text, CSV and binary formats of COPY.
package copyformat

import (
	"io"

	"ordex/internal/sql/types"
)

// Column is one column of the COPY column list.
type Column struct {
	Name string
	Type types.Type
}

// Option is one entry of the option list, as the parser reports it.
type Option struct {
	// Name is in lower case, such as "format" or "force_not_null".
	Name string
	// Value is the argument as text ("true", "1", "csv"), or "*". HasValue is false if there is none.
	Value    string
	HasValue bool
	// Columns is the argument of a FORCE_* option.
	Columns []string
}

// Config is a validated description of one COPY.
type Config struct{}

// NewConfig validates options for COPY FROM (isInput) or COPY TO. tableName appears in errors.
func NewConfig(tableName string, columns []Column, options []Option, isInput bool) (*Config, error) {
	panic("unimplemented")
}

// IsBinary reports whether the format is binary, for CopyInResponse and CopyOutResponse.
func (c *Config) IsBinary() bool { panic("unimplemented") }

// Reader parses COPY input.
type Reader struct{}

// NewReader returns a reader of source that refuses rows longer than maxRowBytes. Errors of source
// other than io.EOF are returned unchanged.
func NewReader(source io.Reader, config *Config, environment *types.Environment, maxRowBytes int) *Reader {
	panic("unimplemented")
}

// ReadRow sets row, which has one element per column, to values that are valid until the next
// call. It returns io.EOF after the last row, once source is exhausted.
func (r *Reader) ReadRow(row []types.Datum) error { panic("unimplemented") }

// AddContext adds the table and line of the last row to err, such as a constraint violation.
func (r *Reader) AddContext(err error) error { panic("unimplemented") }

// Writer formats COPY output.
type Writer struct{}

// NewWriter returns a writer.
func NewWriter(config *Config, environment *types.Environment) *Writer { panic("unimplemented") }

// AppendHeader appends what precedes the rows, which may be nothing.
func (w *Writer) AppendHeader(buffer []byte) ([]byte, error) { panic("unimplemented") }

// AppendRow appends one row.
func (w *Writer) AppendRow(buffer []byte, row []types.Datum) ([]byte, error) { panic("unimplemented") }

// AppendTrailer appends what follows the rows, which may be nothing.
func (w *Writer) AppendTrailer(buffer []byte) []byte { panic("unimplemented") }
