package pushdown

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/data/types"
)

// GetFieldConditions returns conditions that every matching entry meets. A scan can test them on the
// columns of a page, without decoding its rows. They are valid until the next Load.
func (e *Evaluator) GetFieldConditions() []segment.FieldCondition {
	if e.current == nil {
		return nil
	}
	return e.current.fieldConditions
}

// buildFieldConditions returns the conjuncts of the filter that read only one field of the value.
func (e *Evaluator) buildFieldConditions(t *compiledTemplate) (conditions []segment.FieldCondition) {
	if t.filter == nil {
		return nil
	}
	// Text must be decoded, so it is tested only in the rows that the other conditions leave.
	var textConjuncts, conjuncts []expr.Expr
	for _, conjunct := range expr.SplitConjunction(t.filter) {
		if readsBytes(conjunct) {
			textConjuncts = append(textConjuncts, conjunct)
		} else {
			conjuncts = append(conjuncts, conjunct)
		}
	}
	for _, conjunct := range append(conjuncts, textConjuncts...) {
		slot, hasOneSlot := findOnlySlot(conjunct)
		field, isField := t.filterDecoder.FindField(slot)
		if !hasOneSlot || !isField {
			continue
		}
		conditions = append(conditions, segment.FieldCondition{Field: field, MayMatch: func(value types.Datum) bool {
			t.row[slot] = value
			result, err := conjunct.Eval(&e.context, t.row)
			// Match reports the error.
			return err != nil || result.Bool()
		}})
	}
	return conditions
}

func readsBytes(node expr.Expr) bool {
	_, isColumn := node.(*expr.Column)
	return isColumn && !node.Type().IsScalar() || slices.ContainsFunc(node.Operands(), readsBytes)
}

func findOnlySlot(condition expr.Expr) (slot int, found bool) {
	slots := map[int]bool{}
	expr.Walk(condition, func(node expr.Expr) bool {
		if column, isColumn := node.(*expr.Column); isColumn {
			slot = column.Slot
			slots[slot] = true
		}
		return true
	})
	return slot, len(slots) == 1
}
