package exec

import (
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// distinctPhase is what a distinct does with its input rows.
type distinctPhase uint8

const (
	// phaseStreaming emits the first row of each key, while the keys fit the budget.
	phaseStreaming distinctPhase = iota
	// phaseMarking emits nothing. Each pass marks the first rows of the keys of some hash partitions.
	phaseMarking
	// phaseReplaying is the last pass. It emits the marked rows that phaseStreaming has not.
	phaseReplaying
)

// distinctPasses lets a distinct whose keys outgrow the budget emit the same rows, in the same order, as with more memory.
type distinctPasses struct {
	hashPasses
	inputOperators []operator
	phase          distinctPhase
	hasLimit       bool
	// firstRowBits has a bit for each input row, which is set for the first row of a key.
	firstRowBits []byte
	bitAccount   *account
	// emittedCount counts the output rows so far, rowIndex the input rows of this pass, and replayedCount the marked ones among those.
	emittedCount, rowIndex, replayedCount int
	// checksum covers the keys of this pass in order, and previousChecksum those of the last complete pass.
	checksum, previousChecksum uint64
}

// addRepeatedRow is addRow after phaseStreaming.
func (d *distinct) addRepeatedRow(key []byte) (isEmitted bool, err error) {
	const bitsPerByte, growthBytes, checksumFactor = 8, 4096, 31
	p := &d.passes
	index, bit := p.rowIndex/bitsPerByte, byte(1)<<(p.rowIndex%bitsPerByte)
	p.rowIndex++
	p.checksum = p.checksum*checksumFactor + xxhash.Sum64(key)
	if index == len(p.firstRowBits) {
		if err := p.bitAccount.reserve(d.query.ctx, growthBytes); err != nil {
			return false, err
		}
		p.firstRowBits = append(p.firstRowBits, make([]byte, growthBytes)...)
	}
	switch {
	case p.phase == phaseMarking && !p.excludes(key):
		var isAdded bool
		if isAdded, err = d.addKey(key); isAdded {
			p.firstRowBits[index] |= bit
		}
	case p.phase == phaseReplaying && p.firstRowBits[index]&bit != 0:
		p.replayedCount++
		return p.replayedCount > p.emittedCount, nil
	}
	return false, err
}

func (d *distinct) tryNarrowPass() bool {
	if p := &d.passes; !p.isEnabled || p.partitionCount == 1 || !d.account.isWorthDividing() {
		return false
	}
	d.passes.partitionCount /= 2
	return true
}

// tryRestartPass starts the input again if a smaller pass can avoid err.
func (d *distinct) tryRestartPass(err error) bool {
	mayRestart := errors.Is(err, errPassAbandoned) || sqlerror.HasCode(err, pgerrcode.OutOfMemory) && d.tryNarrowPass()
	if mayRestart {
		d.restartInput(phaseMarking)
	}
	return mayRestart
}

// startNextPass follows the end of the input in phaseMarking.
func (d *distinct) startNextPass() error {
	if err := d.checkRepeatedInput(); err != nil {
		return err
	}
	d.passes.previousChecksum = d.passes.checksum
	if d.passes.advance() {
		d.restartInput(phaseMarking)
	} else {
		d.restartInput(phaseReplaying)
	}
	return nil
}

func (d *distinct) checkRepeatedInput() error {
	if p := &d.passes; p.phase != phaseStreaming && p.firstPartition > 0 && p.checksum != p.previousChecksum {
		return sqlerror.New(pgerrcode.InternalError, "the input of DISTINCT differs between two passes")
	}
	return nil
}

func (d *distinct) restartInput(phase distinctPhase) {
	p := &d.passes
	p.phase, p.rowIndex, p.replayedCount, p.checksum = phase, 0, 0, 0
	d.clearKeys()
	d.query.closeInput(p.inputOperators)
	d.query.disableDuplicateRemoval()
	d.operator.open(demand{})
}

// disableDuplicateRemoval makes the index of an input row the same in every pass. Which duplicates a store leaves out depends
// on the sizes of its replies.
func (q *Query) disableDuplicateRemoval() {
	q.keepsDuplicates = true
	for _, state := range q.states {
		if table, isMemo := state.(*memoTable); isMemo {
			table.discardReadAhead()
		}
	}
}
