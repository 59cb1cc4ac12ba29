package copyformat

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/typestest"
)

var testColumns = []Column{{Name: "id", Type: types.Int4}, {Name: "name", Type: types.Text}, {Name: "ordered_on", Type: types.Date}}

// parseOptions parses options written as name=value, separated by spaces.
func parseOptions(text string) (options []Option) {
	for item := range strings.FieldsSeq(text) {
		name, value, hasValue := strings.Cut(item, "=")
		options = append(options, Option{Name: name, Value: value, HasValue: hasValue})
	}
	return options
}

func readAll(t require.TestingT, source io.Reader, columns []Column, options string) (rows [][]types.Datum, err error) {
	config, err := NewConfig("orders", columns, parseOptions(options), true)
	require.NoError(t, err)
	reader := NewReader(source, config, &types.Environment{}, 1000)
	for {
		row := make([]types.Datum, len(columns))
		if err := reader.ReadRow(row); errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return rows, err
		}
		for index := range row {
			row[index] = row[index].Clone()
		}
		rows = append(rows, row)
	}
}

func TestWrittenRowsReadBack(t *testing.T) {
	for _, options := range []string{"", "header delimiter=; null=nil", "format=csv", `format=csv header quote=' escape=\ null=N`, "format=binary"} {
		rapid.Check(t, func(t *rapid.T) {
			columns := []Column{{Name: "first", Type: types.Text}}
			for index := range rapid.IntRange(0, 3).Draw(t, "column count") {
				columns = append(columns, Column{Name: fmt.Sprint("c,", index), Type: typestest.DrawType(t)})
			}
			config, err := NewConfig("orders", columns, parseOptions(options), false)
			require.NoError(t, err)
			writer := NewWriter(config, &types.Environment{})
			data, err := writer.AppendHeader(nil)
			require.NoError(t, err)
			expected := make([][]types.Datum, rapid.IntRange(0, 6).Draw(t, "row count"))
			for index := range expected {
				for _, column := range columns {
					expected[index] = append(expected[index], typestest.DrawNullable(t, column.Type))
				}
				data, err = writer.AppendRow(data, expected[index])
				require.NoError(t, err)
			}
			data = writer.AppendTrailer(data)
			if options == "" && bytes.HasPrefix(data, []byte(ByteOrderMark)) {
				_, err := readAll(t, bytes.NewReader(data), columns, options)
				require.ErrorContains(t, err, "may be a byte order mark")
				data = append([]byte{'\\'}, data...)
			}
			for _, source := range []io.Reader{bytes.NewReader(data), iotest.OneByteReader(bytes.NewReader(data))} {
				actual, err := readAll(t, source, columns, options)
				require.NoError(t, err, "%q", data)
				require.Len(t, actual, len(expected), "%q", data)
				for index := range expected {
					require.True(t, types.NewArray(expected[index]).IsIdentical(types.NewArray(actual[index])), "%q", data)
				}
			}
		})
	}
}

// readTests gives the rows, or the SQLSTATE, context and a part of the message or hint.
var readTests = []struct{ options, input, expected string }{
	{"", "1\ta\\tb\\101\\x42\\\\\t\\N\n\\.\n", "1|a\tbAB\\|null;"},
	{"format=csv header", "\ufeffid,name,ordered_on\r\n1,\"a\r\nb\",\r\n2,\"\",2024-01-31", "1|a\r\nb|null;2||2024-01-31;"},
	{"format=csv", "1,a,\r2,b,\r", "1|a|null;2|b|null;"},
	{"format=csv", "1,a,\r\n\r\n\r\n", "1|a|null;"},
	{"format=csv", "1,a,\n\\.\n", "22P04 COPY orders, line 2: no end marker"},
	{"format=csv", "PK\x03\x04\x14\x00\x06\x00", "22P04 COPY orders, line 1: ZIP"},
	{"format=csv force_null=*", "1,\"\",\"\"\n", "1|null|null;"},
	{"format=csv null=x force_not_null=*", "1,x,2024-01-31\n", "1|x|2024-01-31;"},
	{"format=csv encoding=win1252", "1,\xe9\x80,\n", "1|é€|null;"},
	{"format=csv delimiter=; date_order=dmy", "1;a;01.02.2024\n", "1|a|2024-02-01;"},
	{"format=csv date_order=mdy", "1,a,1/2/2024\n", "1|a|2024-01-02;"},
	{"format=csv", "1,a,01/02/2024\n", `22007 COPY orders, line 1, column ordered_on: "01/02/2024": DATE_ORDER`},
	{"format=csv", "1,\"a\nb\",\nx,c,\n", `22P02 COPY orders, line 3, column id: "x": invalid input syntax`},
	{"format=csv", "id,name,ordered_on\n", "22P04 COPY orders, line 1: HEADER"},
	{"format=csv", "id,title,day\n", `22P02 COPY orders, line 1, column id: "id": HEADER`},
	{"format=csv", "Name,Ordered On,id\n", "22P04 COPY orders, line 1: holds the column names"},
	{"format=csv header encoding=win1252", "\ufeffid,name,ordered_on\n1,é,\n", "22P04 COPY orders, line 1: byte order mark of UTF-8"},
	{"format=csv header", "sep=;\n", "22P04 COPY orders, line 1: sep="},
	{"format=csv", "\"1,000\",a,\n", `22P02 COPY orders, line 1, column id: "1,000": thousands separators`},
	{"format=csv", "1,\xe9,\n", `22021 COPY orders, line 1, column name: "?": ENCODING`},
	{"format=csv", "1;a;\n", "22P04 COPY orders, line 1: DELIMITER ';'"},
	{"format=csv", "1,a,\n\n\n2,b,\n", "22P04 COPY orders, line 2: empty"},
	{"format=csv", "1,a,,\n", "22P04 COPY orders, line 1: extra data"},
	{"format=csv", "1,a,\n2,b,\r\n", "22P04 COPY orders, line 2: carriage return"},
	{"format=csv", "1,\"a,\n", "22P04 COPY orders, line 1: unterminated"},
	{"format=csv", "1,\"" + strings.Repeat("a,\n", 400), "54000 COPY orders, line 1: limit of 1000 bytes"},
	{"format=csv", "\xff\xfe1\x00", "22P04 COPY orders, line 1: UTF-16"},
	{"format=csv header", "Name,ID,Ordered On\n", "22P04 COPY orders, line 1: by position"},
	{"format=csv header=match", "id,title,ordered_on\n", "22P04 COPY orders, line 1: column name mismatch"},
	{"format=csv encoding=win1252", "1,\x81,\n", "22P05 COPY orders, line 1: not defined"},
	{"", "1\ta\t\\N\n\\.\n2\tb\t\\N\n", "22P04 COPY orders, line 2: after the end-of-copy marker"},
	{"format=binary", "1,a,\n", "22P04 COPY orders, line 1: signature"},
	{"format=binary", binarySignature + "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x03\x00\x00\x00\x04\x00", "22P04 COPY orders, line 1: unexpected EOF"},
	{"format=binary", binarySignature + "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x03\x7f\x00\x00\x00", "54000 COPY orders, line 1: limit"},
}

func TestRead(t *testing.T) {
	for _, test := range readTests {
		rows, err := readAll(t, strings.NewReader(test.input), testColumns, test.options)
		if err != nil {
			failure := sqlerror.Convert(err)
			cause, ok := strings.CutPrefix(test.expected, failure.Code+" "+failure.Where+": ")
			require.True(t, ok, "%q gave %+v", test.input, *failure)
			require.Contains(t, failure.Message+failure.Hint, cause)
			continue
		}
		actual := ""
		for _, row := range rows {
			actual += fmt.Sprintf("%d|%s|%s;", row[0].Int(), types.FormatText(types.Text, row[1]), types.FormatText(types.Date, row[2]))
		}
		require.Equal(t, test.expected, actual)
	}
}

func TestValuesThatResembleMarkersAreRows(t *testing.T) {
	for _, value := range []string{`\.`, "PK\x03\x04"} {
		rows, err := readAll(t, strings.NewReader(value+"\n"), testColumns[1:2], "format=csv")
		require.NoError(t, err)
		require.Len(t, rows, 1)
		require.Equal(t, value, types.FormatText(types.Text, rows[0][0]))
	}
}

func TestSourceErrorIsNotTheEndOfTheData(t *testing.T) {
	input := strings.Repeat("1,a,\n", 5)
	for length := range len(input) + 1 {
		_, err := readAll(t, io.MultiReader(strings.NewReader(input[:length]), iotest.ErrReader(io.ErrClosedPipe)), testColumns, "format=csv")
		require.Same(t, io.ErrClosedPipe, err)
	}
}

func TestInvalidOptions(t *testing.T) {
	for options, expectedCode := range map[string]string{
		"format=json": "22023", "header header": "42601", "color=red": "42601", "delimiter=ab": "0A000", "quote='": "0A000",
		"format=binary null=x": "42601", "format=csv force_quote=*": "0A000", "delimiter=a": "22023", "on_error=ignore": "0A000",
	} {
		_, err := NewConfig("orders", testColumns, parseOptions(options), true)
		require.True(t, sqlerror.HasCode(err, expectedCode), "%s: %v", options, err)
	}
}

// FuzzRead checks that the outcome is a client error or rows, however the input is split into reads.
func FuzzRead(f *testing.F) {
	for _, test := range readTests {
		f.Add([]byte(test.input))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, options := range []string{"", "format=csv", `format=csv header escape=\`, "format=binary"} {
			rows, err := readAll(t, bytes.NewReader(data), testColumns, options)
			splitRows, splitErr := readAll(t, iotest.OneByteReader(bytes.NewReader(data)), testColumns, options)
			require.Len(t, splitRows, len(rows))
			require.Equal(t, err == nil, splitErr == nil)
			if err != nil {
				require.Regexp(t, "^(22|54)", sqlerror.Convert(err).Code)
			}
		}
	})
}

func BenchmarkRead(b *testing.B) {
	const rowCount = 10_000
	var columns []Column
	var row []types.Datum
	for index, text := range []string{"1234567", "12345", "321", "2024-05-06 07:08:09.123456+00", "shipped", "129900", "1600 Amphitheatre Parkway, Mountain View, California 94043"} {
		dataType := []types.Type{types.Int8, types.Int8, types.Int8, types.TimestampTZ, types.Text, types.Int8, types.Text}[index]
		columns, row = append(columns, Column{Type: dataType}), append(row, typestest.MustParse(dataType, text))
	}
	for _, format := range []string{formatText, formatCSV, formatBinary} {
		b.Run(format, func(b *testing.B) {
			config, err := NewConfig("orders", columns, parseOptions("format="+format), true)
			require.NoError(b, err)
			writer := NewWriter(config, &types.Environment{})
			data, _ := writer.AppendHeader(nil)
			for range rowCount {
				data, _ = writer.AppendRow(data, row)
			}
			parsed := make([]types.Datum, len(row))
			for b.Loop() {
				for reader := NewReader(bytes.NewReader(data), config, &types.Environment{}, 1<<20); reader.ReadRow(parsed) == nil; {
				}
			}
			b.ReportMetric(float64(b.N*rowCount)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}
