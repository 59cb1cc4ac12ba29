package protocolmodel

const (
	maxLockTerm = 3
	// maxLockEntryCount is enough for a prepare and two records of each transaction, and a freeze.
	maxLockEntryCount = 3*transactionCount + 1
)

type lockGrant struct{ term, number uint8 }

type lockOwner struct {
	exists, isLogged bool
	locks            statementSet
	// Requests of the first undoneCount statements are refused.
	undoneCount uint8
	grants      [maxLockTerm + 1]struct{ first, last uint8 }
}

// lockReplica is the applied state of a group.
type lockReplica struct {
	rows     lockedRows
	intents  [transactionCount]statementSet
	logged   [transactionCount]lockOwner
	isFrozen bool
	draining writeSet
}

// lockEntry is a freeze, a prepare of statements, or else the record of an owner.
type lockEntry struct {
	term, checkedTerm, id uint8
	isFreeze              bool
	statements            statementSet
	owner                 lockOwner
}

type lockGroup struct {
	lockReplica
	// epochTerm is the first term after the last re-formation.
	term, epochTerm uint8
	// entries are proposed and not applied.
	entries    [maxLockEntryCount]lockEntry
	entryCount uint8

	// The other fields are in the leader's memory.
	isServing, isTransferring, isFreezing, isDrained bool
	owners                                           [transactionCount]lockOwner
	grantCounts                                      [transactionCount]uint8
	decisions                                        [transactionCount]outcome
}

type lockRequest struct {
	exists                      bool
	groupID, id, statementIndex uint8
	grant                       lockGrant
}

// lockReply has term 0 if the request must be repeated.
type lockReply struct {
	term   uint8
	isLost bool
	grant  lockGrant
	row    lockedRow
}

func (g *lockGroup) proposeEntry(entry lockEntry) {
	entry.term, entry.checkedTerm = g.term, g.term
	g.entries[g.entryCount] = entry
	g.entryCount++
}

func (g *lockGroup) logOwner(id uint8) {
	if owner := &g.owners[id]; owner.exists && *owner != g.logged[id] {
		owner.isLogged = true
		g.proposeEntry(lockEntry{id: id, owner: *owner})
	}
}

func (m lockTableModel) isValidGrant(owner lockOwner, grant lockGrant) bool {
	interval := owner.grants[grant.term]
	return grant.term == 0 || !m.rules.has(checkGrant) ||
		owner.exists && (interval.first <= grant.number && grant.number <= interval.last || !m.rules.has(checkGrantInterval))
}

func (m lockTableModel) includesMovedKey(id uint8, set statementSet) bool {
	return m.selectStatements(id, set, func(statement lockStatement) bool { return statement.key == 0 }) != 0
}

func (m lockTableModel) isFrozenFor(g *lockGroup, id uint8, set statementSet) bool {
	return g.isFrozen && g.draining&(1<<id) == 0 && m.includesMovedKey(id, set)
}

func (m lockTableModel) acquireLock(g *lockGroup, request lockRequest) lockReply {
	id, otherID, added := request.id, 1-request.id, statementSet(1)<<request.statementIndex
	owner, others := &g.owners[id], g.owners[otherID].locks
	if g.decisions[otherID] == undecided {
		others |= g.intents[otherID]
	}
	for _, entry := range g.entries[:g.entryCount] {
		if entry.id == otherID && entry.checkedTerm == g.term && m.rules.has(holdAdmittedPrepares) {
			others |= entry.statements
		}
	}
	switch {
	case !g.isServing || g.isTransferring:
		return lockReply{}
	case !m.isValidGrant(*owner, request.grant):
		return lockReply{term: g.term, isLost: true}
	case request.statementIndex < owner.undoneCount, m.findConflicts(id, added, others) != 0, m.isFrozenFor(g, id, added),
		g.isFreezing && m.includesMovedKey(id, added) && !m.includesMovedKey(id, owner.locks):
		return lockReply{}
	}
	if interval := &owner.grants[g.term]; owner.locks&added == 0 {
		g.grantCounts[id]++
		owner.exists, owner.locks, interval.last = true, owner.locks|added, g.grantCounts[id]
		if interval.first == 0 {
			interval.first = interval.last
		}
	}
	rows := g.rows
	if g.decisions[otherID] == committed && m.rules.has(readDecidedIntents) {
		rows = m.applyWrites(rows, otherID, g.intents[otherID])
	}
	reply := lockReply{term: g.term, row: rows[m.programs[id][request.statementIndex].key]}
	for term, interval := range owner.grants {
		if interval.last != 0 {
			reply.grant = lockGrant{uint8(term), interval.last}
		}
	}
	return reply
}

func (m lockTableModel) admitPrepare(s lockTableState, groupID, id uint8, statements statementSet, emit emitFunc[lockTableState]) {
	switch g := &s.groups[groupID]; {
	case !g.isServing:
	case !m.isValidGrant(g.owners[id], s.sessions[id].grants[groupID]):
		m.reportLostLocks(&s, id)
		emit(s, "group %d refuses the grant of transaction %d", groupID, id)
	case m.findConflicts(id, statements, g.owners[1-id].locks) == 0 || !m.rules.has(admitPrepareThroughTable):
		g.proposeEntry(lockEntry{id: id, statements: statements})
		s.sessions[id].awaitsPrepare = true
		emit(s, "group %d admits a prepare of transaction %d", groupID, id)
	}
}

func (m lockTableModel) applyEntry(s *lockTableState, groupID uint8) {
	g := &s.groups[groupID]
	entry := g.entries[0]
	copy(g.entries[:], g.entries[1:])
	g.entryCount--
	g.entries[g.entryCount] = lockEntry{}
	switch {
	case entry.isFreeze:
		m.applyFreeze(g, entry)
	case entry.statements != 0:
		m.applyPrepare(s, groupID, entry)
	case entry.term == entry.checkedTerm || !m.rules.has(checkLoggedLocksTerm):
		g.logged[entry.id] = entry.owner
	}
}

func (m lockTableModel) applyPrepare(s *lockTableState, groupID uint8, entry lockEntry) {
	g, session := &s.groups[groupID], &s.sessions[entry.id]
	isAwaited := session.awaitsPrepare && entry.term == g.term
	session.awaitsPrepare = session.awaitsPrepare && !isAwaited
	hasConflict := m.selectStatements(entry.id, entry.statements, func(statement lockStatement) bool {
		return statement.kind == prepareUpdate && g.rows[statement.key] != session.snapshot[statement.key]
	}) != 0
	switch {
	case entry.term != entry.checkedTerm && m.rules.has(checkPrepareTerm):
	case m.isFrozenFor(g, entry.id, entry.statements), m.findConflicts(entry.id, entry.statements, g.intents[1-entry.id]) != 0:
	case hasConflict:
		session.dropSnapshot()
	default:
		g.intents[entry.id] |= entry.statements
		if !m.rules.has(keepLocksAfterPrepare) {
			g.owners[entry.id].locks &^= entry.statements
		}
		if isAwaited {
			m.acknowledgePrepare(s, groupID, entry)
		}
	}
}

func (m lockTableModel) applyFreeze(g *lockGroup, entry lockEntry) {
	g.isFrozen, g.draining = true, 0
	for id := range uint8(transactionCount) {
		if m.includesMovedKey(id, g.intents[id]|g.logged[id].locks) {
			g.draining |= 1 << id
		}
	}
	if entry.checkedTerm != g.term {
		return
	}
	g.isDrained, g.isFreezing = g.draining == 0, false
	for id := range uint8(transactionCount) {
		if g.isDrained && m.includesMovedKey(id, g.owners[id].locks) {
			g.owners[id] = lockOwner{}
		}
	}
}

func (m lockTableModel) listLeaderSteps(s lockTableState, groupID uint8, emit emitFunc[lockTableState]) {
	current := &s.groups[groupID]
	if next := s; current.entryCount > 0 {
		m.applyEntry(&next, groupID)
		emit(next, "group %d applies an entry", groupID)
	}
	if !current.isServing {
		if current.entryCount == 0 || current.entries[0].term == current.term || !m.rules.has(applyOwnTermFirst) {
			current.isServing, current.owners = true, current.logged
			for id := range current.owners {
				clear(current.owners[id].grants[:current.epochTerm])
			}
			emit(s, "the new leader restores the logged locks")
		}
		return
	}
	if next := s; s.lateRequest.exists && s.lateRequest.groupID == groupID {
		m.acquireLock(&next.groups[groupID], s.lateRequest)
		next.lateRequest = lockRequest{}
		emit(next, faultPrefix+"the request without a reply arrives")
	}
	for id := range uint8(transactionCount) {
		if next := s; current.entryCount == 0 {
			next.groups[groupID].logOwner(id)
			emit(next, "group %d proposes the locks of transaction %d", groupID, id)
		}
		next := s
		switch g, decision := &next.groups[groupID], s.sessions[id].outcome; {
		case decision == undecided:
		case g.owners[id].exists || g.intents[id] != 0 && g.decisions[id] == undecided:
			g.owners[id], g.decisions[id] = lockOwner{}, decision
			emit(next, "group %d learns the decision of transaction %d", groupID, id)
		default:
			if decision == committed {
				g.rows = m.applyWrites(g.rows, id, g.intents[id])
			}
			g.intents[id], g.logged[id], g.decisions[id] = 0, lockOwner{}, undecided
			emit(next, "group %d resolves transaction %d", groupID, id)
		}
	}
}

// startTerm gives group 0 a leader with the applied state of the previous one.
func (s *lockTableState) startTerm() *lockGroup {
	g := &s.groups[0]
	for _, entry := range g.entries[:g.entryCount] {
		if entry.statements != 0 && entry.term == g.term {
			s.sessions[entry.id].awaitsPrepare = false
		}
	}
	*g = lockGroup{lockReplica: g.lockReplica, term: g.term + 1, epochTerm: g.epochTerm}
	return g
}

func (m lockTableModel) listLeaderChanges(s lockTableState, emit emitFunc[lockTableState]) {
	previous := &s.groups[0]
	if next := s; s.remaining.elections > 0 {
		next.remaining.elections--
		g := next.startTerm()
		reelected := next
		next.deposed = *previous
		emit(next, faultPrefix+"a replica without the proposed entries is elected")
		g.entries, g.entryCount = previous.entries, previous.entryCount
		emit(next, faultPrefix+"a replica with the proposed entries is elected")
		for index := range g.entryCount {
			if g.entries[index].term == previous.term {
				g.entries[index].term = g.term
			}
		}
		reelected.groups[0], reelected.sessions = *g, s.sessions
		emit(reelected, faultPrefix+"the leader is elected again before its proposals reach the log")
	}
	if next := s; s.remaining.reformations > 0 {
		next.remaining.reformations--
		g := next.startTerm()
		g.lockReplica, g.epochTerm, next.requiredTerm, next.deposed = s.required, g.term, g.term, *previous
		emit(next, faultPrefix+"the group is re-formed")
	}
	if !previous.isServing || previous.entryCount > 0 {
		return
	}
	if previous.isTransferring {
		s.startTerm()
		emit(s, "the leadership is transferred")
	} else if s.remaining.transfers > 0 {
		s.remaining.transfers--
		previous.isTransferring = true
		for id := uint8(0); id < transactionCount && m.rules.has(logLocksBeforeTransfer); id++ {
			previous.logOwner(id)
		}
		emit(s, "a transfer of the leadership begins")
	}
}

// listMoveSteps leaves the source frozen after the switch, which stands for its refusal of old routes.
func (m lockTableModel) listMoveSteps(s lockTableState, emit emitFunc[lockTableState]) {
	switch source := &s.groups[0]; {
	case s.remaining.moves == 0 || !source.isServing || source.isFreezing:
	case source.isDrained:
		s.remaining.moves--
		s.groups[1].rows[0], s.isSwitched, s.required = source.rows[0], true, source.lockReplica
		if m.rules.has(requireSourceTermAtSwitch) {
			s.requiredTerm = source.term
		}
		emit(s, "key 0 is copied and switched to group 1")
	case source.entryCount <= 1:
		for id := range uint8(transactionCount) {
			if m.includesMovedKey(id, source.owners[id].locks) && m.rules.has(logLocksBeforeFreeze) {
				source.logOwner(id)
			}
		}
		source.isFreezing = true
		source.proposeEntry(lockEntry{isFreeze: true})
		emit(s, "a freeze is proposed")
	}
}
