package session

import (
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/transaction"
)

const (
	maxPortalCount = 1000
	// portalBytes covers a portal with parameters that are too small to be reserved.
	portalBytes = 1024 + maxReusedParameterBytes
)

// portalSet has the portals and cursors of a session. It implements transaction.Portals.
type portalSet struct {
	byName map[string]*portal
	// unnamed is reused, and is not in byName.
	unnamed    portal
	lastNumber uint64
	sizeBytes  int
}

func (s *portalSet) initialize(owner *components) {
	s.byName = map[string]*portal{}
	s.unnamed.initialize(owner)
}

// open returns a portal without parameters. The empty name replaces the unnamed portal.
func (s *portalSet) open(name []byte, prepared *preparedStatement) (*portal, error) {
	p := &s.unnamed
	switch {
	case len(name) == 0:
		p.close()
	case s.byName[string(name)] != nil:
		return nil, sqlerror.Newf(pgerrcode.DuplicateCursor, `cursor "%s" already exists`, string(name))
	case len(s.byName) >= maxPortalCount:
		return nil, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a session can have at most %d open portals", maxPortalCount)
	default:
		// The portal keeps its statement even if that is closed.
		p = &portal{openTime: time.Now(), sizeBytes: portalBytes + len(name) + max(prepared.sizeBytes, len(prepared.text))}
		p.initialize(s.unnamed.components)
		if err := p.reserveState(p.sizeBytes); err != nil {
			return nil, err
		}
		s.sizeBytes += p.sizeBytes
		s.byName[string(name)] = p
	}
	s.lastNumber++
	p.prepared, p.number = prepared, s.lastNumber
	p.isStarted = false
	p.context.Parameters, p.parameterCount = p.context.Parameters[:0], 0
	p.parameterTypes, p.parameterInputs = nil, p.parameterInputs[:0]
	p.parameterData, p.resultFormats = p.parameterData[:0], p.resultFormats[:0]
	return p, nil
}

func (s *portalSet) find(name []byte) (*portal, error) {
	p := &s.unnamed
	if len(name) > 0 {
		p = s.byName[string(name)]
	}
	switch {
	case p != nil && p.prepared != nil:
		return p, nil
	case s.unnamed.transaction.GetStatus() == transaction.StatusFailed:
		return nil, errTransactionFailed
	}
	return nil, sqlerror.Newf(pgerrcode.InvalidCursorName, `portal "%s" does not exist`, string(name))
}

func (s *portalSet) findCursor(name string) (*portal, error) {
	if cursor := s.byName[name]; cursor != nil && cursor.prepared != nil && cursor.prepared.isQuery {
		return cursor, nil
	}
	return nil, sqlerror.Newf(pgerrcode.InvalidCursorName, `cursor "%s" does not exist`, name)
}

// remove closes a portal, if it exists.
func (s *portalSet) remove(name []byte) {
	if p, err := s.find(name); err == nil {
		p.close()
		s.sizeBytes -= p.sizeBytes
		delete(s.byName, string(name))
	}
}

func (s *portalSet) GetLastNumber() uint64 { return s.lastNumber }

func (s *portalSet) CloseAfter(number uint64) {
	s.closeSelected(func(p *portal) bool { return p.number > number })
}

// CloseUnheld precedes a commit.
func (s *portalSet) CloseUnheld() {
	s.closeOthers(nil)
	for _, cursor := range s.byName {
		cursor.context.Session.(*heldCursorHost).freeze()
	}
}

func (s *portalSet) ReadHeldAfter(number uint64) error {
	for _, cursor := range s.byName {
		if cursor.isHoldable && cursor.number > number && cursor.query != nil {
			if err := cursor.holdRemainingRows(); err != nil {
				return err
			}
		}
	}
	return nil
}

// closeOthers closes all portals but current and the cursors WITH HOLD.
func (s *portalSet) closeOthers(current *portal) {
	s.closeSelected(func(p *portal) bool { return p != current && !p.isHoldable })
}

func (s *portalSet) closeSelected(isSelected func(*portal) bool) {
	if isSelected(&s.unnamed) {
		s.unnamed.close()
	}
	if len(s.byName) == 0 {
		return
	}
	for name, p := range s.byName {
		if isSelected(p) {
			p.close()
			s.sizeBytes -= p.sizeBytes
			delete(s.byName, name)
		}
	}
}

// startOthers precedes a write by current, which the portals that are already bound must not see.
func (s *portalSet) startOthers(current *portal) { s.visitOthers(current, (*portal).startIfBound) }

// hasBoundOthers reports whether another portal than current has yet to start.
func (s *portalSet) hasBoundOthers(current *portal) (isFound bool) {
	s.visitOthers(current, func(p *portal) { isFound = isFound || p.prepared != nil && !p.isStarted })
	return isFound
}

func (s *portalSet) visitOthers(current *portal, visit func(*portal)) {
	if current != &s.unnamed {
		visit(&s.unnamed)
	}
	for _, p := range s.byName {
		if p != current {
			visit(p)
		}
	}
}
