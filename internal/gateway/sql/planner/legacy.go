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

// bindWithRules binds a statement with one variant of the functions throughout, so that lower(email) = lower($1) uses
// its index and finds the rows that the index does.
func bindWithRules(schema *catalog.Catalog, node *pg.Node, options Options) (b *binder, statement *Statement, query *logical.Query, err error) {
	bind := func(usesLegacyFunctions, hasLegacySyntax bool) (err error) {
		b, statement = newBinder(schema, options), &Statement{}
		b.hasLegacySyntax = b.hasLegacySyntax || hasLegacySyntax
		if usesLegacyFunctions {
			b.legacyRules = expr.AllLegacyRules
		}
		query, err = b.bindStatement(node, statement)
		return err
	}
	usesLegacyFunctions := schema.UsesLegacyFunctions()
	err = bind(usesLegacyFunctions, options.HasLegacySyntax)
	// A statement that binds only with the legacy syntax, such as the query of a legacy view, keeps working.
	if b.usesRevisedSyntax && isBindingError(err) && bind(usesLegacyFunctions, true) == nil {
		err = nil
	}
	// Only a catalog with both legacy and revised definitions gets here.
	if err == nil && b.hasLegacyTable && b.legacyRules == expr.NoLegacyRules {
		err = bind(true, b.hasLegacySyntax)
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
