package differential

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/data/types"
)

// protocol is the way in which a statement is sent.
type protocol int

const (
	simpleProtocol protocol = iota
	preparedText
	preparedBinary
	protocolCount
)

func (p protocol) String() string {
	return [...]string{"simple", "prepared, text", "prepared, binary"}[p]
}

// nullText stands for NULL among parameters and results. No text format is a single zero byte.
const nullText = "\x00"

// statement is SQL text with the text formats of its parameters.
type statement struct {
	sql        string
	parameters []string
	protocol   protocol
	// copyData is the input of COPY FROM STDIN.
	copyData string
}

func (s statement) String() string {
	return fmt.Sprintf("%s; -- %s %q", s.sql, s.protocol, s.parameters)
}

// outcome is everything that a client can observe of a statement.
type outcome struct {
	failure        *pgconn.PgError
	parameterTypes []uint32
	columns        []pgconn.FieldDescription
	rows           [][]string
	tag            string
}

func (o *outcome) getCode() string {
	if o.failure == nil {
		return ""
	}
	return o.failure.Code
}

// getColumnTypes returns each column's type, and its name if includesNames.
func (o *outcome) getColumnTypes(includesNames bool) []string {
	var result []string
	for _, column := range o.columns {
		text := fmt.Sprint(column.DataTypeOID)
		if includesNames {
			text = fmt.Sprintf("%s %s(%d)", column.Name, text, column.TypeModifier)
		}
		result = append(result, text)
	}
	return result
}

func (o *outcome) String() string {
	if o.failure != nil {
		return o.failure.Error()
	}
	const maxRowCount = 12
	var text strings.Builder
	fmt.Fprintf(&text, "%s, parameters %v, columns %v", o.tag, o.parameterTypes, o.getColumnTypes(true))
	for _, row := range o.rows[:min(len(o.rows), maxRowCount)] {
		fmt.Fprintf(&text, "\n      %.50q", row)
	}
	return text.String()
}

// execute runs a statement. The error is that of the connection; the server's is in the outcome.
func execute(ctx context.Context, connection *pgconn.PgConn, s statement) (*outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	result := &outcome{}
	var err error
	switch {
	case s.copyData != "":
		var tag pgconn.CommandTag
		tag, err = connection.CopyFrom(ctx, strings.NewReader(s.copyData), s.sql)
		result.tag = tag.String()
	case s.protocol == simpleProtocol:
		reader := connection.Exec(ctx, s.sql)
		for reader.NextResult() {
			// The error is reported again when reader is closed.
			_ = result.read(reader.ResultReader())
		}
		err = reader.Close()
	default:
		err = result.executePrepared(ctx, connection, s)
	}
	result.maskEnumOIDs()
	if errors.As(err, &result.failure) {
		return result, nil
	}
	return result, err
}

// maskEnumOIDs zeroes the OIDs that each server assigns itself, including those within binary arrays.
func (o *outcome) maskEnumOIDs() {
	const firstUserOID, elementOIDOffset = 16384, 8
	for index, oid := range o.parameterTypes {
		if oid >= firstUserOID {
			o.parameterTypes[index] = 0
		}
	}
	for index, column := range o.columns {
		if column.DataTypeOID < firstUserOID {
			continue
		}
		o.columns[index].DataTypeOID = 0
		for _, row := range o.rows {
			if value := row[index]; len(value) > elementOIDOffset && value[0] == 0 {
				row[index] = value[:elementOIDOffset] + "\x00\x00\x00\x00" + value[elementOIDOffset+4:]
			}
		}
	}
}

func (o *outcome) executePrepared(ctx context.Context, connection *pgconn.PgConn, s statement) error {
	description, err := connection.Prepare(ctx, "", s.sql, nil)
	if err != nil {
		return err
	}
	o.parameterTypes = description.ParamOIDs
	values, formats := make([][]byte, len(s.parameters)), make([]int16, len(s.parameters))
	for index, text := range s.parameters {
		if text == nullText {
			continue
		}
		values[index] = []byte(text)
		if s.protocol == preparedBinary && index < len(o.parameterTypes) {
			// A value that has no binary form is sent as text, for the server to refuse.
			dataType, isKnown := types.LookupOID(o.parameterTypes[index], -1)
			if value, err := types.ParseText(dataType, text, nil); isKnown && err == nil {
				values[index] = types.GetOutputFunc(dataType, types.BinaryFormat)([]byte{}, value, nil)
				formats[index] = int16(types.BinaryFormat)
			}
		}
	}
	return o.read(connection.ExecPrepared(ctx, "", values, formats, []int16{int16(s.protocol - preparedText)}))
}

func (o *outcome) read(reader *pgconn.ResultReader) error {
	o.columns, o.rows = append([]pgconn.FieldDescription(nil), reader.FieldDescriptions()...), nil
	for reader.NextRow() {
		row := make([]string, len(o.columns))
		for index, value := range reader.Values() {
			row[index] = string(value)
			if value == nil {
				row[index] = nullText
			}
		}
		o.rows = append(o.rows, row)
	}
	tag, err := reader.Close()
	o.tag = tag.String()
	return err
}
