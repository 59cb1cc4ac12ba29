package migrate

import (
	"context"
	"errors"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
)

// targetHistory tells whether 'ordex admin recover' may have discarded rows that the state counts as applied. A restore or a
// standby has a consistent state, but may be the copy of a recovered cluster.
type targetHistory struct {
	// systemID identifies the cluster. It is 0 if the gateway or meta runs release 0.4.
	systemID                          int64
	recoveryPosition, currentPosition pglogrepl.LSN
}

// queryTargetHistory aborts an open transaction on a gateway of release 0.4.
func (s *session) queryTargetHistory(ctx context.Context) (history targetHistory, err error) {
	err = s.target.QueryRow(ctx, "SELECT system_id, lsn::text, pg_current_wal_lsn()::text FROM ordex_last_recovery()").
		Scan(&history.systemID, &history.recoveryPosition, &history.currentPosition)
	if hasCode(err, pgerrcode.UndefinedFunction, pgerrcode.FeatureNotSupported) {
		return targetHistory{}, nil
	}
	return history, err
}

// isOfCluster reports whether history shows every recovery since s.targetPosition. If not, only a comparison of the rows can.
func (s state) isOfCluster(history targetHistory) bool {
	return history.systemID != 0 && history.systemID == s.targetSystemID
}

var errRecoveredAfterCutover = errors.New("'ordex admin recover' has discarded commits since the cutover, so Ordex may lack rows of the source. 'ordex migrate verify' compares them")

func newRecoveryError() error {
	return newLostChangesError("'ordex admin recover' has discarded commits of the target")
}

// checkTargetNotRecovered fails after a recovery of the cluster that the state names. It runs outside a transaction.
func (s *session) checkTargetNotRecovered(ctx context.Context) (targetHistory, error) {
	history, err := s.queryTargetHistory(ctx)
	switch {
	case err != nil || !s.state.isOfCluster(history) || history.recoveryPosition <= s.state.targetPosition || s.state.phase == phaseReturned:
		return history, err
	case s.state.isAfterCutover():
		return history, errRecoveredAfterCutover
	}
	return history, newRecoveryError()
}

// recordTargetHistory runs in the transaction that ends the migration. It fails if a recovery has followed checked.
func (s *session) recordTargetHistory(ctx context.Context, checked targetHistory, next *state) error {
	if checked.systemID == 0 {
		return nil
	}
	history, err := s.queryTargetHistory(ctx)
	if err == nil && history.recoveryPosition > checked.recoveryPosition {
		return newRecoveryError()
	}
	next.targetSystemID, next.targetPosition = checked.systemID, checked.currentPosition
	return err
}
