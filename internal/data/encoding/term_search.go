package encoding

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/jsonvalue"
	"ordex.invalid/ordex.git/internal/data/types/textsearch"
)

// TermSearch selects the rows of an inverted index that have a term of each clause. The zero value selects all.
type TermSearch struct {
	clauses []*termSet
	// IsExact reports that all those rows satisfy the condition from which the search derives. It needs a single
	// clause without a prefix, since the executor may ignore all but one clause, and a prefix that has too many terms.
	IsExact bool
}

// SearchedTerm stands for one term or, if IsPrefix, for all that start with Text.
type SearchedTerm struct {
	Text     string
	IsPrefix bool
}

// termSet is one term, or the union of two sets. It is immutable, so that a union copies no terms.
type termSet struct {
	term        SearchedTerm
	left, right *termSet
	termCount   int
}

func (s *termSet) appendTerms(terms []SearchedTerm) []SearchedTerm {
	for pending := []*termSet{s}; len(pending) > 0; {
		current := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; current.left != nil {
			pending = append(pending, current.right, current.left)
		} else if current.termCount > 0 {
			terms = append(terms, current.term)
		}
	}
	return terms
}

// ListClauses returns the terms of each clause.
func (s *TermSearch) ListClauses() (clauses [][]SearchedTerm) {
	for _, clause := range s.clauses {
		clauses = append(clauses, clause.appendTerms(make([]SearchedTerm, 0, clause.termCount)))
	}
	return clauses
}

// EstimateSearchBytes bounds the memory that NewSearch and ListClauses need for an operand, apart from a copy of it.
func EstimateSearchBytes(operand types.Datum) int {
	const bytesPerOperandByte, maxSearchBytes = 64, 4 << 20
	return min(bytesPerOperandByte*len(operand.Bytes()), maxSearchBytes)
}

// A search leaves out the clauses beyond these limits, and so selects more rows.
const maxClauseCount, maxClauseTermCount = 8, 8192

func newEmptySearch() TermSearch { return TermSearch{clauses: []*termSet{{}}, IsExact: true} }

func newTermSearch(term []byte) TermSearch {
	return TermSearch{clauses: []*termSet{{term: SearchedTerm{Text: string(shortenTerm(term))}, termCount: 1}}, IsExact: len(term) <= maxWholeTermBytes}
}

// Intersect makes s select only rows that other selects too. It takes over the memory of other.
func (s *TermSearch) Intersect(other TermSearch) {
	s.clauses = append(s.clauses, other.clauses...)
	s.IsExact = s.IsExact && other.IsExact && len(s.clauses) == 1
	s.clauses = s.clauses[:min(len(s.clauses), maxClauseCount)]
}

// Unite makes s select the rows of other too.
func (s *TermSearch) Unite(other TermSearch) {
	united := TermSearch{IsExact: s.IsExact && other.IsExact}
	for _, left := range s.clauses {
		for _, right := range other.clauses {
			if left.termCount+right.termCount > maxClauseTermCount || len(united.clauses) == maxClauseCount {
				united.IsExact = false
				continue
			}
			united.clauses = append(united.clauses, uniteSets(left, right))
		}
	}
	*s = united
}

func uniteSets(left, right *termSet) *termSet {
	switch {
	case left.termCount == 0:
		return right
	case right.termCount == 0:
		return left
	}
	return &termSet{left: left, right: right, termCount: left.termCount + right.termCount}
}

// ServesOperator reports whether NewSearch accepts an operator whose left operand is s.
func (s TermSource) ServesOperator(operator string) bool {
	switch s.Type {
	case types.TSVector:
		return operator == "@@"
	case types.JSONB:
		return operator == "@>" || !s.OmitsKeys && (operator == "?" || operator == "?|" || operator == "?&")
	}
	return operator == "@>" || operator == "&&" || operator == "<@" || operator == "="
}

// NewSearch returns the search for the rows in which "source operator operand" can be true.
func (l *IndexLayout) NewSearch(sourceIndex int, operator string, operand types.Datum) TermSearch {
	source, header := l.Computation.TermSources[sourceIndex], []byte{byte(sourceIndex)}
	switch {
	case operand.IsNull():
		return newEmptySearch()
	case source.Type.IsArray:
		return source.newArraySearch(header, operator, operand)
	case operator == "@@":
		return newLexemeSearch(append(header, tagLexeme), operand.TSQuery())
	case operator == "@>":
		return newJSONContainmentSearch(append(header, tagJSONPath), operand.JSON())
	case operator == "?":
		operand = types.NewArray([]types.Datum{operand})
	}
	return combineElements(operand, operator == "?&", func(key types.Datum) []byte {
		return jsonvalue.AppendString(append(header, tagJSONKey), key.Bytes())
	})
}

// combineElements returns the search for any or all of the elements that are not NULL.
func combineElements(array types.Datum, needsAll bool, getTerm func(types.Datum) []byte) TermSearch {
	search := newEmptySearch()
	if needsAll {
		search.clauses = nil
	}
	for element := range array.Elements() {
		switch {
		case element.IsNull():
			search.IsExact = false
		case needsAll:
			search.Intersect(newTermSearch(getTerm(element)))
		default:
			search.Unite(newTermSearch(getTerm(element)))
		}
	}
	// A row can have EveryRowTerm from another source.
	search.IsExact = search.IsExact && len(search.clauses) > 0
	return search
}

func (s TermSource) newArraySearch(header []byte, operator string, array types.Datum) TermSearch {
	search := combineElements(array, operator == "@>" || operator == "=", func(element types.Datum) []byte { return s.appendElementTerm(header, element) })
	switch emptyArrays := newTermSearch(append(header, tagEmptyArray)); {
	case operator == "<@":
		search.Unite(emptyArrays)
	case operator == "=" && len(array.Bytes()) == 0:
		search = emptyArrays
	}
	search.IsExact = search.IsExact && (operator == "@>" || operator == "&&")
	return search
}

func newJSONContainmentSearch(path []byte, part jsonvalue.Value) TermSearch {
	search := newJSONPathSearch(path, part)
	if part.GetKind() < jsonvalue.Array {
		// At the top level, an array contains its scalars too.
		search.Unite(newJSONPathSearch(extendJSONPath(path, nil), part))
	}
	return search
}

func newJSONPathSearch(path []byte, part jsonvalue.Value) TermSearch {
	if part.GetKind() < jsonvalue.Array {
		return newTermSearch(append(path, part.GetCanonicalScalar()...))
	}
	search := TermSearch{IsExact: true}
	for key, member := range part.Members() {
		search.Intersect(newJSONPathSearch(extendJSONPath(path, key), member))
	}
	// An empty container has no term.
	search.IsExact = search.IsExact && len(search.clauses) == 1
	return search
}

func newLexemeSearch(header []byte, query textsearch.Query) TermSearch {
	// The bottom of the stack is the result for an empty query.
	stack := []TermSearch{newEmptySearch()}
	for item := range query.ItemsInPostfixOrder() {
		last := len(stack) - 1
		switch item.Operator {
		case textsearch.Not:
			stack[last] = TermSearch{}
		case textsearch.Or:
			stack[last-1].Unite(stack[last])
			stack = slices.Delete(stack, last, last+1)
		case textsearch.And, textsearch.FollowedBy:
			stack[last].IsExact = stack[last].IsExact && item.Operator == textsearch.And
			stack[last-1].Intersect(stack[last])
			stack = slices.Delete(stack, last, last+1)
		default:
			term := append(header, item.Lexeme...)
			search := newTermSearch(term)
			if item.IsPrefix {
				search.clauses[0].term = SearchedTerm{Text: string(term[:min(len(term), maxWholeTermBytes)]), IsPrefix: true}
			}
			search.IsExact = search.IsExact && !item.HasWeights && !item.IsPrefix
			stack = append(stack, search)
		}
	}
	return stack[len(stack)-1]
}
