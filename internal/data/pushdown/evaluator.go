package pushdown

import (
	"bytes"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// maxCachedBytes bounds the total length of the templates that an Evaluator keeps compiled.
const maxCachedBytes = 64 << 10

// compiledTemplate is a template in the form that the store runs.
type compiledTemplate struct {
	source       []byte
	operandTypes []types.Type
	row          []types.Datum
	// projection is nil if values stay unchanged. filter and filterDecoder are nil without a filter.
	projection    *encoding.Decoder
	filterDecoder *encoding.Decoder
	filter        expr.Expr
	aggregation   *compiledAggregation
	sampleLevel   int
	// skippedFields is the complement of the decoders' field masks.
	skippedFields uint64
}

// Evaluator runs programs and caches their compiled templates. The zero value is ready, and
// passes every entry unchanged. It is not safe for concurrent use.
type Evaluator struct {
	// current is nil for the empty program.
	current     *compiledTemplate
	cache       map[string]*compiledTemplate
	cachedBytes int
	context     expr.Context
	scratch     []byte
}

// Load selects program, which must stay unchanged until the next Load. An empty program passes
// every entry unchanged.
func (e *Evaluator) Load(program []byte) error {
	e.current = nil
	if len(program) == 0 {
		return nil
	}
	source, offset := types.ReadPacked(program, 0)
	template, isCached := e.cache[source.Text()]
	if !isCached {
		var err error
		if template, err = compileTemplate(bytes.Clone(source.Bytes())); err != nil {
			return err
		}
		e.cachedBytes += len(template.source)
		if e.cache == nil || e.cachedBytes > maxCachedBytes {
			e.cache, e.cachedBytes = map[string]*compiledTemplate{}, len(template.source)
		}
		e.cache[string(template.source)] = template
	}
	e.context.Parameters = types.AppendElements(e.context.Parameters[:0], types.NewBytes(program[offset:]))
	if len(e.context.Parameters) != len(template.operandTypes) {
		return newProgramError("its operand count differs from that of its template")
	}
	for index, value := range e.context.Parameters {
		if !template.operandTypes[index].CanRepresent(value) {
			return newProgramError("an operand is not a value of its type")
		}
	}
	e.context.StartCaching()
	e.current = template
	return nil
}

// GetSkippedFields returns the fields of a value on which no result depends, as the complement of an
// encoding.Decoder's field mask.
func (e *Evaluator) GetSkippedFields() uint64 {
	if e.current == nil {
		return 0
	}
	return e.current.skippedFields
}

// Apply reports whether an entry passes the filter, and returns its projected value, which is
// valid until the next call. The key is never projected.
func (e *Evaluator) Apply(key, value []byte) (projected []byte, isMatch bool, err error) {
	if isMatch, err = e.Match(key, value); isMatch {
		projected, err = e.Project(key, value)
	}
	return projected, isMatch && err == nil, err
}

// Match is the filter of Apply.
func (e *Evaluator) Match(key, value []byte) (bool, error) {
	template := e.current
	switch {
	case template == nil:
		return true, nil
	case template.sampleLevel > 0 && GetSampleLevel(key) < template.sampleLevel:
		return false, nil
	case template.filter == nil:
		return true, nil
	}
	e.scratch = e.scratch[:0]
	if err := template.filterDecoder.Decode(key, value, template.row, &e.scratch); err != nil {
		return false, err
	}
	result, err := template.filter.Eval(&e.context, template.row)
	return err == nil && result.Bool(), err
}

// Project is the projection of Apply.
func (e *Evaluator) Project(key, value []byte) (_ []byte, err error) {
	if e.current == nil || e.current.projection == nil {
		return value, nil
	}
	e.scratch, err = e.current.projection.AppendProjection(e.scratch[:0], key, value)
	return e.scratch, err
}

func newProgramError(cause string) error {
	return sqlerror.New(pgerrcode.InternalError, "invalid pushdown program: "+cause)
}

func compileTemplate(source []byte) (_ *compiledTemplate, err error) {
	const headerLength = 5
	values := types.AppendElements(nil, types.NewBytes(source))
	if len(values) < headerLength || values[0].Int() != formatVersion {
		return nil, newProgramError("it is truncated or has an unknown format version")
	}
	slotCount, operandCount, projection, filterDecoder := values[1].Int(), values[2].Int(), values[3], values[4]
	if uint64(slotCount) > uint64(len(values)) || uint64(operandCount) > uint64(len(values)) {
		return nil, newProgramError("it has more slots or operands than nodes")
	}
	template := &compiledTemplate{source: source, operandTypes: make([]types.Type, operandCount), row: make([]types.Datum, slotCount)}
	if !projection.IsNull() {
		if template.projection, err = encoding.UnpackDecoder(projection.Bytes(), 1); err != nil {
			return nil, err
		}
	}
	remaining := values[headerLength:]
	if !filterDecoder.IsNull() {
		if template.filterDecoder, err = encoding.UnpackDecoder(filterDecoder.Bytes(), len(template.row)); err != nil {
			return nil, err
		}
		if template.filter, err = template.parseNode(&remaining, 0); err != nil {
			return nil, err
		}
	}
	if len(remaining) > 0 {
		template.sampleLevel = int(remaining[0].Int())
	}
	if len(remaining) > 1 {
		template.aggregation, err = compileAggregation(remaining[1:])
	}
	if err == nil && template.projection != nil {
		template.skippedFields = ^template.getFieldMask()
	}
	return template, err
}

func (t *compiledTemplate) getFieldMask() uint64 {
	mask := t.projection.GetFieldMask()
	if t.filterDecoder != nil {
		mask |= t.filterDecoder.GetFieldMask()
	}
	if t.aggregation != nil {
		mask |= t.aggregation.decoder.GetFieldMask()
	}
	return mask
}

// parseNode consumes one node and its operands from *nodes.
func (t *compiledTemplate) parseNode(nodes *[]types.Datum, depth int) (_ expr.Expr, err error) {
	if len(*nodes) < 3 || depth > maxDepth {
		return nil, newProgramError("its filter is truncated or too deep")
	}
	opcode, first, second := (*nodes)[0].Int(), uint64((*nodes)[1].Int()), uint64((*nodes)[2].Int())
	*nodes = (*nodes)[3:]
	dataType, isKnownType := types.LookupOID(uint32(second), -1)
	switch isKnownType = isKnownType && dataType != types.Unknown; {
	case opcode == opcodeColumn && isKnownType && first < uint64(len(t.row)):
		return expr.NewColumn(int(first), "", dataType), nil
	case opcode == opcodeOperand && isKnownType && first < uint64(len(t.operandTypes)) && t.operandTypes[first] == types.Unknown:
		t.operandTypes[first] = dataType
		return &expr.Parameter{Index: int(first), DataType: dataType}, nil
	case first > uint64(len(*nodes)) || second > uint64(expr.GreaterOrEqual):
		return nil, newProgramError("its filter has an invalid node")
	}
	children := make([]expr.Expr, first)
	for index := range children {
		if children[index], err = t.parseNode(nodes, depth+1); err != nil {
			return nil, err
		}
	}
	return buildNode(opcode, uint8(second), children)
}

func buildNode(opcode int64, argument uint8, children []expr.Expr) (expr.Expr, error) {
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
		return &expr.Like{Operand: children[0], Pattern: children[1], IgnoreCase: argument != 0}, nil
	case opcode == opcodeComparison:
		return expr.NewRowComparison(operator, children[:half], children[half:])
	case (opcode == opcodeAny || opcode == opcodeAll) && len(children) == 2:
		return expr.NewQuantified(operator.String(), opcode == opcodeAll, children[0], children[1])
	}
	return nil, newProgramError("its filter has an invalid node")
}
