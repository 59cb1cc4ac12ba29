package ddl

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Statements call the current variants of functions, so only some can use a legacy index. Each is therefore replaced, by an
// online build, with an index of the same name that has the current variants.

// RebuildLegacyIndexes replaces the legacy indexes that have not failed for their rows. It starts a build only while no job is open.
func (m *Manager) RebuildLegacyIndexes(ctx context.Context) error {
	schema, err := m.DecodeCatalog(m.client.Mirror.GetLatestView().Catalog)
	if err != nil || !m.storesBoundDefinitions() {
		return err
	}
	for _, table := range schema.ListTables() {
		for _, index := range table.ListVisibleIndexes() {
			if !index.IsLegacy() {
				continue
			}
			if cause := m.rebuildLegacyIndex(ctx, schema, table, index); cause != nil {
				err = errors.Join(err, fmt.Errorf("rebuild index %s: %w. %s", catalog.JoinName(table.Schema, index.Name), cause, sqlerror.Convert(cause).Detail))
			}
		}
	}
	return err
}

func (m *Manager) rebuildLegacyIndex(ctx context.Context, schema *catalog.Catalog, table *catalog.Table, legacy *catalog.Index) error {
	description := fmt.Sprintf("%s, in place of legacy index %d", legacy.Name, legacy.ID)
	jobs, err := m.jobs.ListJobs(ctx)
	if err != nil || slices.ContainsFunc(jobs, func(other *metapb.Job) bool {
		code := other.GetFailure().GetCode()
		return other.IsOpen() || other.Description == description && (code == pgerrcode.UniqueViolation || pgerrcode.IsDataException(code))
	}) {
		return err
	}
	s := &statement{Transaction: m.Begin(nil, schema), ctx: ctx, evaluation: expr.NewPlanningContext()}
	defer s.Rollback()
	index := legacy.Clone()
	_ = index.EditExpressions(func(expression *catalog.IndexExpression, _ bool) error {
		expression.Definition.Variant = expr.CurrentVariant
		return nil
	})
	if err := s.redefineIndexExpressions(table, table, index); err != nil {
		return err
	}
	if index.ID, err = m.reserveID(ctx); err != nil {
		return err
	}
	locker, closeLocker := m.newBackgroundLocker()
	defer closeLocker()
	return (&indexBuild{statement: s, locker: locker, table: table, index: index, replaced: legacy}).runJob(description, nil)
}

// checkReplacedIndex fails if table no longer has the index that the build replaces, or if another build replaces it too.
func (b *indexBuild) checkReplacedIndex(table *catalog.Table) error {
	if b.replaced != nil && (table.FindIndexByID(b.replaced.ID) == nil || slices.ContainsFunc(table.Indexes, func(other *catalog.Index) bool {
		return other.State == catalog.IndexBuilding && other.Name == b.index.Name && other.ID != b.index.ID
	})) {
		return NewConcurrentChangeError(table)
	}
	return nil
}

// replaceIndex is publishIndex for a build that replaces an index.
func (b *indexBuild) replaceIndex(_ *catalog.Catalog, table *catalog.Table) error {
	index, replaced := table.FindIndexByID(b.index.ID), table.FindIndexByID(b.replaced.ID)
	if index == nil {
		return NewConcurrentChangeError(table)
	}
	index.State, index.BuilderJobID, index.Name, index.Comment = catalog.IndexPublic, 0, replaced.Name, replaced.Comment
	table.Indexes = slices.DeleteFunc(table.Indexes, func(other *catalog.Index) bool { return other == replaced })
	return nil
}
