package intents

import "sync/atomic"

// Memory counts what the tables of one store hold. Replicas differ in it, so no command depends on it:
// a leader compares it with its limit, and logs the decision as PrepareRequest.MustSpill.
type Memory struct {
	// MaxFilterBytes, unless 0, stops the growth of the filters of spilled keys. It is set before the first command.
	MaxFilterBytes int64

	intentBytes, filterBytes atomic.Int64
}

// GetIntentBytes returns the size of the intents in memory.
func (m *Memory) GetIntentBytes() int64 { return m.intentBytes.Load() }

func (m *Memory) canAddFilter(wordCount int) bool {
	return m.MaxFilterBytes == 0 || m.filterBytes.Load()+getFilterBytes(wordCount) <= m.MaxFilterBytes
}

func getFilterBytes(wordCount int) int64 { return 8 * int64(wordCount) }

// getHeapBytes differs from memoryBytes, which is part of the state machine, in that a run needs no B-tree.
func (p *prepare) getHeapBytes() int64 {
	if p.run == nil {
		return int64(p.memoryBytes)
	}
	return int64(cap(p.request.Writes) + 4*len(p.run.offsets))
}
