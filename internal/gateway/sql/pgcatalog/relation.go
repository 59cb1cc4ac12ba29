package pgcatalog

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// relation is a system table or view.
type relation struct {
	// columns is a comma-separated list of "name type [value]". The value is that of every row that does
	// not set the column, as a literal without quotes; without it, such rows have NULL.
	columns string
	// listRows is nil for a relation without rows.
	listRows func(*State) []row
}

// row maps column names to SQL literals.
type row map[string]string

func quoteText(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// quoteValue returns the literal of a number or a boolean.
func quoteValue[T int | int16 | int32 | int64 | uint32 | float64 | bool](value T) string {
	return fmt.Sprintf("'%v'", value)
}

func quoteNumbers(numbers []int) string {
	return "'{" + strings.Join(strings.Fields(strings.Trim(fmt.Sprint(numbers), "[]")), ",") + "}'"
}

// quoteOptional returns NULL for an empty text.
func quoteOptional(text string) string {
	if text == "" {
		return "NULL"
	}
	return quoteText(text)
}

// quoteTime returns NULL for 0.
func quoteTime(unixMicroseconds int64) string {
	if unixMicroseconds == 0 {
		return "NULL"
	}
	return quoteText(time.UnixMicro(unixMicroseconds).UTC().Format("2006-01-02 15:04:05.999999+00"))
}

// formatQuery returns a SELECT of the relation's rows, with the columns in columnNames or, if that is nil, all.
func (r relation) formatQuery(state *State, columnNames map[string]bool) string {
	var rows []row
	if r.listRows != nil {
		rows = r.listRows(state)
	}
	suffix := ""
	if len(rows) == 0 {
		rows, suffix = []row{{}}, " WHERE false"
	}
	var names []string
	values := make([][]string, len(rows))
	for definition := range strings.SplitSeq(r.columns, ",") {
		fields := strings.Fields(definition)
		name, constant := fields[0], "NULL"
		if columnNames != nil && !columnNames[name] && len(names) > 0 {
			continue
		}
		if names = append(names, name); len(fields) > 2 {
			constant = quoteText(strings.Trim(fields[2], "'"))
		}
		for i, row := range rows {
			values[i] = append(values[i], cmp.Or(row[name], constant))
		}
		values[0][len(names)-1] += "::" + fields[1]
	}
	tuples := make([]string, len(rows))
	for i := range values {
		tuples[i] = "(" + strings.Join(values[i], ", ") + ")"
	}
	return fmt.Sprintf("SELECT * FROM (VALUES %s) AS source (%s)%s", strings.Join(tuples, ", "), strings.Join(names, ", "), suffix)
}

// mapRows returns the listRows function that has one row per element of list.
func mapRows[T any](list func(*State) []T, convert func(*State, T) row) func(*State) []row {
	return func(state *State) (rows []row) {
		for _, element := range list(state) {
			rows = append(rows, convert(state, element))
		}
		return rows
	}
}
