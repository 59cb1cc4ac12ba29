package encoding

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/jsonvalue"
)

// An inverted index has an entry for each term of a row. docs/internals/inverted-indexes.md specifies their bytes.

// TermColumn is the only key column of an inverted index. No table has its position.
var TermColumn = KeyColumn{Column: math.MaxInt32, Type: types.Bytea}

// TermSource is a column or an expression of an inverted index.
type TermSource struct {
	// Column is a position in the result of Computer.Apply.
	Column int
	Type   types.Type `json:"-"`
	// OmitsKeys leaves out the terms of a jsonb that serve the operator ?, as jsonb_path_ops does.
	OmitsKeys bool
}

// HasTerms reports whether an inverted index can have a source of type t.
func HasTerms(t types.Type) bool {
	return t.IsArray && t.CheckKeyType() == nil || t == types.JSONB || t == types.TSVector
}

// EveryRowTerm is a term of each row with a source that is not NULL. Any other has the index of its source, a tag and a payload.
const EveryRowTerm = ""

const (
	tagElement    = 'e'
	tagEmptyArray = 'E'
	tagLexeme     = 'l'
	tagJSONKey    = 'k'
	tagJSONPath   = 'p'

	// A longer term is cut to maxWholeTermBytes, and ends with its hash.
	maxWholeTermBytes = 128
	// maxRowTermBytes limits the terms of one row, each of which counts with termOverheadBytes more.
	maxRowTermBytes, termOverheadBytes = 16 << 20, 16
	// maxSmallTermListBytes is the largest list that TermList.Measure keeps.
	maxSmallTermListBytes = 64 << 10
)

// shortenTerm does not change the bytes of term.
func shortenTerm(term []byte) []byte {
	if len(term) <= maxWholeTermBytes {
		return term
	}
	return binary.BigEndian.AppendUint64(slices.Clip(term[:maxWholeTermBytes]), xxhash.Sum64(term))
}

// extendJSONPath appends the step to a member with key, which is nil in an array.
func extendJSONPath(path []byte, key jsonvalue.Value) []byte {
	if key == nil {
		return shortenTerm(append(path, '['))
	}
	return shortenTerm(append(append(path, key...), ':'))
}

// TermList has the terms of one row in an inverted index, and reuses its memory.
type TermList struct {
	// Terms ascend, and are valid until the next Extract.
	Terms []string
	text  []byte
	// scratch has the capacity for the term that is being built, unless that is long.
	scratch []byte
	// size counts every term of the row. Those beyond maxKeptBytes are not kept.
	size         TermSize
	maxKeptBytes int
}

// TermSize is the number and the total length of some terms.
type TermSize struct{ Count, TextBytes int }

// GetListBytes returns the memory of the terms in a TermList.
func (s TermSize) GetListBytes() int { return s.TextBytes + termOverheadBytes*s.Count }

// Extract takes a result of Computer.Apply, which may be nil. After an error there are no terms.
func (l *TermList) Extract(layout *IndexLayout, row []types.Datum) error {
	_, err := l.Measure(layout, row)
	l.Complete(layout, row)
	return err
}

// Measure is the first half of Extract, and allocates little. Its result includes repeated terms.
func (l *TermList) Measure(layout *IndexLayout, row []types.Datum) (TermSize, error) {
	if l.addRow(layout, row, maxSmallTermListBytes); l.size.GetListBytes() > maxRowTermBytes {
		*l = TermList{}
		return TermSize{}, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the terms of a row in a GIN index exceed %d bytes", maxRowTermBytes)
	}
	return l.size, nil
}

// Complete follows Measure with the same arguments, also after its error, and sets Terms.
func (l *TermList) Complete(layout *IndexLayout, row []types.Datum) {
	if len(l.Terms) < l.size.Count {
		l.Terms, l.text = slices.Grow(l.Terms[:0], l.size.Count), slices.Grow(l.text[:0], l.size.TextBytes)
		l.addRow(layout, row, maxRowTermBytes)
	}
	slices.Sort(l.Terms)
	l.Terms = slices.Compact(l.Terms)
}

func (l *TermList) addRow(layout *IndexLayout, row []types.Datum, maxKeptBytes int) {
	*l = TermList{Terms: l.Terms[:0], text: l.text[:0], scratch: slices.Grow(l.scratch, maxWholeTermBytes), maxKeptBytes: maxKeptBytes}
	for index, source := range layout.Computation.TermSources {
		if row != nil && !row[source.Column].IsNull() {
			l.addTerm([]byte(EveryRowTerm))
			l.addValue(append(l.scratch, byte(index)), source, row[source.Column])
		}
	}
}

func (l *TermList) addTerm(term []byte) {
	if l.size.GetListBytes() > maxRowTermBytes {
		return
	}
	term = shortenTerm(term)
	l.size.Count++
	l.size.TextBytes += len(term)
	if l.size.GetListBytes() <= l.maxKeptBytes {
		l.Terms = append(l.Terms, types.NewBytes(term).CopyTo(&l.text).Text())
	}
}

func (l *TermList) addValue(header []byte, source TermSource, value types.Datum) {
	switch source.Type {
	case types.TSVector:
		for lexeme := range value.TSVector().Lexemes() {
			l.addTerm(append(append(header, tagLexeme), lexeme...))
		}
	case types.JSONB:
		l.addJSONPaths(append(header, tagJSONPath), value.JSON())
		if !source.OmitsKeys {
			l.addJSONKeys(append(header, tagJSONKey), value.JSON())
		}
	default:
		isEmpty := true
		for element := range value.Elements() {
			isEmpty = false
			if !element.IsNull() {
				l.addTerm(source.appendElementTerm(header, element))
			}
		}
		if isEmpty {
			l.addTerm(append(header, tagEmptyArray))
		}
	}
}

func (s TermSource) appendElementTerm(header []byte, element types.Datum) []byte {
	return KeyColumn{Type: s.Type.Element()}.Append(append(header, tagElement), element)
}

// addJSONPaths adds each scalar within value, after the path to it.
func (l *TermList) addJSONPaths(path []byte, value jsonvalue.Value) {
	if value.GetKind() < jsonvalue.Array {
		l.addTerm(append(path, value.GetCanonicalScalar()...))
	}
	for key, member := range value.Members() {
		l.addJSONPaths(extendJSONPath(path, key), member)
	}
}

// addJSONKeys adds each string that jsonvalue.Value.HasKey finds.
func (l *TermList) addJSONKeys(header []byte, value jsonvalue.Value) {
	if value.GetKind() == jsonvalue.String {
		l.addTerm(append(header, value...))
	}
	for key, member := range value.Members() {
		if key != nil {
			l.addTerm(append(header, key...))
		} else if member.GetKind() == jsonvalue.String {
			l.addTerm(append(header, member...))
		}
	}
}

// IsInverted reports whether a row has an entry for each of its terms. AppendTermKey then replaces AppendKey.
func (l *IndexLayout) IsInverted() bool {
	return l.Computation != nil && len(l.Computation.TermSources) > 0
}

// AppendTermKey appends the key of one entry of a row in an inverted index. All of them have the result of AppendValue.
func (l *IndexLayout) AppendTermKey(key []byte, term string, row []types.Datum) []byte {
	key = TermColumn.Append(AppendIndexID(key, l.IndexID), types.NewText(term))
	for index := range l.SuffixColumns {
		key = l.SuffixColumns[index].Append(key, row[l.SuffixColumns[index].Column])
	}
	return key
}
