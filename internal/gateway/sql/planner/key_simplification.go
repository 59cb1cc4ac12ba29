package planner

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// Binding folds constants, merges NOT into its operand and removes COLLATE. PostgreSQL recognizes group keys before it does.
// This file keeps those simplifications from hiding a key, and from making an expression equal to another key of grouping sets.

// shareColumn reports whether two of keys differ, and read columns with the same name.
func shareColumn(keys []*pg.Node) bool {
	firstReaders := map[string]*pg.Node{}
	return slices.ContainsFunc(keys, func(key *pg.Node) bool {
		return containsNode(func(part *pg.Node) bool {
			if part.GetColumnRef() == nil {
				return false
			}
			name := getLastString(part.GetColumnRef().Fields)
			if firstReaders[name] == nil {
				firstReaders[name] = key
			}
			return firstReaders[name] != key && !areEqualWithoutQualifiers(firstReaders[name], key)
		}, key)
	})
}

// listSimplifiableForms returns the parts of keys whose simplification can make two of them equal.
func listSimplifiableForms(keys []*pg.Node) (forms []*pg.Node) {
	if !shareColumn(keys) {
		return nil
	}
	for _, key := range keys {
		syntaxtree.Walk(key, func(part *pg.Node) bool {
			isOperation := part.GetAExpr() != nil || part.GetFuncCall() != nil || part.GetCoalesceExpr() != nil || part.GetMinMaxExpr() != nil
			if part.GetCollateClause() != nil || part.GetBoolExpr().GetBoolop() == pg.BoolExprType_NOT_EXPR || isOperation && !readsColumn(part) {
				forms = append(forms, part)
			}
			return true
		})
	}
	return forms
}

// findKeyNode returns the index of node in nodes, which are keys or parts of them, or -1. It is -1 in a clause that matches no keys.
func (s *scope) findKeyNode(nodes []*pg.Node, node *pg.Node) int {
	if !s.matchesKeys || s.block != s.query {
		return -1
	}
	return slices.IndexFunc(nodes, func(other *pg.Node) bool { return areEqualWithoutQualifiers(other, node) })
}

// keepsNegatedOperand reports whether negation, a NOT, must not be merged into its operand.
func (s *scope) keepsNegatedOperand(negation *pg.BoolExpr) bool {
	return s.findKeyNode(s.groupKeys, negation.Args[0]) >= 0 || s.findKeyNode(s.simplifiableForms, &pg.Node{Node: &pg.Node_BoolExpr{BoolExpr: negation}}) >= 0
}

// markSimplifiedForm wraps value, to which node is bound, in an identity function that is specific to the form that it has lost.
func (s *scope) markSimplifiedForm(node *pg.Node, value expr.Expr) (expr.Expr, error) {
	if _, isConstant := value.(*expr.Constant); !isConstant && node.GetCollateClause() == nil || value.Type() == types.Unknown {
		return value, nil
	}
	index := s.findKeyNode(s.simplifiableForms, node)
	if index < 0 {
		return value, nil
	}
	name := fmt.Sprintf("key_form_%d", index+1)
	return expr.NewStableCall(name, value.Type(), []types.Type{value.Type().Base()}, []expr.Expr{value}, func(values []types.Datum) (types.Datum, error) {
		return values[0], nil
	})
}
