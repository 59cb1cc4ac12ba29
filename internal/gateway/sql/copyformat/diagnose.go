package copyformat

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/data/types"
)

// checkFileSignature refuses files that are not text in an ASCII-compatible encoding. UTF-16 is not
// converted, because psql drops the part of each line after a zero byte.
func checkFileSignature(start []byte) error {
	// The signature of a ZIP archive is valid text, but a zero byte follows it.
	if bytes.HasPrefix(start, []byte("PK")) && bytes.IndexByte(start[:min(len(start), len(binarySignature))], 0) < 0 {
		return nil
	}
	for _, signature := range []struct{ prefix, description, hint string }{
		{"\xff\xfe", "UTF-16", "Save the file as UTF-8."},
		{"\xfe\xff", "UTF-16", "Save the file as UTF-8."},
		{"PK\x03\x04", "a ZIP archive, such as an .xlsx workbook", "Save the sheet as CSV UTF-8."},
		{"\x1f\x8b", "compressed with gzip", "Decompress it first."},
		{binarySignature[:8], "in the binary COPY format", "Add the option FORMAT binary."},
	} {
		if bytes.HasPrefix(start, []byte(signature.prefix)) {
			return newFormatError("the COPY data is " + signature.description).WithHint(signature.hint)
		}
	}
	return nil
}

// checkHeader checks the header line, whose fields have been split.
func (r *Reader) checkHeader(line []byte) error {
	columns := r.config.columns
	if isSeparatorLine(line) {
		return newFormatError("the first line is not a header").WithHint(r.getLineHint(line))
	}
	if r.config.matchesHeader && len(r.fields) != len(columns) {
		return newFormatError(fmt.Sprintf("wrong number of fields in header line: expected %d", len(columns))).WithHint(r.getLineHint(line))
	}
	for index, field := range r.fields {
		name := string(field.data)
		if r.config.matchesHeader && (field.isNull || name != columns[index].Name) {
			return newFormatError(fmt.Sprintf("column name mismatch in header line field %d: got %s, expected %q",
				index+1, types.QuoteInput(field.data), columns[index].Name))
		}
		isNamed := func(column columnConfig) bool { return normalizeName(column.Name) == normalizeName(name) }
		if position := slices.IndexFunc(columns, isNamed); position >= 0 && index < len(columns) && !isNamed(columns[index]) {
			return newFormatError(fmt.Sprintf("header field %d is %s, which is column %d of the COPY", index+1, types.QuoteInput(field.data), position+1)).
				WithHint("COPY assigns fields by position. List the columns in the file's order: COPY table (column, ...) FROM.")
		}
	}
	return nil
}

// isSeparatorLine recognizes the line with which a CSV file can tell Excel its delimiter.
func isSeparatorLine(line []byte) bool {
	return len(line) == len("sep=;") && bytes.HasPrefix(line, []byte("sep="))
}

// checkUnexpectedHeader refuses a CSV row of column names near the start, which text columns would accept.
// In the first line they may have any order.
func (r *Reader) checkUnexpectedHeader() error {
	const maxLineNumber = 5
	if r.lineNumber > maxLineNumber || !r.config.isCSV() || len(r.fields) < 2 {
		return nil
	}
	var fieldNames, columnNames []string
	for index, column := range r.config.columns {
		fieldNames, columnNames = append(fieldNames, normalizeName(string(r.fields[index].data))), append(columnNames, normalizeName(column.Name))
	}
	if r.lineNumber == 1 {
		slices.Sort(fieldNames)
		slices.Sort(columnNames)
	}
	if !slices.Equal(fieldNames, columnNames) {
		return nil
	}
	return newFormatError("the line holds the column names").WithHint(headerHint)
}

const headerHint = "A header must be the first line, and needs the HEADER option."

func (r *Reader) explainFieldCount(line []byte) error {
	message := "extra data after last expected column"
	if len(r.fields) < len(r.parsers) {
		message = fmt.Sprintf("missing data for column %q", r.config.columns[len(r.fields)].Name)
	}
	return newFormatError(message).WithDetail("The line is " + types.QuoteInput(line) + ".").WithHint(r.getLineHint(line))
}

// getLineHint names the likely reason why line has the wrong number of fields.
func (r *Reader) getLineHint(line []byte) string {
	switch {
	case len(bytes.TrimSpace(line)) == 0:
		return "The line is empty. Remove empty lines."
	case string(line) == endMarker:
		return `CSV has no end marker. Remove the line. For data inside a script, use psql 18 or the text format.`
	case isSeparatorLine(line):
		return "Remove the sep= line, and give its character in the DELIMITER option."
	case bytes.IndexByte(line, 0) >= 0:
		return "The line has zero bytes, as UTF-16 text does. Save the file as UTF-8."
	}
	for _, delimiter := range []struct{ character, literal string }{{";", "';'"}, {"\t", `E'\t'`}, {"|", "'|'"}, {",", "','"}} {
		if delimiter.character[0] != r.config.delimiter && bytes.Count(line, []byte(delimiter.character)) >= max(len(r.parsers)-1, 1) {
			return "The fields seem to have another delimiter. Try the options FORMAT csv, DELIMITER " + delimiter.literal + "."
		}
	}
	return fmt.Sprintf("Every line needs %d fields. Remove titles, notes and extra columns, and quote values that contain the delimiter.", len(r.parsers))
}

var groupedNumberPattern = regexp.MustCompile(`\d[,' \x{a0}\x{202f}]\d|\d\.\d+\.\d|[$€£¥%]|^\(.*\)$`)

// getValueHint names the likely reason why the field at index did not parse.
func (r *Reader) getValueHint(code string, index int) string {
	column, data := r.config.columns[index], r.fields[index].data
	switch {
	case code == pgerrcode.CharacterNotInRepertoire:
		return "The file is not UTF-8. Save it as UTF-8, or name its encoding, as in ENCODING 'WIN1252'."
	case normalizeName(string(data)) == normalizeName(column.Name):
		return headerHint
	case slices.Contains([]string{"", "null", "n/a", "na", "#n/a", "none", "-", `\n`}, strings.ToLower(strings.TrimSpace(string(data)))):
		return "If this value means NULL, give it in the NULL option. For a quoted value, also use FORCE_NULL."
	case column.Type.IsNumber() && groupedNumberPattern.Match(data):
		return "Write numbers with a decimal point, and without thousands separators or units."
	case column.Type.Element().IsDateTime():
		return "Write dates as YYYY-MM-DD. If the day comes before the month, add the option DATE_ORDER 'dmy'."
	}
	return ""
}
