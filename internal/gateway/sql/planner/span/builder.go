package span

import (
	"bytes"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// maxKeyBytes bounds the keys of one input row under any budget.
const maxKeyBytes = 64 << 20

// Builder implements plan.SpanBuilder. It is immutable, and uses the tail of Spans.Keys as scratch space.
type Builder struct {
	indexID      uint32
	bucketCount  int
	firstColumn  encoding.KeyColumn
	terms        []term
	conditions   []expr.Expr
	isSingleSpan bool
	// mergeDepth is the number of key columns in the PrefixLength of each span.
	mergeDepth int
	// search is set for an inverted index. The spans then have no term, and their keys are primary keys.
	search *termSearch
}

// term gives one span for each combination of the values of levels.
type term struct {
	// guards are conditions without which the term is empty.
	guards  []expr.Expr
	levels  []level
	isPoint bool
	// optionalDepth, unless 0, is the first level at which the spans may end if arrays give too many combinations.
	optionalDepth int

	// The remaining fields restrict the key column after levels.
	boundedColumn encoding.KeyColumn
	excludesNull  bool
	bounds        []bound
	patterns      []operand
}

// level is a key column and its values.
type level struct {
	column   encoding.KeyColumn
	operands []operand
}

// operand is a value that a key column is compared with.
type operand struct {
	value expr.Expr
	// slot is the slot that value reads if it is a plain column, or -1.
	slot    int
	convert types.KeyConverter
	// isArray makes each element a value. matchesNull makes NULL select the NULL key, not nothing.
	isArray, matchesNull bool
	// hasSkippedKeys is types.HasSkippedKeys of the value and the column.
	hasSkippedKeys bool
}

func newOperand(value expr.Expr, convert types.KeyConverter) operand {
	result := operand{value: value, slot: -1, convert: convert}
	if column, ok := value.(*expr.Column); ok {
		result.slot = column.Slot
	}
	return result
}

func (o *operand) evaluate(ctx *expr.Context, row []types.Datum) (types.Datum, error) {
	if o.slot >= 0 {
		return row[o.slot], nil
	}
	return o.value.Eval(ctx, row)
}

// convertForEquality returns the key that equals value, if there is one.
func (o *operand) convertForEquality(ctx *expr.Context, value types.Datum) (key types.Datum, ok bool) {
	if value.IsNull() {
		return value, o.matchesNull
	}
	if o.convert == nil {
		return value, true
	}
	key, fit := o.convert(value, &ctx.Environment)
	return key, fit == types.FitExact
}

// ListMergeDepths returns the lengths of the key prefixes that end with a column of several values.
// Merging the spans after such a prefix orders the entries by the following columns. The prefix of
// length 0 is the hash bucket.
func (b *Builder) ListMergeDepths() []int {
	if b.CrossesBuckets() {
		return []int{0}
	}
	return b.listMultiValueDepths()
}

func (b *Builder) listMultiValueDepths() []int {
	var depths []int
	for i, first := range b.terms[0].levels {
		isMultiValue := len(first.operands) != 1 || first.operands[0].isArray
		for _, other := range b.terms[1:] {
			if i == len(other.levels) {
				return depths
			}
			isMultiValue = isMultiValue || &other.levels[i].operands[0] != &first.operands[0]
		}
		if isMultiValue {
			depths = append(depths, i+1)
		}
	}
	return depths
}

// WithMergeDepth returns a builder whose spans are to be merged after depth key columns.
func (b *Builder) WithMergeDepth(depth int) *Builder {
	result := *b
	result.mergeDepth = depth
	return &result
}

// IsSinglePoint implements plan.SpanBuilder.
func (b *Builder) IsSinglePoint() bool { return b.isSingleSpan && b.terms[0].isPoint }

// ListExpressions implements plan.SpanBuilder.
func (b *Builder) ListExpressions() (expressions []expr.Expr) {
	addLevels := func(levels ...level) {
		for _, level := range levels {
			for _, operand := range level.operands {
				expressions = append(expressions, operand.value)
			}
		}
	}
	if b.search != nil {
		expressions = append(expressions, b.search.operands...)
	}
	for _, term := range b.terms {
		expressions = append(expressions, term.guards...)
		addLevels(term.levels...)
		addLevels(level{operands: term.patterns})
		for _, bound := range term.bounds {
			addLevels(bound.levels...)
		}
	}
	return expressions
}

// GetInputSlots lists the slots that AppendSpans reads.
func (b *Builder) GetInputSlots() []int {
	return slices.Collect(logical.GetInputSlots(b.ListExpressions()...).All())
}

func (b *Builder) String() string {
	texts := make([]string, len(b.conditions))
	for i, condition := range b.conditions {
		texts[i] = condition.String()
	}
	return strings.Join(texts, " AND ")
}

// NewFetchBuilder returns the builder of the primary key of a row whose key columns are in their slots.
func NewFetchBuilder(table *logical.Table) plan.SpanBuilder {
	layout := table.GetPrimaryIndex().Layout
	result := term{isPoint: true}
	for _, column := range layout.KeyColumns {
		result.levels = append(result.levels, level{column: column, operands: []operand{newOperand(table.GetColumn(column.Column), nil)}})
	}
	return &fetchBuilder{Builder{indexID: layout.IndexID, bucketCount: layout.BucketCount, firstColumn: layout.KeyColumns[0], terms: []term{result}, isSingleSpan: true}}
}

type fetchBuilder struct{ Builder }

func (b *fetchBuilder) String() string {
	var names []string
	for _, level := range b.terms[0].levels {
		names = append(names, level.operands[0].value.String())
	}
	return strings.Join(names, ", ")
}

// AppendSpans implements plan.SpanBuilder.
func (b *Builder) AppendSpans(ctx *expr.Context, row []types.Datum, spans *plan.Spans) (err error) {
	firstSpan, firstByte := len(spans.List), len(spans.Keys)
	if b.isSingleSpan {
		err = b.appendSingleSpan(ctx, row, spans)
	} else {
		err = b.appendTermSpans(ctx, row, spans)
	}
	if b.bucketCount > 0 && err == nil && !b.hasFixedBucket() {
		err = b.assignBuckets(ctx, spans, firstSpan, firstByte)
	}
	return err
}

func (b *Builder) appendTermSpans(ctx *expr.Context, row []types.Datum, spans *plan.Spans) error {
	first, firstByte := len(spans.List), len(spans.Keys)
	for i := range b.terms {
		term := &b.terms[i]
		isActive, err := term.evaluateGuards(ctx, row)
		if err != nil {
			return err
		}
		if !isActive {
			continue
		}
		if term.optionalDepth > 0 {
			term = term.limitCombinations(ctx, row, max(term.optionalDepth, b.mergeDepth))
		}
		start := len(spans.Keys)
		spans.Keys = encoding.AppendIndexID(spans.Keys, b.indexID)
		expansion := expansion{term: term, mergeDepth: b.mergeDepth, ctx: ctx, row: row, spans: spans, firstByte: firstByte}
		if err := expansion.expandLevel(0, extent{start, len(spans.Keys)}, 0); err != nil {
			return err
		}
	}
	normalizeSpans(spans, first)
	return nil
}

func (b *Builder) appendSingleSpan(ctx *expr.Context, row []types.Datum, spans *plan.Spans) error {
	term, start := &b.terms[0], len(spans.Keys)
	keys := encoding.AppendIndexID(spans.Keys, b.indexID)
	for i := range term.levels {
		level := &term.levels[i]
		value, err := level.operands[0].evaluate(ctx, row)
		if err != nil {
			return err
		}
		key, ok := level.operands[0].convertForEquality(ctx, value)
		if !ok {
			return nil
		}
		keys = level.column.Append(keys, key)
	}
	spans.Keys = keys
	if b.bucketCount > 0 && b.hasFixedBucket() {
		spans.Keys = b.firstColumn.InsertBucket(keys, start, b.bucketCount)
	}
	if end := int32(len(spans.Keys)); term.isPoint {
		spans.List = append(spans.List, plan.Span{Start: int32(start), Middle: end, End: end})
		return nil
	}
	return term.finishSpan(ctx, row, spans, start, 0)
}

// limitCombinations returns t, or its first levels, at least minDepth of them, if all give too many spans.
func (t *term) limitCombinations(ctx *expr.Context, row []types.Datum, minDepth int) *term {
	combinationCount := 1.0
	for depth, level := range t.levels {
		valueCount := int64(0)
		for i := range level.operands {
			// An error recurs when the spans are built.
			if value, err := level.operands[i].evaluate(ctx, row); err == nil && level.operands[i].isArray {
				valueCount += expr.CountElements(value)
			} else {
				valueCount++
			}
		}
		combinationCount *= float64(valueCount)
		if depth >= minDepth && valueCount > 1 && combinationCount > maxCombinationCount {
			return &term{levels: t.levels[:depth]}
		}
	}
	return t
}

func (t *term) evaluateGuards(ctx *expr.Context, row []types.Datum) (bool, error) {
	for _, guard := range t.guards {
		if value, err := guard.Eval(ctx, row); err != nil || !value.Bool() {
			return false, err
		}
	}
	return true, nil
}

// extent locates bytes in Spans.Keys, which may be reallocated while spans are built.
type extent struct{ start, end int }

// expansion enumerates the combinations of a term's values for one input row.
type expansion struct {
	term       *term
	mergeDepth int
	ctx        *expr.Context
	row        []types.Datum
	spans      *plan.Spans
	// firstByte is where the row's keys start in spans.Keys.
	firstByte int
}

// expandLevel appends the spans under prefix, which has depth columns and ends Spans.Keys.
func (e *expansion) expandLevel(depth int, prefix extent, prefixLength int) error {
	if depth == e.mergeDepth {
		prefixLength = prefix.end - prefix.start
	}
	if depth == len(e.term.levels) {
		return e.term.finishSpan(e.ctx, e.row, e.spans, prefix.start, prefixLength)
	}
	level := &e.term.levels[depth]
	for i := range level.operands {
		operand := &level.operands[i]
		value, err := operand.evaluate(e.ctx, e.row)
		if err != nil {
			return err
		}
		if !operand.isArray {
			err = e.expandValue(depth, operand, value, prefix, prefixLength)
		} else if !value.IsNull() {
			for element := range value.Elements() {
				err = e.expandValue(depth, operand, element, prefix, prefixLength)
				if err != nil {
					break
				}
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// expandValue appends the spans under prefix whose column at depth equals value.
func (e *expansion) expandValue(depth int, operand *operand, value types.Datum, prefix extent, prefixLength int) error {
	key, ok := operand.convertForEquality(e.ctx, value)
	if !ok {
		return nil
	}
	start := len(e.spans.Keys)
	if err := reserveKeys(e.ctx, start-e.firstByte+prefix.end-prefix.start+len(key.Bytes())); err != nil {
		return err
	}
	e.spans.Keys = e.term.levels[depth].column.Append(append(e.spans.Keys, e.spans.Keys[prefix.start:prefix.end]...), key)
	return e.expandLevel(depth+1, extent{start, len(e.spans.Keys)}, prefixLength)
}

// reserveKeys precedes the growth of one input row's keys to byteCount. The executor can count them only once they exist.
func reserveKeys(ctx *expr.Context, byteCount int) error {
	switch {
	case byteCount < expr.MinCountedBytes:
		return nil
	case byteCount > maxKeyBytes:
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the keys of one index lookup exceed %d bytes", maxKeyBytes)
	case ctx.CheckRowSize(byteCount) != nil:
		return sqlerror.Newf(pgerrcode.OutOfMemory, "the keys of one index lookup need at least %d bytes, which exceeds ordex.query_memory_budget", byteCount).
			WithHint("Raise ordex.query_memory_budget.")
	}
	// Growing the buffer needs the old and the new one at once.
	return ctx.Reserve(2 * byteCount)
}

// finishSpan appends the span of the keys that start with Spans.Keys[start:] and satisfy the bounds.
func (t *term) finishSpan(ctx *expr.Context, row []types.Datum, spans *plan.Spans, start, prefixLength int) error {
	middle := len(spans.Keys)
	prefix := extent{start, middle}
	var holes []keyHole
	switch {
	case t.isPoint:
	case !t.excludesNull && len(t.bounds) == 0:
		spans.Keys = encoding.AppendKeyEnd(append(spans.Keys, spans.Keys[start:]...))
	default:
		interval := newInterval(spans.Keys, start)
		isEmpty, err := interval.restrict(t, ctx, row)
		if err != nil || isEmpty {
			spans.Keys = interval.keys[:middle]
			return err
		}
		// The prefix stays, because further values of the level before may copy part of it.
		start = middle
		spans.Keys, middle = interval.moveTo(start)
		holes = interval.holes
	}
	spans.List = append(spans.List, plan.Span{
		Start: int32(start), Middle: int32(middle), End: int32(len(spans.Keys)), PrefixLength: int32(prefixLength),
	})
	if holes != nil {
		cutHoles(spans, spans.Keys[prefix.start:prefix.end], t.boundedColumn, holes)
	}
	return nil
}

// normalizeSpans sorts Spans.List[first:], which are all points or all intervals, and unites those that overlap.
func normalizeSpans(spans *plan.Spans, first int) {
	list := spans.List[first:]
	if len(list) < 2 {
		return
	}
	keys := spans.Keys
	slices.SortFunc(list, func(a, b plan.Span) int { return bytes.Compare(keys[a.Start:a.Middle], keys[b.Start:b.Middle]) })
	last := 0
	for _, next := range list[1:] {
		lastStart, lastEnd := spans.GetBounds(list[last])
		nextStart, nextEnd := spans.GetBounds(next)
		switch {
		case !bytes.Equal(lastStart, nextStart) && bytes.Compare(nextStart, lastEnd) >= 0:
			last++
			list[last] = next
		case bytes.Compare(nextEnd, lastEnd) > 0:
			start := len(spans.Keys)
			spans.Keys = append(append(spans.Keys, lastStart...), nextEnd...)
			list[last].Start, list[last].Middle, list[last].End = int32(start), int32(start+len(lastStart)), int32(len(spans.Keys))
		}
	}
	spans.List = spans.List[:first+last+1]
}

// Uses reports whether condition narrows the spans.
func (b *Builder) Uses(condition expr.Expr) bool { return slices.Contains(b.conditions, condition) }

// ListConditions returns the conditions that narrow the spans.
func (b *Builder) ListConditions() []expr.Expr { return b.conditions }
