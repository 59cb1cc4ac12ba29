package session

import (
	"encoding/binary"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/ddl"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
)

// obsoleteDumpQuery is the first query of `ordex dump` of release 0.1, which sends no version, and knows only tables and indexes.
const obsoleteDumpQuery = "SELECT name, definition FROM ordex_tables ORDER BY name"

// checkDumpClient refuses the statement with the text if it starts a dump that would omit objects.
func (c *components) checkDumpClient(text string) error {
	if text != obsoleteDumpQuery || !c.settings.Current.IsReadOnly {
		return nil
	}
	return sqlerror.New(pgerrcode.FeatureNotSupported, "this version of ordex dump would omit objects of the database: use the binary of the cluster")
}

func (c *components) isInDumpMode() bool {
	value, _ := c.settings.Current.Get(catalog.DumpModeSetting) // The setting is built in.
	return value == "on"
}

// checkDumpedRowSize refuses a row whose encoding could exceed mutation.MaxDumpedRowBytes.
func checkDumpedRowSize(row []types.Datum) error {
	const maxFieldOverheadBytes = 2 * binary.MaxVarintLen64
	if byteCount := countValueBytes(row) + maxFieldOverheadBytes*len(row); byteCount > mutation.MaxDumpedRowBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded,
			"a row has about %d bytes with its added columns, but a restore accepts at most %d; use ordex backup", byteCount, mutation.MaxDumpedRowBytes)
	}
	return nil
}

// listMutableChecks returns the valid CHECK constraints that a stored row may fail in another session or at another time.
// The first of each table comes with the table's definition without them.
func (p *portal) listMutableChecks([]types.Datum) (rows [][]string, err error) {
	schema, err := p.transaction.GetCatalog(p.getContext())
	if err != nil {
		return nil, err
	}
	for _, table := range schema.ListTables() {
		names := listSeparateCheckNames(table)
		if len(names) == 0 {
			continue
		}
		definition, checks := schema.MarkSharedNames(table).SeparateChecks(names)
		for _, check := range checks {
			rows = append(rows, []string{schema.FormatVisibleName(table, table.Name), definition, catalog.QuoteName(check.Name), table.FormatExpression(check.Expression)})
			definition = ""
		}
	}
	return rows, nil
}

// listUnportableIndexes returns the qualified name of each index that PostgreSQL refuses, and the reason.
func (p *portal) listUnportableIndexes([]types.Datum) (rows [][]string, err error) {
	schema, err := p.transaction.GetCatalog(p.getContext())
	if err != nil {
		return nil, err
	}
	for _, table := range schema.ListTables() {
		for _, index := range table.Indexes {
			if index.State == catalog.IndexPublic && planner.IsIndexRefusedByPostgres(table, index) {
				rows = append(rows, []string{catalog.FormatQualifiedName(table.Schema, index.Name), "it casts an array to or from text, or text to an interval"})
			}
		}
	}
	return rows, nil
}

// listSeparateCheckNames includes the constraints that release 0.2 left unbindable, and those that rows of 0.1 may fail,
// so that the table loads without them.
func listSeparateCheckNames(table *catalog.Table) (names []string) {
	for _, check := range table.Checks {
		reduced := *table
		reduced.Checks = []catalog.Check{check}
		if compiled, err := mutation.Compile(&reduced); err != nil || check.MayRefuseStoredRows() || len(compiled.ListMutableChecks()) > 0 {
			names = append(names, check.Name)
		}
	}
	return names
}

// schemaHost is the functionHost of a schema statement. It implements ddl.TableLoader.
type schemaHost struct {
	functionHost
	load *ddl.TableLoad
}

func (h schemaHost) GetTableLoad() *ddl.TableLoad { return h.load }
