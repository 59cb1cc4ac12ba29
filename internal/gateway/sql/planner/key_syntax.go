package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// A key of GROUP BY, DISTINCT ON or ORDER BY is recognized in other clauses by its bound expression. This file covers
// the keys that would not be bound to equal expressions twice.

// keySyntax is what a level knows about its keys before it binds them.
type keySyntax struct {
	hasGroupingSets bool
	// hasMergeableKey reports that a group key is a cast or a condition, which an enclosing expression could absorb.
	hasMergeableKey bool
	repeatedKeys    []*repeatedKey
	groupKeys       []*pg.Node
}

// repeatedKey has a subquery or a volatile call, and occurs several times. It is bound once.
type repeatedKey struct {
	node *pg.Node
	// first is the occurrence that value was bound from. Both are nil until then.
	first *pg.Node
	value expr.Expr
	// isBeingBound hides the key while one of its possible occurrences is bound.
	isBeingBound bool
}

// repetition is an occurrence of a repeatedKey that was not bound, and the one that was.
type repetition struct{ node, original *pg.Node }

func (b *binder) analyzeKeySyntax(node *pg.SelectStmt) (result keySyntax) {
	var keys []*pg.Node
	for _, element := range node.GroupClause {
		result.hasGroupingSets = result.hasGroupingSets || element.GetGroupingSet() != nil
		keys = append(keys, listGroupKeyNodes(element, node.TargetList)...)
	}
	result.hasMergeableKey = slices.ContainsFunc(keys, isMergeable)
	result.groupKeys = slices.Clip(keys)
	keys = append(keys, node.DistinctClause...)
	for _, element := range node.SortClause {
		keys = append(keys, element.GetSortBy().Node)
	}
	clauses := slices.Concat(node.TargetList, node.GroupClause, node.DistinctClause, node.SortClause, []*pg.Node{node.HavingClause})
	for _, key := range keys {
		isRepetition := func(other *pg.Node) bool {
			if other == key || !areEqualWithoutConstants(other, key) {
				return false
			}
			// Whether other repeats key depends on the literals of both.
			b.fixLiterals(other, key)
			return areEqualWithoutQualifiers(other, key)
		}
		if containsNode(isSubqueryOrVolatile, key) && containsNode(isRepetition, clauses...) {
			result.repeatedKeys = append(result.repeatedKeys, &repeatedKey{node: key})
		}
	}
	return result
}

// listGroupKeyNodes returns the expressions in an element of GROUP BY, and the select list items that they may name or number.
func listGroupKeyNodes(element *pg.Node, targets []*pg.Node) (keys []*pg.Node) {
	if element.GetGroupingSet() != nil || element.GetRowExpr() != nil {
		for _, part := range slices.Concat(element.GetGroupingSet().GetContent(), element.GetRowExpr().GetArgs()) {
			keys = append(keys, listGroupKeyNodes(part, targets)...)
		}
		return keys
	}
	fields := element.GetColumnRef().GetFields()
	for index, target := range targets {
		item := target.GetResTarget()
		if int(element.GetAConst().GetIval().GetIval()) == index+1 || len(fields) == 1 && getLastString(fields) == item.Name {
			keys = append(keys, item.Val)
		}
	}
	return append(keys, element)
}

func isMergeable(key *pg.Node) bool {
	switch key.GetAExpr().GetKind() {
	case pg.A_Expr_Kind_A_EXPR_KIND_UNDEFINED:
		return key.GetTypeCast() != nil || key.GetBoolExpr() != nil || key.GetBooleanTest() != nil || isQuantifiedSubquery(key.GetSubLink())
	case pg.A_Expr_Kind_AEXPR_OP:
		return key.GetAExpr().Lexpr.GetRowExpr() != nil
	}
	return true
}

func isSubqueryOrVolatile(node *pg.Node) bool {
	return node.GetSubLink() != nil || isVolatileCall(node)
}

func isVolatileCall(node *pg.Node) bool {
	call := node.GetFuncCall()
	if call == nil {
		return false
	}
	name := getLastString(call.Funcname)
	return expr.IsVolatileFunction(name) || isSequenceFunction(name, len(call.Args))
}

func containsNode(matches func(*pg.Node) bool, roots ...*pg.Node) (isFound bool) {
	for _, root := range roots {
		syntaxtree.Walk(root, func(node *pg.Node) bool {
			isFound = isFound || matches(node)
			return !isFound
		})
	}
	return isFound
}

// areEqualMessages compares two syntax trees apart from their locations. haveSameTarget compares the qualifiers of names.
func areEqualMessages(left, right protoreflect.Message, haveSameTarget func(first, second proto.Message) bool, ignoresConstants bool) bool {
	if _, isConstant := left.Interface().(*pg.A_Const); isConstant && ignoresConstants {
		return true
	}
	if _, name := splitQualifier(left.Interface()); name != "" {
		_, otherName := splitQualifier(right.Interface())
		isSame := name == otherName && haveSameTarget(left.Interface(), right.Interface())
		if _, isRelation := left.Interface().(*pg.RangeVar); !isSame || !isRelation {
			return isSame
		}
	}
	areEqual := true
	compareField := func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		first, second := left.Get(field), right.Get(field)
		switch {
		case field.Name() == "location" || field.FullName() == "pg_query.RangeVar.schemaname":
		case field.Message() == nil:
			areEqual = first.Equal(second)
		case !field.IsList():
			areEqual = left.Has(field) && right.Has(field) && areEqualMessages(first.Message(), second.Message(), haveSameTarget, ignoresConstants)
		default:
			areEqual = first.List().Len() == second.List().Len()
			for i := 0; areEqual && i < first.List().Len(); i++ {
				areEqual = areEqualMessages(first.List().Get(i).Message(), second.List().Get(i).Message(), haveSameTarget, ignoresConstants)
			}
		}
		return areEqual
	}
	left.Range(compareField)
	right.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		return areEqual && (left.Has(field) || compareField(field, value))
	})
	return areEqual
}

// isGroupKey reports whether node is written as a group key. It is false in a clause that matches no keys.
func (s *scope) isGroupKey(node *pg.Node) bool {
	return s.matchesKeys && s.block == s.query && slices.ContainsFunc(s.groupKeys, func(key *pg.Node) bool { return areEqualWithoutQualifiers(key, node) })
}

// findRepeatedKey returns the first repeated key of which node may be an occurrence, outside the arguments of aggregates, or nil.
func (s *scope) findRepeatedKey(node *pg.Node) *repeatedKey {
	for _, key := range s.repeatedKeys {
		if s.matchesKeys && s.block == s.query && !key.isBeingBound && areEqualWithoutQualifiers(key.node, node) {
			return key
		}
	}
	return nil
}

// bindRepeatedKey returns the value of key, which it binds once, or binds node if its qualifiers make it another expression.
func (b *binder) bindRepeatedKey(s *scope, key *repeatedKey, node *pg.Node) (_ expr.Expr, err error) {
	// The plan serves only the statements in which all occurrences have the same literals.
	defer func(keepsLiterals bool) { b.keepsLiterals, key.isBeingBound = keepsLiterals, false }(b.keepsLiterals)
	b.keepsLiterals, key.isBeingBound = true, true
	siblingCollation := b.operandCollation
	if key.value == nil {
		b.beginRecordingQualifiers()
		if key.first = key.node; b.qualifiers.areEqual(node, key.node) {
			key.first = node
		}
		// A key is evaluated for every row.
		unguarded := *s
		unguarded.buildGuard = nil
		if key.value, err = b.bindExpression(&unguarded, key.first); err != nil {
			return nil, err
		}
	}
	b.operandCollation = siblingCollation
	if value, err := b.bindUnlessRepeated(s, node, key.first); value != nil || err != nil {
		return value, err
	}
	for node.GetTypeCast() != nil {
		node = node.GetTypeCast().Arg
	}
	b.subqueryNames[node.GetSubLink()], _ = b.deriveColumnName(key.first)
	b.operandCollation |= b.getCollation(key.value)
	return key.value, nil
}

// preserveKeyForm wraps a value that a comparison would strip or that a condition would flatten, if a group key may be such a value.
func (s *scope) preserveKeyForm(value expr.Expr) expr.Expr {
	_, isAnd := value.(*expr.And)
	_, isOr := value.(*expr.Or)
	if s.preservesKeyForms() && (isAnd || isOr || expr.StripRelabel(value) != value) {
		return &expr.Coalesce{Arguments: []expr.Expr{value}}
	}
	return value
}

func (s *scope) preservesKeyForms() bool {
	return s.matchesKeys && s.hasMergeableKey && s.block == s.query
}
