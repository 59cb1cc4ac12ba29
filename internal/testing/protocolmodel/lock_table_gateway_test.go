package protocolmodel

// lockSession is a transaction in its gateway.
type lockSession struct {
	statementIndex uint8
	outcome        outcome
	// The snapshot of the current statement includes the required term of group 0.
	hasSnapshot  bool
	snapshot     lockedRows
	requiredTerm uint8
	grants       [groupCount]lockGrant
	// deferred has the statements that are not prepared, by the group that granted their locks.
	deferred [groupCount]statementSet
	// held has the locks that the client was told of. broken has those that did not exclude a committed transaction.
	held, broken statementSet
	// preparedTerm is that of the first prepare in group 0, and positionTerm that of the last.
	preparedTerm, positionTerm uint8
	awaitsPrepare              bool
}

func (s *lockSession) finishStatement() {
	s.statementIndex++
	s.dropSnapshot()
}

func (s *lockSession) dropSnapshot() {
	s.hasSnapshot, s.snapshot, s.requiredTerm = false, lockedRows{}, 0
}

func (s *lockTableState) getGroupID(key uint8) uint8 {
	if key == 0 && s.isSwitched {
		return 1
	}
	return 0
}

func (s *lockTableState) abortSession(id uint8) { s.sessions[id] = lockSession{outcome: aborted} }

func (m lockTableModel) reportLostLocks(s *lockTableState, id uint8) {
	s.abortSession(id)
	if m.events.elections+m.events.reformations == 0 {
		s.violation = "a planned event has caused a serialization failure"
	}
}

func (m lockTableModel) selectStatements(id uint8, set statementSet, isSelected func(lockStatement) bool) (selected statementSet) {
	for index, statement := range m.programs[id] {
		if set&(1<<index) != 0 && isSelected(statement) {
			selected |= 1 << index
		}
	}
	return selected
}

func (m lockTableModel) listSessionSteps(s lockTableState, id uint8, emit emitFunc[lockTableState]) {
	session := &s.sessions[id]
	if session.outcome != undecided || session.awaitsPrepare {
		return
	}
	statement, isCommit := lockStatement{kind: prepareDeferred}, int(session.statementIndex) == len(m.programs[id])
	if !isCommit {
		statement = m.programs[id][session.statementIndex]
	}
	deferred := m.selectStatements(id, session.deferred[0]|session.deferred[1], func(other lockStatement) bool {
		return other.kind.isWrite() || m.rules.has(prepareLocksAtCommit)
	})
	switch {
	case statement.kind == prepareDeferred && deferred != 0:
		for groupID := range uint8(groupCount) {
			if routed := m.selectStatements(id, deferred, func(other lockStatement) bool { return s.getGroupID(other.key) == groupID }); routed != 0 {
				m.admitPrepare(s, groupID, id, routed, emit)
			}
		}
	case isCommit:
		m.commitSession(&s, id)
		emit(s, "transaction %d sends its commit record", id)
	case statement.kind == prepareDeferred:
		session.finishStatement()
		emit(s, "transaction %d has prepared its deferred writes", id)
	case statement.kind == rollBackToFirst:
		m.rollBackSession(s, id, emit)
	case !session.hasSnapshot:
		session.hasSnapshot, session.snapshot, session.requiredTerm = true, s.committed, s.requiredTerm
		emit(s, "transaction %d takes a snapshot", id)
	case statement.kind == prepareUpdate:
		m.admitPrepare(s, s.getGroupID(statement.key), id, 1<<session.statementIndex, emit)
	default:
		// The route comes from a view that may be older than the snapshot.
		for groupID := range s.getGroupID(statement.key) + 1 {
			m.listAcquireSteps(s, lockRequest{true, groupID, id, session.statementIndex, session.grants[groupID]}, emit)
		}
	}
}

func (m lockTableModel) listAcquireSteps(s lockTableState, request lockRequest, emit emitFunc[lockTableState]) {
	if next := s; s.remaining.repeatedRequests > 0 {
		next.remaining.repeatedRequests--
		next.lateRequest = request
		emit(next, faultPrefix+"a request of transaction %d gets no reply", request.id)
	}
	if next := s; request.groupID == 0 {
		m.receiveReply(&next, request, m.acquireLock(&next.deposed, request))
		emit(next, faultPrefix+"the deposed leader answers transaction %d", request.id)
	}
	m.receiveReply(&s, request, m.acquireLock(&s.groups[request.groupID], request))
	emit(s, "group %d answers statement %d of transaction %d", request.groupID, request.statementIndex, request.id)
}

func (m lockTableModel) receiveReply(s *lockTableState, request lockRequest, reply lockReply) {
	session, statement := &s.sessions[request.id], m.programs[request.id][request.statementIndex]
	if reply.term == 0 || request.groupID == 0 && reply.term < session.requiredTerm && m.rules.has(checkRequiredTerm) {
		return
	}
	if reply.isLost {
		m.reportLostLocks(s, request.id)
		return
	}
	session.grants[request.groupID] = reply.grant
	row := reply.row
	if statement.kind == lockForKeyShare && m.rules.has(omitRowForKeyShare) || statement.kind == lockAndJoin && m.rules.has(keepSnapshotBelowRow) {
		row = session.snapshot[statement.key]
	}
	switch {
	case reply.row.writers&^row.writers != 0:
		// The statement restarts after a conflict.
		session.dropSnapshot()
	case session.snapshot[statement.key].writers&^row.writers != 0:
		s.violation = "a statement uses a row that is older than its snapshot"
	case statement.kind == lockAndJoin && row.writers != session.snapshot[1-statement.key].writers:
		s.violation = "a statement sees a part of a transaction"
	case m.applyWrites(lockedRows{row, row}, request.id, session.held)[statement.key].isDeleted != (statement.kind == lockAndInsert):
		// The key is a duplicate, or the row is missing.
		s.abortSession(request.id)
	default:
		session.deferred[request.groupID] |= 1 << request.statementIndex
		m.recordLock(s, request.id, row)
	}
}

// recordLock finishes a statement whose result depends on row.
func (m lockTableModel) recordLock(s *lockTableState, id uint8, row lockedRow) {
	session := &s.sessions[id]
	statement := m.programs[id][session.statementIndex]
	session.held |= 1 << session.statementIndex
	if newest := s.committed[statement.key]; row.isDeleted != newest.isDeleted || row != newest && statement.kind > lockReference {
		session.broken |= 1 << session.statementIndex
	}
	session.finishStatement()
}

// acknowledgePrepare is the reply to a prepare that has added its intents.
func (m lockTableModel) acknowledgePrepare(s *lockTableState, groupID uint8, entry lockEntry) {
	session := &s.sessions[entry.id]
	if groupID == 0 {
		session.positionTerm = entry.term
		if session.preparedTerm == 0 {
			session.preparedTerm = entry.term
		}
	}
	switch {
	case session.hasSnapshot:
		m.recordLock(s, entry.id, session.snapshot[m.programs[entry.id][session.statementIndex].key])
	case session.deferred[1-groupID]&entry.statements != 0 && m.rules.has(checkLockRoutes):
		m.reportLostLocks(s, entry.id)
	default:
		session.deferred[0] &^= entry.statements
		session.deferred[1] &^= entry.statements
	}
}

// rollBackSession undoes any prepare, and defers the first statement's write again. Its scenarios have no move.
func (m lockTableModel) rollBackSession(s lockTableState, id uint8, emit emitFunc[lockTableState]) {
	group, session := &s.groups[0], &s.sessions[id]
	if !group.isServing || group.isTransferring || group.entryCount > 0 {
		return
	}
	group.intents[id] = 0
	if owner := &group.owners[id]; owner.exists {
		owner.locks, owner.undoneCount = owner.locks&1, session.statementIndex
		if owner.isLogged {
			group.logOwner(id)
		}
	}
	session.deferred[0], session.held, session.broken = 1, 1, session.broken&1
	session.finishStatement()
	emit(s, "transaction %d rolls back to its savepoint", id)
}

func (m lockTableModel) commitSession(s *lockTableState, id uint8) {
	session, other := s.sessions[id], &s.sessions[1-id]
	if session.preparedTerm != 0 && session.preparedTerm < s.groups[0].epochTerm {
		s.abortSession(id)
		return
	}
	// For a write this is a lost update or a duplicate key, and for lockReference an orphan.
	if session.broken != 0 {
		s.violation = "two committed transactions have held conflicting locks at once"
	}
	other.broken |= m.findConflicts(1-id, other.held, session.held)
	s.committed = m.applyWrites(s.committed, id, session.held)
	if session.positionTerm != 0 {
		s.required, s.requiredTerm = s.groups[0].lockReplica, max(s.requiredTerm, session.positionTerm)
	}
	s.sessions[id] = lockSession{outcome: committed}
}

// findConflicts returns the statements of transaction id in own that conflict with one of the other transaction in others.
func (m lockTableModel) findConflicts(id uint8, own, others statementSet) statementSet {
	return m.selectStatements(id, own, func(a lockStatement) bool {
		return m.selectStatements(1-id, others, func(b lockStatement) bool { return a.key == b.key && a.kind.conflictsWith(b.kind) }) != 0
	})
}

func (m lockTableModel) applyWrites(rows lockedRows, id uint8, set statementSet) lockedRows {
	for index, statement := range m.programs[id] {
		if set&(1<<index) != 0 && statement.kind.isWrite() {
			rows[statement.key] = lockedRow{rows[statement.key].writers | 1<<id, statement.kind == lockAndDelete}
		}
	}
	return rows
}
