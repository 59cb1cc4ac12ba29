package exec

import (
	"time"

	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// stageProfile holds the EXPLAIN ANALYZE figures of one stage. It wraps the stage's operator to count rows.
type stageProfile struct {
	operator
	rowCount int
	// account is nil for a stage that keeps no memory.
	account *account
	// reads sums the pages of a lookup, except that StoresTouched is the most of any one page.
	reads     kv.Stats
	pageCount int
	// headWait is the time for which the query was blocked on this lookup's head.
	headWait time.Duration
}

// getProfile returns nil unless the query is analyzed.
func (q *Query) getProfile(s *stage) *stageProfile {
	if q.profiles != nil && q.profiles[s] == nil {
		q.profiles[s] = &stageProfile{}
	}
	return q.profiles[s]
}

func (p *stageProfile) wrap(input operator) operator {
	p.operator = input
	return p
}

func (p *stageProfile) next(urgent bool) (event, error) {
	e, err := p.operator.next(urgent)
	if e == eventRow && err == nil {
		p.rowCount++
	}
	return e, err
}

func (p *stageProfile) addPage(page kv.Stats) {
	p.pageCount++
	p.reads.KeysRead += page.KeysRead
	p.reads.Requests += page.Requests
	p.reads.Hedges += page.Hedges
	p.reads.Retries += page.Retries
	p.reads.CacheHits += page.CacheHits
	p.reads.StoresTouched = max(p.reads.StoresTouched, page.StoresTouched)
}
