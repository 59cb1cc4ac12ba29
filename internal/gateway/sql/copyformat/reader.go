package copyformat

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
)

// dateOrders has the meaning of each Config.dateOrder.
var dateOrders = map[string]datetime.DateOrder{"": datetime.UnknownOrder, "mdy": datetime.MonthFirst, "dmy": datetime.DayFirst}

// field is one value of a row before it is parsed.
type field struct {
	data   []byte
	isNull bool
}

// Reader parses COPY input.
type Reader struct {
	config      *Config
	environment types.Environment
	parsers     []types.InputFunc
	input       input
	isStarted   bool
	// acceptsAnyFieldCount is set for a Splitter, which does not know the columns.
	acceptsAnyFieldCount bool
	// isImport accepts a mix of LF and CRLF, and skips empty rows that cannot be data.
	isImport bool
	// sourceName starts the context of an error.
	sourceName string
	// lineEnding is that of the first line, which all lines must share. In an import it is that of the last line.
	lineEnding string
	// lineNumber is the line on which the current row starts, and extraLineCount the number of line
	// breaks inside its values.
	lineNumber, extraLineCount int64
	fields                     []field
	// scratch holds the unescaped values of the current row.
	scratch []byte
}

// NewReader returns a reader of source that refuses rows longer than maxRowBytes. Errors of source
// other than io.EOF are returned unchanged.
func NewReader(source io.Reader, config *Config, environment *types.Environment, maxRowBytes int) *Reader {
	if config.characterSet != nil && !config.IsBinary() {
		source = config.characterSet.NewDecoder().Reader(source)
	}
	reader := &Reader{config: config, environment: *environment, input: input{source: source, maxRowBytes: maxRowBytes}}
	reader.environment.DateOrder = dateOrders[config.dateOrder]
	reader.sourceName = "COPY " + config.tableName
	for _, column := range config.columns {
		reader.parsers = append(reader.parsers, types.GetInputFunc(column.Type, config.getWireFormat()))
	}
	return reader
}

// SetMemoryHook makes the reader call reserve with its new size before it grows. An error fails the row.
func (r *Reader) SetMemoryHook(reserve func(totalBytes int) error) { r.input.reserveMemory = reserve }

// GetReservedBytes returns the last size that the memory hook has accepted.
func (r *Reader) GetReservedBytes() int { return r.input.reservedBytes }

// SetFilePosition declares that the source is the part of an imported file after its first lineOffset lines. Only
// the first part of a text or CSV file has a header. A part of a binary file starts with BinaryHeader.
func (r *Reader) SetFilePosition(fileName string, lineOffset int64) {
	r.sourceName, r.lineNumber, r.isImport = fileName, lineOffset, true
	r.isStarted = lineOffset > 0 && !r.config.IsBinary()
}

// ReadRow sets row, which has one element per column, to values that are valid until the next
// call. It returns io.EOF after the last row, once source is exhausted.
func (r *Reader) ReadRow(row []types.Datum) error {
	if err := r.readFields(); err != nil {
		if errors.Is(err, io.EOF) || errors.Is(err, r.input.err) {
			return err
		}
		return r.AddContext(err)
	}
	fields := r.fields[:len(r.parsers)]
	for index, parse := range r.parsers {
		if fields[index].isNull {
			row[index] = types.Null
			continue
		}
		value, err := parse(fields[index].data, &r.environment)
		if err != nil {
			return r.explainValueError(err, index)
		}
		row[index] = value
	}
	return nil
}

func (r *Reader) readStart() (header []byte, err error) {
	if r.config.IsBinary() {
		return nil, r.readBinaryHeader()
	}
	return r.readTextStart()
}

// readFields sets fields to one field per column.
func (r *Reader) readFields() error {
	if !r.isStarted {
		r.isStarted = true
		if _, err := r.readStart(); err != nil {
			return err
		}
	}
	if r.config.IsBinary() {
		_, err := r.readBinaryRow()
		return err
	}
	line, err := r.readTextFields()
	for err == nil && r.isImport && r.isInvalidEmptyRow(line) {
		line, err = r.readTextFields()
	}
	if err != nil {
		return err
	}
	if len(r.fields) != len(r.parsers) {
		return r.explainFieldCount(line)
	}
	return r.checkUnexpectedHeader()
}

// isInvalidEmptyRow reports whether line, whose fields have been split, is empty and cannot be a row of the columns.
func (r *Reader) isInvalidEmptyRow(line []byte) bool {
	if !r.config.isEmptyRow(line) {
		return false
	}
	if len(r.fields) != len(r.parsers) {
		return true
	}
	for index, field := range r.fields {
		isInvalid := r.config.columns[index].NotNull
		if !field.isNull {
			_, err := r.parsers[index](field.data, &r.environment)
			isInvalid = err != nil
		}
		if isInvalid {
			return true
		}
	}
	return false
}

// GetLineNumber returns the line on which the last row starts.
func (r *Reader) GetLineNumber() int64 { return max(r.lineNumber, 1) }

// AddContext adds the table and line of the last row to err, such as a constraint violation.
func (r *Reader) AddContext(err error) error { return r.AddLineContext(err, r.GetLineNumber()) }

// AddLineContext adds the table and lineNumber to err.
func (r *Reader) AddLineContext(err error, lineNumber int64) *sqlerror.Error {
	result := *sqlerror.Convert(err)
	result.Where = fmt.Sprintf("%s, line %d", r.sourceName, lineNumber)
	return &result
}

func (r *Reader) explainValueError(err error, index int) error {
	result := r.AddLineContext(err, r.GetLineNumber())
	result.Where += ", column " + r.config.columns[index].Name
	if r.config.IsBinary() {
		return result
	}
	result.Where += ": " + types.QuoteInput(r.fields[index].data)
	if result.Hint == "" {
		result.Hint = r.getValueHint(result.Code, index)
	}
	return result
}

// normalizeName drops the differences between a column name and its usual headings.
func normalizeName(name string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimSpace(name)), " ", "_")
}
