package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/statistics"
)

// analyzeTables runs ANALYZE, or VACUUM, which has only its ANALYZE option to do: stores collect garbage themselves.
func (s *statement) analyzeTables(node *pg.VacuumStmt) error {
	tables := slices.DeleteFunc(s.schema.ListTables(), func(table *catalog.Table) bool { return !s.host.GetPrincipal().HasAny(table, catalog.Maintain) })
	if len(node.Rels) > 0 {
		tables = nil
	}
	for _, relation := range node.Rels {
		table, err := s.findTable(relation.GetVacuumRelation().Relation, catalog.Maintain)
		if err != nil {
			return err
		}
		if !slices.Contains(tables, table) {
			tables = append(tables, table)
		}
	}
	if node.IsVacuumcmd && !slices.ContainsFunc(node.Options, func(option *pg.Node) bool { return option.GetDefElem().Defname == "analyze" }) {
		return nil
	}
	for _, table := range tables {
		if err := s.analyzeTable(table); err != nil {
			return err
		}
	}
	return nil
}

func (s *statement) analyzeTable(table *catalog.Table) error {
	if s.isUnstaged(table.GetPrimaryIndex()) {
		return nil
	}
	collected, err := statistics.Collect(s.ctx, s.manager.client, s.manager.pool, s.host.GetReader(), table)
	if err != nil {
		return err
	}
	if s.isAlone {
		defer s.host.ReleaseAwaitedLocks()
		return s.editUnlockedTable(table, tableEdit{isFirstStep: true, keepsWriters: true, apply: func(_ *catalog.Catalog, current *catalog.Table) error {
			current.Statistics = collected
			return nil
		}})
	}
	next := table.Clone()
	next.Statistics = collected
	s.replaceTable(table, next, true)
	return nil
}
