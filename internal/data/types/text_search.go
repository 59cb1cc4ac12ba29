package types

import (
	"cmp"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types/textsearch"
)

// IsTextSearch reports whether t is tsvector or tsquery.
func (t Type) IsTextSearch() bool { return t.isBetween(KindTSVector, KindTSQuery) }

// TSVector returns the value of a tsvector.
func (d Datum) TSVector() textsearch.Vector { return textsearch.Vector(d.Text()) }

// TSQuery returns the value of a tsquery.
func (d Datum) TSQuery() textsearch.Query { return textsearch.Query(d.Text()) }

// NewTextSearchResult wraps the result of an operation on a tsvector or tsquery.
func NewTextSearchResult[Value textsearch.Vector | textsearch.Query](value Value, err error) (Datum, error) {
	return NewText(string(value)), err
}

// AppendTextSearchKey appends bytes with the order of the values of t, a tsvector or tsquery.
func (t Type) AppendTextSearchKey(key []byte, value Datum) []byte {
	if t.Kind == KindTSVector {
		return value.TSVector().AppendSortKey(key)
	}
	return value.TSQuery().AppendSortKey(key)
}

func (t Type) compareTextSearchValues(left, right Datum) int {
	return compareBytes(NewBytes(t.AppendTextSearchKey(nil, left)), NewBytes(t.AppendTextSearchKey(nil, right)))
}

// GetTextSearchConfiguration returns the configuration for a call that names none.
func (e *Environment) GetTextSearchConfiguration() textsearch.Configuration {
	return cmp.Or(e.TextSearchConfiguration, textsearch.English)
}

func appendTSVectorText(buffer []byte, value Datum, _ *Environment) []byte {
	return value.TSVector().AppendText(buffer)
}

func parseTSVectorText(data []byte, _ *Environment) (Datum, error) {
	if err := CheckText(data); err != nil {
		return Null, err
	}
	return NewTextSearchResult(textsearch.ParseVector(viewString(data)))
}

func parseTSVectorBinary(data []byte, _ *Environment) (Datum, error) {
	return NewTextSearchResult(textsearch.ParseBinaryVector(viewString(data)))
}

func appendTSQueryText(buffer []byte, value Datum, _ *Environment) []byte {
	return value.TSQuery().AppendText(buffer)
}

func parseTSQueryText(data []byte, _ *Environment) (Datum, error) {
	if err := CheckText(data); err != nil {
		return Null, err
	}
	return NewTextSearchResult(textsearch.ParseQuery(viewString(data)))
}

func parseTSQueryBinary(data []byte, _ *Environment) (Datum, error) {
	return NewTextSearchResult(textsearch.ParseBinaryQuery(viewString(data)))
}

func appendRegConfigText(buffer []byte, value Datum, _ *Environment) []byte {
	return append(buffer, textsearch.Configuration(value.Int()).String()...)
}

func parseRegConfigText(data []byte, _ *Environment) (Datum, error) {
	configuration, err := textsearch.ParseConfiguration(viewString(data))
	return NewIntResult(int64(configuration), cmp.Or(CheckText(data), err))
}

func parseRegConfigBinary(data []byte, environment *Environment) (Datum, error) {
	value, err := parseOIDBinary(data, environment)
	if oid := textsearch.Configuration(value.Int()); err == nil && oid != textsearch.Simple && oid != textsearch.English {
		return Null, sqlerror.NewUnsupported("a text search configuration other than english and simple")
	}
	return value, err
}
