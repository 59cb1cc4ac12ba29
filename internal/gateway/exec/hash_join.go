package exec

// hashJoinExpansion keeps the rows of a build pipeline, and emits those that match each input row.
type hashJoinExpansion struct {
	query              *Query
	account            *account
	build              operator
	buildKey, probeKey rowKey
	isBuilt            bool
	keys               keyTable
	rows               rowBuffer
	// chains holds the first and last row of each key, and nextRows links the rows of a key in order.
	chains   []rowChain
	nextRows []int32
	isProbed bool
	matchRow int32
}

type rowChain struct{ first, last int32 }

const endOfChain = -1

func (h *hashJoinExpansion) open(demand) { h.build.open(demand{}) }

func (h *hashJoinExpansion) start() error {
	h.isProbed = false
	return nil
}

func (h *hashJoinExpansion) next(urgent bool) (event, error) {
	for !h.isBuilt {
		e, err := h.build.next(urgent)
		if err == nil && e == eventRow {
			err = h.addBuildRow()
		}
		if err != nil || e == eventPending {
			return eventPending, err
		}
		h.isBuilt = e == eventQueryEnd
	}
	row := h.query.row
	if !h.isProbed {
		h.isProbed, h.matchRow = true, endOfChain
		if index, found := h.keys.find(h.probeKey.encode(row)); found {
			h.matchRow = h.chains[index].first
		}
	}
	if h.matchRow == endOfChain {
		return eventQueryEnd, nil
	}
	h.rows.restoreRow(int(h.matchRow), row)
	h.matchRow = h.nextRows[h.matchRow]
	return eventRow, nil
}

func (h *hashJoinExpansion) addBuildRow() error {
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

func (h *hashJoinExpansion) stop() {}

func (h *hashJoinExpansion) close() {
	h.keys.reset()
	h.rows.close()
	h.chains, h.nextRows, h.isBuilt = resetSlice(h.chains), resetSlice(h.nextRows), false
	h.account.releaseAll()
}
