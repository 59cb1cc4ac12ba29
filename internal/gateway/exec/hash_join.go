package exec

import "ordex.invalid/ordex.git/internal/gateway/plan"

// hashTable keeps the rows of the build pipeline of a plan.HashJoin.
type hashTable struct {
	query    *Query
	account  *account
	build    *pipeline
	buildKey rowKey
	isBuilt  bool
	keys     keyTable
	rows     rowBuffer
	// chains holds the first and last row of each key, and nextRows links the rows of a key in order.
	chains   []rowChain
	nextRows []int32
	// userCount is the number of open expansions.
	userCount int
}

type rowChain struct{ first, last int32 }

const endOfChain = -1

func (q *Query) getHashTable(s *stage, step *plan.HashJoin) *hashTable {
	return getStageState(q, s, func() *hashTable {
		return &hashTable{
			query: q, account: q.newAccount(s, memoryForRows), build: q.buildPipeline(&heldRow{}, s.children),
			buildKey: rowKey{columns: step.BuildKeys}, rows: rowBuffer{slots: s.keptSlots},
		}
	})
}

func (h *hashTable) addBuildRow() error {
	row := h.query.row
	if h.buildKey.hasNull(row) {
		return nil
	}
	rowIndex := int32(h.rows.rowCount)
	index, keyBytes := h.keys.add(h.buildKey.encode(row))
	if keyBytes > 0 {
		h.chains = append(h.chains, rowChain{first: rowIndex, last: rowIndex})
	} else {
		h.nextRows[h.chains[index].last], h.chains[index].last = rowIndex, rowIndex
	}
	h.nextRows = append(h.nextRows, endOfChain)
	const linkBytes = 12
	return h.account.reserve(h.query.ctx, keyBytes+linkBytes+h.rows.appendRow(row))
}

// discardReadAhead drops the whole table of a branch that no longer runs.
func (h *hashTable) discardReadAhead() {
	if h.userCount == 0 {
		h.close()
	}
	h.build.discardReadAhead()
}

func (h *hashTable) close() {
	h.build.close()
	h.keys.Reset()
	h.rows.close()
	h.chains, h.nextRows = resetSlice(h.chains), resetSlice(h.nextRows)
	h.isBuilt = false
	h.account.releaseAll()
}

// hashJoinExpansion emits the rows of a hashTable that match an input row.
type hashJoinExpansion struct {
	table    *hashTable
	probeKey rowKey
	isProbed bool
	matchRow int32
}

func (h *hashJoinExpansion) open(demand) { h.table.userCount++ }
func (h *hashJoinExpansion) stop()       {}
func (h *hashJoinExpansion) close()      { h.table.userCount-- }

func (h *hashJoinExpansion) start() error {
	h.isProbed = false
	return nil
}

func (h *hashJoinExpansion) next(isRequired bool) (_ event, err error) {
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
		if index, found := t.keys.Find(h.probeKey.encode(row)); found {
			h.matchRow = t.chains[index].first
		}
	}
	if h.matchRow == endOfChain {
		return eventQueryEnd, nil
	}
	t.rows.restoreRow(int(h.matchRow), row)
	h.matchRow = t.nextRows[h.matchRow]
	return eventRow, nil
}
