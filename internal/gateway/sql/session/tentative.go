package session

import (
	"errors"

	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// startFirstQuery starts a query in a transaction that has no snapshot yet. A read runs up to its first
// row at the gateway's latest timestamp while the snapshot call is in flight, which saves a round trip.
// Its outcome, an error included, stands only if the snapshot confirms it (I1); otherwise it runs again.
func (s *Session) startFirstQuery(p *portal, prepared *preparedStatement, isLast bool) error {
	t := &s.transaction
	if err := s.reader.BeginTentative(s.activity.ctx); err != nil {
		return err
	}
	if err := s.loadCatalog(); err != nil {
		return err
	}
	t.isTentative = true
	plan, err := s.getExecutablePlan(p, prepared)
	hasOutcome := err != nil || !isWriting(plan)
	if err == nil && hasOutcome {
		err = s.runToFirstRow(p, plan, isLast)
	}
	confirmationError := s.confirmSnapshot()
	t.confirmationError = nil
	switch {
	case errors.Is(confirmationError, kv.ErrTentativeReadsInvalid):
		s.releaseResult(&p.result)
		p.result = result{rowCount: NoRowCount}
		if err := s.loadCatalog(); err != nil {
			return err
		}
	case confirmationError != nil:
		// The transaction may continue from a savepoint, and must not do so at the tentative timestamp.
		s.releaseResult(&p.result)
		s.releaseSnapshot()
		return confirmationError
	case hasOutcome:
		return err
	}
	return s.startStatement(p, prepared, isLast)
}

// confirmSnapshot waits until a tentative snapshot is confirmed. It must precede every side effect of
// a read, and its error must end the read.
func (s *Session) confirmSnapshot() error {
	t := &s.transaction
	if t.isTentative {
		t.isTentative, t.confirmationError = false, s.reader.Confirm(s.activity.ctx)
	}
	return t.confirmationError
}
