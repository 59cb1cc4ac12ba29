package planner

import (
	"maps"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// fullJoinColumns relates the columns of a level's full joins to each other, for GROUP BY. Their unions hide these relations.
type fullJoinColumns struct {
	// mergedValues has, for the slot of each USING column, the COALESCE of its sides, or their cast if it is that of a nested join.
	mergedValues map[int]expr.Expr
	// primaryKeys has, for the slot of each column of a table, the columns of its primary key.
	primaryKeys map[int][]*expr.Column
}

// expandMergedColumns replaces each USING column of a full join in root by the COALESCE of its sides.
func (f *fullJoinColumns) expandMergedColumns(root expr.Expr) expr.Expr {
	if len(f.mergedValues) == 0 {
		return root
	}
	return expr.Rewrite(root, func(node expr.Expr) expr.Expr {
		if column, isColumn := node.(*expr.Column); isColumn {
			return f.mergedValues[column.Slot]
		}
		return nil
	})
}

// findPrimaryKey returns the primary key of the table in l's FROM clause that has slot, or nil.
func (b *binder) findPrimaryKey(l *level, slot int) []*expr.Column {
	if table := b.origins[slot].table; table != nil && slices.ContainsFunc(l.allSources, func(item *source) bool { return item.table == table }) {
		return table.ListPrimaryKey()
	}
	return l.primaryKeys[slot]
}

// unitedColumns maps the slots of one half of a full join to the columns of its union.
type unitedColumns map[int]*expr.Column

// translate returns root over the columns of the union, or nil if an alias has hidden one of its inputs.
func (u unitedColumns) translate(root expr.Expr) expr.Expr {
	for slot := range logical.GetInputSlots(root).All() {
		if u[slot] == nil {
			return nil
		}
	}
	return expr.Rewrite(root, func(node expr.Expr) expr.Expr {
		if column, isColumn := node.(*expr.Column); isColumn {
			return u[column.Slot]
		}
		return nil
	})
}

// recordFullJoinColumns adds the columns of united to l. They are the copies of sources, which branch has bound.
func (b *binder) recordFullJoinColumns(l, branch *level, sources, united []*source) error {
	if l.mergedValues == nil {
		l.fullJoinColumns = fullJoinColumns{mergedValues: map[int]expr.Expr{}, primaryKeys: map[int][]*expr.Column{}}
	}
	// values has the value in branch of each slot of the union.
	values, joinIndex := map[int]expr.Expr{}, slices.IndexFunc(sources, func(item *source) bool { return !item.needsQualifier })
	for i, item := range united {
		for j, column := range item.columns {
			values[column.value.(*expr.Column).Slot] = sources[i].columns[j].value
		}
	}
	for i, sides := range sources[joinIndex].usingSides {
		value, err := expr.NewFunction("coalesce", sides)
		if err != nil {
			return err
		}
		values[united[joinIndex].columns[i].value.(*expr.Column).Slot] = value
	}
	u := unitedColumns{}
	for _, slot := range slices.Sorted(maps.Keys(values)) {
		if column, isColumn := values[slot].(*expr.Column); isColumn {
			u[column.Slot] = expr.NewColumn(slot, b.slots.Names[slot], column.Type())
		}
	}
	maps.DeleteFunc(branch.mergedValues, func(_ int, value expr.Expr) bool { return u.translate(value) == nil })
	for slot, value := range values {
		expanded := branch.expandMergedColumns(value)
		if column, isColumn := expanded.(*expr.Column); isColumn {
			for _, keyColumn := range b.findPrimaryKey(branch, column.Slot) {
				l.primaryKeys[slot] = append(l.primaryKeys[slot], u[keyColumn.Slot])
			}
			if slices.Contains(l.primaryKeys[slot], nil) {
				delete(l.primaryKeys, slot)
			}
		} else if translated := u.translate(expanded); translated != nil {
			l.mergedValues[slot] = translated
		}
	}
	return nil
}
