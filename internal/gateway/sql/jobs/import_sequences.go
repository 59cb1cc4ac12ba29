package jobs

import (
	"context"
	"regexp"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/sequence"
)

// nextValuePattern matches a call of nextval with any parentheses and casts, and captures the literal of its argument.
var nextValuePattern = regexp.MustCompile(`^(?:\(|CAST\()*(?:pg_catalog\.)?nextval\(('(?:[^']|'')*')::regclass(?:\)|::[\w.]+| AS [\w.]+)*$`)

// advanceSequences returns, by ID, the definitions with which the sequences of table continue after the values of parts.
func advanceSequences(ctx context.Context, changes *ddl.Transaction, table *catalog.Table, parts []*bulkpb.Part) (map[uint32]*catalog.Sequence, error) {
	definitions := map[uint32]*catalog.Sequence{}
	for id, positions := range groupColumnsBySequence(changes.GetCatalog(), table) {
		current := changes.GetCatalog().GetObject(id).Sequence
		last, found := findLastImportedValue(current, positions, parts)
		if !found {
			continue
		}
		next, err := changes.AdvanceSequence(ctx, current, last)
		if err != nil {
			return nil, err
		}
		if *next != *current {
			definitions[id] = next
		}
	}
	return definitions, nil
}

// findLastImportedValue returns the value of the columns at positions that is farthest in the direction of definition.
func findLastImportedValue(definition *catalog.Sequence, positions []int, parts []*bulkpb.Part) (last int64, found bool) {
	for _, part := range parts {
		limits := part.ColumnMaximums
		if definition.Increment < 0 {
			limits = part.ColumnMinimums
		}
		for _, position := range positions {
			if value, hasValue := limits[uint32(position)]; hasValue && (!found || sequence.IsAfter(definition, value, last)) {
				last, found = value, true
			}
		}
	}
	return last, found
}

// groupColumnsBySequence maps a sequence ID to the positions of the columns that hold or own the sequence, or default to its nextval.
func groupColumnsBySequence(schema *catalog.Catalog, table *catalog.Table) map[uint32][]int {
	positions := map[uint32][]int{}
	for _, owned := range append(schema.ListOwnedSequences(table), table.ListSequenceObjects()...) {
		_, position := schema.FindOwningColumn(owned)
		positions[owned.ID] = []int{position}
	}
	for position, column := range table.Columns {
		for _, dependency := range column.DefaultDependencies {
			if match := nextValuePattern.FindStringSubmatch(column.ExpandDefault()); match != nil && match[1] == types.QuoteText(dependency.Name) {
				positions[dependency.ID] = append(positions[dependency.ID], position)
			}
		}
	}
	return positions
}
