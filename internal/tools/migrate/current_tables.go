package migrate

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

type tableName struct{ schemaName, relationName string }

func (t *table) getTableName() tableName { return tableName{t.SchemaName, t.RelationName} }

// listTargetColumns returns the names of the columns of each table in the target.
func (s *session) listTargetColumns(ctx context.Context) (map[tableName][]string, error) {
	columnNames := map[tableName][]string{}
	var name tableName
	var columnName string
	rows, _ := s.target.Query(ctx, `SELECT nspname::text, relname::text, attname::text
		FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
		WHERE relkind = 'r' AND attnum > 0 AND NOT attisdropped AND nspname::text NOT IN ('pg_catalog', 'information_schema', 'ordex_migration')
		ORDER BY attnum`) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&name.schemaName, &name.relationName, &columnName}, func() error {
		columnNames[name] = append(columnNames[name], columnName)
		return nil
	})
	return columnNames, err
}

// listCurrentTables returns the tables to compare after the cutover, when both schemas may have changed: those that are in
// both databases, and the migrated ones that are in only one. The source computes its generated columns itself, so a
// failback need not compare them.
func (s *session) listCurrentTables(ctx context.Context, includesGenerated bool) (tables []*table, err error) {
	objects, err := s.listSourceObjects(ctx)
	if err != nil {
		return nil, err
	}
	targetColumns, err := s.listTargetColumns(ctx)
	if err != nil {
		return nil, err
	}
	originals := map[tableName]*object{}
	for _, o := range s.objects {
		if o.Table != nil && o.isInTarget() {
			originals[o.Table.getTableName()] = o
		}
	}
	for _, o := range objects {
		t := o.Table
		if t == nil {
			continue
		}
		original, columnNames := originals[t.getTableName()], targetColumns[t.getTableName()]
		delete(targetColumns, t.getTableName())
		if original != nil && len(original.Table.Columns) == 0 && columnNames != nil {
			// The source's rows of this table were never copied.
			if hasRows, err := queryValue[bool](ctx, s.target, "SELECT EXISTS (SELECT FROM "+t.Name+")"); err != nil {
				return nil, err
			} else if !hasRows {
				continue
			}
		}
		if columnNames != nil {
			t.matchColumns(columnNames, original, includesGenerated)
			if original != nil {
				if err := s.matchSpellings(ctx, t, original.Table.Columns); err != nil {
					return nil, err
				}
			}
			tables = append(tables, t)
		} else if original != nil && len(original.Table.Columns) > 0 {
			tables = append(tables, &table{Name: t.Name, schemaDifferences: []string{"the table is missing in Ordex"}})
		}
	}
	var omittedNames []string
	for name := range maps.Keys(targetColumns) {
		if original := originals[name]; original != nil {
			tables = append(tables, &table{Name: original.Name, schemaDifferences: []string{"the table is missing in the source"}})
		} else {
			omittedNames = append(omittedNames, pgx.Identifier{name.schemaName, name.relationName}.Sanitize())
		}
	}
	for _, name := range slices.Sorted(slices.Values(omittedNames)) {
		s.reportProgress("Table %s is only in Ordex, and no part of the migration", name)
	}
	return tables, nil
}

// matchColumns sets the Columns of a current table of the source to those that are also in targetNames. original is nil for a new table.
func (t *table) matchColumns(targetNames []string, original *object, includesGenerated bool) {
	var copiedNames, sourceNames []string
	if original != nil {
		copiedNames = listColumnNames(original.Table.Columns)
	}
	var variants []columnVariant
	for _, c := range t.SourceColumns {
		sourceNames = append(sourceNames, c.Name)
		isInTarget, wasCopied := slices.Contains(targetNames, c.Name), slices.Contains(copiedNames, c.Name)
		variants = append(variants, columnVariant{column: column{Name: c.Name}, isCopied: isInTarget && (c.Generation == "" || includesGenerated && wasCopied)})
		if wasCopied && !isInTarget {
			t.schemaDifferences = append(t.schemaDifferences, "column "+c.Name+" is missing in Ordex")
		}
	}
	for _, name := range targetNames {
		// A table that the user has created may have columns of its own.
		if !slices.Contains(sourceNames, name) && (original == nil || !original.IsExisting || slices.Contains(copiedNames, name)) {
			t.schemaDifferences = append(t.schemaDifferences, "column "+name+" is missing in the source")
		}
	}
	t.setColumns(variants)
}
