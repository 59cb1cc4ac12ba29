package plan

import (
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Lookup reads one index. For each input row it derives points and spans, and emits one row per
// matching entry: in input order, and for one input row in key order.
type Lookup struct {
	// TableName and IndexName are for EXPLAIN and error messages.
	TableName, IndexName string
	// IndexID, unless 0, is the index whose use is counted. IsTableScan reports that it is the primary one, read without a condition.
	IndexID     uint32
	IsTableScan bool
	// BucketCount is the number of hash buckets in which each span is read, or 0. It is for EXPLAIN.
	BucketCount int
	Spans       SpanBuilder
	// Reverse emits the entries of each input row in descending key order.
	Reverse bool
	// Merge orders the entries of one input row by the key bytes after their span's PrefixLength,
	// and not span after span.
	Merge bool
	// Terms is set, with Merge, for an inverted index. The step then emits one row for each selected primary key, in that
	// order, and Spans only bounds those keys. Unless the search is exact, it may emit further rows.
	Terms TermBuilder
	// MustExist marks the fetch of a row that an index entry refers to. An absent key is an internal
	// error (I13). A row that Pushdown filters out is not.
	MustExist bool
	// Pushdown is the filter and projection that the store applies, or nil.
	Pushdown Pushdown
	// Decoder sets Slots from an entry.
	Decoder *encoding.Decoder
	Slots   []int
	// Partial is set if Pushdown computes partial aggregates.
	Partial *Partial
}

// Pushdown produces the program that a store runs on each entry.
type Pushdown interface {
	// AppendProgram appends the program with the parameter values of ctx. It is called once per query.
	AppendProgram(program []byte, ctx *expr.Context) ([]byte, error)
	// HasFilter reports whether the program can drop entries.
	HasFilter() bool
	// HasAggregation reports whether the program can combine entries.
	HasAggregation() bool
	// String describes the filter for EXPLAIN.
	String() string
}

// SpanBuilder derives the keys to read from an input row.
type SpanBuilder interface {
	// AppendSpans appends zero or more non-empty, disjoint spans in ascending key order, apart from hash
	// buckets. It leaves the earlier contents of spans unchanged. It runs once per input row, so it
	// does not allocate.
	AppendSpans(ctx *expr.Context, row []types.Datum, spans *Spans) error
	// ListExpressions returns all that AppendSpans evaluates.
	ListExpressions() []expr.Expr
	// IsSinglePoint reports whether every input row gives at most one span, which is a point.
	IsSinglePoint() bool
	// String describes the conditions for EXPLAIN. It is empty for a full scan.
	String() string
}

// TermBuilder derives the terms to read from an input row. SpanBuilder.ListExpressions includes its expressions.
type TermBuilder interface {
	BuildSearch(ctx *expr.Context, row []types.Datum) (encoding.TermSearch, error)
}

// Spans is a list of points and key intervals whose bytes share one buffer.
type Spans struct {
	Keys []byte
	List []Span
}

// Span is the interval from Keys[Start:Middle] up to but excluding Keys[Middle:End], or the single
// key Keys[Start:Middle] if Middle equals End.
type Span struct {
	Start, Middle, End int32
	// PrefixLength is the number of leading key bytes that a merging Lookup ignores.
	PrefixLength int32
}

// GetBounds returns the start and end keys of span. The end is nil for a point.
func (s *Spans) GetBounds(span Span) (start, end []byte) {
	start = s.Keys[span.Start:span.Middle:span.Middle]
	if span.Middle == span.End {
		return start, nil
	}
	return start, s.Keys[span.Middle:span.End:span.End]
}

// Reset empties the list and keeps its buffers.
func (s *Spans) Reset() {
	s.Keys, s.List = s.Keys[:0], s.List[:0]
}
