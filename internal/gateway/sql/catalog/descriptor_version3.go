package catalog

import (
	"strings"

	"ordex.invalid/ordex.git/internal/data/expr"
)

// Up to cluster version 3, a descriptor holds each definition as plain SQL, beside a mark that is set unless the definition
// has expr.LegacyVariant. An entry with Properties.HasTextFormat is read and written in that form.

// visitMarkedDefinitions passes each definition of entry with its mark, and the function that gives its plain SQL. entry is a clone.
func visitMarkedDefinitions(entry Entry, visit func(definition *Definition, hasCurrentVariant *bool, expand func() string)) {
	if object, isObject := entry.(*Object); isObject {
		if object.View != nil {
			visit(&object.View.Query, &object.View.HasCurrentVariant, func() string { return (*Catalog)(nil).ExpandViewQuery(object) })
		}
		return
	}
	table := entry.(*Table)
	visitExpression := func(definition *Definition, hasCurrentVariant *bool) {
		visit(definition, hasCurrentVariant, func() string { return table.ExpandExpression(*definition) })
	}
	for i := range table.Columns {
		if column := &table.Columns[i]; !column.Default.IsZero() {
			visit(&column.Default, &column.DefaultHasCurrentVariant, column.ExpandDefault)
		}
	}
	for i := range table.Checks {
		visitExpression(&table.Checks[i].Expression, &table.Checks[i].HasCurrentVariant)
	}
	for _, index := range table.Indexes {
		_ = index.EditExpressions(func(expression *IndexExpression, _ bool) error {
			visitExpression(&expression.Definition, &expression.HasCurrentVariant)
			return nil
		})
	}
}

// convertFromTextFormat completes an entry that was decoded from the text format.
func convertFromTextFormat(entry Entry) {
	entry.GetProperties().HasTextFormat = true
	visitMarkedDefinitions(entry, func(definition *Definition, hasCurrentVariant *bool, _ func() string) {
		if !*hasCurrentVariant {
			definition.Variant = expr.LegacyVariant
		}
		definition.IsUnbound, *hasCurrentVariant = true, false
	})
}

// convertToTextFormat returns a clone of entry whose JSON has the text format.
func convertToTextFormat[T Entry](entry T) T {
	clone := CloneEntry(entry)
	visitMarkedDefinitions(clone, func(definition *Definition, hasCurrentVariant *bool, expand func() string) {
		*hasCurrentVariant = !definition.IsLegacy()
		*definition = NewPlainDefinition(expand())
	})
	return clone.(T)
}

// HasRenamedLiteral reports whether a literal of view has another text in c than in previous, and the text format could not follow it.
func (c *Catalog) HasRenamedLiteral(view *Object, previous *Catalog) bool {
	before, after := printer{catalog: previous, dependencies: view.Dependencies, isForBinder: true}, printer{catalog: c, dependencies: view.Dependencies, isForBinder: true}
	parts := view.View.Query.Parts
	for i, part := range parts {
		// The migration finds the relation of a cast to regclass among the dependencies.
		isFollowed := part.Key == "" && before.findDependency(part.ID) != nil && i+1 < len(parts) && strings.HasPrefix(parts[i+1].Text, "::regclass")
		if !isFollowed && before.formatPart(part) != after.formatPart(part) {
			return true
		}
	}
	return false
}
