package copyformat

import (
	"bytes"
	"slices"
)

const (
	// HeaderDelimiters has the delimiters that an import recognizes in a CSV header, the default first.
	HeaderDelimiters = ",;\t"
	// maxSplitFieldCount exceeds the column count of any table.
	maxSplitFieldCount = 4096
)

// splitLine returns the fields of line as it has them, and their values. The Reader reports a malformed field.
func (c *Config) splitLine(line []byte) (fields [][]byte, values []string) {
	appendValue := c.appendUnescaped
	if c.isCSV() {
		appendValue = c.appendUnquoted
	}
	for {
		value, end, err := appendValue(nil, line)
		fields, values = append(fields, line[:end]), append(values, string(value))
		if err != nil || end == len(line) || len(fields) == maxSplitFieldCount {
			return fields, values
		}
		line = line[end+1:]
	}
}

// SplitHeader returns the names in a header line.
func (c *Config) SplitHeader(header string) []string {
	_, names := c.splitLine([]byte(header))
	return names
}

// GetNullText returns what SplitHeader gives for a NULL.
func (c *Config) GetNullText() string { return c.SplitHeader(c.null)[0] }

// ListMatchingColumns returns those of columnNames that a name in a header can denote. An exact match is the only one.
func ListMatchingColumns(name string, columnNames []string) []string {
	if slices.Contains(columnNames, name) {
		return []string{name}
	}
	name = normalizeName(name)
	return slices.DeleteFunc(slices.Clone(columnNames), func(columnName string) bool { return normalizeName(columnName) != name })
}

// ConvertRow returns a text or CSV row of c with the columns and the delimiter of target. A column that c lacks is NULL.
func (c *Config) ConvertRow(row []byte, target *Config) []byte {
	if c.delimiter == target.delimiter && slices.Equal(c.columns, target.columns) {
		return row
	}
	fields, _ := c.splitLine(row)
	converted := make([][]byte, len(target.columns))
	for targetIndex, column := range target.columns {
		field := []byte(c.null)
		if index := c.findColumn(column.Name); index >= 0 && index < len(fields) {
			field = fields[index]
		}
		if c.isCSV() && slices.Contains(field, target.delimiter) && !slices.Contains(field, c.quote) {
			field = slices.Concat([]byte{c.quote}, field, []byte{c.quote})
		}
		converted[targetIndex] = field
	}
	return bytes.Join(converted, []byte{target.delimiter})
}

// HasQuotedNull reports whether a CSV row has the NULL text in quotes, which is a value without FORCE_NULL.
func (c *Config) HasQuotedNull(row []byte) bool {
	fields, values := c.splitLine(row)
	for index := range min(len(fields), len(c.columns)) {
		if c.isCSV() && values[index] == c.null && string(fields[index]) != c.null && !c.columns[index].forceNull {
			return true
		}
	}
	return false
}

// QuotesAllFields reports whether each field of a CSV line starts with a quote.
func (c *Config) QuotesAllFields(line string) bool {
	fields, _ := c.splitLine([]byte(line))
	return c.isCSV() && !slices.ContainsFunc(fields, func(field []byte) bool { return len(field) == 0 || field[0] != c.quote })
}
