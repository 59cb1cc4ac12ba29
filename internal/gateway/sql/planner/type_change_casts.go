package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// PostgreSQL stores the implicit casts of an expression, and a change of a column's type keeps them. A definition has none, so the
// change writes out those without which the expression would mean something else.

// typeChange has one expression as it is bound before and after the change.
type typeChange struct {
	ctx               *expr.Context
	root              *pg.Node
	previous, current *binder
	// isWritten has the casts that the change has added, and their operands. Neither is cast again.
	isWritten map[*pg.Node]bool
	// keepsQueryMatch omits the casts of a float that only let a later change to text succeed, since queries would no longer match an index.
	keepsQueryMatch bool
}

// implicitCast is the conversion of an operand before the change.
type implicitCast struct {
	operand *pg.Node
	target  types.Type
}

// getTypes returns the types of node before and after the change. A node that the binding did not reach keeps its type.
func (c *typeChange) getTypes(node *pg.Node) (oldType, newType types.Type) {
	oldType = c.previous.nodeTypes[node]
	if !c.isBound(node) {
		return oldType, oldType
	}
	return oldType, c.current.nodeTypes[node]
}

func (c *typeChange) isBound(node *pg.Node) bool {
	_, isBound := c.current.nodeTypes[node]
	return isBound
}

func (c *typeChange) hasNewType(node *pg.Node) bool {
	oldType, newType := c.getTypes(node)
	return oldType != newType
}

// writeCasts adds the innermost casts that root needs. They can change the types of the enclosing nodes, which wait for the next call.
func (c *typeChange) writeCasts(root *pg.Node) (hasChanged bool) {
	var nodes []*pg.Node
	syntaxtree.Walk(root, func(node *pg.Node) bool {
		nodes = append(nodes, node)
		return true
	})
	isChanged := map[*pg.Node]bool{}
	for _, node := range slices.Backward(nodes) {
		expansion := expandComparison(node)
		casts := slices.Concat(c.listTextCasts(node), c.listBranchCasts(node), c.listArithmeticCasts(node), c.listArgumentCasts(node),
			c.listRealListCasts(node), c.listComparisonCasts(node), c.listCaseLiteralCasts(node), c.listExpansionCasts(expansion))
		casts = slices.DeleteFunc(casts, func(cast implicitCast) bool { return c.isWritten[cast.operand] })
		if len(casts) == 0 || containsNode(func(part *pg.Node) bool { return isChanged[part] }, node) {
			continue
		}
		isChanged[node] = true
		if expansion != nil {
			node.Node = proto.CloneOf(expansion).Node
			continue
		}
		for _, cast := range casts {
			if !c.isWritten[cast.operand] {
				wrapInCast(cast.operand, cast.target.FormatCastName())
				c.isWritten[cast.operand], c.isWritten[cast.operand.GetTypeCast().Arg] = true, true
			}
		}
	}
	return len(isChanged) > 0
}

// listTextCasts returns the cast of a varchar before COLLATE that becomes another type, and the cast of a value before IN whose
// new type would give the list other padding.
func (c *typeChange) listTextCasts(node *pg.Node) []implicitCast {
	collated, subject := node.GetCollateClause().GetArg(), node.GetAExpr().GetLexpr()
	if oldType, newType := c.getTypes(collated); oldType.Kind == types.KindVarchar && !oldType.IsArray && !isUnpaddedText(newType) {
		if containsNode(func(parent *pg.Node) bool { return c.comparesWithPaddedText(parent, node) }, c.root) {
			return []implicitCast{{collated, types.Bpchar}}
		}
		return []implicitCast{{collated, types.Text}}
	}
	if oldType, newType := c.getTypes(subject); node.GetAExpr().GetKind() == pg.A_Expr_Kind_AEXPR_IN && !oldType.IsArray &&
		(oldType == types.Text && newType.Kind == types.KindBpchar || oldType.Kind == types.KindBpchar && newType.Kind == types.KindVarchar) {
		return []implicitCast{{subject, oldType}}
	}
	return nil
}

// listBranchCasts returns the casts to the common type in COALESCE, GREATEST, LEAST, CASE and ARRAY, if that type would change.
func (c *typeChange) listBranchCasts(node *pg.Node) (casts []implicitCast) {
	branches := slices.Concat(node.GetCoalesceExpr().GetArgs(), node.GetMinMaxExpr().GetArgs(), node.GetAArrayExpr().GetElements())
	for _, branch := range node.GetCaseExpr().GetArgs() {
		branches = append(branches, branch.GetCaseWhen().Result)
	}
	branches = append(branches, node.GetCaseExpr().GetDefresult())
	oldType, newType := c.getTypes(node)
	if node.GetAArrayExpr() != nil {
		oldType, newType = oldType.Element(), newType.Element()
	}
	// The cast of an integer to a narrower one could only fail.
	isWidened := oldType.IsInteger() && newType.IsInteger() && newType.Size() > oldType.Size()
	if oldType == types.Unknown || !slices.ContainsFunc(branches, c.hasNewType) ||
		c.isBound(node) && (oldType == newType || isWidened || isUnpaddedText(oldType) && isUnpaddedText(newType)) {
		return nil
	}
	// Among the text types, that of the first branch wins. In a CASE that is ELSE, whose literal or NULL has been stored with the old type.
	first := branches[0]
	if node.GetCaseExpr() != nil {
		first = node.GetCaseExpr().Defresult
	}
	changesPadding := oldType.Kind == types.KindBpchar && isUnpaddedText(newType) || isUnpaddedText(oldType) && newType.Kind == types.KindBpchar
	keepsPadding := changesPadding && c.previous.nodeTypes[first] == types.Unknown
	for _, branch := range branches {
		if own := c.previous.nodeTypes[branch]; own != types.Unknown && (own != oldType || keepsPadding && c.hasNewType(branch)) {
			casts = append(casts, implicitCast{branch, oldType})
		}
	}
	return casts
}

func isUnpaddedText(t types.Type) bool { return t.IsText() && t.Kind != types.KindBpchar }

// listArithmeticCasts returns the casts of the numbers in an operation that would get another type. So amount / 100 does not become
// an integer division.
func (c *typeChange) listArithmeticCasts(node *pg.Node) (casts []implicitCast) {
	resultType, operands := c.previous.nodeTypes[node], listOperands(node.GetAExpr())
	// The difference of two dates is a number too.
	if !resultType.IsNumber() || !c.hasNewType(node) || slices.ContainsFunc(operands, func(operand *pg.Node) bool {
		own := c.previous.nodeTypes[operand]
		return own != types.Unknown && !own.IsNumber()
	}) {
		return nil
	}
	for _, operand := range operands {
		if own := c.previous.nodeTypes[operand]; own != resultType && !takesOwnType(node, own, resultType) {
			casts = append(casts, implicitCast{operand, resultType})
		}
	}
	return casts
}

// listOperands returns those of operation, which may be nil.
func listOperands(operation *pg.A_Expr) []*pg.Node {
	return slices.DeleteFunc([]*pg.Node{operation.GetLexpr(), operation.GetRexpr()}, func(operand *pg.Node) bool { return operand == nil })
}

// takesOwnType reports whether PostgreSQL does not cast an operand of node from own to resultType. Its operators other than % and the
// bitwise ones take integers of different sizes, and NULLIF compares a real in double precision.
func takesOwnType(node *pg.Node, own, resultType types.Type) bool {
	operation := node.GetAExpr()
	operator, _ := getOperatorName(operation.GetName())
	return own.IsInteger() && resultType.IsInteger() && !slices.Contains([]string{"%", "&", "|", "#"}, operator) ||
		own.IsNumber() && resultType == types.Float4 && operation.GetKind() == pg.A_Expr_Kind_AEXPR_NULLIF
}

// listArgumentCasts returns the casts in a call of a function or an operator that would get another overload, or none.
func (c *typeChange) listArgumentCasts(node *pg.Node) (casts []implicitCast) {
	call, operands := c.previous.nodeCalls[node], node.GetFuncCall().GetArgs()
	if operation := node.GetAExpr(); operation.GetKind() == pg.A_Expr_Kind_AEXPR_OP && (!c.isBound(node) || !c.previous.nodeTypes[node].IsNumber()) {
		operands = listOperands(operation)
	}
	// PostgreSQL writes no such cast in a function with a syntax of its own, such as AT TIME ZONE.
	hasSQLSyntax := node.GetFuncCall().GetFuncformat() == pg.CoercionForm_COERCE_SQL_SYNTAX
	if call == nil || hasSQLSyntax || len(call.Arguments) != len(operands) ||
		slices.ContainsFunc(operands, func(operand *pg.Node) bool { return !c.isBound(operand) }) {
		return nil
	}
	// A call can read a char(n) as text with its padding.
	gainsPadding := func(operand *pg.Node) bool {
		oldType, newType := c.getTypes(operand)
		return oldType.Kind == types.KindVarchar && newType.Kind == types.KindBpchar
	}
	if newCall := c.current.nodeCalls[node]; newCall != nil && !slices.ContainsFunc(operands, gainsPadding) &&
		slices.EqualFunc(call.Arguments, newCall.Arguments, func(a, b expr.Expr) bool { return a.Type().Base() == b.Type().Base() }) {
		return nil
	}
	for i, operand := range operands {
		own, newType := c.getTypes(operand)
		target := call.Arguments[i].Type().Base()
		switch {
		case own == target || target.Element().Kind == types.KindEnum:
		case c.isBound(node) && (own == types.Unknown || target.IsText() && newType.IsText() && !gainsPadding(operand)):
			// keepLiteralTypes decides about a literal.
		case node.GetAExpr() != nil && takesOwnType(node, own, call.Type()):
		case node.GetAExpr() != nil && own.IsDateTime() && call.Type().IsDateTime(), node.GetAExpr() != nil && own.Kind == types.KindBpchar && call.Type() == types.Bool:
			// PostgreSQL has operators that add to a date, and that match a char(n).
		case expr.CanCastImplicitly(own, target):
			casts = append(casts, implicitCast{operand, target})
		}
	}
	return casts
}

// listRealListCasts returns the rounding of the constants after IN, if the value before it changes from real to double precision or an integer.
func (c *typeChange) listRealListCasts(node *pg.Node) (casts []implicitCast) {
	list := node.GetAExpr()
	if oldType, newType := c.getTypes(list.GetLexpr()); list.GetKind() != pg.A_Expr_Kind_AEXPR_IN || oldType != types.Float4 ||
		newType != types.Float8 && !newType.IsInteger() {
		return nil
	}
	// A single constant is compared as by =, and so is not rounded.
	constants := list.Rexpr.GetList().Items
	if len(constants) < 2 || slices.ContainsFunc(constants, func(item *pg.Node) bool { return readsColumn(item) || c.previous.nodeTypes[item] == types.Float8 }) {
		return nil
	}
	for _, item := range constants {
		if c.previous.nodeTypes[item] != types.Float4 {
			casts = append(casts, implicitCast{item, types.Float4})
		}
	}
	return casts
}
