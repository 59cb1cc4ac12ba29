package exec

import (
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// stageProfile holds the EXPLAIN ANALYZE figures of one stage.
type stageProfile struct {
	rowCount int
	memories []*stageMemory
	// winCounts has the number of input rows for which each branch of an Alternatives has won.
	winCounts map[int]int
	reads     ExplainedReads
}

// getProfile returns nil unless the query is analyzed.
func (q *Query) getProfile(s *stage) *stageProfile {
	if q.profiles != nil && q.profiles[s] == nil {
		q.profiles[s] = &stageProfile{}
	}
	return q.profiles[s]
}

// rowCounter counts the rows of an operator in the profile of its stage.
type rowCounter struct {
	operator
	profile *stageProfile
}

func (r *rowCounter) next(isRequired bool) (event, error) {
	e, err := r.operator.next(isRequired)
	if e == eventRow && err == nil {
		r.profile.rowCount++
	}
	return e, err
}

func (p *stageProfile) addBatch(batch kv.Stats) {
	r := &p.reads
	r.BatchCount++
	r.KeyCount += batch.KeysRead
	r.RequestCount += batch.Requests
	r.HedgeCount += batch.Hedges
	r.RetryCount += batch.Retries
	r.CacheHitCount += batch.CacheHits
	r.StoreCount = max(r.StoreCount, batch.StoresTouched)
}

func (p *stageProfile) merge(other *stageProfile) {
	r := other.reads
	p.addBatch(kv.Stats{KeysRead: r.KeyCount, Requests: r.RequestCount, Hedges: r.HedgeCount, Retries: r.RetryCount, CacheHits: r.CacheHitCount, StoresTouched: r.StoreCount})
	p.reads.BatchCount += r.BatchCount - 1
	p.rowCount += other.rowCount
}

func (p *stageProfile) describe(s *stage, step *ExplainedStep) {
	step.ActualRows = &p.rowCount
	peakBytes := 0
	for _, memory := range p.memories {
		peakBytes += memory.peakBytes
		step.PeakBytes = &peakBytes
	}
	if _, isLookup := s.step.(*plan.Lookup); isLookup {
		step.Reads = &p.reads
	}
}

func (p *stageProfile) recordWinner(branchIndex int) {
	if p.winCounts == nil {
		p.winCounts = map[int]int{}
	}
	p.winCounts[branchIndex]++
}
