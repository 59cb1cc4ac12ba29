package catalog

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/expr"
)

// Definition is the bound form of a default, a CHECK, an index expression or the query of a view: SQL in which each name
// that can change is a reference. It is immutable, and only the rename of an index replaces it. printer.go writes it with the current names.
type Definition struct {
	Parts []Part `json:"parts"`
	// Variant is that of all its functions.
	Variant expr.Variant `json:"variant,omitempty"`
	// IsUnbound marks the plain SQL of a descriptor of cluster version 3 or earlier, which the planner has yet to migrate.
	IsUnbound bool `json:"-"`
}

// PartKind says what a Part stands for. Descriptors store its value.
type PartKind string

const (
	// PartText is Text itself: SQL or, in an array, NULL.
	PartText PartKind = ""
	// PartColumn is the column at Position of the definition's table, and PartTable the name of that table.
	PartColumn PartKind = "column"
	PartTable  PartKind = "table"
	// PartType is the name of the enum with the ID.
	PartType PartKind = "type"
	// PartRelation is a FROM item that reads the relation with the ID. The rest of the query knows its columns by
	// ColumnAliases and Dependency.ColumnNames.
	PartRelation PartKind = "relation"

	// The other kinds are string literals.

	// PartLabel is the member with the Key of the enum with the ID.
	PartLabel PartKind = "label"
	// PartSequence is the argument of a function such as nextval: the sequence with the ID.
	PartSequence PartKind = "sequence"
	// PartRelationName is a regclass: the relation with the ID or, if Key is set, its index of that name.
	PartRelationName PartKind = "regclass"
	// PartTypeName is a regtype: the enum with the ID, followed by Key, which is "[]" for its array type.
	PartTypeName PartKind = "regtype"
	// PartSchemaName and PartRoleName are the schema and the role with the ID.
	PartSchemaName PartKind = "regnamespace"
	PartRoleName   PartKind = "regrole"
	// PartArray is an array of the literals in Elements.
	PartArray PartKind = "array"
)

// IsName reports whether k is the name of a type, such as regclass, whose literals BindName takes.
func (k PartKind) IsName() bool {
	return k == PartRelationName || k == PartTypeName || kindsOutsideSchemas[k] != ""
}

var kindsOutsideSchemas = map[PartKind]Kind{PartSchemaName: KindSchema, PartRoleName: KindRole}

// Part is a piece of a Definition.
type Part struct {
	Kind PartKind `json:"kind"`
	// Text is, in a reference, the name at the time of the definition. It stands in while the catalog has no entry with the ID.
	Text     string `json:"text,omitempty"`
	ID       uint32 `json:"id,omitempty"`
	Position int    `json:"position,omitempty"`
	Key      string `json:"key,omitempty"`
	Elements []Part `json:"elements,omitempty"`

	// Alias qualifies the columns of a relation. HasAlias reports that the query declares it.
	Alias         string   `json:"alias,omitempty"`
	HasAlias      bool     `json:"has_alias,omitempty"`
	ColumnAliases []string `json:"column_aliases,omitempty"`
	// IsPositional reports that the query depends on the number of the relation's columns, and IsReadWhole that it
	// uses the relation's row as one value.
	IsPositional bool `json:"positional,omitempty"`
	IsReadWhole  bool `json:"read_whole,omitempty"`
}

// NewPlainDefinition returns the definition of SQL without references.
func NewPlainDefinition(text string) Definition { return Definition{Parts: []Part{{Text: text}}} }

// IsZero reports whether d is absent, as the default of a column may be.
func (d Definition) IsZero() bool { return len(d.Parts) == 0 }

// IsLegacy reports whether d keeps the results of release 0.2.
func (d Definition) IsLegacy() bool { return d.Variant == expr.LegacyVariant }

// HasReference reports whether d has a part of the kind with the ID.
func (d Definition) HasReference(kind PartKind, id uint32) bool {
	return slices.ContainsFunc(d.Parts, func(part Part) bool {
		return part.Kind == kind && part.ID == id || Definition{Parts: part.Elements}.HasReference(kind, id)
	})
}

// WithRenamedIndex returns d after an index of table has been renamed, and whether d names it. An index has no lasting
// ID, since TRUNCATE and imports replace it.
func (d Definition) WithRenamedIndex(table *Table, oldName, newName string) (_ Definition, isNamed bool) {
	d.Parts = editParts(d.Parts, func(part *Part) {
		if part.Kind == PartRelationName && part.ID == table.ID && part.Key == oldName {
			part.Key, part.Text, isNamed = newName, FormatQualifiedName(table.Schema, newName), true
		}
	})
	return d, isNamed
}

// ListNamedIndexes returns the regclass literals of d, outside arrays, that name an index.
func (d Definition) ListNamedIndexes() []Part {
	return slices.DeleteFunc(slices.Clone(d.Parts), func(part Part) bool { return part.Kind != PartRelationName || part.Key == "" })
}

// HasNamedIndex reports whether c has the index that part names.
func (c *Catalog) HasNamedIndex(part Part) bool {
	table, isTable := c.GetEntry(part.ID).(*Table)
	return isTable && table.FindIndex(part.Key) != nil
}

// editParts returns a copy of parts, to each of which and to whose elements edit has been applied.
func editParts(parts []Part, edit func(*Part)) []Part {
	parts = slices.Clone(parts)
	for i := range parts {
		edit(&parts[i])
		parts[i].Elements = editParts(parts[i].Elements, edit)
	}
	return parts
}

// ListColumns returns the positions of the columns in an expression of a table, in order of first use.
func (d Definition) ListColumns() (positions []int) {
	for _, part := range d.Parts {
		if part.Kind == PartColumn && !slices.Contains(positions, part.Position) {
			positions = append(positions, part.Position)
		}
	}
	return positions
}

// VisitDefinitions passes each definition of entry. Only those of a decoded entry that nothing shares may be replaced.
func VisitDefinitions(entry Entry, visit func(definition *Definition)) {
	if object, isObject := entry.(*Object); isObject {
		if object.View != nil {
			visit(&object.View.Query)
		}
		return
	}
	table := entry.(*Table)
	if table.Materialized != nil {
		visit(&table.Materialized.Query)
	}
	for i := range table.Columns {
		if !table.Columns[i].Default.IsZero() {
			visit(&table.Columns[i].Default)
		}
	}
	for i := range table.Checks {
		visit(&table.Checks[i].Expression)
	}
	for _, index := range table.Indexes {
		for _, expression := range index.ListExpressions() {
			visit(&expression.Definition)
		}
	}
}

// ReplaceDefinitionIDs renumbers the references in the definitions of a decoded entry. One without a new ID goes by its name.
func ReplaceDefinitionIDs(entry Entry, newIDs map[uint32]uint32) {
	VisitDefinitions(entry, func(definition *Definition) {
		definition.Parts = editParts(definition.Parts, func(part *Part) { part.ID = newIDs[part.ID] })
	})
}

// BindName returns the part for the text of a literal of the kind. Its ID is 0 if the text names no entry under the search path of c.
func (c *Catalog) BindName(kind PartKind, text string) Part {
	part, elementText := Part{Kind: kind, Text: text}, strings.TrimSuffix(text, "[]")
	schema, name, _ := SplitQualifiedName(elementText) // An invalid name matches nothing.
	if kind == PartTypeName {
		if enum := c.ResolveObject(KindType, schema, name); enum != nil && (schema != "" || !isBuiltInTypeName(name)) {
			part.ID, part.Key = enum.ID, text[len(elementText):]
		}
	} else if kind != PartRelationName {
		part.ID = cmp.Or(c.FindObject(kindsOutsideSchemas[kind], name), &Object{}).ID
	} else if table, index := c.FindIndex(c.ResolveName(KindTable, schema, name)); index != nil {
		part.ID, part.Key = table.ID, index.Name
	} else if entry, _ := c.ResolveRelationText(text); entry != nil {
		part.ID = entry.GetID()
	}
	part.Text = printer{catalog: c, isForBinder: true}.formatName(part)
	return part
}

// definitionFields and partFields lack the JSON methods.
type (
	definitionFields Definition
	partFields       Part
)

// MarshalJSON writes SQL without references as a string, as cluster version 3 wrote all definitions.
func (d Definition) MarshalJSON() ([]byte, error) {
	if len(d.Parts) == 1 && d.Parts[0].Kind == PartText && !d.IsLegacy() {
		return json.Marshal(d.Parts[0])
	}
	return json.Marshal(definitionFields(d))
}

// UnmarshalJSON implements json.Unmarshaler.
func (d *Definition) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		d.Parts = make([]Part, 1)
		return json.Unmarshal(data, &d.Parts[0])
	}
	return json.Unmarshal(data, (*definitionFields)(d))
}

// MarshalJSON writes a PartText as a string.
func (p Part) MarshalJSON() ([]byte, error) {
	if p.Kind == PartText {
		return json.Marshal(p.Text)
	}
	return json.Marshal(partFields(p))
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Part) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		return json.Unmarshal(data, &p.Text)
	}
	return json.Unmarshal(data, (*partFields)(p))
}
