package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// Start begins or resumes a migration, and returns after its cutover. It retries transient errors without a limit.
func Start(ctx context.Context, options Options, skipsUnsupported bool) error {
	hasFollowed := false
	return options.runAttempts(ctx, math.MaxInt, func(s *session) error {
		err := s.loadState(ctx, "")
		if errors.Is(err, errNoMigration) {
			err = s.createMigration(ctx, skipsUnsupported)
		} else if err == nil {
			_, err = s.checkTargetNotRecovered(ctx)
		}
		if err != nil {
			return err
		}
		if !s.state.isAfterCutover() {
			hasFollowed, err = true, s.resumeMigration(ctx)
		}
		if err != nil && !s.state.isAfterCutover() {
			return err
		}
		if hasFollowed && s.state.phase == phaseReturned {
			return nil
		}
		if s.objects == nil {
			if err := s.loadMigration(ctx, ""); err != nil {
				return err
			}
		}
		return s.checkCutoverCurrent(ctx)
	})
}

func (s *session) resumeMigration(ctx context.Context) error {
	if err := s.acquireStartLock(ctx); err != nil {
		return err
	}
	if err := s.loadMigration(ctx, "FOR UPDATE"); err != nil {
		return err
	}
	if err := s.checkSchemaUnchanged(ctx); err != nil {
		return s.explainByCutover(ctx, err)
	}
	err := s.runPhases(ctx)
	if err != nil && !isTransient(err) {
		// A schema change is the clearest explanation of any error.
		if cause := s.checkSchemaUnchanged(ctx); errors.Is(cause, errSchemaChanged) {
			return cause
		}
	}
	return err
}

func (s *session) createMigration(ctx context.Context, skipsUnsupported bool) error {
	history, err := s.queryTargetHistory(ctx)
	if err != nil {
		return err
	}
	s.reportProgress("Creating the schema")
	findings, err := s.beginSchemaCreation(ctx)
	// Another Start may have committed its state since this one looked for it.
	if hasCode(err, pgerrcode.DuplicateSchema) && cmp.Or(executeStatement(ctx, s.target, "ROLLBACK"), s.loadState(ctx, "")) == nil {
		return nil
	}
	if err != nil {
		return err
	}
	for _, finding := range findings {
		s.reportProgress("%s", finding)
	}
	if err := CheckFindings(findings, skipsUnsupported); err != nil {
		return cmp.Or(executeStatement(ctx, s.target, "ROLLBACK"), err)
	}
	if err := s.insertState(ctx, history); err != nil {
		return err
	}
	if err := executeStatement(ctx, s.target, "COMMIT"); err != nil {
		return err
	}
	return s.loadState(ctx, "")
}

func (s *session) runPhases(ctx context.Context) (err error) {
	for err == nil && !s.state.isAfterCutover() {
		switch {
		case s.state.phase == phaseCopying:
			err = s.copyTables(ctx)
		case s.state.phase == phaseAligning:
			err = s.alignTables(ctx)
		case s.state.appliedPosition == s.state.stopPosition:
			err = s.pauseForVerify(ctx)
		default:
			err = s.followSource(ctx, cmp.Or(s.state.stopPosition, math.MaxUint64))
		}
		if errors.Is(err, errStateChanged) {
			err = s.loadState(ctx, "FOR UPDATE")
		}
	}
	return err
}

// alignTables brings all tables to the latest snapshot, and then creates the objects that need their rows.
func (s *session) alignTables(ctx context.Context) error {
	if latestPosition := s.getLatestSnapshotPosition(); s.state.appliedPosition < latestPosition {
		s.reportProgress("Applying the changes between the snapshots of the tables")
		return s.followSource(ctx, latestPosition)
	}
	s.reportProgress("Collecting statistics and validating foreign keys")
	if err := executeStatement(ctx, s.target, "ANALYZE "+strings.Join(s.listTableNames(), ", ")); err != nil {
		return err
	}
	if err := s.createObjects(ctx, func(o *object) bool { return o.IsAfterRows && !o.readsRows() && !o.IsAtCutover }); err != nil {
		return err
	}
	if err := s.copySequences(ctx); err != nil {
		return err
	}
	return s.followDuringValidation(ctx)
}

func (o *object) readsRows() bool { return o.Kind == "validation of" || o.Kind == "rows of" }

func (s *session) createObjects(ctx context.Context, isSelected func(*object) bool) error {
	for _, o := range s.objects {
		if o.AcceptedStatement == "" || !isSelected(o) {
			continue
		}
		statement := o.AcceptedStatement
		if o.IsAtCutover && o.Kind == "constraint" && !strings.HasSuffix(statement, " NOT VALID") {
			statement += " NOT VALID"
		}
		// A duplicate is from an interrupted attempt, but the cutover has a single transaction.
		if err := executeDefinition(ctx, s.target, statement); err != nil && (!isDuplicate(err) || o.IsAtCutover) {
			return fmt.Errorf("%s: %w", o, err)
		}
	}
	return nil
}

// followDuringValidation keeps the lag low while a second connection reads all rows, which can take longer than their copy.
// That connection ends the phase, and so the stream.
func (s *session) followDuringValidation(ctx context.Context) (err error) {
	validator := *s
	if validator.target, err = connect(ctx, s.targetDSN, targetSettings); err != nil {
		return err
	}
	defer validator.target.Close(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	var validation sync.WaitGroup
	defer validation.Wait()
	validation.Go(func() {
		err := validator.createObjects(ctx, (*object).readsRows)
		if err == nil {
			err = validator.updateLockedState(ctx, func(next *state) error {
				next.phase = phaseFollowing
				return nil
			})
		}
		if err == nil {
			s.reportProgress("The copy is complete, and ready for 'ordex migrate verify' and 'ordex migrate cutover'")
		} else {
			cancel(err)
		}
	})
	cancel(s.followSource(ctx, math.MaxUint64))
	return context.Cause(ctx)
}

// pauseForVerify clears the stop position once Verify has its snapshots, or has ended.
func (s *session) pauseForVerify(ctx context.Context) error {
	isLocked, err := s.isLocked(ctx, verifyLock)
	if err != nil {
		return err
	}
	if isLocked {
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
		return s.loadState(ctx, "")
	}
	return s.updateState(ctx, func(next *state) error {
		next.stopPosition = 0
		return nil
	})
}

// waitForStart returns when Start follows the source and isReached holds for s.state, or the migration is finished.
func (s *session) waitForStart(ctx context.Context, isReached func() bool) error {
	runningTime := time.Now()
	return s.waitUntil(ctx, func() (string, error) {
		if err := s.loadState(ctx, ""); err != nil || s.state.isAfterCutover() || s.state.phase == phaseFollowing && isReached() {
			return "", err
		}
		isRunning, err := s.isLocked(ctx, startLock)
		if isRunning {
			runningTime = time.Now()
		} else if err == nil && time.Since(runningTime) > startLockTimeout {
			err = errors.New("'ordex migrate start' is not running: run it again to resume the migration")
		}
		return fmt.Sprintf("'ordex migrate start', which is %s at %s", s.state.phase, s.state.appliedPosition), err
	})
}
