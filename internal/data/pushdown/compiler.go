package pushdown

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
)

// A node is an opcode and two integers, followed by its operand nodes. Comparisons come last.
const (
	opcodeColumn     = iota // slot, type OID
	opcodeOperand           // operand index, type OID
	opcodeAnd               // node count
	opcodeOr                // node count
	opcodeNot               // node count
	opcodeNullTest          // node count, is negated
	opcodeLike              // node count, ignores case
	opcodeCase              // node count
	opcodeCoalesce          // node count
	opcodeCall              // node count, portable ID plus the result's type OID times portableIDCount
	opcodeUTCOnly           // node count
	opcodePrefilter         // node count
	opcodeComparison        // node count (both rows), operator
	opcodeAny               // node count, operator
	opcodeAll               // node count, operator
)

const (
	// maxDepth bounds the nesting of an expression, and so the store's recursion.
	maxDepth        = 64
	portableIDCount = 256
	// currentVariantIgnoreCase is the argument of opcodeLike for an ILIKE that has expr.CurrentVariant.
	currentVariantIgnoreCase = 2
)

// CanPush reports whether the store can evaluate the condition on entries whose columns are
// decoded into slots. It cannot if condition reads another slot or can fail.
func CanPush(condition expr.Expr, slots []encoding.ColumnSlot) bool {
	// One level is left for the conjunction that joins pushed conditions.
	c := compiler{available: slots}
	return c.compileNode(condition, 1) && c.versions.areKnownToStores()
}

// CanAttempt is CanPush for a Prefilter or an expression of an Aggregation, which may fail.
func CanAttempt(value expr.Expr, slots []encoding.ColumnSlot) bool {
	c := compiler{available: slots, mayFail: true}
	return c.compileNode(value, 2) && c.versions.areKnownToStores()
}

// compiler serializes expressions, and numbers the columns that they read from zero.
type compiler struct {
	available []encoding.ColumnSlot
	used      []encoding.ColumnSlot
	operands  []operand
	nodes     []byte
	// mayFail admits calls. The store then sends an entry for which one fails, and the gateway reports the error.
	mayFail  bool
	versions typeVersions
}

// compileNode appends node, and reports whether the store can evaluate it.
func (c *compiler) compileNode(node expr.Expr, depth int) bool {
	if depth > maxDepth {
		return false
	}
	if !expr.HasColumn(node) {
		return c.compileOperand(operand{expression: node}, node.Type())
	}
	opcode, argument, ok := describeNode(node)
	switch node := node.(type) {
	case *expr.Column:
		return c.compileColumn(node)
	case *Prefilter:
		c.mayFail = true
		defer func() { c.mayFail = false }()
	case *expr.Call:
		id, readsTimeZone, isPortable := node.GetPortableID()
		opcode, argument = opcodeCall, id+c.versions.encodeType(node.Type(), false)*portableIDCount
		ok = isPortable && c.mayFail
		if readsTimeZone {
			depth++
			c.nodes = appendIntegers(c.nodes, opcodeUTCOnly, 2, 0)
			c.compileOperand(operand{expression: &isSessionUTC{expr.NewBoolean(true)}}, types.Bool)
		}
	}
	if !ok {
		return false
	}
	children := node.Operands()
	c.nodes = appendIntegers(c.nodes, opcode, len(children), argument)
	for index, child := range children {
		switch {
		case opcode == opcodeLike && index == 1:
			ok = c.compileOperand(operand{expression: child, isLikePattern: true}, child.Type())
		case opcode >= opcodeComparison:
			ok = c.compileComparand(child, children[(index+len(children)/2)%len(children)].Type(), depth+1)
			if ok && opcode != opcodeComparison && index == 1 && !expr.HasColumn(child) {
				c.operands[len(c.operands)-1].isList = true
			}
		case (opcode == opcodeCase || opcode == opcodeCoalesce) && hasConstantCall(child):
			// An operand is evaluated even if its branch is not taken.
			ok = false
		default:
			ok = c.compileNode(child, depth+1)
		}
		if !ok {
			return false
		}
	}
	return true
}

func hasConstantCall(node expr.Expr) bool {
	_, isCall := node.(*expr.Call)
	return isCall && !expr.HasColumn(node) || slices.ContainsFunc(node.Operands(), hasConstantCall)
}

// compileComparand appends one side of a comparison. Two conversions to otherType must not happen
// at the store: that to timestamptz needs the time zone, and that of a numeric to a float can fail.
// The gateway does them, which it can only for an operand.
func (c *compiler) compileComparand(node expr.Expr, otherType types.Type, depth int) bool {
	source, target := node.Type().Element(), otherType.Element().Base()
	if source.Kind >= target.Kind || source.Kind != types.KindNumeric && target != types.TimestampTZ {
		return c.compileNode(node, depth)
	}
	convert, _ := types.GetKeyConverter(source, target)
	if node.Type().IsArray {
		target = target.Array()
	}
	return c.compileOperand(operand{expression: node, convert: convert}, target)
}

func (c *compiler) compileOperand(value operand, dataType types.Type) bool {
	c.nodes = appendIntegers(c.nodes, opcodeOperand, len(c.operands), c.versions.encodeType(dataType, false))
	c.operands = append(c.operands, value)
	return !expr.HasColumn(value.expression) && !expr.IsVolatile(value.expression)
}

func (c *compiler) compileColumn(column *expr.Column) bool {
	index := slices.IndexFunc(c.available, func(pair encoding.ColumnSlot) bool { return pair.Slot == column.Slot })
	if index < 0 {
		return false
	}
	position := c.available[index].Column
	slot := slices.IndexFunc(c.used, func(pair encoding.ColumnSlot) bool { return pair.Column == position })
	if slot < 0 {
		slot = len(c.used)
		c.used = append(c.used, encoding.ColumnSlot{Column: position, Slot: slot})
	}
	c.nodes = appendIntegers(c.nodes, opcodeColumn, slot, c.versions.encodeType(column.Type(), true))
	return true
}

func describeNode(node expr.Expr) (opcode, argument int, ok bool) {
	switch node := node.(type) {
	case *expr.And:
		return opcodeAnd, 0, true
	case *expr.Or:
		return opcodeOr, 0, true
	case *expr.Not:
		return opcodeNot, 0, true
	case *expr.NullTest:
		return opcodeNullTest, int(types.NewBool(node.IsNegated).Int()), true
	case *expr.Like:
		if node.IgnoreCase && !node.IsLegacy {
			return opcodeLike, currentVariantIgnoreCase, true
		}
		return opcodeLike, int(types.NewBool(node.IgnoreCase).Int()), true
	case *expr.Case:
		return opcodeCase, 0, node.Operand == nil
	case *expr.Coalesce:
		return opcodeCoalesce, 0, true
	case *Prefilter:
		return opcodePrefilter, 0, true
	case *expr.Comparison:
		return opcodeComparison, int(node.Operator), true
	case *expr.RowComparison:
		return opcodeComparison, int(node.Operator), true
	case *expr.Quantified:
		if node.IsAll {
			return opcodeAll, int(node.Operator), true
		}
		return opcodeAny, int(node.Operator), true
	}
	return 0, 0, false
}
