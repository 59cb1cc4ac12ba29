package migrate

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// stagingTables has, by the name of a table with a deferrable key, a table without constraints for the rows that a divided
// transaction has changed. The keys of the target are immediate, so those rows return only at its end.
type stagingTables map[string]*table

// redirectChanges makes changes apply to a staging table if it exists or isDivided, and moves the rows that they delete into it.
func (s stagingTables) redirectChanges(ctx context.Context, target *pgx.Conn, changes *tableChanges, isDivided bool) error {
	t := changes.table
	if _, exists := s[t.Name]; !exists && (!isDivided || !t.HasDeferrableKey) {
		return nil
	} else if !exists {
		staging := *t
		staging.Name = fmt.Sprintf("ordex_migration.staging_%d", len(s))
		if err := createStagingTable(ctx, target, &staging); err != nil {
			return err
		}
		s[t.Name] = &staging
	}
	if changes.table = s[t.Name]; len(changes.deletions) == 0 {
		return nil
	}
	selection, err := t.selectRows(ctx, target, changes.deletions)
	if err != nil {
		return err
	}
	err = executeStatement(ctx, target, fmt.Sprintf("INSERT INTO %s SELECT %s FROM %s AS t%s", changes.Name, formatColumnNames(t.Columns, "t."), t.Name, selection.formatClauses(",")), selection.arguments...)
	if err != nil {
		return err
	}
	return executeStatement(ctx, target, "DELETE FROM "+t.Name+" AS t"+selection.formatClauses(" USING"), selection.arguments...)
}

func createStagingTable(ctx context.Context, target *pgx.Conn, t *table) error {
	var definitions []string
	for _, c := range t.Columns {
		definitions = append(definitions, quoteName(c.Name)+" "+c.Type)
	}
	p := &prober{target: target}
	p.execute(ctx, "CREATE TABLE "+t.Name+" ("+strings.Join(definitions, ", ")+")")
	// A publication of all tables would refuse its updates and deletions otherwise.
	p.execute(ctx, "ALTER TABLE "+t.Name+" REPLICA IDENTITY FULL")
	indexedNames := formatColumnNames(t.Columns[:len(t.Key)], "")
	if t.Key == nil {
		indexedNames = quoteName(t.IndexedColumn)
	}
	_ = p.tryStatement(ctx, "CREATE INDEX ON "+t.Name+" ("+indexedNames+")", true) // Without it, each batch scans the table.
	return p.err
}

// extendTruncation returns original, and the same for the staging tables.
func (s stagingTables) extendTruncation(original truncation) []truncation {
	truncations := []truncation{original}
	for name, staging := range s {
		if slices.Contains(original.tableNames, name) {
			truncations = append(truncations, truncation{[]string{staging.Name}, original.condition})
		}
	}
	return truncations
}

func (s stagingTables) returnRows(ctx context.Context, target *pgx.Conn) error {
	for name, staging := range s {
		err := executeStatement(ctx, target, fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE TABLE %s; DROP TABLE %[3]s",
			name, formatColumnNames(staging.Columns, ""), staging.Name))
		if err != nil {
			return fmt.Errorf("apply changes to table %s: %w", name, err)
		}
	}
	return nil
}
