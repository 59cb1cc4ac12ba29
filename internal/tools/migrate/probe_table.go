package migrate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

// columnVariant is a way to define a column in the target. An empty definition omits the column.
type columnVariant struct {
	column
	definition string
	// isCopied is false for a column that is omitted, or that the target generates.
	isCopied bool
}

// listVariants returns the exact definition of c, and then ever rougher approximations.
func (p *prober) listVariants(c sourceColumn) (variants []columnVariant) {
	addVariant := func(typeName, clause string, isCopied bool) {
		definition := quoteName(c.Name) + " " + typeName + clause
		if c.IsNotNull {
			definition += " NOT NULL"
		}
		variants = append(variants, columnVariant{column{c.Name, typeName}, definition, isCopied})
	}
	collation := ""
	if c.Collation != "" {
		collation = " COLLATE " + c.Collation
	}
	if c.Generation != "" {
		addVariant(c.Type, fmt.Sprintf("%s GENERATED ALWAYS AS (%s) STORED", collation, c.Generation), false)
	}
	if c.isPublished(p.publishesGenerated) {
		addVariant(c.Type, collation, true)
		addVariant(cmp.Or(c.BaseType, c.Type), "", true)
		addVariant("text", "", true)
	}
	return append(slices.Compact(variants), columnVariant{})
}

func formatCreateTable(name string, columns []columnVariant, primaryKey string) string {
	var elements []string
	for _, c := range columns {
		elements = append(elements, c.definition)
	}
	elements = slices.DeleteFunc(append(elements, primaryKey), func(element string) bool { return element == "" })
	return fmt.Sprintf("CREATE TABLE %s (%s)", name, strings.Join(elements, ", "))
}

func (p *prober) tryDefinition(ctx context.Context, columns []columnVariant, primaryKey string) (refusal error) {
	return p.tryStatement(ctx, formatCreateTable("ordex_migration.probe", columns, primaryKey), false)
}

func (p *prober) chooseVariant(ctx context.Context, t *table, c sourceColumn) (chosen columnVariant) {
	var refusal error
	for _, chosen = range p.listVariants(c) {
		err := p.tryDefinition(ctx, []columnVariant{chosen}, "")
		if err == nil {
			break
		}
		refusal = cmp.Or(refusal, err)
	}
	if refusal == nil {
		return chosen
	}
	remedy, outcome := "Change its type or collation in the source.", "is omitted."
	if c.Generation != "" {
		remedy = "Let the application or a view compute it."
	}
	if chosen.isCopied {
		outcome = "becomes the plain column " + chosen.definition + ", with the source's values."
	}
	p.addFinding(SeverityUnsupported, t.describeColumn(c.Name), getMessage(refusal), remedy+" Otherwise it "+outcome)
	return chosen
}

// createTable is createObject for a table. It also sets the table's Columns.
func (p *prober) createTable(ctx context.Context, o *object) (refusal error) {
	t, primaryKey := o.Table, o.Table.PrimaryKey
	columns := make([]columnVariant, len(t.SourceColumns))
	for index, c := range t.SourceColumns {
		columns[index] = p.listVariants(c)[0]
	}
	if refusal = p.tryStatement(ctx, formatCreateTable(t.Name, columns, primaryKey), true); refusal != nil {
		for index, c := range t.SourceColumns {
			columns[index] = p.chooseVariant(ctx, t, c)
		}
		if keyRefusal := p.tryDefinition(ctx, columns, primaryKey); keyRefusal != nil && primaryKey != "" {
			key := &object{Kind: "primary key of", Name: t.Name}
			primaryKey = strings.TrimSuffix(strings.TrimSuffix(primaryKey, " INITIALLY DEFERRED"), " DEFERRABLE")
			if p.tryDefinition(ctx, columns, primaryKey) != nil {
				primaryKey = ""
			}
			key.AcceptedStatement = primaryKey
			p.reportRefusal(SeverityUnsupported, key, keyRefusal)
		}
		refusal = p.tryStatement(ctx, formatCreateTable(t.Name, columns, primaryKey), true)
	}
	t.setColumns(columns)
	if o.IsExisting = isDuplicate(refusal) && p.hasObject(ctx, o); o.IsExisting {
		p.checkExistingTable(ctx, t)
	} else if refusal != nil {
		return refusal
	} else {
		o.AcceptedStatement = formatCreateTable(t.Name, columns, primaryKey)
	}
	p.checkReplication(t)
	return refusal
}

func (t *table) setColumns(variants []columnVariant) {
	var keyColumns, otherColumns []column
	for _, variant := range variants {
		if variant.isCopied && slices.Contains(t.Key, variant.Name) {
			keyColumns = append(keyColumns, variant.column)
		} else if variant.isCopied {
			otherColumns = append(otherColumns, variant.column)
		}
	}
	if len(keyColumns) != len(t.Key) {
		t.Key = nil
	}
	t.Columns = slices.Concat(keyColumns, otherColumns)
}

// checkExistingTable accepts a table that the user has created, for example with hash buckets.
func (p *prober) checkExistingTable(ctx context.Context, t *table) {
	if p.err != nil {
		return
	}
	var definitions, problems []string
	for _, c := range t.Columns {
		definitions = append(definitions, c.Name+" "+c.Type)
	}
	problems, p.err = queryValues[string](ctx, p.target, `SELECT 'has rows' WHERE EXISTS (SELECT FROM `+t.Name+`)
		UNION ALL SELECT 'is part of foreign key ' || conname::text FROM pg_constraint WHERE contype = 'f' AND $1::text::regclass IN (conrelid, confrelid)
		UNION ALL SELECT 'lacks column ' || definition FROM unnest($2::text[]) definition
			WHERE definition NOT IN (SELECT attname::text || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = $1::text::regclass)`,
		t.Name, definitions)
	for _, problem := range problems {
		p.addFinding(SeverityError, "table "+t.Name, "it exists in Ordex, and "+problem,
			"Drop it in Ordex, or leave it empty, with the columns of the source and no foreign key.")
	}
}

// checkReplication reports how the rows of t are followed. If they cannot be, it clears t.Columns.
func (p *prober) checkReplication(t *table) {
	description := "table " + t.Name
	if slices.ContainsFunc(t.Members, func(m member) bool { return m.IsUnlogged }) {
		p.addFinding(SeverityUnsupported, description, "it or a partition is unlogged or foreign, so PostgreSQL cannot publish its changes",
			"Run ALTER TABLE ... SET LOGGED. Otherwise it is created without rows.")
		t.Columns = nil
		return
	}
	if len(t.Columns) == 0 {
		p.addFinding(SeverityUnsupported, description, "it has no column", "Add one. Otherwise it is created without rows.")
		return
	}
	if !t.Members[0].IsLeaf {
		p.addFinding(SeverityNote, description, "it is partitioned, and becomes one table", "Let the application name no partition, and create none during the migration.")
	}
	for _, c := range t.SourceColumns {
		if c.DimensionCount > 1 {
			p.addFinding(SeverityUnsupported, t.describeColumn(c.Name), "it is declared with several dimensions",
				"Change its type to jsonb. Otherwise the first value with several dimensions stops the migration.")
		}
	}
	needsFullIdentity := slices.ContainsFunc(t.Members, func(m member) bool { return m.NeedsFullIdentity })
	if needsFullIdentity {
		p.addFinding(SeverityNote, description, "it has no primary key as its replica identity, so it gets REPLICA IDENTITY FULL until the cutover",
			"If it is large and its rows are updated or deleted, add a primary key or an index.")
	}
	hasFullIdentity := slices.ContainsFunc(t.Members, func(m member) bool { return m.Identity == "FULL" })
	if p.publishesGenerated && (needsFullIdentity || hasFullIdentity) && slices.ContainsFunc(t.SourceColumns, func(c sourceColumn) bool { return c.IsVirtual }) {
		p.addFinding(SeverityError, description, "PostgreSQL refuses updates of a published table with REPLICA IDENTITY FULL and a virtual generated column",
			"Make a primary key its replica identity, or drop the column.")
	}
}
