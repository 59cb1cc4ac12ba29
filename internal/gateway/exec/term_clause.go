package exec

import (
	"bytes"
	"cmp"
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const (
	// prefixPageRowCount is the size of a page in which the terms with a prefix are listed. The next page skips the rest of its last term.
	prefixPageRowCount = 512
	sliceHeaderBytes   = 24
)

var everyRowClause = []encoding.SearchedTerm{{Text: encoding.EveryRowTerm}}

// termClause merges the entries of some terms of an inverted index, for a termScan.
type termClause struct {
	mergeExpansion
	indexID uint32
	// termKeys has the index ID and the term with which the keys of each span start. spanAccount holds their termBytes.
	termKeys  [][]byte
	termBytes int
	// prefixes are the spans whose terms must be added to termKeys before the merge starts. spanAccount holds their prefixBytes.
	prefixes    []position
	prefixBytes int
	isMerging   bool
	// entryCount is the number of entries read since any clause of the scan resumed.
	entryCount int
	// resumeRowCount, unless 0, is the row count of the scan at which a suspension ends. The next lasts suspendedRowCount rows.
	resumeRowCount, suspendedRowCount int
}

func (c *termClause) addTerms(terms []encoding.SearchedTerm) error {
	prefixBytes := 0
	for _, term := range terms {
		if term.IsPrefix {
			prefixBytes += positionOverheadBytes + 2*len(term.Text)
		}
	}
	if (c.peerCount+1)*prefixBytes > c.query.budget.limitBytes/4 {
		// A search for a prefix is never exact, so the clause may select more rows.
		return c.addTerms(everyRowClause)
	}
	if err := c.spanAccount.reserve(c.query.ctx, prefixBytes); err != nil {
		return err
	}
	c.prefixBytes += prefixBytes
	indexKey := slices.Clip(encoding.AppendIndexID(nil, c.indexID))
	for _, term := range terms {
		text := types.NewText(term.Text)
		if term.IsPrefix {
			start, end := encoding.TermColumn.AppendPrefixStart(indexKey, text.Bytes()), encoding.TermColumn.AppendPrefixEnd(indexKey, text.Bytes())
			c.prefixes = append(c.prefixes, position{start: start, end: end})
		} else if err := c.addTermKey(encoding.TermColumn.Append(indexKey, text)); err != nil {
			return err
		}
	}
	return nil
}

func (c *termClause) addTermKey(key []byte) error {
	if err := c.spanAccount.reserve(c.query.ctx, len(key)+sliceHeaderBytes); err != nil {
		return err
	}
	c.termKeys = append(c.termKeys, key)
	c.termBytes += len(key) + sliceHeaderBytes
	return nil
}

// listPrefixTerms continues to read the first of the prefixes. It returns eventRow if it has made progress.
func (c *termClause) listPrefixTerms(isRequired bool) (_ event, err error) {
	span, hasProgress := &c.prefixes[0], true
	switch {
	case span.state == positionDone:
		c.prefixes = c.prefixes[1:]
	case span.state == positionReady:
		err = c.addTermsOfReply(span)
	case span.state == positionRequested:
		hasProgress, err = c.poll(span)
	case c.demand.isLazy() && !isRequired:
		hasProgress = false
	default:
		c.sizer = pageSizer{maxRowLimit: cmp.Or(c.query.options.MaxBatchRows, prefixPageRowCount), spanByteLimit: minSpanPageBytes}
		hasProgress, err = c.request(c.prefixes[:1], 1, &c.sizer, isRequired)
	}
	if !hasProgress {
		return eventPending, err
	}
	return eventRow, err
}

func (c *termClause) addTermsOfReply(span *position) (err error) {
	var entries cursor
	var lastKey []byte
	for entries.take(c.fetcher, span); err == nil && entries.advance(); c.entryCount++ {
		if lastKey == nil || !bytes.HasPrefix(entries.key, lastKey) {
			lastKey = slices.Clip(bytes.Clone(entries.key[:encoding.GetPrefixLength(entries.key)]))
			err = c.addTermKey(lastKey)
		}
	}
	entries.close(c.fetcher)
	switch {
	case err != nil || lastKey == nil:
	case c.hasTooManyTerms():
		// A search for a prefix is never exact, so the clause may select more rows.
		c.releaseTerms()
		err = c.addTerms(everyRowClause)
	case c.step.Reverse:
		span.end = lastKey
	default:
		span.start = encoding.AppendKeyEnd(lastKey)
	}
	return err
}

// hasTooManyTerms reports whether the spans and replies of all clauses like this one could take over half of the query's budget.
func (c *termClause) hasTooManyTerms() bool {
	const copiesPerKey = 24
	return (c.peerCount+1)*(copiesPerKey*c.termBytes+positionOverheadBytes*len(c.termKeys)) > c.query.budget.limitBytes/2
}

// startMerge reads the entries whose encoded primary keys are between start and end.
func (c *termClause) startMerge(start, end []byte) error {
	slices.SortFunc(c.termKeys, bytes.Compare)
	c.termKeys, c.isMerging = slices.CompactFunc(c.termKeys, bytes.Equal), true
	for _, termKey := range c.termKeys {
		offset := int32(len(c.spans.Keys))
		c.spans.Keys = append(append(c.spans.Keys, termKey...), start...)
		middle := int32(len(c.spans.Keys))
		c.spans.Keys = append(append(c.spans.Keys, termKey...), end...)
		c.spans.List = append(c.spans.List, plan.Span{Start: offset, Middle: middle, End: int32(len(c.spans.Keys)), PrefixLength: int32(len(termKey))})
	}
	return c.startSpans()
}

// getPrimaryKey returns that of the current entry.
func (c *termClause) getPrimaryKey() []byte { return c.getMergeKey(c.order[0]) }

// suspend keeps only the terms. rowCount is that of the scan.
func (c *termClause) suspend(rowCount int) {
	c.stop()
	c.isMerging, c.resumeRowCount = false, rowCount+c.suspendedRowCount
	c.suspendedRowCount *= suspensionGrowth
}

func (c *termClause) releaseTerms() {
	if len(c.prefixes) > 0 {
		c.skip(&c.prefixes[0])
	}
	c.spanAccount.release(c.termBytes + c.prefixBytes)
	c.termKeys, c.termBytes = nil, 0
	c.prefixes, c.prefixBytes = nil, 0
}

func (c *termClause) reset() {
	c.stop()
	c.releaseTerms()
	c.isMerging, c.entryCount, c.resumeRowCount = false, 0, 0
}
