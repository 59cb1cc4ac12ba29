package planner

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// findArbiters returns the unique indexes that the conflict target of clause stands for.
func findArbiters(table *logical.Table, clause *pg.OnConflictClause) ([]*catalog.Index, error) {
	arbiters := slices.DeleteFunc(slices.Clone(table.Indexes), func(index *catalog.Index) bool {
		return index != table.GetPrimaryIndex() && (!index.Unique || index.State != catalog.IndexPublic)
	})
	infer := clause.Infer
	switch {
	case infer == nil && clause.Action == pg.OnConflictAction_ONCONFLICT_UPDATE:
		return nil, newError(clause.Location, pgerrcode.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name")
	case infer == nil:
		return arbiters, nil
	case infer.Conname != "":
		index := table.FindIndex(infer.Conname)
		if index == nil || !index.IsConstraint {
			return nil, newError(noLocation, pgerrcode.UndefinedObject, `constraint "%s" for table "%s" does not exist`, infer.Conname, table.Name)
		}
		return []*catalog.Index{index}, nil
	}
	target, err := bindConflictTarget(table, infer, expr.CurrentVariant)
	if sqlerror.HasCode(err, pgerrcode.UndefinedParameter) {
		return nil, newUnsupportedError(infer.Location, "a parameter in a conflict target")
	} else if err != nil {
		return nil, err
	}
	arbiters = slices.DeleteFunc(arbiters, func(index *catalog.Index) bool { return !target.matches(index) && !isDefinedBy(table, index, infer) })
	if len(arbiters) == 0 {
		return nil, newError(noLocation, pgerrcode.InvalidColumnReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification")
	}
	// An index that has the rows of all the others finds every conflict.
	for _, widest := range arbiters {
		if !slices.ContainsFunc(arbiters, func(other *catalog.Index) bool {
			return other.HasEqualNulls && !widest.HasEqualNulls || !target.isImplied(widest, target.table.ListIndexConditions(other))
		}) {
			return []*catalog.Index{widest}, nil
		}
	}
	if clause.Action == pg.OnConflictAction_ONCONFLICT_UPDATE {
		return nil, newUnsupportedError(infer.Location, "ON CONFLICT DO UPDATE with a target that matches several partial indexes")
	}
	return arbiters, nil
}

// isDefinedBy reports whether index matches infer once that is bound as the definition of index was: with its variant,
// and with the name of the zone localtime.
func isDefinedBy(table *logical.Table, index *catalog.Index, infer *pg.InferClause) bool {
	if index.IsPlain() {
		return false
	}
	variant, node := expr.CurrentVariant, &pg.Node{Node: &pg.Node_InferClause{InferClause: infer}}
	if index.IsLegacy() {
		variant = expr.LegacyVariant
	}
	if !index.MayUseHostZone() {
		node, _ = replaceHostZone(node) // A zone without a name matches no index.
	}
	target, err := bindConflictTarget(table, node.GetInferClause(), variant)
	return err == nil && target.matches(index)
}

// conflictTarget has the expressions of ON CONFLICT (keys) WHERE conditions. Slot i is the table's column i.
type conflictTarget struct {
	table            *logical.Table
	keys, conditions []expr.Expr
}

func bindConflictTarget(table *logical.Table, infer *pg.InferClause, variant expr.Variant) (*conflictTarget, error) {
	aliased := *table.Table
	aliased.Name = table.Alias
	target := &conflictTarget{table: &logical.Table{Table: table.Table}}
	for _, node := range infer.IndexElems {
		element := node.GetIndexElem()
		if len(element.Collation) > 0 || len(element.Opclass) > 0 {
			return nil, newUnsupportedError(infer.Location, "a collation or operator class in a conflict target")
		}
		if element.Ordering != pg.SortByDir_SORTBY_DEFAULT || element.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_DEFAULT {
			return nil, newError(infer.Location, pgerrcode.InvalidColumnReference, "ASC/DESC and NULLS FIRST/LAST are not allowed in ON CONFLICT clause")
		}
		column := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(element.Name)}, infer.Location)
		key, err := bindIndexExpression(cmp.Or(element.Expr, column), &aliased, false, variant)
		if err != nil {
			return nil, err
		}
		target.keys = append(target.keys, key)
	}
	if infer.WhereClause == nil {
		return target, nil
	}
	predicate, err := bindIndexExpression(infer.WhereClause, &aliased, true, variant)
	target.conditions = expr.SplitConjunction(predicate)
	return target, err
}

func (t *conflictTarget) matches(index *catalog.Index) bool {
	hasExtraKey := func(keys, others []expr.Expr) bool {
		return slices.ContainsFunc(keys, func(key expr.Expr) bool {
			return !slices.ContainsFunc(others, func(other expr.Expr) bool { return logical.ConstantProver.AreSame(key, other) })
		})
	}
	keys := t.table.ListIndexKeys(index)
	return !hasExtraKey(keys, t.keys) && !hasExtraKey(t.keys, keys) && t.isImplied(index, t.conditions)
}

// isImplied reports whether index has all the rows that satisfy conditions.
func (t *conflictTarget) isImplied(index *catalog.Index, conditions []expr.Expr) bool {
	return logical.ConstantProver.ImpliesAll(conditions, t.table.ListIndexConditions(index))
}

// addConflictLookup left-joins the row of existing that has the key of proposed in index, and
// returns the condition that there is one.
func (b *binder) addConflictLookup(s *scope, existing *logical.Table, index *catalog.Index, proposed tableRow) (expr.Expr, error) {
	applyToProposed := func(root expr.Expr) expr.Expr {
		return expr.Rewrite(root, func(node expr.Expr) expr.Expr {
			if column, isColumn := node.(*expr.Column); isColumn {
				return proposed[column.Slot-existing.FirstSlot]
			}
			return nil
		})
	}
	predicate := existing.ListIndexConditions(index)
	isIndexed, err := expr.NewAnd(predicate...)
	if err != nil {
		return nil, err
	}
	lookup := &logical.Query{Relations: []*logical.Relation{{Table: existing}}, Conditions: predicate}
	for _, key := range existing.ListIndexKeys(index) {
		value := applyToProposed(key)
		if len(predicate) > 0 {
			// A proposed row without an entry matches nothing, and its keys must not be evaluated.
			value, err = expr.NewCase(nil, []expr.Expr{applyToProposed(isIndexed)}, []expr.Expr{value}, nil)
			if err != nil {
				return nil, err
			}
		}
		condition, err := newKeyEquality(existing, index, key, value)
		if err != nil {
			return nil, err
		}
		lookup.Conditions = append(lookup.Conditions, condition)
	}
	if index.HasEqualNulls && len(predicate) > 0 {
		lookup.Conditions = append(lookup.Conditions, applyToProposed(isIndexed))
	}
	s.query.Relations = append(s.query.Relations, &logical.Relation{Join: plan.Left, Query: lookup})
	return expr.NewNullTest(existing.ListPrimaryKey()[0], true)
}

// newKeyEquality returns the condition under which index takes value for a duplicate of key, one of its keys in table.
func newKeyEquality(table *logical.Table, index *catalog.Index, key, value expr.Expr) (expr.Expr, error) {
	column, isColumn := key.(*expr.Column)
	if !index.HasEqualNulls || isColumn && table.Columns[column.Slot-table.FirstSlot].NotNull {
		return expr.NewComparison(expr.Equal, key, value)
	}
	return expr.NewDistinctTest(key, value, true)
}
