package exec

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

const (
	// positionOverheadBytes covers a position and its bookkeeping in a kv.Batch.
	positionOverheadBytes = 384
	// initialReplyBytes is the reply size of one position that a new plan assumes.
	initialReplyBytes = 256
	// minSpanPageBytes is the least byte cap of a span that is requested alone, memory permitting.
	minSpanPageBytes = 32 << 10
	maxSpanPageBytes = 512 << 10
	// minSharingPositions is the least page in which looking for repeated points pays.
	minSharingPositions = 96
	// maxPageCount is where position.pageCount saturates.
	maxPageCount = 20
	// bulkThresholdBytes is the amount of reply data after which a query's reads count as bulk traffic.
	bulkThresholdBytes = 2 << 20
)

type positionState uint8

const (
	// positionUnrequested has bounds that remain to be read.
	positionUnrequested positionState = iota
	// positionRequested is part of a page that is in flight.
	positionRequested
	// positionReady has a reply that no cursor has taken yet.
	positionReady
	// positionDone has no entries left, other than those in a cursor.
	positionDone
	// positionGroupEnd stands for a group-end event and has no bounds.
	positionGroupEnd
)

// position is one point or span at its place in the output order (I12). Its bounds change only when
// a cursor takes a reply, so any reply can be discarded before that and requested again.
type position struct {
	start []byte
	// end is nil for a point.
	end []byte
	// data and resumeKey belong to page.
	data, resumeKey []byte
	page            *page
	rowIndex        int32
	// neededBytes is the size of an entry that did not fit in an earlier reply.
	neededBytes int32
	// pageCount is the number of replies that made progress, and stallCount the number since then that did not.
	pageCount, stallCount uint8
	state                 positionState
	hasMore               bool
	groupEnd              event
}

// page is one kv batch: a request for some positions and the memory of their replies.
type page struct {
	batch     readBatch
	positions []*position
	// itemIndexes has the item of batch for each position. Positions with the same point can share one.
	itemIndexes []int32
	// referenceCount counts the positions and cursors that need the page.
	referenceCount int
	reservedBytes  int
	keyBytes       int
}

// fetcher turns positions into pages. It sizes and reserves each page, and requests again what a
// reply left out. The ordered window and the span merge share it.
type fetcher struct {
	query     *Query
	step      *plan.Lookup
	estimates *lookupEstimates
	account   *account
	program   []byte
	// hasProgram reports whether program is bound to this execution's parameters.
	hasProgram bool
	replyBytes int
	// spanRowLimit is the row limit of the first page of each span, or 0. It doubles with each page.
	spanRowLimit int
	// spanByteLimit caps the reply of one position.
	spanByteLimit int
	freePages     []*page
	// lastPositions maps the hash of a point to the index in its page of the last position that had it.
	lastPositions *[2 * maxSegmentPositions]uint16
	// profile is nil unless the query is analyzed.
	profile *stageProfile
}

func (f *fetcher) open() {
	f.hasProgram = false
	f.replyBytes = int(f.estimates.replyBytes.Load())
	f.spanRowLimit, f.spanByteLimit = 0, min(maxSpanPageBytes, f.account.readAheadBytes/3)
}

func (f *fetcher) close() {
	// Small changes are not published, so that concurrent queries rarely write the shared cache line.
	if published := int(f.estimates.replyBytes.Load()); 4*max(f.replyBytes-published, published-f.replyBytes) > published {
		f.estimates.replyBytes.Store(int64(f.replyBytes))
	}
	f.freePages = f.freePages[:min(len(f.freePages), 2)]
	for _, p := range f.freePages {
		p.positions, p.itemIndexes = resetSlice(p.positions), resetSlice(p.itemIndexes)
	}
}

// getPageBytes returns the byte cap for positionCount positions of about replyBytes each. The cap is
// divided between the stores, and in a small page a store has only a key or two, so the first
// positions get a wide margin for uneven sizes.
func (f *fetcher) getPageBytes(positionCount, replyBytes int) int {
	marginBytes := min(positionCount, 64) * (2*replyBytes + 256)
	return positionCount*(replyBytes+replyBytes/2) + min(marginBytes, f.account.readAheadBytes/16)
}

// request starts one page for the first unrequested positions, at most maxCount of them, and reports
// whether it did. If isRequired is set, positions[0] is unrequested and is always included.
func (f *fetcher) request(positions []position, maxCount int, isRequired bool) (bool, error) {
	p := f.newPage()
	replyBytes, capBytes := min(f.replyBytes, f.spanByteLimit), 0
	for i := 0; i < len(positions) && len(p.positions) < maxCount; i++ {
		candidate := &positions[i]
		if candidate.state != positionUnrequested {
			continue
		}
		// Only a page of one position is sure to make progress, and a long span needs a cap of its own.
		needsOwnPage := candidate.pageCount > 0 || candidate.stallCount > 1
		if needsOwnPage && len(p.positions) > 0 {
			continue
		}
		replyBytes = max(replyBytes, int(candidate.neededBytes))
		keyBytes := p.keyBytes + len(candidate.start) + len(candidate.end)
		newCapBytes := f.getPageBytes(len(p.positions)+1, replyBytes)
		if needsOwnPage {
			newCapBytes = replyBytes
		}
		if !f.account.hasRoom(keyBytes+newCapBytes) && (!isRequired || len(p.positions) > 0) {
			break
		}
		p.positions, p.keyBytes, capBytes = append(p.positions, candidate), keyBytes, newCapBytes
		if needsOwnPage {
			break
		}
	}
	if len(p.positions) == 1 {
		capBytes = f.getSinglePageBytes(p, capBytes)
	}
	if len(p.positions) == 0 || !isRequired && !f.account.hasRoom(p.keyBytes+capBytes) {
		f.freePages = append(f.freePages, p)
		return false, nil
	}
	return true, f.startPage(p, capBytes)
}

// getSinglePageBytes returns the byte cap of a page of one position: large for a span that keeps
// going, and as small as the next entry when memory is short.
func (f *fetcher) getSinglePageBytes(p *page, capBytes int) int {
	only := p.positions[0]
	if only.end != nil {
		capBytes = min(max(capBytes, minSpanPageBytes<<min(only.pageCount, 8)), f.spanByteLimit)
	}
	minBytes := max(int(only.neededBytes), 64)
	for capBytes > minBytes && !f.account.hasRoom(p.keyBytes+capBytes) {
		capBytes /= 2
	}
	return max(capBytes, minBytes)
}

func (f *fetcher) newPage() *page {
	last := len(f.freePages) - 1
	if last < 0 {
		return &page{}
	}
	p := f.freePages[last]
	f.freePages, p.positions, p.keyBytes = f.freePages[:last], p.positions[:0], 0
	return p
}

func (f *fetcher) startPage(p *page, capBytes int) error {
	q := f.query
	if err := q.checkCanceled(); err != nil {
		return err
	}
	if !f.hasProgram && f.step.Pushdown != nil {
		program, err := f.step.Pushdown.AppendProgram(f.program[:0], q.context)
		if err != nil {
			return err
		}
		f.program, f.hasProgram = program, true
	}
	p.reservedBytes = p.keyBytes + capBytes
	if err := f.account.reserve(q.ctx, p.reservedBytes); err != nil {
		return err
	}
	p.batch, p.referenceCount = q.storage.newBatch(len(p.positions)), len(p.positions)
	f.addItems(p)
	p.batch.Start(kv.ReadOptions{
		Reverse: f.step.Reverse, Program: f.program, MaxBytes: capBytes, Bulk: q.receivedBytes > bulkThresholdBytes,
	})
	return nil
}

// addItems adds the positions of p to its batch. The keys of a join often repeat, so a large page reads
// most of its points once.
func (f *fetcher) addItems(p *page) {
	itemCount := int32(0)
	p.itemIndexes = p.itemIndexes[:0]
	for index, member := range p.positions {
		member.state, member.page = positionRequested, p
		if member.end != nil {
			p.batch.AddSpan(member.start, member.end, f.getRowLimit(member))
		} else if earlier := f.findEqualPoint(p, index); earlier >= 0 {
			p.itemIndexes = append(p.itemIndexes, p.itemIndexes[earlier])
			continue
		} else {
			p.batch.AddPoint(member.start)
		}
		p.itemIndexes, itemCount = append(p.itemIndexes, itemCount), itemCount+1
	}
}

// findEqualPoint returns an earlier position of p with the point of that at index, or -1. It may miss one.
func (f *fetcher) findEqualPoint(p *page, index int) int {
	// The entries of an index refer to different rows.
	if len(p.positions) < minSharingPositions || f.step.MustExist {
		return -1
	}
	if f.lastPositions == nil {
		f.lastPositions = new([2 * maxSegmentPositions]uint16)
	}
	key := p.positions[index].start
	last := &f.lastPositions[xxhash.Sum64(key)%uint64(len(f.lastPositions))]
	// The element may be left from another page, so it is only a candidate.
	if earlier := int(*last); earlier < index && p.positions[earlier].end == nil && bytes.Equal(p.positions[earlier].start, key) {
		return earlier
	}
	*last = uint16(index)
	return -1
}

func (f *fetcher) getRowLimit(span *position) int {
	rowLimit := f.spanRowLimit << span.pageCount
	if maxRows := f.query.options.MaxBatchRows; maxRows > 0 && (rowLimit == 0 || rowLimit > maxRows) {
		return maxRows
	}
	return rowLimit
}

// poll reports whether the page of a requested position has completed. If so, every position of the
// page is ready, done, or unrequested again.
func (f *fetcher) poll(requested *position) (bool, error) {
	p := requested.page
	if done, err := p.batch.Poll(); !done || err != nil {
		f.query.awaited = f
		return false, err
	}
	dataBytes, sampleBytes, sampleCount := 0, 0, 0
	p.referenceCount++
	for i, member := range p.positions {
		if member.page != p {
			continue
		}
		result := p.batch.GetResult(int(p.itemIndexes[i]))
		if f.step.MustExist && result.Status == kv.Complete && !result.Found {
			p.referenceCount--
			return false, sqlerror.Newf(pgerrcode.InternalError,
				"an index entry refers to key %x, which is missing from table %q", member.start, f.step.TableName)
		}
		resultBytes := len(result.Data) + len(result.ResumeKey)
		dataBytes += resultBytes
		if member.pageCount == 0 && (result.Status == kv.Complete || resultBytes+result.NeededBytes > 0) {
			sampleBytes, sampleCount = sampleBytes+max(resultBytes, result.NeededBytes), sampleCount+1
		}
		f.settle(member, &result)
	}
	if sampleCount > 0 {
		f.replyBytes = (f.replyBytes + sampleBytes/sampleCount) / 2
	}
	f.query.receivedBytes += dataBytes
	unusedBytes := max(p.reservedBytes-p.keyBytes-dataBytes, 0)
	f.account.release(unusedBytes)
	p.reservedBytes -= unusedBytes
	f.releasePage(p)
	return true, nil
}

func (f *fetcher) settle(member *position, result *kv.Result) {
	isPoint := member.end == nil
	switch {
	case result.Status == kv.Complete && len(result.Data) == 0 && (!isPoint || !result.Found || result.Filtered):
		f.detach(member, positionDone)
	case result.Status == kv.Complete:
		member.state, member.data, member.hasMore = positionReady, result.Data, false
	case len(result.Data) > 0 || !isPoint && f.hasAdvanced(member, result.ResumeKey):
		member.state, member.data, member.resumeKey, member.hasMore = positionReady, result.Data, result.ResumeKey, true
		member.neededBytes = int32(result.NeededBytes)
	default:
		member.neededBytes = max(member.neededBytes, int32(result.NeededBytes))
		member.stallCount = min(member.stallCount+1, 2)
		f.detach(member, positionUnrequested)
	}
}

// getResumeBound returns the bound of span that moves as the span is read.
func (f *fetcher) getResumeBound(span *position) *[]byte {
	if f.step.Reverse {
		return &span.end
	}
	return &span.start
}

func (f *fetcher) hasAdvanced(span *position, resumeKey []byte) bool {
	return len(resumeKey) > 0 && !bytes.Equal(resumeKey, *f.getResumeBound(span))
}

// detach drops the reply of a position, whether it has arrived or not, and sets its state.
func (f *fetcher) detach(member *position, state positionState) {
	if member.page != nil {
		f.releasePage(member.page)
	}
	member.state, member.page, member.data, member.resumeKey = state, nil, nil, nil
}

func (f *fetcher) releasePage(p *page) {
	if p.referenceCount--; p.referenceCount > 0 {
		return
	}
	if f.profile != nil {
		f.profile.addPage(p.batch.Stats())
	}
	p.batch.Release()
	p.batch = nil
	f.account.release(p.reservedBytes)
	f.freePages = append(f.freePages, p)
}
