package pushdown

import (
	"cmp"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// parser rebuilds the expressions of a template. After an error its methods return zero values.
type parser struct {
	remaining    []types.Datum
	operandTypes []types.Type
	slotCount    int
	err          error
}

func (p *parser) fail(cause string) { p.err = cmp.Or(p.err, newProgramError(cause)) }

func (p *parser) readValue() types.Datum {
	if len(p.remaining) == 0 || p.err != nil {
		p.fail("it is truncated")
		return types.Null
	}
	value := p.remaining[0]
	p.remaining = p.remaining[1:]
	return value
}

// readCount returns the number of some items that follow.
func (p *parser) readCount() int {
	count := p.readValue().Int()
	if uint64(count) > uint64(len(p.remaining)) {
		p.fail("a count exceeds its length")
		return 0
	}
	return int(count)
}

// readDecoder returns nil for NULL.
func (p *parser) readDecoder(slotCount int) (decoder *encoding.Decoder) {
	if packed := p.readValue(); !packed.IsNull() {
		decoder, p.err = encoding.UnpackDecoder(packed.Bytes(), slotCount)
	}
	return decoder
}

// readNode consumes one node and its operands.
func (p *parser) readNode(depth int) (node expr.Expr) {
	opcode, first, second := p.readValue().Int(), uint64(p.readValue().Int()), uint64(p.readValue().Int())
	dataType, isKnownType := types.LookupOID(uint32(second), -1)
	isKnownType = isKnownType && dataType != types.Unknown
	switch {
	case opcode == opcodeColumn && isKnownType && first < uint64(p.slotCount):
		return expr.NewColumn(int(first), "", dataType)
	case opcode == opcodeOperand && isKnownType && first < uint64(len(p.operandTypes)) && p.operandTypes[first] == types.Unknown:
		p.operandTypes[first] = dataType
		return &expr.Parameter{Index: int(first), DataType: dataType}
	case depth > maxDepth || first > uint64(len(p.remaining)) || opcode != opcodeCall && second > uint64(expr.GreaterOrEqual):
		p.fail("it has an invalid node")
		return nil
	}
	children := make([]expr.Expr, first)
	for index := 0; index < len(children) && p.err == nil; index++ {
		children[index] = p.readNode(depth + 1)
	}
	if p.err == nil {
		node, p.err = buildNode(opcode, int(second), children)
	}
	return node
}

func buildNode(opcode int64, argument int, children []expr.Expr) (expr.Expr, error) {
	operator, half := expr.CompareOperator(argument), len(children)/2
	switch {
	case opcode == opcodeAnd:
		return expr.NewAnd(children...)
	case opcode == opcodeOr:
		return expr.NewOr(children...)
	case opcode == opcodeNot && len(children) == 1:
		return expr.NewNot(children[0])
	case opcode == opcodeNullTest && len(children) == 1:
		return expr.NewNullTest(children[0], argument != 0)
	case opcode == opcodeLike && len(children) == 2:
		return &expr.Like{Operand: children[0], Pattern: children[1], IgnoreCase: argument != 0, IsLegacy: argument != currentVariantIgnoreCase}, nil
	case opcode == opcodeCase && len(children)%2 == 1:
		return expr.NewCase(nil, children[:half], children[half:2*half], children[2*half])
	case opcode == opcodeCoalesce:
		return expr.NewFunction("coalesce", children)
	case opcode == opcodeCall:
		result, _ := types.LookupOID(uint32(argument/portableIDCount), -1)
		return expr.NewPortableCall(argument%portableIDCount, result, children)
	case opcode == opcodeUTCOnly && len(children) == 2:
		return &utcOnly{Expr: children[1], isUTC: children[0]}, nil
	case opcode == opcodePrefilter && len(children) == 1:
		return &Prefilter{children[0]}, nil
	case opcode == opcodeComparison:
		return expr.NewRowComparison(operator, children[:half], children[half:])
	case (opcode == opcodeAny || opcode == opcodeAll) && len(children) == 2:
		return expr.NewQuantified(operator.String(), opcode == opcodeAll, children[0], children[1])
	}
	return nil, newProgramError("it has an invalid node")
}
