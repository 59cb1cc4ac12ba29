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
	// Interrupter, unless it is nil, is called during a long evaluation. Its error is that of every Match until the next Load.
	Interrupter  expr.Interrupter
	interruption error
	// current is nil for the empty program.
	current      *compiledTemplate
	cache        map[string]*compiledTemplate
	cachedBytes  int
	context      expr.Context
	scratch      []byte
	blockProgram *BlockProgram
}

// Load selects program, which must stay unchanged until the next Load. An empty program passes
// every entry unchanged.
func (e *Evaluator) Load(program []byte) error {
	e.Unload()
	if len(program) == 0 {
		return nil
	}
	source, offset := types.ReadPacked(program, 0)
	template, isCached := e.cache[source.Text()]
	if !isCached {
		var err error
		template, err = compileTemplate(bytes.Clone(source.Bytes()))
		if err != nil {
			return err
		}
		e.cachedBytes += len(template.source)
		if e.cache == nil || e.cachedBytes > maxCachedBytes {
			e.cache, e.cachedBytes = map[string]*compiledTemplate{}, len(template.source)
		}
		e.cache[string(template.source)] = template
	}
	e.context.Parameters = types.AppendElements(e.context.Parameters[:0], types.NewBytes(program[offset:]))
	e.context.Interrupter = e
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

// Unload selects the empty program, and releases the operands and their sorted lists.
func (e *Evaluator) Unload() {
	if e.context.Interrupter != nil {
		clear(e.context.Parameters)
		e.context = expr.Context{Parameters: e.context.Parameters[:0]}
	}
	e.current, e.interruption = nil, nil
}

// CheckInterrupt implements expr.Interrupter.
func (e *Evaluator) CheckInterrupt() error {
	if e.interruption == nil && e.Interrupter != nil {
		e.interruption = e.Interrupter.CheckInterrupt()
	}
	return e.interruption
}

// CountSetupSteps returns a count that grows while the evaluator does work that only the next Load makes it repeat.
func (e *Evaluator) CountSetupSteps() int { return e.context.CountListSetupSteps() }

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
	isMatch, err = e.Match(key, value)
	if isMatch {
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
	// A Prefilter hides the error.
	if e.interruption != nil {
		return false, e.interruption
	}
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

func compileTemplate(source []byte) (*compiledTemplate, error) {
	p := &parser{remaining: types.AppendElements(nil, types.NewBytes(source))}
	if p.readValue().Int() != formatVersion {
		p.fail("it has an unknown format version")
	}
	p.slotCount = p.readCount()
	p.operandTypes = make([]types.Type, p.readCount())
	template := &compiledTemplate{source: source, operandTypes: p.operandTypes, row: make([]types.Datum, p.slotCount)}
	template.projection = p.readDecoder(1)
	template.filterDecoder = p.readDecoder(p.slotCount)
	if template.filterDecoder != nil {
		template.filter = p.readNode(0)
	}
	if len(p.remaining) > 0 {
		template.sampleLevel = int(p.readValue().Int())
	}
	if len(p.remaining) > 0 {
		template.aggregation = p.readAggregation()
	}
	if p.err == nil && template.projection != nil {
		template.skippedFields = ^template.getFieldMask()
	}
	return template, p.err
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
