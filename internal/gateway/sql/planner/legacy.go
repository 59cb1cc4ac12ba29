package planner

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// setLegacy makes b bind as cluster version 2 does, or as PostgreSQL does.
func (b *binder) setLegacy(isLegacy bool) *binder {
	b.hasLegacySyntax, b.legacyRules = isLegacy, expr.NoLegacyRules
	if isLegacy {
		b.legacyRules = expr.AllLegacyRules
	}
	return b
}

// recordIndexedRules adds the rule of call, which may be nil, to b.indexedRules if a legacy index applies it to one of
// the columns of call.
func (b *binder) recordIndexedRules(call expr.Expr) {
	if negation, isNegation := call.(*expr.Not); isNegation {
		call = negation.Operands()[0]
	}
	rule, _ := expr.GetRule(call)
	rule &= b.tableRules
	expr.Walk(call, func(node expr.Expr) bool {
		// A nested call with the same rule has been recorded.
		if nestedRule, _ := expr.GetRule(node); rule&^(b.legacyRules|b.indexedRules) == 0 || node != call && nestedRule == rule {
			return false
		}
		if column, isColumn := node.(*expr.Column); isColumn {
			if source, hasSource := b.origins[column.Slot]; hasSource {
				b.indexedRules |= rule & source.table.FindLegacyRules(source.position)
			} else { // A subquery may have derived the value from an indexed column.
				b.indexedRules |= rule
			}
		}
		return true
	})
}

// bindWithRules binds a statement, and does so again if it turns out to need legacy rules.
func bindWithRules(schema *catalog.Catalog, node *pg.Node, options Options) (b *binder, statement *Statement, query *logical.Query, err error) {
	bind := func(rules expr.LegacyRules, hasLegacySyntax bool) (err error) {
		b, statement = newBinder(schema, options), &Statement{}
		b.legacyRules, b.hasLegacySyntax = b.legacyRules|rules, b.hasLegacySyntax || hasLegacySyntax
		query, err = b.bindStatement(node, statement)
		return err
	}
	err = bind(expr.NoLegacyRules, false)
	// A statement that binds only with the legacy syntax, such as the query of a legacy view, keeps working.
	if b.usesRevisedSyntax && isBindingError(err) && bind(expr.NoLegacyRules, true) == nil {
		err = nil
	}
	if err == nil && b.indexedRules != expr.NoLegacyRules {
		// All calls of a function follow the index, so that lower(email) = lower($1) uses it and finds the same rows as before.
		err = bind(b.indexedRules, b.hasLegacySyntax)
	}
	return b, statement, query, err
}

func isBindingError(err error) bool {
	return err != nil && pgerrcode.IsSyntaxErrororAccessRuleViolation(sqlerror.Convert(err).Code)
}

// defineWithRules calls define for a new definition with the syntax tree root, and returns its mark. One that binds only
// with the legacy syntax, as it may in a dump of an earlier release, becomes a legacy definition.
func defineWithRules(root *pg.Node, isLegacy bool, define func(isLegacy bool) error) (isRevised bool, err error) {
	if isLegacy || !catalog.DependsOnRules(root) {
		return false, define(true)
	}
	err = define(false)
	if isBindingError(err) && define(true) == nil {
		return false, nil
	}
	return err == nil, err
}

// bindForLiterals calls bind for a stored expression, the types of whose literals do not depend on its mark.
func (b *binder) bindForLiterals(root *pg.Node, bind func() error) error {
	_, err := defineWithRules(root, false, func(isLegacy bool) error {
		b.setLegacy(isLegacy)
		return bind()
	})
	return err
}
