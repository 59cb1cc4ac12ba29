package ddl

import (
	"context"
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/parser"
)

// checkBuild adds a constraint to a table that other transactions may be writing, without blocking them:
//
//  1. A pending CHECK constraint is committed once the open writers have ended. Those of older table versions cannot commit, so
//     every later commit enforces it.
//  2. The rows are checked at a later snapshot.
//  3. The constraint is published or, after a failure, removed.
type checkBuild struct {
	// add adds the constraint to the current version of the table.
	add func(*catalog.Table) (*catalog.Check, error)
	// publish records that all rows satisfy it.
	publish func(*catalog.Table, *catalog.Check)
}

func markValid(_ *catalog.Table, check *catalog.Check) {
	check.IsNotValid, check.BuilderSnapshot, check.Builder = false, 0, catalog.CheckBuilder{}
}

func (s *statement) addCheckOnline(table *catalog.Table, constraint *pg.Constraint) error {
	return s.buildCheck(table, checkBuild{
		add:     func(current *catalog.Table) (*catalog.Check, error) { return s.addCheck(current, constraint) },
		publish: markValid,
	})
}

func (s *statement) setNotNullOnline(table *catalog.Table, position int) error {
	return s.buildCheck(table, checkBuild{
		add: func(current *catalog.Table) (*catalog.Check, error) {
			if current.Columns[position].IsDropped {
				return nil, NewConcurrentChangeError(current)
			}
			condition, err := parser.ParseExpression(formatNotNullTest(current.Columns[position].Name))
			if err != nil {
				return nil, err
			}
			return s.addCheck(current, &pg.Constraint{RawExpr: condition})
		},
		publish: func(current *catalog.Table, check *catalog.Check) {
			previous := current.Clone()
			current.Columns[position].NotNull = true
			removeCheck(current, check)
			s.nameNotNulls(previous, current)
		},
	})
}

func formatNotNullTest(columnName string) string {
	return catalog.QuoteName(columnName) + " IS NOT NULL"
}

// hasNotNullCheck reports whether a valid constraint proves that the column has no NULL.
func hasNotNullCheck(table *catalog.Table, columnName string) bool {
	return slices.ContainsFunc(table.Checks, func(check catalog.Check) bool {
		return !check.IsNotValid && table.FormatExpression(check.Expression) == formatNotNullTest(columnName)
	})
}

func removeCheck(table *catalog.Table, check *catalog.Check) {
	name := check.Name
	table.Checks = slices.DeleteFunc(table.Checks, func(other catalog.Check) bool { return other.Name == name })
}

// newPendingCheckEdit returns the edit that applies change to a pending constraint. It fails if that is gone.
func newPendingCheckEdit(pending catalog.Check, change func(*catalog.Table, *catalog.Check)) tableEdit {
	return tableEdit{keepsWriters: true, apply: func(_ *catalog.Catalog, current *catalog.Table) error {
		check := current.FindCheck(pending.Name)
		if check == nil || check.BuilderSnapshot != pending.BuilderSnapshot || check.Builder != pending.Builder {
			return NewConcurrentChangeError(current)
		}
		change(current, check)
		return nil
	}}
}

func (s *statement) buildCheck(table *catalog.Table, build checkBuild) error {
	var pending catalog.Check
	err := s.editUnlockedTable(table, tableEdit{isFirstStep: true, apply: func(_ *catalog.Catalog, current *catalog.Table) error {
		pending = catalog.Check{}
		// The removal of an earlier attempt's constraint may have been waiting for the table's lock too.
		current.Checks = s.listLiveChecks(s.ctx, current)
		check, err := build.add(current)
		if err == nil {
			check.IsNotValid, check.BuilderSnapshot = true, s.host.GetReader().Snapshot().Timestamp
			check.Builder = catalog.CheckBuilder{TransactionID: s.host.GetWrites().GetID(), GatewayID: s.manager.client.GetGatewayID()}
			pending = *check
		}
		return err
	}})
	publication := newPendingCheckEdit(pending, build.publish)
	if err == nil {
		err = s.manager.WithSnapshot(s.ctx, func(reader *kv.Reader) error { return s.validatePendingCheck(reader, table, publication) })
	}
	if err == nil {
		err = s.editUnlockedTable(table, publication)
	}
	if err != nil && pending.IsPending() {
		isMarked := pending.Builder.TransactionID == 0
		s.manager.undoStep(func(ctx context.Context) error {
			err := s.manager.editTable(ctx, table, newPendingCheckEdit(pending, removeCheck))
			if errors.Is(err, errTableLocked) && !isMarked {
				// This makes the constraint abandoned for every gateway.
				_, abortError := s.manager.client.Meta.Abort(ctx, []*metapb.TransactionRef{getBuilder(pending)}, false)
				isMarked = abortError == nil
			}
			return err
		})
	}
	return err
}

// validatePendingCheck checks the rows against the table as publication will leave it.
func (s *statement) validatePendingCheck(reader *kv.Reader, table *catalog.Table, publication tableEdit) error {
	schema, err := s.manager.LoadCatalog(reader.Snapshot())
	if err != nil {
		return err
	}
	current, isFound := schema.GetEntry(table.ID).(*catalog.Table)
	if !isFound {
		return NewConcurrentChangeError(table)
	}
	current = current.Clone()
	if err := publication.apply(schema, current); err != nil {
		return err
	}
	return s.checkRows(reader, current)
}

// validateCheck runs VALIDATE CONSTRAINT. If the constraint is committed, concurrent writers enforce it.
func (s *statement) validateCheck(table *catalog.Table, name string) error {
	next, isEnforced := table.Clone(), !s.HasChanged(table)
	markValid(next, next.FindCheck(name))
	s.replaceTableRebasably(table, next)
	if isEnforced {
		return s.checkRows(s.host.GetReader(), next)
	}
	return s.validateRows(next)
}

// removeAbandonedChecks removes the pending constraints whose statement has ended, or whose gateway is dead. A statement that
// still runs would fail to publish its constraint.
func (m *Manager) removeAbandonedChecks(ctx context.Context) error {
	return m.WithSnapshot(ctx, func(reader *kv.Reader) error {
		schema, err := m.LoadCatalog(reader.Snapshot())
		if err != nil {
			return err
		}
		for _, table := range schema.ListTables() {
			if m.isTableLocked(table.ID) {
				continue
			}
			for _, check := range table.Checks {
				isAbandoned, statusError := m.IsCheckAbandoned(ctx, reader.Snapshot(), check)
				if err = errors.Join(err, statusError); isAbandoned {
					err = errors.Join(err, m.editTable(ctx, table, newPendingCheckEdit(check, removeCheck)))
				}
			}
		}
		return err
	})
}

// listLiveChecks returns the constraints of table without those that are known to be abandoned.
func (t *Transaction) listLiveChecks(ctx context.Context, table *catalog.Table) []catalog.Check {
	return slices.DeleteFunc(slices.Clone(table.Checks), func(check catalog.Check) bool {
		isAbandoned, _ := t.manager.IsCheckAbandoned(ctx, t.host.GetReader().Snapshot(), check)
		return isAbandoned
	})
}

// dropAbandonedChecks applies listLiveChecks to a locked table, which may be nil. No other transaction can remove them.
func (t *Transaction) dropAbandonedChecks(ctx context.Context, table *catalog.Table) {
	if table == nil {
		return
	}
	if checks := t.listLiveChecks(ctx, table); len(checks) < len(table.Checks) {
		next := table.Clone()
		next.Checks = checks
		t.replaceTable(table, next, true)
	}
}

func getBuilder(check catalog.Check) *metapb.TransactionRef {
	return &metapb.TransactionRef{Id: check.Builder.TransactionID, GatewayId: check.Builder.GatewayID, Snapshot: check.BuilderSnapshot}
}

// IsCheckAbandoned reports whether check is pending, and its statement has ended or its gateway is dead.
func (m *Manager) IsCheckAbandoned(ctx context.Context, snapshot *kv.Snapshot, check catalog.Check) (bool, error) {
	if !check.IsPending() || check.Builder.TransactionID == 0 {
		return check.IsPending() && check.BuilderSnapshot < snapshot.GCWatermark, nil
	}
	reply, err := m.client.Meta.Abort(ctx, []*metapb.TransactionRef{getBuilder(check)}, true)
	return err == nil && reply.Statuses[0].Decision != metapb.Decision_DECISION_PENDING, err
}
