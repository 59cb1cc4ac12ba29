package migrate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"ordex.invalid/ordex.git/internal/tools/importer"
)

// Cancel abandons a migration before its cutover, or after its failback. It restores the source, and drops the relations, types and roles that Start has created.
func Cancel(ctx context.Context, options Options) error {
	return options.runAttempts(ctx, maxAttemptCount, func(s *session) error {
		if err := s.loadMigration(ctx, ""); err != nil {
			return err
		}
		if err := s.acquireStartLock(ctx); err != nil {
			return err
		}
		if err := s.loadState(ctx, "FOR UPDATE"); err != nil {
			return err
		}
		if s.state.phase == phaseFinished {
			return errors.New("the cutover is complete, so the target may have the only copy of later writes")
		}
		if err := cmp.Or(s.dropPublication(ctx), s.restoreIdentities(ctx), s.dropFailback(ctx), s.dropFence(ctx)); err != nil {
			return err
		}
		for _, t := range s.listTables() {
			if t.SnapshotPosition != 0 {
				continue
			}
			if _, err := importer.Cancel(ctx, s.getImportOptions(t)); isTransient(err) {
				return err
			}
		}
		var unrecordedNames []string
		record, err := s.loadAccessRecord(ctx)
		if err == nil && record.VerifierDigests == nil {
			unrecordedNames, err = s.listUnrecordedRoles(ctx)
		}
		if err != nil {
			return err
		}
		return pgx.BeginFunc(ctx, s.target, func(pgx.Tx) error {
			if s.state.phase == phaseReturned {
				if err := s.dropTargetFence(ctx); err != nil {
					return err
				}
			}
			if err := s.dropObjects(ctx); err != nil {
				return err
			}
			keptNames, err := s.dropRoles(ctx, record)
			if err != nil {
				return err
			}
			return s.recordKeptRoles(ctx, append(keptNames, unrecordedNames...))
		})
	})
}

// dropObjects keeps a type that other objects use, since CASCADE would drop their columns.
func (s *session) dropObjects(ctx context.Context) error {
	p := &prober{target: s.target}
	p.execute(ctx, "DROP SCHEMA ordex_migration CASCADE")
	for _, o := range slices.Backward(s.objects) {
		if o.Table != nil && o.IsExisting {
			p.execute(ctx, "TRUNCATE "+o.Name)
		}
		if o.AcceptedStatement == "" || o.DropStatement == "" {
			continue
		}
		switch refusal := p.tryStatement(ctx, strings.TrimSuffix(o.DropStatement, " CASCADE"), true); {
		case refusal == nil:
		case !hasCode(refusal, pgerrcode.DependentObjectsStillExist):
			return refusal
		case o.Kind == "type":
			s.reportProgress("The %s stays: %s", o, getMessage(refusal))
		default:
			s.reportProgress("Dropping the %s with the views, foreign keys and defaults that use it", o)
			p.execute(ctx, o.DropStatement)
		}
	}
	return p.err
}
