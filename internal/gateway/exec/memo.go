package exec

// memoEntryBytes is the memory of a memoEntry besides its key and its rows.
const memoEntryBytes = 192

// After maxMemoMissCount misses in a row, only one input in memoSampleInterval is recorded.
const maxMemoMissCount, memoSampleInterval = 4096, 16

// memoEntry has the rows of a plan.Nested for one value of the slots that it reads.
type memoEntry struct {
	rows rowBuffer
	// An entry is recording, and then either complete or abandoned.
	isRecording, isComplete bool
}

// memoTable keeps the results of a memoized stage, in at most an eighth of the budget.
type memoTable struct {
	account *account
	entries map[string]*memoEntry
	key     []byte
	// missCount is the number of inputs since the last one that was found.
	missCount int
}

// tryReserve empties a full table, since later input rows tend to repeat the recent keys.
func (t *memoTable) tryReserve(byteCount int) bool {
	a := t.account
	if a.usedBytes+byteCount > a.budget.limitBytes/8 || !a.tryGrow(byteCount) {
		t.discardReadAhead()
		return false
	}
	a.add(byteCount)
	return true
}

func (t *memoTable) close() {
	t.discardReadAhead()
	t.missCount = 0
}

func (t *memoTable) discardReadAhead() {
	for _, entry := range t.entries {
		entry.isRecording = false
	}
	t.entries = nil
	t.account.releaseAll()
}

// memoExpansion runs an expansion only for an input that has no complete entry, and records its rows.
type memoExpansion struct {
	expansion
	query                   *Query
	table                   *memoTable
	inputSlots, outputSlots []int
	// entry is being recorded or replayed, or is nil.
	entry        *memoEntry
	isRunning    bool
	emittedCount int
}

func (m *memoExpansion) start() error {
	t := m.table
	t.key = appendPackedSlots(t.key[:0], m.query.row, m.inputSlots)
	m.entry, m.emittedCount = t.entries[string(t.key)], 0
	if m.entry != nil && (m.entry.isComplete || m.entry.isRecording) {
		t.missCount = 0
		return nil
	}
	m.entry = nil
	t.missCount++
	if (t.missCount < maxMemoMissCount || t.missCount%memoSampleInterval == 0) && t.tryReserve(len(t.key)+memoEntryBytes) {
		if t.entries == nil {
			t.entries = map[string]*memoEntry{}
		}
		m.entry = &memoEntry{rows: rowBuffer{slots: m.outputSlots}, isRecording: true}
		t.entries[string(t.key)] = m.entry
	}
	m.isRunning = true
	return m.expansion.start()
}

func (m *memoExpansion) next(isRequired bool) (event, error) {
	switch {
	case m.isRunning:
	case m.entry.isComplete:
		if m.emittedCount == m.entry.rows.rowCount {
			return eventQueryEnd, nil
		}
		m.entry.rows.restoreRow(m.emittedCount, m.query.row)
		m.emittedCount++
		return eventRow, nil
	case m.entry.isRecording && m.query.budget.isSpeculative:
		return eventPending, nil
	default:
		m.entry, m.isRunning = nil, true
		if err := m.expansion.start(); err != nil {
			return eventPending, err
		}
	}
	e, err := m.expansion.next(isRequired)
	switch {
	case err != nil || m.entry == nil || !m.entry.isRecording:
	case e == eventRow:
		m.table.tryReserve(m.entry.rows.appendRow(m.query.row))
	case e == eventQueryEnd:
		m.entry.isRecording, m.entry.isComplete = false, true
	}
	return e, err
}

func (m *memoExpansion) discardReadAhead() { discardReadAheadOf(m.expansion) }

func (m *memoExpansion) stop() {
	if m.isRunning && m.entry != nil {
		m.entry.isRecording = false
	}
	m.entry, m.isRunning = nil, false
	m.expansion.stop()
}
