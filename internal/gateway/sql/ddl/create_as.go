package ddl

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// TableLoad connects CREATE TABLE AS, CREATE MATERIALIZED VIEW and REFRESH, which leave an empty table, with the session, which writes its rows.
type TableLoad struct {
	// PlanQuery plans the query of a new table under the transaction's catalog, for each attempt, and returns its columns.
	PlanQuery func() ([]planner.ResultColumn, error)
	// TableID is set by the statement, unless IF NOT EXISTS skips it.
	TableID uint32
}

// TableLoader is the Session of the context of such a statement.
type TableLoader interface{ GetTableLoad() *TableLoad }

func (s *statement) createTableAs(node *pg.CreateTableAsStmt) (err error) {
	into, load := node.Into, s.evaluation.Session.(TableLoader).GetTableLoad()
	load.TableID = 0
	columns, err := load.PlanQuery()
	if err != nil {
		return err
	}
	s.plannedVersion = new(s.baseVersion)
	table, err := s.newTable(&pg.CreateStmt{Relation: into.Rel, Tablespacename: into.TableSpaceName, AccessMethod: into.AccessMethod, Oncommit: into.OnCommit})
	if err != nil {
		return s.skipIfDuplicate(err, node.IfNotExists)
	}
	names := syntaxtree.ListNames(into.ColNames)
	if len(names) > len(columns) {
		return sqlerror.New(pgerrcode.SyntaxError, "too many column names were specified")
	}
	for position, result := range columns {
		column := catalog.Column{Name: result.Name}
		if position < len(names) {
			column.Name = names[position]
		}
		if column.SetType(result.Type); result.HasCollationC {
			column.Collation = "C"
		}
		if err := cmp.Or(s.checkNewColumn(table, column.Name), column.Type.CheckColumnType()); err != nil {
			return err
		}
		table.Columns = append(table.Columns, column)
	}
	if node.Objtype == pg.ObjectType_OBJECT_MATVIEW {
		if table.Materialized, err = s.defineMaterializedView(table, node); err != nil {
			return err
		}
	}
	if err := s.addHiddenKey(table, into.Options); err != nil {
		return err
	}
	s.replaceTable(nil, table, false)
	load.TableID = table.ID
	return nil
}

func (s *statement) defineMaterializedView(table *catalog.Table, node *pg.CreateTableAsStmt) (*catalog.MaterializedView, error) {
	if !s.manager.storesBoundDefinitions() {
		return nil, NewUpgradeRequiredError("a materialized view")
	}
	definer := s.newDefiner(catalog.FormatDefinitionKey(table.GetSchemaName(), table.Name))
	view, dependencies, err := definer.DefineView(s.schema, node.Query, catalog.ListColumnNames(table))
	if err != nil {
		return nil, err
	}
	return &catalog.MaterializedView{Query: view.Query, SearchPath: view.SearchPath, Dependencies: dependencies, IsPopulated: !node.Into.SkipData}, nil
}

// refreshMaterializedView truncates the view. Readers keep the old indexes until the commit, so CONCURRENTLY only adds PostgreSQL's conditions.
func (s *statement) refreshMaterializedView(node *pg.RefreshMatViewStmt) error {
	table, err := planner.ResolveMaterializedView(s.schema, node.Relation)
	if err == nil {
		err = s.schema.CheckAccess(s.host.GetPrincipal(), table, catalog.Maintain)
	}
	if err == nil && node.Concurrent {
		err = checkConcurrentRefresh(table, node)
	}
	if err != nil {
		return err
	}
	next := table.Clone()
	next.Materialized.IsPopulated = !node.SkipData
	if err := s.replaceIndexes(next); err != nil {
		return err
	}
	if next.Materialized.IsPopulated {
		next.Statistics = table.Statistics
	}
	s.replaceTable(table, next, false)
	s.changes[table.ID].isTruncated = true
	s.evaluation.Session.(TableLoader).GetTableLoad().TableID = table.ID
	return nil
}

func checkConcurrentRefresh(table *catalog.Table, node *pg.RefreshMatViewStmt) error {
	switch {
	case !table.Materialized.IsPopulated:
		return sqlerror.New(pgerrcode.FeatureNotSupported, "CONCURRENTLY cannot be used when the materialized view is not populated")
	case node.SkipData:
		return sqlerror.New(pgerrcode.SyntaxError, "CONCURRENTLY and WITH NO DATA options cannot be used together")
	case !slices.ContainsFunc(table.ListVisibleIndexes(), func(index *catalog.Index) bool { return index.Unique && index.IsPlain() }):
		return sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, `cannot refresh materialized view "%s" concurrently`, table.Name).
			WithHint("Create a unique index with no WHERE clause on one or more columns of the materialized view.")
	}
	return nil
}
