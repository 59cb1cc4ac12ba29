package copyformat

import (
	"bytes"
	"encoding/binary"
	"math"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Writer formats COPY output.
type Writer struct {
	config      *Config
	environment *types.Environment
	formatters  []types.OutputFunc
	// isSpecial marks the bytes that make a value need quotes or escapes.
	isSpecial [256]bool
	scratch   []byte
}

// NewWriter returns a writer.
func NewWriter(config *Config, environment *types.Environment) *Writer {
	writer := &Writer{config: config, environment: environment}
	for _, column := range config.columns {
		writer.formatters = append(writer.formatters, types.GetOutputFunc(column.Type, config.getWireFormat()))
	}
	special := controlCharacters
	if config.isCSV() {
		special = "\r\n"
	}
	for _, character := range append([]byte(special), config.delimiter, config.getSpecialCharacter()) {
		writer.isSpecial[character] = true
	}
	return writer
}

// AppendHeader appends what precedes the rows, which may be nothing.
func (w *Writer) AppendHeader(buffer []byte) ([]byte, error) {
	if w.config.IsBinary() {
		return binary.BigEndian.AppendUint64(append(buffer, binarySignature...), 0), nil
	}
	if !w.config.hasHeader {
		return buffer, nil
	}
	start := len(buffer)
	for index, column := range w.config.columns {
		if index > 0 {
			buffer = append(buffer, w.config.delimiter)
		}
		buffer = w.escapeValue(append(buffer, column.Name...), len(buffer), index, false)
	}
	return w.finishLine(buffer, start)
}

// AppendRow appends one row.
func (w *Writer) AppendRow(buffer []byte, row []types.Datum) ([]byte, error) {
	if w.config.IsBinary() {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(w.formatters)))
		for index, format := range w.formatters {
			buffer = format.AppendWithLength(buffer, row[index], w.environment)
		}
		return buffer, nil
	}
	start := len(buffer)
	for index, format := range w.formatters {
		if index > 0 {
			buffer = append(buffer, w.config.delimiter)
		}
		if row[index].IsNull() {
			buffer = append(buffer, w.config.null...)
		} else {
			buffer = w.escapeValue(format(buffer, row[index], w.environment), len(buffer), index, w.config.columns[index].forceQuote)
		}
	}
	return w.finishLine(buffer, start)
}

// AppendTrailer appends what follows the rows, which may be nothing.
func (w *Writer) AppendTrailer(buffer []byte) []byte {
	if w.config.IsBinary() {
		return binary.BigEndian.AppendUint16(buffer, math.MaxUint16)
	}
	return buffer
}

// escapeValue quotes or escapes the value at buffer[start:] if it needs that.
func (w *Writer) escapeValue(buffer []byte, start, columnIndex int, forceQuote bool) []byte {
	config, value := w.config, buffer[start:]
	// A reader of CSV drops a byte order mark at the start of the data, which is any row if a tool loads the output in parts.
	isAmbiguous := config.isCSV() && (string(value) == config.null || string(value) == endMarker && len(config.columns) == 1 ||
		columnIndex == 0 && bytes.HasPrefix(value, []byte(ByteOrderMark)))
	if !forceQuote && !isAmbiguous && !w.hasSpecial(value) {
		return buffer
	}
	w.scratch, buffer = append(w.scratch[:0], value...), buffer[:start]
	if config.isCSV() {
		buffer = append(buffer, config.quote)
		for _, character := range w.scratch {
			if character == config.quote || character == config.escape {
				buffer = append(buffer, config.escape)
			}
			buffer = append(buffer, character)
		}
		return append(buffer, config.quote)
	}
	for _, character := range w.scratch {
		if w.isSpecial[character] {
			buffer = append(buffer, '\\')
			if letterIndex := strings.IndexByte(controlCharacters, character); letterIndex >= 0 {
				character = controlLetters[letterIndex]
			}
		}
		buffer = append(buffer, character)
	}
	return buffer
}

func (w *Writer) hasSpecial(value []byte) bool {
	for _, character := range value {
		if w.isSpecial[character] {
			return true
		}
	}
	return false
}

// finishLine ends the line at buffer[start:] and converts it to the output encoding.
func (w *Writer) finishLine(buffer []byte, start int) ([]byte, error) {
	buffer = append(buffer, '\n')
	if w.config.characterSet == nil {
		return buffer, nil
	}
	encoded, err := w.config.characterSet.NewEncoder().Bytes(buffer[start:])
	if err != nil {
		return buffer[:start], sqlerror.Newf(pgerrcode.UntranslatableCharacter,
			"the row has a character that has no equivalent in encoding %s", w.config.characterSet)
	}
	return append(buffer[:start], encoded...), nil
}
