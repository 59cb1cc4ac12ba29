package plpgsql

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

type value struct {
	datum    types.Datum
	dataType types.Type
}

var nullValue = value{types.Null, types.Text}

// variable is a scalar, a record, or a field of a record.
type variable struct {
	name string
	value
	isConstant, isNotNull, isRecord, hasCollationC bool
	// fields is nil until a record is assigned.
	fields []variable
	// readError is set while the value is a label that has been rolled back.
	readError error
}

// scope is a block or a loop.
type scope struct {
	parent    *scope
	label     string
	isLoop    bool
	variables map[string]*variable
}

func (s *scope) addVariable(added *variable) *variable {
	if s.variables == nil {
		s.variables = map[string]*variable{}
	}
	s.variables[added.name] = added
	return added
}

// reference is a variable, or a field of a record, which is looked up at each use.
type reference struct {
	variable  *variable
	fieldName string
	// nullTest, unless 0, makes it stand for that test of all fields of the record.
	nullTest pg.NullTestType
}

// findReference resolves [label.]variable or [label.]record.field.
func (s *scope) findReference(names []string) (result reference, isFound bool) {
	for ; s != nil; s = s.parent {
		candidates := [][]string{names}
		if len(names) > 1 && names[0] == s.label {
			candidates = append(candidates, names[1:])
		}
		for _, path := range candidates {
			if found := s.variables[path[0]]; found != nil && (len(path) == 1 || len(path) == 2 && found.isRecord) {
				return reference{variable: found, fieldName: strings.Join(path[1:], "")}, true
			}
		}
	}
	return reference{}, false
}

func (r reference) isWholeRecord() bool { return r.variable.isRecord && r.fieldName == "" }

func (r reference) getScalar() (*variable, error) {
	switch {
	case !r.variable.isRecord:
		return r.variable, nil
	case r.nullTest != 0:
		expectsNull := r.nullTest == pg.NullTestType_IS_NULL
		hasOtherField := slices.ContainsFunc(r.variable.fields, func(field variable) bool { return field.datum.IsNull() != expectsNull })
		return &variable{value: value{types.NewBool(!hasOtherField && (expectsNull || r.variable.fields != nil)), types.Bool}}, nil
	case r.isWholeRecord():
		return nil, sqlerror.NewUnsupported(`record "` + r.variable.name + `" as a single value`)
	case r.variable.fields == nil:
		return nil, sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, `record "%s" is not assigned yet`, r.variable.name)
	}
	index := slices.IndexFunc(r.variable.fields, func(field variable) bool { return field.name == r.fieldName })
	if index < 0 {
		return nil, sqlerror.Newf(pgerrcode.UndefinedColumn, `record "%s" has no field "%s"`, r.variable.name, r.fieldName)
	}
	return &r.variable.fields[index], nil
}

// readTarget consumes the name of something that a statement assigns.
func (c *compiler) readTarget() (reference, error) {
	var names []string
	for len(names) == 0 || c.acceptWord(".") {
		name, err := c.readName()
		if err != nil {
			return reference{}, err
		}
		names = append(names, name)
	}
	target, isFound := c.scope.findReference(names)
	switch {
	case !isFound:
		return target, sqlerror.Newf(pgerrcode.SyntaxError, `"%s" is not a known variable`, strings.Join(names, "."))
	case target.variable.isConstant:
		return target, sqlerror.Newf(pgerrcode.ErrorInAssignment, `variable "%s" is declared CONSTANT`, target.variable.name)
	case c.isNextWord("["):
		return target, sqlerror.NewUnsupported("an assignment to a subscript")
	}
	return target, nil
}

func (c *compiler) readTargets() (targets []reference, err error) {
	for len(targets) == 0 || c.acceptWord(",") {
		target, err := c.readTarget()
		if err != nil {
			return nil, err
		}
		targets = append(targets, target)
	}
	return targets, nil
}

func (c *compiler) isAssignmentNext() bool {
	return slices.Contains([]string{":=", "=", ".", "["}, c.peekWord(1))
}

func (c *compiler) compileAssignment() (action, error) {
	target, err := c.readTarget()
	if err != nil {
		return nil, err
	}
	if !c.acceptWord(":=", "=") {
		return nil, c.newSyntaxError()
	}
	evaluate, err := c.compileExpression()
	return func() error {
		result, err := evaluate()
		if err != nil {
			return err
		}
		return c.assignValue(target, result)
	}, cmp.Or(err, c.expectWords(";"))
}

// assignValue stores a copy of source, converted to the type of target.
func (c *compiler) assignValue(target reference, source value) error {
	scalar, err := target.getScalar()
	if err != nil {
		return err
	}
	result := value{types.Null, scalar.dataType}
	if err := cmp.Or(c.resolveEnum(&source), c.resolveEnum(&result)); err != nil {
		return err
	}
	result.datum, err = c.convertValue(source, result.dataType)
	if err != nil {
		return err
	}
	if result.datum.IsNull() && scalar.isNotNull {
		return sqlerror.Newf(pgerrcode.NullValueNotAllowedDataException, `null value cannot be assigned to variable "%s" declared NOT NULL`, scalar.name)
	}
	if err := c.storeDatum(scalar, result.datum); err != nil {
		return err
	}
	scalar.dataType, scalar.readError = result.dataType, nil
	return nil
}

func (c *compiler) storeDatum(scalar *variable, datum types.Datum) error {
	err := c.retainBytes(len(datum.Bytes()) - len(scalar.datum.Bytes()))
	if err == nil {
		scalar.datum = datum.Clone()
	}
	return err
}

// retainBytes adds byteCount, which may be negative, to retainedBytes.
func (c *compiler) retainBytes(byteCount int) error {
	if byteCount > 0 {
		ctx, err := c.host.PrepareContext(false)
		if err := cmp.Or(err, ctx.Memory.ReserveTotal(c.retainedBytes+byteCount)); err != nil {
			return err
		}
	}
	c.retainedBytes += byteCount
	return nil
}

// runRetaining calls run, during which the caller keeps byteCount outside of variables.
func (c *compiler) runRetaining(byteCount int, run action) error {
	if err := c.retainBytes(byteCount); err != nil {
		return err
	}
	defer func() { c.retainedBytes -= byteCount }()
	return run()
}

// assignRow assigns a record, or a list of scalars. The values that row lacks are NULL.
func (c *compiler) assignRow(targets []reference, columns []planner.ResultColumn, row []types.Datum) error {
	if record := targets[0].variable; len(targets) == 1 && targets[0].isWholeRecord() {
		c.clearRecord(record)
		record.fields, targets = make([]variable, len(columns)), make([]reference, len(columns))
		for i, column := range columns {
			record.fields[i] = variable{name: column.Name, value: value{types.Null, column.Type}, hasCollationC: column.HasCollationC}
			targets[i].variable = &record.fields[i]
		}
	}
	for i, target := range targets {
		source := nullValue
		if i < min(len(row), len(columns)) {
			source = value{row[i], columns[i].Type}
		}
		if err := c.assignValue(target, source); err != nil {
			return err
		}
	}
	return nil
}

func (c *compiler) clearRecord(record *variable) {
	for _, field := range record.fields {
		c.retainedBytes -= len(field.datum.Bytes())
	}
	record.fields = nil
}

// convertValue uses an assignment cast or, if there is none, the text format.
func (c *compiler) convertValue(source value, target types.Type) (types.Datum, error) {
	if source.dataType == target || source.datum.IsNull() {
		return source.datum, nil
	}
	cast, err := expr.NewCast(expr.NewColumn(0, "", source.dataType), target, expr.Assignment)
	if sqlerror.HasCode(err, pgerrcode.DatatypeMismatch) {
		return c.convertThroughText(source, target)
	} else if err != nil {
		return types.Null, err
	}
	return c.applyCast(cast, source)
}

func (c *compiler) convertThroughText(source value, target types.Type) (types.Datum, error) {
	text, err := c.formatValue(source)
	if err != nil {
		return types.Null, err
	}
	cast, err := expr.NewCast(expr.NewColumn(0, "", types.Text), target.Base(), expr.Explicit)
	if err == nil {
		cast, err = expr.NewCast(cast, target, expr.Assignment)
	}
	if err != nil {
		return types.Null, err
	}
	return c.applyCast(cast, value{types.NewText(text), types.Text})
}

func (c *compiler) applyCast(cast expr.Expr, source value) (types.Datum, error) {
	ctx, err := c.host.PrepareContext(source.dataType.HasIdentifier() || cast.Type().HasIdentifier())
	if err != nil {
		return types.Null, err
	}
	return cast.Eval(ctx, []types.Datum{source.datum})
}

// formatValue returns the text format of source, which is not NULL.
func (c *compiler) formatValue(source value) (string, error) {
	ctx, err := c.host.PrepareContext(source.dataType.HasIdentifier())
	if err := cmp.Or(err, ctx.Reserve(types.EstimateOutputBytes(source.dataType, source.datum))); err != nil {
		return "", err
	}
	return string(types.GetOutputFunc(source.dataType, types.TextFormat)(nil, source.datum, &ctx.Environment)), nil
}
