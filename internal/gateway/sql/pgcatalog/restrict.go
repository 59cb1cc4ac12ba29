package pgcatalog

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// RestrictScans gives each Scan in steps the key that the filters after it compare a key column with. A hash
// join with a Scan that can have a key becomes such a scan for each input row. It returns the new steps.
func RestrictScans(steps []plan.Step) (result []plan.Step) {
	for i, step := range steps {
		switch step := step.(type) {
		case *plan.Nested:
			step.Steps = RestrictScans(step.Steps)
		case *plan.HashJoin:
			if lookup := convertToLookup(step, steps[i+1:]); lookup != nil {
				result = append(result, lookup...)
				continue
			}
			step.Build = RestrictScans(step.Build)
		}
		if restricted := restrictScan(step, steps[i+1:]); restricted != nil {
			step = restricted
		}
		result = append(result, step)
	}
	return result
}

// convertToLookup returns the steps that replace join, or nil.
func convertToLookup(join *plan.HashJoin, following []plan.Step) []plan.Step {
	steps := slices.Clone(join.Build)
	if len(steps) == 0 || join.IsRepeated || slices.ContainsFunc(steps[1:], func(step plan.Step) bool { return !isRowwise(step) }) {
		return nil
	}
	for i, key := range join.BuildKeys {
		probe := join.ProbeKeys[i]
		condition, err := expr.NewComparison(expr.Equal, expr.NewColumn(key.Slot, "key", key.Type), expr.NewColumn(probe.Slot, "outer key", probe.Type))
		if err != nil {
			return nil
		}
		steps = append(steps, &plan.Filter{Predicate: condition})
	}
	restricted := restrictScan(steps[0], slices.Concat(steps[1:], following))
	if restricted == nil {
		return nil
	}
	steps[0] = restricted
	return steps
}

func isRowwise(step plan.Step) bool {
	switch step.(type) {
	case *plan.Filter, *plan.Project:
		return true
	}
	return false
}

// restrictScan returns a copy of step with a key, or nil.
func restrictScan(step plan.Step, following []plan.Step) *plan.Generate {
	generate, isGenerate := step.(*plan.Generate)
	if !isGenerate {
		return nil
	}
	scan, isScan := generate.Generator.(*Scan)
	if !isScan {
		return nil
	}
	restricted := *scan
	if restricted.key = scan.findFilterValue(following, scan.findKey); restricted.key == nil {
		return nil
	}
	restricted.columnNumber = scan.findFilterValue(following, scan.findColumnNumber)
	return &plan.Generate{Generator: &restricted, Slots: generate.Slots}
}

// findFilterValue returns the first result of findValue for a condition in following that can be evaluated before s, or nil.
func (s *Scan) findFilterValue(following []plan.Step, findValue func(expr.Expr) expr.Expr) expr.Expr {
	for i := 0; i < len(following) && isRowwise(following[i]); i++ {
		filter, isFilter := following[i].(*plan.Filter)
		if !isFilter {
			continue
		}
		for _, condition := range expr.SplitConjunction(filter.Predicate) {
			if value := findValue(condition); value != nil && !readsOutputOf(value, s, following[:i]) {
				return value
			}
		}
	}
	return nil
}

// EstimateRowCount returns the rows that the scan produces before conditions filter them.
func (s *Scan) EstimateRowCount(conditions []expr.Expr) float64 {
	const rowsPerTable, minTableCount = 3, 10
	hasKey := func(condition expr.Expr) bool { return s.findKey(condition) != nil }
	switch {
	case s.Relation.listTableRows == nil:
		return rowsPerTable * minTableCount
	case slices.ContainsFunc(conditions, hasKey):
		return rowsPerTable
	}
	return float64(rowsPerTable * max(len(s.Objects.tables), minTableCount))
}

// findKey returns the value to which condition equates a key column, or nil.
func (s *Scan) findKey(condition expr.Expr) expr.Expr {
	isKey := func(column Column) bool { return column.isKey }
	return s.findEqualValue(condition, isKey, types.OID, types.RegClass.GetType(), types.Int4, types.Int8, types.Text, types.Varchar, types.Name)
}

// findColumnNumber returns the value to which condition equates the column number of an attribute, or nil.
func (s *Scan) findColumnNumber(condition expr.Expr) expr.Expr {
	isNumber := func(column Column) bool { return column.Name == "attnum" || column.Name == "adnum" }
	return s.findEqualValue(condition, isNumber, types.Int2, types.Int4, types.Int8)
}

func (s *Scan) findEqualValue(condition expr.Expr, matches func(Column) bool, valueTypes ...types.Type) expr.Expr {
	comparison, isComparison := condition.(*expr.Comparison)
	if !isComparison || comparison.Operator != expr.Equal {
		return nil
	}
	operands := comparison.Operands()
	for i, operand := range operands {
		column, isColumn := operand.(*expr.Column)
		if !isColumn || !slices.Contains(s.Slots, column.Slot) || !matches(s.Relation.Columns[slices.Index(s.Slots, column.Slot)]) {
			continue
		}
		if value := operands[1-i]; slices.Contains(valueTypes, value.Type().Base()) {
			return value
		}
	}
	return nil
}

// readsOutputOf reports whether key cannot be evaluated before scan and steps.
func readsOutputOf(key expr.Expr, scan *Scan, steps []plan.Step) bool {
	written := slices.Clone(scan.Slots)
	for _, step := range steps {
		if project, isProject := step.(*plan.Project); isProject {
			written = append(written, project.Slots...)
		}
	}
	return expr.IsVolatile(key) || expr.CanFail(key) || slices.ContainsFunc(listSlots(key), func(slot int) bool { return slices.Contains(written, slot) })
}
