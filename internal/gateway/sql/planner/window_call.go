package planner

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/data/types/datetime"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/window"
)

// windowCall is a call with the PARTITION BY and ORDER BY of its window.
type windowCall struct {
	*window.Call
	partitionKeys []expr.Expr
	order         []expr.OrderKey
}

func (c *windowCall) listInputs() []expr.Expr {
	inputs := slices.Concat(c.Arguments, c.partitionKeys)
	for _, key := range c.order {
		inputs = append(inputs, key.Value)
	}
	return inputs
}

func (c *windowCall) hasSameWindow(other *windowCall) bool {
	return slices.EqualFunc(c.partitionKeys, other.partitionKeys, expr.AreEqual) && slices.EqualFunc(c.order, other.order, func(a, b expr.OrderKey) bool {
		return a.Descending == b.Descending && a.NullsFirst == b.NullsFirst && expr.AreEqual(a.Value, b.Value)
	})
}

// bindWindowCall adds a call to the level of s, unless that has an equal one, and returns its slot.
func (b *binder) bindWindowCall(s *scope, node *pg.FuncCall, name string) (expr.Expr, error) {
	switch {
	case s.clause == aggregateClause:
		return nil, sqlerror.New(pgerrcode.GroupingError, "aggregate function calls cannot contain window function calls")
	case s.clause == setFunctionClause:
		return nil, sqlerror.NewUnsupported("a window function in the " + s.clause)
	case s.clause != "":
		return nil, sqlerror.Newf(pgerrcode.WindowingError, "window functions are not allowed in %s", s.clause)
	case node.AggDistinct || len(node.AggOrder) > 0 || node.FuncVariadic:
		return nil, sqlerror.NewUnsupported("DISTINCT, ORDER BY or VARIADIC in the arguments of a window function")
	}
	inner := *s
	inner.buildGuard = nil
	argumentScope, bindFilter := b.guardByCondition(&inner, node.AggFilter, "FILTER")
	arguments, err := b.bindArguments(argumentScope, name, node.Args)
	var filter expr.Expr
	if err == nil {
		filter, err = bindFilter()
	}
	call := &windowCall{}
	if err == nil {
		call.Call, err = window.NewCall(name, arguments, filter)
	}
	if err == nil {
		err = b.bindWindow(&inner, node.Over, call)
	}
	if err != nil {
		return nil, err
	}
	if logical.GetInputSlots(call.listInputs()...).Intersects(s.windowSlots) {
		return nil, sqlerror.New(pgerrcode.WindowingError, "window function calls cannot be nested")
	}
	for _, other := range s.windowCalls {
		if other.Name == name && other.Frame.HasSameBounds(call.Frame) && other.hasSameWindow(call) &&
			slices.EqualFunc(other.Arguments, call.Arguments, expr.AreEqual) && !logical.IsVolatile(call.Arguments...) {
			return expr.NewColumn(other.Slot, name, call.Type), nil
		}
	}
	column := b.slots.Add(name, call.Type)
	call.Slot = column.Slot
	s.windowCalls = append(s.windowCalls, call)
	s.windowSlots.Add(call.Slot)
	b.queryCount += queriesPerWindow
	return column, b.checkComplexity()
}

func (b *binder) bindWindow(s *scope, node *pg.WindowDef, call *windowCall) error {
	definition, err := resolveWindow(node, node.Name, s.windowDefinitions)
	if err != nil {
		return err
	}
	// The keys do not affect the collation of the result.
	defer func(previous collation) { b.operandCollation = previous }(b.operandCollation)
	bindKey := func(node *pg.Node) (expr.Expr, error) {
		value, err := b.bindWindowKey(s, node)
		if err == nil {
			err = value.Type().CheckKeyType()
		}
		if err != nil {
			return nil, err
		}
		return expr.ResolveUnknown(value)
	}
	for _, element := range definition.PartitionClause {
		key, err := bindKey(element)
		if err != nil {
			return err
		}
		call.partitionKeys = append(call.partitionKeys, key)
	}
	for _, element := range definition.OrderClause {
		var key expr.OrderKey
		key.Descending, key.NullsFirst, err = getSortDirection(element.GetSortBy())
		if err == nil {
			key.Value, err = bindKey(element.GetSortBy().Node)
		}
		if err != nil {
			return err
		}
		call.order = append(call.order, key)
	}
	return b.bindFrame(s, definition, call)
}

// volatileKey is a key of a window that has a volatile call.
type volatileKey struct {
	node  *pg.Node
	value expr.Expr
}

// bindWindowKey binds a key of PARTITION BY or ORDER BY. All uses of a volatile one read one slot.
func (b *binder) bindWindowKey(s *scope, node *pg.Node) (expr.Expr, error) {
	if !containsNode(isVolatileCall, node) {
		return b.bindExpression(s, node)
	}
	b.beginRecordingQualifiers()
	earlier := volatileKey{}
	for _, key := range s.volatileWindowKeys {
		if b.qualifiers.areEqual(key.node, node) || earlier.node == nil && areEqualWithoutQualifiers(key.node, node) {
			earlier = key
		}
	}
	var value expr.Expr
	var err error
	if earlier.node == nil {
		value, err = b.bindExpression(s, node)
	} else if value, err = b.bindUnlessRepeated(s, node, earlier.node); value == nil && err == nil {
		return earlier.value, nil
	}
	// A slot would hide a nested window call from bindWindowCall.
	if err == nil && !s.readsWindow(value) {
		err = b.shareVolatileValue(s, &value)
	}
	s.volatileWindowKeys = append(s.volatileWindowKeys, volatileKey{node, value})
	return value, err
}

// resolveWindow returns node with the clauses that it inherits. name is set for OVER name, which inherits the frame too.
func resolveWindow(node *pg.WindowDef, name string, definitions []*pg.Node) (*pg.WindowDef, error) {
	baseName := cmp.Or(name, node.Refname)
	if baseName == "" {
		return node, nil
	}
	isBase := func(definition *pg.Node) bool { return definition.GetWindowDef().Name == baseName }
	index := slices.IndexFunc(definitions, isBase)
	if index < 0 {
		return nil, sqlerror.Newf(pgerrcode.UndefinedObject, `window "%s" does not exist`, baseName)
	}
	if slices.ContainsFunc(definitions[index+1:], isBase) {
		return nil, sqlerror.Newf(pgerrcode.WindowingError, `window "%s" is already defined`, baseName)
	}
	base, err := resolveWindow(definitions[index].GetWindowDef(), "", definitions[:index])
	if err != nil || name != "" {
		return base, err
	}
	if len(node.PartitionClause) > 0 || len(node.OrderClause) > 0 && len(base.OrderClause) > 0 || base.FrameOptions&frameIsDeclared != 0 {
		return nil, sqlerror.Newf(pgerrcode.WindowingError, `cannot override a clause of window "%s"`, baseName)
	}
	return &pg.WindowDef{
		PartitionClause: base.PartitionClause, OrderClause: slices.Concat(base.OrderClause, node.OrderClause),
		FrameOptions: node.FrameOptions, StartOffset: node.StartOffset, EndOffset: node.EndOffset,
	}, nil
}

// Bits of the parser's WindowDef.FrameOptions.
const (
	frameIsDeclared       = 0x1
	frameCountsRows       = 0x4
	frameCountsGroups     = 0x8
	frameStartIsUnbounded = 0x20
	frameEndIsUnbounded   = 0x100
	frameStartPrecedes    = 0x800
	frameEndPrecedes      = 0x1000
	frameExclusions       = 0x38000
)

func (b *binder) bindFrame(s *scope, node *pg.WindowDef, call *windowCall) error {
	hasOption := func(mask int32) bool { return node.FrameOptions&mask != 0 }
	if hasOption(frameExclusions) || hasOption(frameCountsGroups) && (node.StartOffset != nil || node.EndOffset != nil) {
		return sqlerror.NewUnsupported("a window frame with EXCLUDE, or with an offset in GROUPS")
	}
	call.Frame = window.Frame{HasPeers: !hasOption(frameCountsRows)}
	bindBound := func(side int, offsetNode *pg.Node, unboundedMask, precedingMask int32) (window.Bound, error) {
		switch {
		case hasOption(unboundedMask):
			return window.Unbounded, nil
		case offsetNode == nil:
			return window.CurrentRow, nil
		}
		bound := window.Following
		if hasOption(precedingMask) {
			bound = window.Preceding
		}
		if !hasOption(frameCountsRows) {
			var err error
			call.Frame.CompareKeys[side], err = b.bindRangeOffset(s, offsetNode, call, bound, side)
			return bound, err
		}
		offset, err := b.bindLimit(s, offsetNode, "ROWS")
		offset = b.shareFrameOffset(s, offsetNode, offset)
		call.Arguments = append(call.Arguments, cmp.Or[expr.Expr](offset, expr.NewConstant(types.Null, types.Int8)))
		return bound, err
	}
	start, startError := bindBound(0, node.StartOffset, frameStartIsUnbounded, frameStartPrecedes)
	end, endError := bindBound(1, node.EndOffset, frameEndIsUnbounded, frameEndPrecedes)
	call.Frame.Start, call.Frame.End = start, end
	return cmp.Or(startError, endError)
}

// shareFrameOffset turns a volatile offset, the value of node, into a subquery. All rows and all calls of its window then have one value in each execution.
func (b *binder) shareFrameOffset(s *scope, node *pg.Node, offset expr.Expr) expr.Expr {
	if offset == nil || !logical.IsVolatile(offset) {
		return offset
	}
	if s.frameOffsets[node] == nil {
		inner := newScope(s)
		value := b.slots.Define(inner.query, "offset", offset)
		if s.frameOffsets == nil {
			s.frameOffsets = map[*pg.Node]expr.Expr{}
		}
		s.frameOffsets[node] = b.addScalarSubquery(s, &boundSelect{scope: inner, targets: []target{{value: value}}})[0]
		s.block.Relations[len(s.block.Relations)-1].IsRepeated = true
	}
	return s.frameOffsets[node]
}

// bindRangeOffset adds the sort key and its value at the bound, or an integer offset, to the arguments of call, and returns their order.
func (b *binder) bindRangeOffset(s *scope, node *pg.Node, call *windowCall, bound window.Bound, side int) (types.Comparator, error) {
	if len(call.order) != 1 {
		return nil, sqlerror.New(pgerrcode.WindowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
	}
	key, operator := call.order[0], "+"
	if bound == window.Preceding != key.Descending {
		operator = "-"
	}
	// As in PostgreSQL, the bound of an integer cannot overflow, and that of a real has double precision.
	keyType := key.Value.Type().Base()
	offsetType := keyType
	switch {
	case keyType.IsInteger():
		keyType, offsetType = types.Int8, types.Int8
		call.Frame.OffsetSigns[side] = map[string]int64{"+": 1, "-": -1}[operator]
	case keyType.IsFloat():
		keyType, offsetType = types.Float8, types.Float8
	case keyType.IsDateTime():
		offsetType = types.Interval
	case keyType == types.Time:
		return nil, sqlerror.NewUnsupported("RANGE with an offset for a key of type time")
	}
	offset, err := b.bindExpression(s.withClause("window RANGE"), node)
	if err != nil {
		return nil, err
	}
	if expr.HasColumn(offset) {
		if containsNode(func(part *pg.Node) bool { return part.GetSubLink() != nil }, node) {
			return nil, newUnsupportedError(getLocation(node), "a subquery in RANGE")
		}
		return nil, sqlerror.New(pgerrcode.InvalidColumnReference, "argument of RANGE must not contain variables")
	}
	offset, err = expr.NewCast(b.shareFrameOffset(s, node, offset), offsetType, expr.Implicit)
	if err == nil && (offsetType == types.Float8 || offsetType == types.Numeric || offsetType == types.Interval) {
		offset, err = refuseInvalidOffset(offset)
		call.Frame.HasIntervals = offsetType == types.Interval
	}
	keyValue, keyError := expr.NewCast(key.Value, keyType, expr.Implicit)
	if err = cmp.Or(err, keyError); err == nil && !keyType.IsInteger() {
		offset, err = newRangeBound(keyValue, operator, offset, (side == 1) != key.Descending)
	}
	if err != nil {
		return nil, sqlerror.NewUnsupported("RANGE with this offset for a key of type " + key.Value.Type().String())
	}
	values, err := expr.UnifyTypes("RANGE", []expr.Expr{keyValue, offset})
	call.Arguments = append(call.Arguments, values...)
	compare := types.GetComparator(offset.Type())
	return func(left, right types.Datum) int {
		return types.CompareInOrder(compare, left, right, key.Descending, key.NullsFirst)
	}, err
}

// refuseInvalidOffset returns offset with a check for NaN or a negative interval, which a valid constant does not need.
func refuseInvalidOffset(offset expr.Expr) (expr.Expr, error) {
	offsetType := offset.Type()
	isInvalid := func(value types.Datum) bool {
		if offsetType.Kind == types.KindInterval {
			return !value.IsNull() && value.Interval().Compare(datetime.Interval{}) < 0
		}
		return !value.IsNull() && types.FormatText(offsetType, value) == "NaN"
	}
	if constant, isConstant := offset.(*expr.Constant); isConstant && !isInvalid(constant.Value) {
		return offset, nil
	}
	return expr.NewStableCall("frame_offset", offsetType, []types.Type{offsetType}, []expr.Expr{offset}, func(values []types.Datum) (types.Datum, error) {
		if isInvalid(values[0]) {
			return types.Null, sqlerror.New(pgerrcode.InvalidPrecedingOrFollowingSize, "frame offset must not be negative or NaN")
		}
		return values[0], nil
	})
}

// newRangeBound applies operator to key and offset. The difference of two infinities excludes no key from the frame.
func newRangeBound(key expr.Expr, operator string, offset expr.Expr, isUpperBound bool) (expr.Expr, error) {
	bound, err := expr.NewOperator(operator, key, offset)
	if err != nil {
		return nil, err
	}
	newInfinity := func(isPositive bool) expr.Expr {
		return expr.NewConstant(types.NewText(map[bool]string{true: "Infinity", false: "-Infinity"}[isPositive]), types.Unknown)
	}
	areInfinite, err := expr.NewRowComparison(expr.Equal, []expr.Expr{key, offset}, []expr.Expr{newInfinity(operator == "-"), newInfinity(true)})
	if err != nil {
		return nil, err
	}
	return expr.NewCase(nil, []expr.Expr{areInfinite}, []expr.Expr{newInfinity(isUpperBound)}, bound)
}
