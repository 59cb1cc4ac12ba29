package exec

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

var nestedKindNames = map[plan.NestedKind]string{
	plan.Inner: "Lateral Join", plan.Left: "Left Join", plan.Semi: "Semi Join", plan.Anti: "Anti Join",
	plan.First: "First Row Subquery", plan.Single: "Scalar Subquery",
}

func (e *explainer) describeStep(step plan.Step) (title string, details []string) {
	switch step := step.(type) {
	case *plan.Lookup:
		return describeLookup(step)
	case *plan.Filter:
		return "Filter: " + step.Predicate.String(), nil
	case *plan.Project:
		return "Project: " + joinDescriptions(step.Expressions, expr.Expr.String), nil
	case *plan.Values:
		return fmt.Sprintf("Values: %d rows", len(step.Rows)), nil
	case *plan.Generate:
		return "Function Scan: " + step.Generator.String(), nil
	case *plan.SharedScan:
		return "Shared Scan on " + step.Source.Name, nil
	case *plan.Limit:
		if step.Locker != nil {
			details = []string{"Lock Rows: " + step.Locker.String()}
		}
		return describeLimit(step), details
	case *plan.Nested:
		if step.Memoize {
			details = []string{"Memoized"}
		}
		return nestedKindNames[step.Kind], details
	case *plan.Iterate:
		if step.IsRecursion {
			return "Recursive Union", nil
		}
		return "Skip Scan", nil
	case *plan.Alternatives:
		if step.Condition != nil {
			return "Alternatives", []string{"Plan 1 If: " + step.Condition.String()}
		}
		if step.IsFallback {
			return "Alternatives", []string{"Plan 2 If: plan 1 exceeds the memory budget"}
		}
		return "Alternatives", nil
	case *plan.MergeUnion:
		return "Merged Union: " + joinDescriptions(step.Keys, e.describeSortKey), nil
	case *plan.HashJoin:
		if step.FilterKeyCount > 0 {
			return "Index Intersection: " + e.describeColumns(step.ProbeKeys), nil
		}
		if step.IsSorted {
			return fmt.Sprintf("Merge Join: %s = %s", e.describeColumns(step.ProbeKeys), e.describeColumns(step.BuildKeys)), nil
		}
		if step.IsRepeated {
			details = []string{"Built For: each execution of the subquery"}
		}
		if len(step.BuildKeys) == 0 {
			return "Materialize", details
		}
		return fmt.Sprintf("Hash Join: (%s) = (%s)", e.describeColumns(step.ProbeKeys), e.describeColumns(step.BuildKeys)), details
	case *plan.Distinct:
		return "Distinct: " + e.describeColumns(step.Keys), e.describePresorted(step.Keys[:step.PresortedCount])
	case *plan.Sort:
		title = "Sort: " + joinDescriptions(step.Keys, e.describeSortKey)
		if step.PresortedCount > 0 {
			title = "Incremental " + title
		}
		return title, e.describePresorted(getSortColumns(step.Keys[:step.PresortedCount]))
	case *plan.Aggregate:
		if len(step.Keys) > 0 {
			details = append([]string{"Group Key: " + e.describeColumns(step.Keys)}, e.describePresorted(step.Keys[:step.PresortedCount])...)
		}
		if plan.ArePartitions(step.Calls) {
			return "Window Partitions: " + step.Calls[0].Function.Argument.String(), details
		}
		calls := joinDescriptions(step.Calls, func(call plan.AggregateCall) string { return call.Function.String() })
		return strings.TrimSuffix("Aggregate: "+calls, ": "), details
	}
	return fmt.Sprintf("%T", step), nil
}

func describeLookup(step *plan.Lookup) (title string, details []string) {
	switch {
	case step.MustExist:
		title = "Fetch"
	case step.Terms != nil:
		title = "Inverted Index Scan"
	case step.Merge:
		title = "Merged Index Scan"
	case len(getReadSlots(step)) > 0:
		title = "Lookup Join"
	default:
		title = "Index Scan"
	}
	if step.Reverse {
		title += " Backward"
	}
	if condition := step.Spans.String(); condition != "" && !step.MustExist {
		details = append(details, "Index Cond: "+condition)
	}
	if step.BucketCount > 0 {
		details = append(details, fmt.Sprintf("Hash Buckets: %d", step.BucketCount))
	}
	if step.Pushdown != nil && step.Pushdown.HasFilter() {
		details = append(details, "Store Filter: "+step.Pushdown.String())
	}
	if step.Pushdown != nil && step.Pushdown.HasAggregation() {
		details = append(details, "Store Aggregation")
	}
	return fmt.Sprintf("%s using %s on %s", title, step.IndexName, step.TableName), details
}

func describeLimit(step *plan.Limit) string {
	title := "Limit:"
	if step.Count != nil {
		title += " " + step.Count.String()
	} else if step.Offset == nil {
		title += " ALL"
	}
	if step.Offset != nil {
		title += " offset " + step.Offset.String()
	}
	return title
}

func (e *explainer) describePresorted(columns []plan.Column) []string {
	if len(columns) == 0 {
		return nil
	}
	return []string{"Presorted Key: " + e.describeColumns(columns)}
}

func (e *explainer) describeColumns(columns []plan.Column) string {
	return joinDescriptions(columns, e.describeColumn)
}

func (e *explainer) describeColumn(column plan.Column) string {
	if names := e.plan.SlotNames; column.Slot < len(names) && names[column.Slot] != "" {
		return names[column.Slot]
	}
	return fmt.Sprintf("column%d", column.Slot)
}

func (e *explainer) describeSortKey(key plan.SortKey) string {
	return expr.OrderKey{Value: expr.NewColumn(key.Slot, e.describeColumn(key.Column), key.Type), Descending: key.Descending, NullsFirst: key.NullsFirst}.String()
}

func joinDescriptions[Element any](elements []Element, describe func(Element) string) string {
	descriptions := make([]string, len(elements))
	for i, element := range elements {
		descriptions[i] = describe(element)
	}
	return strings.Join(descriptions, ", ")
}

func formatBytes(byteCount int) string {
	return strings.ReplaceAll(humanize.IBytes(uint64(byteCount)), " ", "")
}
