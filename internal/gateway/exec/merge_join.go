package exec

import (
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// mergeJoinExpansion is a plan.HashJoin with IsSorted.
type mergeJoinExpansion struct {
	query   *Query
	build   *pipeline
	compare types.Comparator
	// buildRow is the last row of build, with its key first, if hasBuildRow is set. No input row has consumed it.
	buildRow             heldRow
	hasBuildRow, isEnded bool
	probeSlot            int
	// key is that of the last input row with one. matches has its rows, and isComplete reports that they are all there.
	key          types.Datum
	keyBytes     []byte
	matches      *rowList
	cursor       spill.ListCursor
	isComplete   bool
	isProbeNull  bool
	emittedCount int
}

func (q *Query) buildMergeJoin(s *stage, step *plan.HashJoin) expansion {
	matches := q.newRowList(s, s.keptSlots)
	return &mergeJoinExpansion{
		query: q, build: q.buildPipeline(&heldRow{}, s.children),
		compare: types.GetComparator(step.BuildKeys[0].Type), buildRow: newHeldRow(append([]int{step.BuildKeys[0].Slot}, s.keptSlots...)),
		probeSlot: step.ProbeKeys[0].Slot, matches: matches, cursor: matches.NewCursor(q.newSpillAccount(s)),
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
		m.cursor.Close()
		m.matches.Clear()
	}
	return nil
}

func (m *mergeJoinExpansion) next(isRequired bool) (event, error) {
	if m.isProbeNull {
		return eventQueryEnd, nil
	}
	if m.emittedCount == m.matches.GetLength() {
		return m.readMatch(isRequired)
	}
	packed, err := m.cursor.Read(m.emittedCount)
	types.UnpackInto(m.query.row, m.matches.slots, packed, 0)
	m.emittedCount++
	return eventRow, err
}

// readMatch emits the next row of build that has the current key, and keeps it for later input rows.
func (m *mergeJoinExpansion) readMatch(isRequired bool) (event, error) {
	row := m.query.row
	for !m.isComplete {
		if !m.hasBuildRow && !m.isEnded {
			e, err := m.build.next(isRequired)
			if err != nil || e == eventPending {
				return eventPending, err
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
			m.emittedCount++
			return eventRow, m.matches.appendRow(row)
		}
	}
	return eventQueryEnd, nil
}

func (m *mergeJoinExpansion) discardReadAhead() { m.build.discardReadAhead() }

func (m *mergeJoinExpansion) close() {
	m.build.close()
	clear(m.buildRow.values)
	m.hasBuildRow, m.isEnded = false, false
	m.key, m.keyBytes = types.Null, resetSlice(m.keyBytes)
	m.cursor.Close()
	m.matches.close()
}
