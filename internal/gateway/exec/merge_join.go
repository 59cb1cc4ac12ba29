package exec

import (
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// mergeJoinExpansion is a plan.HashJoin with IsSorted.
type mergeJoinExpansion struct {
	query   *Query
	account *account
	build   *pipeline
	compare types.Comparator
	// buildRow is the last row of build, with its key first, if hasBuildRow is set. No input row has consumed it.
	buildRow             heldRow
	hasBuildRow, isEnded bool
	probeSlot            int
	// key is that of the last input row with one. matches has its rows, and isComplete reports that they are all there.
	key          types.Datum
	keyBytes     []byte
	matches      rowBuffer
	isComplete   bool
	isProbeNull  bool
	emittedCount int
}

func (q *Query) buildMergeJoin(s *stage, step *plan.HashJoin) expansion {
	return &mergeJoinExpansion{
		query: q, account: q.newAccount(s, memoryForRows), build: q.buildPipeline(&heldRow{}, s.children),
		compare: types.GetComparator(step.BuildKeys[0].Type), buildRow: newHeldRow(append([]int{step.BuildKeys[0].Slot}, s.keptSlots...)),
		probeSlot: step.ProbeKeys[0].Slot, matches: rowBuffer{slots: s.keptSlots},
	}
}

func (m *mergeJoinExpansion) open(demand) {}
func (m *mergeJoinExpansion) stop()       {}

func (m *mergeJoinExpansion) start() error {
	probe := m.query.row[m.probeSlot]
	m.isProbeNull, m.emittedCount = probe.IsNull(), 0
	if m.isProbeNull {
		return nil
	}
	order := -1
	if !m.key.IsNull() {
		order = m.compare(probe, m.key)
	}
	if order < 0 {
		m.close()
		m.build.open(demand{})
	}
	if order != 0 {
		m.keyBytes = m.keyBytes[:0]
		m.key, m.isComplete = probe.CopyTo(&m.keyBytes), false
		m.matches.reset()
		m.account.releaseAll()
	}
	return nil
}

func (m *mergeJoinExpansion) next(isRequired bool) (event, error) {
	if m.isProbeNull {
		return eventQueryEnd, nil
	}
	if err := m.collectMatches(isRequired); !m.isComplete {
		return eventPending, err
	}
	if m.emittedCount == m.matches.rowCount {
		return eventQueryEnd, nil
	}
	m.matches.restoreRow(m.emittedCount, m.query.row)
	m.emittedCount++
	return eventRow, nil
}

// collectMatches advances build beyond the current key, unless it has to wait.
func (m *mergeJoinExpansion) collectMatches(isRequired bool) error {
	row := m.query.row
	for !m.isComplete {
		if !m.hasBuildRow && !m.isEnded {
			e, err := m.build.root.next(isRequired)
			if err != nil || e == eventPending {
				return err
			}
			m.hasBuildRow, m.isEnded = e == eventRow, e != eventRow
			m.buildRow.save(row)
		}
		order := 1
		if m.hasBuildRow {
			order = types.CompareInOrder(m.compare, m.buildRow.values[0], m.key, false, true)
		}
		m.isComplete = order > 0
		m.hasBuildRow = m.hasBuildRow && m.isComplete
		if order == 0 {
			m.buildRow.restore(row)
			if err := m.account.reserve(m.query.ctx, m.matches.appendRow(row)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *mergeJoinExpansion) discardReadAhead() { m.build.discardReadAhead() }

func (m *mergeJoinExpansion) close() {
	m.build.close()
	clear(m.buildRow.values)
	m.hasBuildRow, m.isEnded = false, false
	m.key, m.keyBytes = types.Null, resetSlice(m.keyBytes)
	m.matches.close()
	m.account.releaseAll()
}
