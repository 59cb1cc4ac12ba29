package planner

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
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

// bindWithRules binds a statement with one variant of each function throughout, so that lower(email) = lower($1) uses
// its index and finds the rows that the index does.
func bindWithRules(schema *catalog.Catalog, node *pg.Node, options Options) (b *binder, statement *Statement, query *logical.Query, err error) {
	bind := func(rules expr.LegacyRules, hasLegacySyntax bool) error {
		return bindWithSpellings(node, func(known spellings) (err error) {
			b, statement = newBinder(schema, options), &Statement{}
			b.spellings = known
			b.hasLegacySyntax = b.hasLegacySyntax || hasLegacySyntax
			b.legacyRules |= rules
			query, err = b.bindStatement(node, statement)
			return err
		})
	}
	rules := expr.NoLegacyRules
	if schema.UsesLegacyFunctions() {
		rules = expr.AllLegacyRules
	}
	err = bind(rules, options.HasLegacySyntax)
	// A statement that binds only with the legacy syntax, such as the query of a legacy view, keeps working.
	if b.usesRevisedSyntax && isBindingError(err) && bind(rules, true) == nil {
		err = nil
	}
	// Only a catalog with both legacy and revised definitions gets here.
	if err == nil && b.tableRules&^b.legacyRules != expr.NoLegacyRules {
		err = bind(b.tableRules, b.hasLegacySyntax)
	}
	statement.legacyRules = b.legacyRules
	return b, statement, query, err
}

// BindArgument binds an argument of EXECUTE or CALL, with the variants of functions that target, which may be nil, calls.
func BindArgument(node *pg.Node, name string, parameterType types.Type, target *Statement, isLegacy bool) (expr.Expr, error) {
	b := newBinder(nil, Options{IsLegacy: isLegacy})
	if target != nil {
		b.legacyRules |= target.legacyRules
	}
	return b.bindDefault(node, name, parameterType)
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
