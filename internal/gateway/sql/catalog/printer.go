package catalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// printer writes the SQL of a Definition. The Format functions write it for users and dumps, and the Expand functions
// for the binder.
type printer struct {
	// catalog, table and view may be nil.
	catalog *Catalog
	table   *Table
	view    *View
	// columns has the only enums that are known without a catalog.
	columns      []Column
	dependencies []Dependency
	// isForBinder qualifies all names, and writes those that the binder finds in dependencies as these have them.
	isForBinder bool
	// isCreated is nil except in a dump, where it has the views that precede this one.
	isCreated map[uint32]bool
}

// FormatExpression returns the SQL of a CHECK or an index expression of t.
func (t *Table) FormatExpression(definition Definition) string {
	return printer{table: t, columns: t.Columns}.format(definition)
}

// ExpandExpression is FormatExpression for the binder.
func (t *Table) ExpandExpression(definition Definition) string {
	return printer{table: t, columns: t.Columns, isForBinder: true}.format(definition)
}

// FormatDefault returns the DEFAULT expression of column, or "". c may be nil if that depends on no other entry.
func (c *Catalog) FormatDefault(column *Column) string {
	definition := column.Default
	if column.SequenceObject.IsSerial {
		definition = newNextValueCall(c.GetObject(column.GetSequenceID()))
	}
	return printer{catalog: c, columns: column.listDefaultColumns()}.format(definition)
}

// ExpandDefault is FormatDefault for the binder.
func (c *Column) ExpandDefault() string {
	return printer{columns: c.listDefaultColumns(), dependencies: c.DefaultDependencies, isForBinder: true}.format(c.Default)
}

// listDefaultColumns returns printer.columns for the default of c.
func (c *Column) listDefaultColumns() (columns []Column) {
	for _, dataType := range c.ListDefaultTypes() {
		columns = append(columns, Column{Type: dataType, TypeID: GetTypeID(dataType)})
	}
	return columns
}

// FormatViewQuery returns SQL that means in c what the query of view does.
func (c *Catalog) FormatViewQuery(view *Object) string {
	return printer{catalog: c, view: view.View, dependencies: view.Dependencies}.format(view.View.Query)
}

// ExpandViewQuery is FormatViewQuery for the binder. With a nil c, labels and names are as they were defined.
func (c *Catalog) ExpandViewQuery(view *Object) string {
	return printer{catalog: c, dependencies: view.Dependencies, isForBinder: true}.format(view.View.Query)
}

func (p printer) format(definition Definition) string {
	var text strings.Builder
	for i, part := range definition.Parts {
		text.WriteString(p.formatPart(part))
		if p.isCreated == nil {
			continue
		}
		// After a cast to text, PostgreSQL looks a name up at each use.
		if kind, suffix := p.findLateLookup(part); kind != "" {
			text.WriteString("::text" + suffix)
			if i+1 == len(definition.Parts) || !strings.HasPrefix(definition.Parts[i+1].Text, "::") {
				text.WriteString("::" + string(kind) + suffix)
			}
		}
	}
	return text.String()
}

// findLateLookup returns the kind of a name in part that PostgreSQL cannot bind when it loads the view, or "". suffix is "[]" for an array.
func (p printer) findLateLookup(part Part) (kind PartKind, suffix string) {
	isMissing := func(name Part) bool {
		if !name.Kind.IsName() {
			return false
		}
		name = p.lookUpName(name)
		if entry := p.findEntry(name); entry != nil {
			isIndexDropped := name.Kind == PartRelationName && name.Key != "" && !p.catalog.HasNamedIndex(name)
			return isIndexDropped || GetView(entry) != nil && !p.isCreated[entry.GetID()]
		}
		return !isBuiltInName(name)
	}
	if index := slices.IndexFunc(part.Elements, isMissing); index >= 0 {
		return part.Elements[index].Kind, "[]"
	} else if part.Kind == PartRoleName || isMissing(part) { // PostgreSQL refuses every regrole constant in a view.
		return part.Kind, ""
	}
	return "", ""
}

// isBuiltInName reports whether a name without an entry is an OID or stands for a system object.
func isBuiltInName(part Part) bool {
	schema, name, _ := SplitQualifiedName(part.Text)
	if part.Kind == PartTypeName {
		// The grammar knows the aliases, such as int.
		cast, _ := parser.ParseExpression("NULL::" + part.Text)
		for _, element := range cast.GetTypeCast().GetTypeName().GetNames() {
			name = element.GetString_().GetSval()
		}
	}
	return strings.Trim(part.Text, "0123456789") == "" || part.Kind == PartTypeName && isBuiltInTypeName(name) ||
		isSystemRelationName(name) || IsSystemSchema(cmp.Or(schema, name))
}

// findEntry returns nil if part refers to no entry that exists.
func (p printer) findEntry(part Part) Entry {
	if p.catalog == nil || p.catalog.GetEntry(part.ID) == nil || p.catalog.GetEntry(part.ID).GetKey() == "" {
		return nil
	}
	return p.catalog.GetEntry(part.ID)
}

// lookUpName binds a name without an entry as each use of the view does: in the view's own search path.
func (p printer) lookUpName(part Part) Part {
	if p.view != nil && p.findEntry(part) == nil {
		return p.catalog.WithViewSearchPath(p.view).BindName(part.Kind, part.Text)
	}
	return part
}

func (p printer) formatPart(part Part) string {
	switch part.Kind {
	case PartText:
		return part.Text
	case PartColumn:
		return QuoteName(p.table.Columns[part.Position].Name)
	case PartTable:
		return QuoteName(p.table.Name)
	case PartType:
		return p.formatName(part)
	case PartRelation:
		return p.formatRelation(part)
	}
	return types.QuoteText(p.formatLiteral(part))
}

// formatLiteral returns the value of a string literal.
func (p printer) formatLiteral(part Part) string {
	switch part.Kind {
	case PartLabel:
		for _, member := range cmp.Or(p.findEnum(part.ID), &types.Enum{}).Members {
			if member.Key == part.Key {
				return member.Label
			}
		}
		return part.Text
	case PartArray:
		elements := make([]types.Datum, len(part.Elements))
		for i, element := range part.Elements {
			if element.Kind != PartText {
				elements[i] = types.NewText(p.formatLiteral(element))
			}
		}
		return types.FormatText(types.Text.Array(), types.NewArray(elements))
	}
	return p.formatName(p.lookUpName(part))
}

func (p printer) findEnum(id uint32) *types.Enum {
	if position := slices.IndexFunc(p.columns, func(column Column) bool { return id != 0 && column.TypeID == id }); position >= 0 {
		return p.columns[position].Type.GetEnum()
	} else if p.catalog != nil && p.catalog.GetObject(id) != nil {
		return &types.Enum{Members: p.catalog.GetObject(id).EnumMembers}
	}
	return nil
}

// formatName returns the SQL that names the entry of part.
func (p printer) formatName(part Part) string {
	isLookedUp := p.catalog != nil && part.Kind.IsName()
	if dependency := p.findDependency(part.ID); dependency != nil && dependency.Enum == nil && p.isForBinder && !isLookedUp && part.Key == "" {
		return dependency.Name
	}
	entry := p.findEntry(part)
	if entry == nil {
		switch enum := p.findEnum(part.ID); {
		case enum == nil:
			return part.Text
		case p.isForBinder || needsSchema(enum) || p.hasEnumWithSameName(enum):
			return FormatQualifiedName(enum.Schema, enum.Name)
		default:
			return QuoteName(enum.Name)
		}
	}
	if !entry.GetKind().IsInSchema() {
		return FormatName(entry)
	}
	name, suffix := entry.GetName(), part.Key
	if part.Kind == PartRelationName {
		name, suffix = cmp.Or(part.Key, name), ""
	}
	if p.isForBinder || p.view != nil && (part.Kind == PartType || part.Kind == PartRelation) {
		return FormatQualifiedName(entry.GetProperties().Schema, name) + suffix
	}
	return p.catalog.FormatVisibleName(entry, name) + suffix
}

// hasEnumWithSameName reports whether a column has an enum of another schema with the name of enum.
func (p printer) hasEnumWithSameName(enum *types.Enum) bool {
	return slices.ContainsFunc(p.columns, func(column Column) bool {
		other := column.Type.GetEnum()
		return other != nil && other.Name == enum.Name && other.Schema != enum.Schema
	})
}

func (p printer) findDependency(id uint32) *Dependency {
	if index := slices.IndexFunc(p.dependencies, func(dependency Dependency) bool { return dependency.ID == id }); index >= 0 {
		return &p.dependencies[index]
	}
	return nil
}

// formatRelation returns a FROM item that offers the columns which the view knows, under the names that it knows.
func (p printer) formatRelation(part Part) string {
	text, aliases, needsAlias := p.formatName(part), part.ColumnAliases, part.HasAlias
	if !p.isForBinder {
		entry := p.catalog.GetEntry(part.ID)
		columns := mapColumns(entry, p.findDependency(part.ID).ColumnNames, part.ColumnAliases)
		if part.IsPositional && hasOtherColumns(columns) {
			return formatProjection(columns, text) + " " + QuoteName(part.Alias)
		}
		if needsAlias = needsAlias || part.Alias != entry.GetName(); entry.GetKind() != KindSequence {
			aliases = p.listColumnAliases(columns)
		}
	}
	if len(aliases) > 0 {
		return text + " " + QuoteName(part.Alias) + "(" + formatNames(aliases) + ")"
	} else if needsAlias {
		return text + " " + QuoteName(part.Alias)
	}
	return text
}

// formatNames returns the quoted names, with commas between them.
func formatNames(names []string) string {
	quotedNames := make([]string, len(names))
	for i, name := range names {
		quotedNames[i] = QuoteName(name)
	}
	return strings.Join(quotedNames, ", ")
}

// columnMapping has the name by which a view knows a column, and its current one. The first is empty for a column that
// was added since, and the second for one that was dropped.
type columnMapping struct{ known, current string }

func mapColumns(entry Entry, recordedNames, aliases []string) (columns []columnMapping) {
	for position, name := range ListColumnNames(entry) {
		column := columnMapping{current: name}
		if position < len(recordedNames) {
			column.known = recordedNames[position]
		}
		if column.known != "" && len(aliases) > 0 {
			column.known, aliases = aliases[0], aliases[1:]
		}
		if column != (columnMapping{}) {
			columns = append(columns, column)
		}
	}
	return columns
}

func hasOtherColumns(columns []columnMapping) bool {
	return slices.ContainsFunc(columns, func(column columnMapping) bool { return column.known == "" || column.current == "" })
}

// checkViewQuery fails if the result of FormatViewQuery would read the row of a projection in place of that of a relation.
func (c *Catalog) checkViewQuery(view *Object) error {
	p := printer{dependencies: view.Dependencies}
	for _, part := range view.View.Query.Parts {
		if part.IsPositional && part.IsReadWhole && hasOtherColumns(mapColumns(c.GetEntry(part.ID), p.findDependency(part.ID).ColumnNames, nil)) {
			return sqlerror.Newf(pgerrcode.FeatureNotSupported, "the definition of view %s cannot be written, since it reads both the whole row of %s "+
				"and its columns by position, and those columns have changed", FormatName(view), part.Alias).WithHint("Replace the view.")
		}
	}
	return nil
}

// formatProjection returns a subquery with exactly the known columns of a relation. A dropped one is NULL.
func formatProjection(columns []columnMapping, relationName string) string {
	var targets []string
	for _, column := range columns {
		if column.current == "" {
			targets = append(targets, "NULL AS "+QuoteName(column.known))
		} else if column.known != "" {
			targets = append(targets, QuoteName(column.current)+" AS "+QuoteName(column.known))
		}
	}
	return "(SELECT " + strings.Join(targets, ", ") + " FROM " + relationName + ")"
}

// listColumnAliases gives columns their known names, and hides each added one that could capture a name of the query.
func (p printer) listColumnAliases(columns []columnMapping) (aliases []string) {
	neededCount, number := 0, 0
	for _, column := range columns {
		if column.current == "" {
			continue
		}
		name := cmp.Or(column.known, column.current)
		for column.known == "" && (p.mayUseName(name) || slices.Contains(aliases, name)) {
			number++
			name = "alias_" + strconv.Itoa(number)
		}
		if aliases = append(aliases, name); name != column.current {
			neededCount = len(aliases)
		}
	}
	return aliases[:neededCount]
}

// mayUseName reports whether the query of the view may have a column reference with the name.
func (p printer) mayUseName(name string) bool {
	escapedName := strings.ReplaceAll(name, `"`, `""`)
	return slices.ContainsFunc(p.view.Query.Parts, func(part Part) bool { return part.Kind == PartText && strings.Contains(part.Text, escapedName) })
}
