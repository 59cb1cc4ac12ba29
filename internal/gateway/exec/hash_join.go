package exec

import (
	"ordex.invalid/ordex.git/internal/base/keytable"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// hashTable keeps the rows of the build pipeline of a plan.HashJoin.
type hashTable struct {
	query    *Query
	account  *account
	build    *pipeline
	buildKey rowKey
	isBuilt  bool
	// mayRebuild is plan.HashJoin.MayRebuild.
	mayRebuild bool
	keys       keyTable
	rows       rowBuffer
	// firstRows and lastRows have those of each key, and nextRows links the rows of a key in order.
	firstRows, lastRows, nextRows []int32
	// userCount is the number of open expansions.
	userCount, probeCount int
	// err ended a build of which some rows may have been emitted.
	err error
}

const endOfChain = -1

func (q *Query) getHashTable(s *stage, step *plan.HashJoin) *hashTable {
	return getStageState(q, s, func() *hashTable {
		return &hashTable{
			query: q, account: q.newAccount(s, memoryForRows), build: q.buildPipeline(&heldRow{}, s.children),
			buildKey: rowKey{columns: step.BuildKeys}, rows: rowBuffer{slots: s.keptSlots}, mayRebuild: step.MayRebuild,
		}
	})
}

func (h *hashTable) addBuildRow() error {
	row := h.query.row
	if h.buildKey.hasNull(row) {
		return nil
	}
	rowIndex := int32(h.rows.rowCount)
	index, keyBytes := h.keys.addRow(&h.buildKey, row)
	if keyBytes > 0 {
		h.firstRows, h.lastRows = append(h.firstRows, rowIndex), append(h.lastRows, rowIndex)
	} else {
		h.nextRows[h.lastRows[index]], h.lastRows[index] = rowIndex, rowIndex
	}
	h.nextRows = append(h.nextRows, endOfChain)
	const linkBytes = 12
	return h.account.reserve(h.query.ctx, keyBytes+linkBytes+h.rows.appendRow(row))
}

// maxSharedRowCount is the number of distinct rows that stay in the processor's cache.
const maxSharedRowCount = 1024

// shareEqualRows points the keys that have one row to the first equal row. A report often joins a
// large table for a column with few values, such as a product's category.
func (h *hashTable) shareEqualRows() {
	var values keytable.Table
	var sharedRows []int32
	var packed []byte
	for index, rowIndex := range h.firstRows {
		if h.nextRows[rowIndex] != endOfChain || len(sharedRows) == maxSharedRowCount {
			continue
		}
		packed = packed[:0]
		for _, value := range h.rows.getRow(int(rowIndex)) {
			packed = value.AppendPacked(packed)
		}
		const maxSharedRowBytes = 64
		if len(packed) > maxSharedRowBytes {
			return
		}
		number, isAdded := values.Add(packed)
		if isAdded {
			sharedRows = append(sharedRows, rowIndex)
		}
		h.firstRows[index] = sharedRows[number]
	}
}

// discardReadAhead drops a table that no expansion has open. Its branch has lost, or a later task builds it again.
func (h *hashTable) discardReadAhead() {
	if h.userCount == 0 && (h.mayRebuild || h.probeCount == 0) {
		h.close()
	}
	h.build.discardReadAhead()
}

func (h *hashTable) close() {
	h.build.close()
	h.keys.Reset()
	h.rows.close()
	h.firstRows, h.lastRows = resetSlice(h.firstRows), resetSlice(h.lastRows)
	h.nextRows, h.probeCount = resetSlice(h.nextRows), 0
	h.isBuilt, h.err = false, nil
	h.account.releaseAll()
}

// hashJoinExpansion emits the rows of a hashTable that match an input row.
type hashJoinExpansion struct {
	table    *hashTable
	probeKey rowKey
	isProbed bool
	// matchRow is the next row to emit, but the last emitted one in nextLazily.
	matchRow int32
	// locksRows reports that the build locks its rows.
	locksRows bool
	// expectedRowCount is not 0 if it does, and the query may stop after that many rows.
	expectedRowCount int
}

func (h *hashJoinExpansion) open(output demand) {
	h.table.userCount++
	h.expectedRowCount = 0
	if h.locksRows && output.isLazy() {
		h.expectedRowCount = output.groupRows
	}
}

func (h *hashJoinExpansion) stop()  {}
func (h *hashJoinExpansion) close() { h.table.userCount-- }

func (h *hashJoinExpansion) start() error {
	h.isProbed = false
	return nil
}

func (h *hashJoinExpansion) next(isRequired bool) (_ event, err error) {
	if h.expectedRowCount > 0 {
		return h.nextLazily(isRequired)
	}
	t := h.table
	if !t.isBuilt {
		t.isBuilt, err = t.query.drainShared(t.build, isRequired, t.addBuildRow)
		if err != nil {
			t.close()
		}
		if !t.isBuilt {
			return eventPending, err
		}
	}
	row := t.query.row
	if !h.isProbed {
		h.isProbed, h.matchRow = true, endOfChain
		t.probeCount++
		if t.probeCount == t.rows.rowCount && t.probeCount > maxSharedRowCount {
			t.shareEqualRows()
		}
		if index, found := t.keys.findRow(&h.probeKey, row); found {
			h.matchRow = t.firstRows[index]
		}
	}
	if h.matchRow == endOfChain {
		return eventQueryEnd, nil
	}
	t.rows.restoreRow(int(h.matchRow), row)
	h.matchRow = t.nextRows[h.matchRow]
	return eventRow, nil
}

// nextLazily is next, but builds the table only up to the next match.
func (h *hashJoinExpansion) nextLazily(isRequired bool) (event, error) {
	t, row := h.table, h.table.query.row
	if !h.isProbed {
		h.isProbed, h.matchRow = true, endOfChain
		t.probeCount++
	}
	for t.err == nil {
		nextRow := int32(endOfChain)
		if h.matchRow != endOfChain {
			nextRow = t.nextRows[h.matchRow]
		} else if index, found := t.keys.findRow(&h.probeKey, row); found {
			nextRow = t.firstRows[index]
		}
		if nextRow != endOfChain {
			h.matchRow = nextRow
			t.rows.restoreRow(int(nextRow), row)
			return eventRow, nil
		}
		if t.isBuilt || h.probeKey.hasNull(row) {
			return eventQueryEnd, nil
		}
		var e event
		e, t.err = t.query.pullShared(t.build, h.expectedRowCount, isRequired, t.addBuildRow)
		if e == eventPending {
			break
		}
		t.isBuilt = e == eventQueryEnd
	}
	return eventPending, t.err
}
