package pushdown

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// Aggregation lets a store combine the entries of a span that are identical in KeyColumns.
//
// The first entry of each group is sent as usual and in its place. If later entries were combined with
// it, an entry with an empty key follows, whose value is the partial result of those later entries:
// for each of Calls a packed count of the values that are not NULL, and their packed aggregate.
// Without Calls the later entries are just left out.
//
// Combining is optional. A store sends an entry as the first of another group if it lacks room, if a
// value is large, or if it predates this format, so a result never depends on what was combined.
type Aggregation struct {
	KeyColumns []int
	Calls      []Call
}

// Call is an aggregate for which Function.GetPartialName is not empty.
type Call struct {
	Function *expr.Aggregate
	// Column is the table position of the argument. count(*) ignores it.
	Column int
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

// noArgument is the type OID of the argument of count(*).
const noArgument = 0

// appendPacked appends the decoder, the key count, and each call's name, slot and type OID. The keys
// take the first slots.
func (a *Aggregation) appendPacked(buffer []byte, layout *encoding.IndexLayout) ([]byte, error) {
	positions := slices.Clone(a.KeyColumns)
	var calls []byte
	for _, call := range a.Calls {
		slot, oid := 0, noArgument
		if argument := call.Function.Argument; argument != nil {
			if slot, oid = slices.Index(positions, call.Column), int(argument.Type().OID()); slot < 0 {
				slot, positions = len(positions), append(positions, call.Column)
			}
		}
		calls = appendIntegers(types.NewText(call.Function.GetPartialName()).AppendPacked(calls), slot, oid)
	}
	slots := make([]encoding.ColumnSlot, len(positions))
	for slot, position := range positions {
		slots[slot] = encoding.ColumnSlot{Column: position, Slot: slot}
	}
	decoder, err := encoding.NewDecoder(layout, slots)
	if err != nil {
		return nil, err
	}
	buffer = types.NewBytes(decoder.AppendPacked(nil)).AppendPacked(buffer)
	return append(appendIntegers(buffer, len(a.KeyColumns)), calls...), nil
}

// compiledAggregation is an Aggregation in the form that the store runs.
type compiledAggregation struct {
	decoder  *encoding.Decoder
	row      []types.Datum
	keyCount int
	calls    []compiledCall
	// onlyCountsRows marks count(*) without keys, which need not look at an entry.
	onlyCountsRows bool
	// maxPartialBytes bounds the length of the partial result of a group.
	maxPartialBytes int
	// accumulators holds one for each call of the first groups of a span. Spans reuse them.
	accumulators []expr.Accumulator
}

type compiledCall struct {
	function *expr.Aggregate
	// slot is negative for count(*).
	slot int
}

const (
	// maxPackedScalarBytes is a tag and 8 bytes.
	maxPackedScalarBytes = 9
	// maxKeyCount is far above the column count of a table.
	maxKeyCount = 1 << 12
)

func compileAggregation(values []types.Datum) (_ *compiledAggregation, err error) {
	const headerLength, callLength = 2, 3
	if len(values)%callLength != headerLength || uint64(values[1].Int()) > maxKeyCount {
		return nil, newProgramError("its aggregation is truncated")
	}
	result := &compiledAggregation{keyCount: int(values[1].Int())}
	result.row = make([]types.Datum, result.keyCount+len(values)/callLength)
	if result.decoder, err = encoding.UnpackDecoder(values[0].Bytes(), len(result.row)); err != nil {
		return nil, err
	}
	for fields := range slices.Chunk(values[headerLength:], callLength) {
		call := compiledCall{slot: -1}
		var arguments []expr.Expr
		if oid := uint32(fields[2].Int()); oid != noArgument {
			dataType, isKnown := types.LookupOID(oid, -1)
			if call.slot = int(fields[1].Int()); !isKnown || dataType.CheckColumnType() != nil || uint(call.slot) >= uint(len(result.row)) {
				return nil, newProgramError("an aggregate has an invalid argument")
			}
			arguments = append(arguments, expr.NewColumn(call.slot, "", dataType))
		}
		if call.function, err = expr.NewAggregate(fields[0].Text(), arguments); err != nil || call.function.GetPartialName() != call.function.Name {
			return nil, newProgramError("it has an aggregate without partial results")
		}
		result.calls, result.maxPartialBytes = append(result.calls, call), result.maxPartialBytes+2*maxPackedScalarBytes
		if !call.function.Type().IsScalar() {
			result.maxPartialBytes += expr.MaxPartialBytes
		}
	}
	result.onlyCountsRows = result.keyCount == 0 && len(result.calls) == 1 && result.calls[0].slot < 0
	return result, nil
}
