package pushdown

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Aggregation lets a store combine the entries of a span that are identical in Keys or, if it has an Order,
// leave out those that are not among the first Count in that order. CanAttempt holds for all its expressions.
//
// The first entry of each group is sent as usual and in its place. If later entries were combined with
// it, an entry with an empty key follows, whose value is the partial result of those later entries:
// for each of Calls a packed count of the values that are not NULL, and their packed aggregate.
// Without Calls the later entries are just left out.
//
// Combining is optional. A store sends an entry as the first of another group if it lacks capacity, if a
// value is large, or if an expression fails, so a result never depends on what was combined.
type Aggregation struct {
	Keys []expr.Expr
	// Calls have a GetPartialName that is not empty.
	Calls []*expr.Aggregate
	Order []expr.OrderKey
	Count expr.Expr
}

// Part is what a partial result holds for one call.
type Part struct {
	// Count is the number of values that are not NULL, and Value their aggregate.
	Count int64
	Value types.Datum
}

// ReadPart splits the first call off a partial result.
func ReadPart(partial []byte) (part Part, rest []byte, err error) {
	count, offset := types.ReadPacked(partial, 0)
	value, end := types.ReadPacked(partial, offset)
	if end < 0 {
		return part, nil, newProgramError("a partial result is truncated")
	}
	return Part{count.Int(), value}, partial[end:], nil
}

// appendPacked appends the slot count, the decoder, and three counted lists: the keys, each call's name and
// arguments, and each sort key's directions and value. Count follows if there are sort keys.
func (a *Aggregation) appendPacked(buffer []byte, layout *encoding.IndexLayout, c *compiler) ([]byte, error) {
	isValid := true
	appendList := func(values ...expr.Expr) {
		values = slices.DeleteFunc(slices.Clone(values), func(value expr.Expr) bool { return value == nil })
		c.nodes = appendIntegers(c.nodes, len(values))
		for _, value := range values {
			isValid = isValid && c.compileNode(value, 0)
		}
	}
	appendList(a.Keys...)
	c.nodes = appendIntegers(c.nodes, len(a.Calls))
	for _, call := range a.Calls {
		c.nodes = types.NewText(call.GetPartialName()).AppendPacked(c.nodes)
		appendList(call.Argument)
	}
	c.nodes = appendIntegers(c.nodes, len(a.Order))
	for _, key := range a.Order {
		c.nodes = types.NewBool(key.NullsFirst).AppendPacked(types.NewBool(key.Descending).AppendPacked(c.nodes))
		isValid = isValid && c.compileNode(key.Value, 0)
	}
	isValid = isValid && (len(a.Order) == 0 || c.compileNode(a.Count, 0))
	if !isValid {
		return nil, newProgramError("its aggregation cannot be evaluated by a store")
	}
	decoder, err := encoding.NewDecoder(layout, c.used)
	if err != nil {
		return nil, err
	}
	return append(types.NewBytes(decoder.AppendPacked(nil)).AppendPacked(appendIntegers(buffer, len(c.used))), c.nodes...), nil
}

// compiledAggregation is an Aggregation in the form that the store runs.
type compiledAggregation struct {
	Aggregation
	decoder *encoding.Decoder
	row     []types.Datum
	// values has the arguments of the calls for the current entry.
	values []types.Datum
	// onlyCountsRows marks count(*) without keys, which need not look at an entry.
	onlyCountsRows bool
	// maxPartialBytes bounds the length of the partial result of a group.
	maxPartialBytes int
	// states has the groups of a span that have a partial result.
	states expr.GroupStates
}

// maxPackedScalarBytes is a tag and 8 bytes.
const maxPackedScalarBytes = 9

func (p *parser) readList() (values []expr.Expr) {
	for range p.readCount() {
		values = append(values, p.readNode(0))
	}
	return values
}

func (p *parser) readAggregation() *compiledAggregation {
	p.slotCount = p.readCount()
	a := &compiledAggregation{row: make([]types.Datum, p.slotCount), decoder: p.readDecoder(p.slotCount)}
	if a.decoder == nil {
		p.fail("its aggregation has no decoder")
	}
	a.Keys = p.readList()
	for range p.readCount() {
		name, arguments := p.readValue().Text(), p.readList()
		if p.err != nil {
			return nil
		}
		call, err := expr.NewAggregate(name, arguments)
		if err != nil || call.GetPartialName() != name {
			p.fail("it has an aggregate without partial results")
			return nil
		}
		a.Calls = append(a.Calls, call)
		a.maxPartialBytes += 2*maxPackedScalarBytes + call.GetMaxPartialBytes()
	}
	for range p.readCount() {
		a.Order = append(a.Order, expr.OrderKey{Descending: p.readValue().Bool(), NullsFirst: p.readValue().Bool(), Value: p.readNode(0)})
	}
	if len(a.Order) > 0 {
		a.Count = p.readNode(0)
	}
	a.states = expr.NewGroupStates(a.Calls)
	a.values = make([]types.Datum, len(a.Calls))
	a.onlyCountsRows = len(a.Keys) == 0 && len(a.Calls) == 1 && a.Calls[0].Argument == nil
	return a
}
