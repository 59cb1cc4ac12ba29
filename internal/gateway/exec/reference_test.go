package exec

import (
	"bytes"
	"errors"
	"slices"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

var (
	errTooManyRows = errors.New("the reference result is too large")
	errSecondRow   = errors.New("a scalar subquery has a second row")
)

type referenceRow = []types.Datum

// reference evaluates plans by their definition: one step at a time, on whole lists of rows.
type reference struct {
	storage  *fakeStorage
	context  expr.Context
	rowCount int
	err      error
}

func (r *reference) evaluate(e expr.Expr, row referenceRow) types.Datum {
	value, err := e.Eval(&r.context, row)
	r.err = errors.Join(r.err, err)
	return value
}

func (r *reference) runSteps(steps []plan.Step, outer referenceRow) []referenceRow {
	rows := []referenceRow{slices.Clone(outer)}
	for _, step := range steps {
		if r.err != nil {
			return nil
		}
		rows = r.runStep(step, outer, rows)
	}
	return rows
}

func (r *reference) runStep(step plan.Step, outer referenceRow, rows []referenceRow) (result []referenceRow) {
	switch step := step.(type) {
	case *plan.Limit:
		rows = rows[min(len(rows), int(r.evaluate(step.Offset, outer).Int())):]
		return rows[:min(len(rows), int(r.evaluate(step.Count, outer).Int()))]
	case *plan.Sort:
		slices.SortStableFunc(rows, func(left, right referenceRow) int { return compareRows(step.Keys, left, right) })
		return rows
	case *plan.Distinct:
		for _, group := range groupRows(step.Keys, rows) {
			result = append(result, group[0])
		}
		return result
	case *plan.Aggregate:
		return r.aggregate(step, outer, rows)
	}
	for _, row := range rows {
		produced := r.expandRow(step, row)
		r.rowCount += len(produced)
		if r.rowCount > 20000 {
			r.err = errTooManyRows
			return nil
		}
		result = append(result, produced...)
	}
	return result
}

func (r *reference) expandRow(step plan.Step, row referenceRow) (result []referenceRow) {
	switch step := step.(type) {
	case *plan.Filter:
		if value := r.evaluate(step.Predicate, row); !value.IsNull() && value.Bool() {
			return []referenceRow{row}
		}
	case *plan.Project:
		return r.expandRow(&plan.Values{Rows: [][]expr.Expr{step.Expressions}, Slots: step.Slots}, row)
	case *plan.Values:
		for _, expressions := range step.Rows {
			produced := slices.Clone(row)
			for i, e := range expressions {
				produced[step.Slots[i]] = r.evaluate(e, produced)
			}
			result = append(result, produced)
		}
	case *plan.Lookup:
		return r.lookUp(step, row)
	case *plan.HashJoin:
		return slices.DeleteFunc(r.runSteps(step.Build, row), func(joined referenceRow) bool {
			probe := joined[step.ProbeKeys[0].Slot]
			return probe.IsNull() || !probe.IsIdentical(joined[step.BuildKeys[0].Slot])
		})
	case *plan.Alternatives:
		for _, branch := range step.Branches {
			result = r.runSteps(branch, row)
		}
	case *plan.Nested:
		return r.joinNested(step.Kind, row, r.runSteps(step.Steps, row))
	}
	return result
}

func (r *reference) joinNested(kind plan.NestedKind, row referenceRow, produced []referenceRow) []referenceRow {
	switch {
	case len(produced) == 0 && kind != plan.Inner && kind != plan.Semi:
		return []referenceRow{row}
	case len(produced) == 0 || kind == plan.Anti:
		return nil
	case kind == plan.Semi || kind == plan.First:
		return produced[:1]
	case kind == plan.Single && len(produced) > 1:
		r.err = errSecondRow
	}
	return produced
}

func (r *reference) lookUp(step *plan.Lookup, row referenceRow) (result []referenceRow) {
	var spans plan.Spans
	r.err = errors.Join(r.err, step.Spans.AppendSpans(&r.context, row, &spans))
	type match struct {
		entry
		prefixLength int32
	}
	var matches []match
	for _, span := range spans.List {
		for _, e := range r.storage.getEntries(spans.GetBounds(span)) {
			matches = append(matches, match{e, span.PrefixLength})
		}
	}
	if step.Merge {
		slices.SortStableFunc(matches, func(left, right match) int {
			return bytes.Compare(left.key[left.prefixLength:], right.key[right.prefixLength:])
		})
	}
	if step.Reverse {
		slices.Reverse(matches)
	}
	for _, m := range matches {
		produced := slices.Clone(row)
		r.err = errors.Join(r.err, step.Decoder.Decode(m.key, m.value, produced, new([]byte)))
		result = append(result, produced)
	}
	return result
}

func (r *reference) aggregate(step *plan.Aggregate, outer referenceRow, rows []referenceRow) (result []referenceRow) {
	groups := groupRows(step.Keys, rows)
	if len(step.Keys) == 0 {
		groups = [][]referenceRow{rows}
	}
	for _, group := range groups {
		produced := slices.Clone(append(group, outer)[0])
		for _, call := range step.Calls {
			column := call.Function.Argument.(*expr.Column)
			counted := slices.DeleteFunc(slices.Clone(group), func(row referenceRow) bool { return row[column.Slot].IsNull() })
			count := len(counted)
			if call.Distinct {
				count = len(groupRows([]plan.Column{{Slot: column.Slot}}, counted))
			}
			produced[call.Slot] = types.NewInt(int64(count))
		}
		result = append(result, produced)
	}
	return result
}

// groupRows partitions rows by keys, in order of first appearance.
func groupRows(keys []plan.Column, rows []referenceRow) (groups [][]referenceRow) {
	indexes := map[string]int{}
	for _, row := range rows {
		text := ""
		for _, key := range keys {
			text += formatRow(row[key.Slot:][:1])
		}
		if _, found := indexes[text]; !found {
			indexes[text], groups = len(groups), append(groups, nil)
		}
		groups[indexes[text]] = append(groups[indexes[text]], row)
	}
	return groups
}

// compareRows orders rows by their key encoding, which shares no code with the sorter.
func compareRows(keys []plan.SortKey, left, right referenceRow) int {
	for _, key := range keys {
		column := secondaryLayout.KeyColumns[0]
		column.Type, column.IsDescending, column.NullsFirst = key.Type, key.Descending, key.NullsFirst
		if comparison := bytes.Compare(column.Append(nil, left[key.Slot]), column.Append(nil, right[key.Slot])); comparison != 0 {
			return comparison
		}
	}
	return 0
}
