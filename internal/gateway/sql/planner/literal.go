package planner

import (
	"cmp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/setfunction"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// LiteralParameter is a literal of the statement text that the plan reads as parameters.
type LiteralParameter struct {
	// LiteralIndex is an index in Options.Literals.
	LiteralIndex int
	// Type is that of the parameter. Rows have one array parameter for each column.
	Type types.Type

	parameterIndex int
	// isNegated reports that the value includes a minus sign before the literal.
	isNegated bool
	parse     types.InputFunc
	columns   []cellConverter
}

// AppendValues appends to ctx.Parameters the values of literal, which is at LiteralIndex in a text
// with the same scanner key as that of the plan.
func (p *LiteralParameter) AppendValues(ctx *expr.Context, text string, literal parser.Literal) error {
	if p.columns != nil {
		return p.appendColumns(ctx, text, literal)
	}
	if p.isNegated {
		literal.Start--
	}
	if literal.Kind != parser.IntegerListLiteral && literal.Kind != parser.StringListLiteral {
		value, err := parseLiteral(ctx, p.parse, text, literal)
		ctx.Parameters = append(ctx.Parameters, value)
		return err
	}
	var packed []byte
	for element := range literal.Elements(text) {
		value, err := parseLiteral(ctx, p.parse, text, element)
		if err != nil {
			return err
		}
		packed = value.AppendPacked(packed)
	}
	ctx.Parameters = append(ctx.Parameters, types.NewBytes(packed))
	return nil
}

func parseLiteral(ctx *expr.Context, parse types.InputFunc, text string, literal parser.Literal) (types.Datum, error) {
	value, err := parse(types.NewText(literal.GetValue(text)).Bytes(), &ctx.Environment)
	if err != nil {
		return types.Null, addPosition(err, literal.Start)
	}
	return value, nil
}

func (p *LiteralParameter) appendColumns(ctx *expr.Context, text string, literal parser.Literal) error {
	arrays, cell, index := make([][]byte, len(p.columns)), make([]types.Datum, 1), 0
	for element := range literal.Elements(text) {
		var value types.Datum
		if element.Kind != parser.NullLiteral {
			conversion := &p.columns[index][element.Kind]
			if conversion.err != nil {
				return addPosition(conversion.err, element.Start)
			}
			var err error
			cell[0], err = parseLiteral(ctx, conversion.parse, text, element)
			if err != nil {
				return err
			}
			value, err = conversion.cast.Eval(ctx, cell)
			if err != nil {
				return err
			}
		}
		arrays[index], index = value.AppendPacked(arrays[index]), (index+1)%len(arrays)
	}
	for _, array := range arrays {
		ctx.Parameters = append(ctx.Parameters, types.NewBytes(array))
	}
	return nil
}

var literalTypes = [...]types.Type{
	parser.Int4Literal:    types.Int4,
	parser.Int8Literal:    types.Int8,
	parser.NumericLiteral: types.Numeric,
	parser.StringLiteral:  types.Unknown,
	parser.BooleanLiteral: types.Bool,
}

// cellConverter has, for each kind of literal, its assignment to one column.
type cellConverter [len(literalTypes)]struct {
	parse types.InputFunc
	// cast reads the parsed value from slot 0. It is nil if err is set.
	cast expr.Expr
	err  error
}

func (b *binder) newCellConverter(column *catalog.Column) (converter cellConverter) {
	for kind := parser.Int4Literal; int(kind) < len(converter); kind++ {
		source, conversion := cmp.Or(literalTypes[kind], column.Type.Base()), &converter[kind]
		conversion.parse = types.GetInputFunc(source, types.TextFormat)
		conversion.cast, conversion.err = b.castForAssignment(expr.NewColumn(0, "", source), column.Name, column.Type, "expression", noLocation)
	}
	return converter
}

// addLiteralParameter returns a new parameter of parameterType for a literal.
func (b *binder) addLiteralParameter(literal LiteralParameter, parameterType types.Type) expr.Expr {
	literal.parameterIndex = len(b.parameters.Types)
	b.literalParameters = append(b.literalParameters, literal)
	return b.addParameter(parameterType)
}

func (b *binder) addParameter(parameterType types.Type) expr.Expr {
	b.parameters.Types = append(b.parameters.Types, parameterType)
	return b.parameters.NewParameter(len(b.parameters.Types) - 1)
}

// listLiteralParameters completes the literal parameters with the types that were inferred.
func (b *binder) listLiteralParameters() []LiteralParameter {
	for i := range b.literalParameters {
		literal := &b.literalParameters[i]
		literal.Type = b.parameters.Types[literal.parameterIndex]
		parsedType := literal.Type
		if kind := b.options.Literals[literal.LiteralIndex].Kind; kind == parser.IntegerListLiteral || kind == parser.StringListLiteral {
			parsedType = parsedType.Element()
		}
		literal.parse = types.GetInputFunc(parsedType, types.TextFormat)
	}
	return b.literalParameters
}

// findLiteral returns the index of the literal that has the byte at location.
func (b *binder) findLiteral(location int32) (index int, found bool) {
	return slices.BinarySearchFunc(b.options.Literals, location, func(literal parser.Literal, location int32) int {
		if literal.Start <= location && location < literal.End {
			return 0
		}
		return cmp.Compare(literal.Start, location)
	})
}

// fixLiteral records that the plan depends on the value of node, which may be nil.
func (b *binder) fixLiteral(node *pg.A_Const) {
	if len(b.options.Literals) == 0 || node == nil || node.Location < 0 {
		return
	}
	start := node.Location
	if b.options.Text[start] == '-' {
		start++
	}
	if index, found := b.findLiteral(start); found {
		b.fixedLiterals[index] = true
	}
}

// fixLiterals calls fixLiteral for each constant in roots. It follows a comparison of their syntax.
func (b *binder) fixLiterals(roots ...*pg.Node) {
	for i := 0; i < len(roots) && len(b.options.Literals) > 0; i++ {
		syntaxtree.Walk(roots[i], func(node *pg.Node) bool {
			b.fixLiteral(node.GetAConst())
			return true
		})
	}
}

// bindLiteral returns a parameter for node if it is a literal of the text, and otherwise nil. The grammar
// also makes constants of its own and folds minus signs, so the value must match as well as the location.
func (b *binder) bindLiteral(s *scope, node *pg.A_Const) expr.Expr {
	if len(b.options.Literals) == 0 || node.Location < 0 || s.keepsLiterals || b.keepsLiterals {
		return nil
	}
	start, sign := node.Location, ""
	if b.options.Text[start] == '-' {
		start, sign = start+1, "-"
	}
	index, found := b.findLiteral(start)
	if !found || b.options.Literals[index].Start != start {
		return nil
	}
	literal := b.options.Literals[index]
	value, isMatch := sign+literal.GetValue(b.options.Text), false
	switch constant := node.Val.(type) {
	case *pg.A_Const_Ival:
		number, err := strconv.ParseInt(value, 10, 32)
		isMatch = literal.Kind == parser.Int4Literal && err == nil && number == int64(constant.Ival.Ival)
	case *pg.A_Const_Fval:
		isMatch = literal.Kind != parser.StringLiteral && value == constant.Fval.Fval
	case *pg.A_Const_Sval:
		isMatch = literal.Kind == parser.StringLiteral && value == constant.Sval.Sval
	}
	if !isMatch {
		return nil
	}
	return b.addLiteralParameter(LiteralParameter{LiteralIndex: index, isNegated: sign != ""}, literalTypes[literal.Kind])
}

// findList returns the index and kind of the literal that items are in, or no kind.
func (b *binder) findList(items []*pg.Node) (int, parser.LiteralKind) {
	if constant := items[0].GetAConst(); constant != nil {
		if index, found := b.findLiteral(constant.Location); found {
			return index, b.options.Literals[index].Kind
		}
	}
	return 0, 0
}

// bindListLiteral returns an array parameter for the items after IN, if they are one literal and
// comparing left with that array means the same. Otherwise it returns nil.
func (b *binder) bindListLiteral(s *scope, left expr.Expr, items []*pg.Node) expr.Expr {
	index, kind := b.findList(items)
	switch leftType := left.Type().Base(); {
	case s.keepsLiterals || b.keepsLiterals || leftType == types.Unknown || leftType.IsArray || leftType.Kind == types.KindOID:
	case kind == parser.IntegerListLiteral && (leftType.IsInteger() || leftType == types.Numeric):
		return b.addLiteralParameter(LiteralParameter{LiteralIndex: index}, types.Int8.Array())
	case kind == parser.StringListLiteral:
		return b.addLiteralParameter(LiteralParameter{LiteralIndex: index}, leftType.Array())
	}
	return nil
}

// isWholeLiteral reports whether the last of lists is in the literal at index too. A comment after a
// row ends the literal, but not the VALUES clause.
func (b *binder) isWholeLiteral(index int, lists []*pg.Node) bool {
	lastIndex, kind := b.findList(lists[len(lists)-1].GetList().Items)
	return kind == parser.RowsLiteral && lastIndex == index
}

// bindRowsLiteral binds the rows literal at index as one array for each of the first width target columns.
func (i *insertBinder) bindRowsLiteral(index, width int) error {
	rows, functions := LiteralParameter{LiteralIndex: index, parameterIndex: len(i.parameters.Types)}, &setfunction.Group{}
	for _, position := range i.positions[:width] {
		column := &i.table.Columns[position]
		rows.columns = append(rows.columns, i.newCellConverter(column))
		values := functions.Add(&i.slots, setfunction.NewUnnest(i.addParameter(column.Type.Base().Array())))
		isAccepted, err := i.acceptsValue(position)
		if err != nil {
			return err
		}
		if isAccepted {
			i.row[position] = i.adoptColumn(i.scope, i.table, position, values)
		}
	}
	i.literalParameters = append(i.literalParameters, rows)
	i.scope.query.Relations = append(i.scope.query.Relations, functions.NewRelation())
	return nil
}
