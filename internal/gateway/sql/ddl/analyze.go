package ddl

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv"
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
		name := relation.GetVacuumRelation().Relation
		table, err := s.findTable(name, catalog.Maintain)
		if sqlerror.HasCode(err, pgerrcode.WrongObjectType) {
			s.host.SendNotice(sqlerror.Newf(pgerrcode.Warning, `skipping "%s", which is not a table`, name.Relname))
			continue
		}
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
		if err := s.analyzeTable(table, len(node.Rels) > 0); err != nil {
			return err
		}
	}
	return nil
}

// analyzeTable restarts the statement after a concurrent drop or rename only if isNamed. An ANALYZE of all tables could otherwise starve.
func (s *statement) analyzeTable(table *catalog.Table, isNamed bool) error {
	if s.isUnstaged(table.GetPrimaryIndex()) || table.IsUnverified && !isNamed {
		return nil
	}
	if err := table.CheckVerified(); err != nil {
		return err
	}
	collected, err := statistics.Collect(s.ctx, s.manager.client, s.manager.pool, s.host.GetReader(), table)
	if err != nil {
		return err
	}
	if s.isOnlyStatement {
		err := s.editUnlockedTable(table, tableEdit{isFirstStep: isNamed, keepsWriters: true, apply: func(_ *catalog.Catalog, current *catalog.Table) error {
			current.Statistics = collected
			return nil
		}})
		if !isNamed && sqlerror.HasCode(err, pgerrcode.SerializationFailure) {
			return nil // The table has been dropped.
		}
		return err
	}
	next := table.Clone()
	next.Statistics = collected
	s.replaceTableRebasably(table, next)
	return nil
}

// ReplaceStatistics analyzes each table whose statistics were sampled before timestamp. It waits up to lockTimeout for a locked table.
func (m *Manager) ReplaceStatistics(ctx context.Context, timestamp uint64, lockTimeout time.Duration) error {
	isOutdated := func(table *catalog.Table) bool {
		return table.Statistics != nil && table.Statistics.Timestamp < timestamp
	}
	return m.WithSnapshot(ctx, func(reader *kv.Reader) error {
		schema, err := m.LoadCatalog(reader.Snapshot())
		if err != nil {
			return err
		}
		for _, table := range schema.ListTables() {
			if !isOutdated(table) {
				continue
			}
			if err := table.CheckVerified(); err != nil {
				return err
			}
			collected, err := statistics.Collect(ctx, m.client, m.pool, reader, table)
			if err == nil {
				err = m.editTableWhenUnlocked(ctx, table, lockTimeout, tableEdit{keepsWriters: true, apply: func(_ *catalog.Catalog, current *catalog.Table) error {
					if isOutdated(current) {
						current.Statistics = collected
					}
					return nil
				}})
			}
			// A serialization failure means that the table has been dropped.
			if err != nil && !sqlerror.HasCode(err, pgerrcode.SerializationFailure) {
				return fmt.Errorf("analyze table %q: %w", table.GetKey(), err)
			}
		}
		return nil
	})
}

func (m *Manager) editTableWhenUnlocked(ctx context.Context, target *catalog.Table, lockTimeout time.Duration, edit tableEdit) error {
	for start := time.Now(); ; {
		err := m.editTable(ctx, target, edit)
		if !errors.Is(err, errTableLocked) || time.Since(start) > lockTimeout || wait.Sleep(ctx, lockedTablePollInterval) != nil {
			return err
		}
	}
}
