package exec

import (
	"ordex.invalid/ordex.git/internal/base/invariant"
	"ordex.invalid/ordex.git/internal/base/keytable"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/spill"
)

// hashTable keeps the rows of the build pipeline of a plan.HashJoin.
type hashTable struct {
	query   *Query
	stage   *stage
	account spillAccount
	build   *pipeline
	// outerRow has the slots of the enclosing pipeline that build reads.
	outerRow heldRow
	buildKey rowKey
	isBuilt  bool
	// mayRebuild is plan.HashJoin.MayRebuild.
	mayRebuild bool
	keys       keyTable
	rows       rowBuffer
	// firstRows and lastRows have those of each key, and nextRows links the rows of a key in order.
	firstRows, lastRows, nextRows []int32
	// overflow, unless nil, has all rows instead. A build that locks rows has none, since it is probed while it grows.
	overflow  *spill.Table
	packedRow []byte
	// userCount is the number of open expansions, and of sections that have started workers.
	userCount, probeCount int
	// err ended a build of which some rows may have been emitted.
	err error
}

const endOfChain = -1

func (q *Query) getHashTable(s *stage, step *plan.HashJoin) *hashTable {
	return getStageState(q, s, func() *hashTable {
		table := &hashTable{
			query: q, stage: s, account: q.newSpillAccount(s), outerRow: newHeldRow(s.buildInputSlots),
			buildKey: rowKey{columns: step.BuildKeys}, rows: rowBuffer{slots: s.keptSlots}, mayRebuild: step.MayRebuild,
		}
		table.build = q.buildPipeline(&table.outerRow, s.children)
		return table
	})
}

func (h *hashTable) addBuildRow() error {
	row := h.query.row
	if h.buildKey.hasNull(row) {
		return nil
	}
	if h.overflow != nil {
		return h.addOverflowRow(h.buildKey.encode(row))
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
	isFull, err := h.account.reserveAllocated(keyBytes + linkBytes + h.rows.appendRow(row))
	if !isFull || err != nil || h.stage.locksRows {
		return err
	}
	return h.moveRowsToOverflow()
}

func (h *hashTable) addOverflowRow(key []byte) error {
	h.packedRow = appendPackedSlots(h.packedRow[:0], h.query.row, h.rows.slots)
	return h.overflow.Add(key, h.packedRow)
}

func (h *hashTable) moveRowsToOverflow() error {
	q := h.query
	h.overflow = spill.NewTable(&q.file, q.newSpillAccount(h.stage), q.newSpillAccount(h.stage))
	defer h.clearRows()
	for index, key := range h.keys.All() {
		for rowIndex := h.firstRows[index]; rowIndex != endOfChain; rowIndex = h.nextRows[rowIndex] {
			h.rows.restoreRow(int(rowIndex), q.row)
			if err := h.addOverflowRow(key); err != nil {
				return err
			}
		}
	}
	return nil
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

// shareWith returns a view of the built table that another goroutine can probe, and must not close.
func (h *hashTable) shareWith(worker *Query) *hashTable {
	view := *h
	// Its probes write neither the dense array nor firstRows.
	view.query, view.keys.dense, view.probeCount = worker, nil, h.rows.rowCount
	if h.overflow != nil {
		view.overflow = h.overflow.Share()
	}
	return &view
}

func (h *hashTable) removeUser() {
	if invariant.Enabled {
		invariant.Check(h.userCount > 0, "I16", "a hash join is closed twice")
	}
	h.userCount--
}

// discardReadAhead drops a table that no expansion has open. Its branch has lost, or a later task builds it again.
func (h *hashTable) discardReadAhead() {
	if h.userCount == 0 && (h.mayRebuild || h.probeCount == 0) {
		h.close()
	}
	h.build.discardReadAhead()
}

func (h *hashTable) clearRows() {
	h.keys.Reset()
	h.rows.close()
	h.firstRows, h.lastRows, h.nextRows = resetSlice(h.firstRows), resetSlice(h.lastRows), resetSlice(h.nextRows)
	h.account.releaseAll()
}

func (h *hashTable) close() {
	h.build.close()
	h.clearRows()
	if h.overflow != nil {
		h.overflow.Close()
		h.overflow, h.packedRow = nil, nil
	}
	h.isBuilt, h.probeCount, h.err = false, 0, nil
}

// hashJoinExpansion emits the rows of a hashTable that match an input row.
type hashJoinExpansion struct {
	table    *hashTable
	probeKey rowKey
	isProbed bool
	cursor   spill.TableCursor
	// matchRow is the next row to emit, but the last emitted one in nextLazily.
	matchRow int32
	// locksRows reports that the build locks its rows.
	locksRows bool
	// expectedRowCount is not 0 if it does, and the query may stop after that many rows.
	expectedRowCount int
}

func (q *Query) buildHashJoin(s *stage, step *plan.HashJoin) *hashJoinExpansion {
	return &hashJoinExpansion{
		table: q.getHashTable(s, step), cursor: spill.NewTableCursor(q.newSpillAccount(s)), probeKey: rowKey{columns: step.ProbeKeys}, locksRows: s.locksRows,
	}
}

func (h *hashJoinExpansion) open(output demand) {
	h.table.userCount++
	h.expectedRowCount = 0
	if h.locksRows && output.isLazy() {
		h.expectedRowCount = output.groupRows
	}
}

// stop gives up the copy of a wide key, for which no account pays.
func (h *hashJoinExpansion) stop() {
	if cap(h.probeKey.buffer) > maxBlockBytes {
		h.probeKey.close()
	}
}

func (h *hashJoinExpansion) close() {
	h.cursor.Close()
	h.probeKey.close()
	h.table.removeUser()
}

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
		if t.isBuilt && t.overflow != nil {
			err = t.overflow.Finish()
		}
		if err != nil {
			t.close()
		}
		if !t.isBuilt {
			return eventPending, err
		}
	}
	if t.overflow != nil {
		return h.nextInOverflow()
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

func (h *hashJoinExpansion) nextInOverflow() (event, error) {
	t := h.table
	if !h.isProbed {
		h.isProbed = true
		t.probeCount++
		if err := h.cursor.Find(t.overflow, h.probeKey.encode(t.query.row)); err != nil {
			return eventPending, err
		}
	}
	packed, hasRow, err := h.cursor.Next()
	if !hasRow {
		return eventQueryEnd, err
	}
	types.UnpackInto(t.query.row, t.rows.slots, packed, 0)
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
