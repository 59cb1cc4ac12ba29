package exec

import (
	"bytes"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const (
	// entriesPerRecheck is the number of index entries that cost as much as the fetch and the test of one row.
	entriesPerRecheck = 16
	// A clause is first suspended for minSuspendedRowCount rows, and then for suspensionGrowth times as many each time.
	minSuspendedRowCount, suspensionGrowth = 32, 4
	// minClausePageRowCount is the least first page of a clause that others filter.
	minClausePageRowCount = 256
)

// termScan is a plan.Lookup in an inverted index. It merges the entries of each clause by primary key, and emits the keys
// that all clauses have. A clause that has far more entries than another is suspended for some rows, which a later Filter
// tests, and then resumes at the current key. So the cost follows the clause with the fewest entries.
type termScan struct {
	*fetcher
	stage  *stage
	demand demand
	// clauses keeps those of earlier input rows beyond its length.
	clauses []*termClause
	// keySpans has the primary keys that other conditions allow, each after an index ID.
	keySpans plan.Spans
	// bound is the encoded primary key before which no further row matches. If isBoundEmitted, neither does that row.
	bound          []byte
	isBoundEmitted bool
	rowCount       int
}

func (s *termScan) open(demand demand) { s.demand = demand }

func (s *termScan) start() error {
	q := s.query
	if err := s.step.Spans.AppendSpans(q.context, q.row, &s.keySpans); err != nil || len(s.keySpans.List) == 0 {
		return err
	}
	search, err := s.step.Terms.BuildSearch(q.context, q.row)
	if err != nil {
		return err
	}
	clauses := search.ListClauses()
	if len(clauses) == 0 {
		clauses = [][]encoding.SearchedTerm{everyRowClause}
	}
	clauseDemand := s.demand
	if len(clauses) > 1 {
		clauseDemand.exactRows, clauseDemand.groupRows = 0, max(clauseDemand.groupRows, minClausePageRowCount)
	}
	s.clauses = slices.Grow(s.clauses, len(clauses))[:len(clauses)]
	for index, clause := range s.clauses {
		if clause == nil {
			merge := mergeExpansion{fetcher: s.fetcher, spanAccount: q.newAccount(s.stage, memoryForRows)}
			s.clauses[index] = &termClause{mergeExpansion: merge}
		}
	}
	for index, clause := range s.clauses {
		clause.demand, clause.peerCount, clause.suspendedRowCount = clauseDemand, len(s.clauses)-1, minSuspendedRowCount
		clause.indexID = encoding.GetIndexID(s.keySpans.Keys[s.keySpans.List[0].Start:])
		if err := clause.addTerms(clauses[index]); err != nil {
			return err
		}
	}
	return nil
}

func (s *termScan) next(isRequired bool) (event, error) {
	// source has an entry at the bound, and so have all clauses before index that are neither pending nor suspended.
	var source *termClause
	isPending := false
	for index := 0; index < len(s.clauses); index++ {
		clause := s.clauses[index]
		e, err := s.advanceToBound(clause, isRequired)
		switch {
		case err != nil || e == eventQueryEnd:
			return e, err
		case s.isSuspended(clause):
		case e == eventPending:
			isPending = true
		case bytes.Equal(clause.getPrimaryKey(), s.bound):
			source = clause
		default:
			s.bound, s.isBoundEmitted = append(s.bound[:0], clause.getPrimaryKey()...), false
			if source = clause; index > 0 {
				index, isPending = -1, false
			}
		}
	}
	switch {
	case isPending:
		return eventPending, nil
	case source == nil:
		return eventQueryEnd, nil
	}
	s.isBoundEmitted = true
	s.rowCount++
	return eventRow, source.decodeEntry()
}

func (s *termScan) isSuspended(clause *termClause) bool { return s.rowCount < clause.resumeRowCount }

// advanceToBound skips the entries of clause that cannot match, unless it is or gets suspended.
func (s *termScan) advanceToBound(clause *termClause, isRequired bool) (event, error) {
	for !s.isSuspended(clause) && (!clause.hasEmitted || s.isBeforeBound(clause.getPrimaryKey())) {
		if clause.resumeRowCount > 0 {
			s.resumeClause(clause)
		}
		if s.isTooDense(clause) {
			clause.suspend(s.rowCount)
			break
		}
		if err := s.query.countWork(); err != nil {
			return eventPending, err
		}
		if e, err := s.stepClause(clause, isRequired); e != eventRow || err != nil {
			return e, err
		}
	}
	return eventRow, nil
}

// stepClause returns eventRow if it has made progress.
func (s *termScan) stepClause(clause *termClause, isRequired bool) (event, error) {
	switch {
	case len(clause.prefixes) > 0:
		return clause.listPrefixTerms(isRequired)
	case !clause.isMerging:
		return eventRow, clause.startMerge(s.getRemainingKeys())
	}
	e, err := clause.advanceEntry(isRequired)
	if e == eventRow {
		clause.entryCount++
	}
	return e, err
}

func (s *termScan) isBeforeBound(primaryKey []byte) bool {
	order := bytes.Compare(primaryKey, s.bound)
	if order == 0 {
		return s.isBoundEmitted
	}
	return len(s.bound) > 0 && order < 0 != s.step.Reverse
}

// getRemainingKeys returns the interval of the encoded primary keys that can still match.
func (s *termScan) getRemainingKeys() (start, end []byte) {
	start, _ = s.keySpans.GetBounds(s.keySpans.List[0])
	_, end = s.keySpans.GetBounds(s.keySpans.List[len(s.keySpans.List)-1])
	start, end = start[encoding.IndexIDLength:], end[encoding.IndexIDLength:]
	switch {
	case len(s.bound) == 0:
		return start, end
	case s.step.Reverse:
		return start, encoding.AppendKeyEnd(slices.Clip(s.bound))
	}
	return s.bound, end
}

// isTooDense reports whether clause has cost more than a recheck of all entries of another, and than its next suspension will.
func (s *termScan) isTooDense(clause *termClause) bool {
	return slices.ContainsFunc(s.clauses, func(other *termClause) bool {
		return other.resumeRowCount == 0 && clause.entryCount > entriesPerRecheck*(other.entryCount+clause.suspendedRowCount)
	})
}

// resumeClause starts the comparison of the clauses anew.
func (s *termScan) resumeClause(clause *termClause) {
	clause.resumeRowCount = 0
	for _, other := range s.clauses {
		other.entryCount = 0
	}
}

// addProgress gives the progress of the first running clause, since all are at the same primary key.
func (s *termScan) addProgress(p *progress) {
	if index := slices.IndexFunc(s.clauses, func(clause *termClause) bool { return clause.isMerging }); index >= 0 {
		s.clauses[index].addProgress(p)
	} else {
		p.isUnknown = true
	}
}

func (s *termScan) discardReadAhead() {
	for _, clause := range s.clauses {
		clause.discardReadAhead()
	}
}

func (s *termScan) stop() {
	for _, clause := range s.clauses {
		clause.reset()
	}
	s.clauses, s.keySpans = s.clauses[:0], plan.Spans{Keys: resetSlice(s.keySpans.Keys), List: resetSlice(s.keySpans.List)}
	s.bound, s.isBoundEmitted, s.rowCount = s.bound[:0], false, 0
}

func (s *termScan) close() {}
