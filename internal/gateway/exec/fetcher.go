package exec

import (
	"math"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/plan"
	"ordex.invalid/ordex.git/internal/gateway/usage"
)

const (
	// initialReplyBytes is the reply size of one position that a new plan assumes.
	initialReplyBytes = 256
	// minSpanPageBytes is the least byte cap of a span that is requested alone, memory permitting.
	minSpanPageBytes = 32 << 10
	maxSpanPageBytes = 512 << 10
)

// fetcher turns positions into pages. It sizes and reserves each page, and requests again what a
// reply left out. All operators of one Lookup stage share it.
type fetcher struct {
	query     *Query
	step      *plan.Lookup
	estimates *lookupEstimates
	account   *account
	boundProgram
	replyBytes int
	// examinedKeyCount counts the keys of this execution.
	examinedKeyCount int
	// partKeyCount is the expected size of a position with isStridePart, and partReplyBytes its byte cap.
	partKeyCount, partReplyBytes int
	coalescing                   coalescing
	// sharedBatch is collecting the pages of concurrent tasks, or is nil.
	sharedBatch *batch
	freeChunks  *idleList[*chunk]
	freePages   *idleList[*page]
	freeBatches *idleList[*batch]
	// lastPositions maps the hash of a point to the index in its page of the last position that had it.
	lastPositions *[2 * maxChunkPositions]uint16
	// result is the one that settlePage is applying.
	result kv.Result
	// profile is nil unless the query is analyzed.
	profile *stageProfile
}

func (f *fetcher) beginExecution() {
	f.boundProgram = boundProgram{program: f.program[:0], maxRequestPositions: math.MaxInt}
	f.examinedKeyCount = 0
	f.replyBytes = int(f.estimates.replyBytes.Load())
}

func (f *fetcher) endExecution() {
	f.countUsage()
	// Small changes are not published, so that concurrent queries rarely write the shared cache line.
	if published := int(f.estimates.replyBytes.Load()); 4*max(f.replyBytes-published, published-f.replyBytes) > published {
		f.estimates.replyBytes.Store(int64(f.replyBytes))
	}
	f.program = resetSlice(f.program)
	f.coalescing, f.result = coalescing{}, kv.Result{}
}

func (f *fetcher) countUsage() {
	switch step := f.step; {
	case f.examinedKeyCount == 0 || step.IndexID == 0:
	case step.MustExist:
		usage.Add(step.IndexID, usage.FetchedRows, f.examinedKeyCount)
	case step.IsTableScan:
		usage.Add(step.IndexID, usage.TableScans, 1)
		usage.Add(step.IndexID, usage.TableScanRows, f.examinedKeyCount)
	default:
		usage.Add(step.IndexID, usage.Scans, 1)
		usage.Add(step.IndexID, usage.ScannedKeys, f.examinedKeyCount)
	}
}

// getPageBytes returns the byte cap for positionCount positions of about replyBytes each. The cap is
// divided between the stores, and in a small batch a store has only a key or two, so the first
// positions get a wide margin for uneven sizes. Concurrent tasks pool their margins.
func (f *fetcher) getPageBytes(positionCount, replyBytes int) int {
	marginCount := 64
	if f.query.isConcurrent {
		marginCount = 4
	}
	marginBytes := min(positionCount, marginCount) * (2*replyBytes + 256)
	return positionCount*(replyBytes+replyBytes/2) + min(marginBytes, f.account.readAheadBytes/16)
}

// request starts one page for the first unrequested positions, at most maxCount of them, and reports
// whether it did. If isRequired is set, positions[0] is unrequested, and only a meter or the lack of
// memory for a speculative task keeps it from being included.
func (f *fetcher) request(positions []position, maxCount int, sizer *pageSizer, isRequired bool) (bool, error) {
	maxKeyCount := min(f.query.meter.getAllowance(isRequired), f.query.meter.getRequestKeyLimit())
	isRequired = isRequired && !f.query.budget.isSpeculative
	if !isRequired && !f.mayCopyProgram() {
		return false, nil
	}
	p := f.newPage()
	p.selectPositions(positions, min(maxCount, f.maxRequestPositions), maxKeyCount)
	f.fitPage(p, min(f.replyBytes, sizer.spanByteLimit), isRequired)
	if len(p.positions) == 1 {
		p.capBytes = f.getSinglePageBytes(p, sizer, isRequired)
	}
	if len(p.positions) == 0 || !isRequired && !f.account.hasCapacity(p.keyBytes+p.capBytes) {
		f.recyclePage(p)
		return false, nil
	}
	if err := f.bindProgram(); err != nil {
		return true, err
	}
	if len(p.positions) > f.maxRequestPositions {
		f.recyclePage(p)
		return f.request(positions, maxCount, sizer, isRequired)
	}
	return true, f.startPage(p, sizer, maxKeyCount)
}

// selectPositions adds the first unrequested positions to p, within the limits of their number and of their keys.
func (p *page) selectPositions(positions []position, maxCount, maxKeyCount int) {
	for i := 0; i < len(positions) && len(p.positions) < maxCount && len(p.positions)+p.spanCount*(minSpanKeyLimit-1) < maxKeyCount; i++ {
		switch candidate := &positions[i]; {
		case candidate.state != positionUnrequested:
		case !candidate.needsOwnPage():
			p.addPosition(candidate)
		case len(p.positions) == 0:
			p.addPosition(candidate)
			return
		}
	}
}

// fitPage sets the byte cap of p, and keeps only the first positions if there is no memory for all.
func (f *fetcher) fitPage(p *page, replyBytes int, isRequired bool) {
	if len(p.positions) == 0 || f.trySetByteCap(p, replyBytes, isRequired) {
		return
	}
	candidates := p.positions
	p.clearPositions()
	for _, candidate := range candidates {
		fitting := *p
		if p.addPosition(candidate); !f.trySetByteCap(p, replyBytes, isRequired) {
			*p = fitting
			return
		}
	}
}

// trySetByteCap sets the byte cap for the positions of p, and reports whether there is memory for it.
func (f *fetcher) trySetByteCap(p *page, replyBytes int, isRequired bool) bool {
	positionCount := len(p.positions)
	p.capBytes = max(replyBytes, p.neededBytes)
	if !p.positions[0].needsOwnPage() {
		p.capBytes = f.getPageBytes(positionCount, p.capBytes)
	}
	pageBytes := p.keyBytes + p.capBytes
	// Later chunks can hold more than the read-ahead, which shrinks with the flow. The head must not fall to one position per page.
	return f.account.hasCapacity(pageBytes) ||
		isRequired && (positionCount == 1 || (f.step.Merge || positionCount <= efficientChunkPositions) && f.account.tryGrow(pageBytes))
}

// getSinglePageBytes returns the byte cap of a page of one position: large for a span that keeps
// going, and as small as the next entry when memory is short.
func (f *fetcher) getSinglePageBytes(p *page, sizer *pageSizer, isRequired bool) int {
	only, capBytes := p.positions[0], p.capBytes
	switch {
	case only.end == nil:
	case only.isStridePart:
		capBytes = f.partReplyBytes
	case f.query.isConcurrent:
		capBytes = f.getContinuationBytes(only, sizer)
	default:
		capBytes = min(max(capBytes, minSpanPageBytes<<min(only.pageCount, 8)), sizer.spanByteLimit)
	}
	minBytes := max(int(only.neededBytes), 64)
	for capBytes > minBytes && !f.account.hasCapacity(p.keyBytes+capBytes) {
		if isRequired && capBytes <= minSpanPageBytes && f.account.tryGrow(p.keyBytes+capBytes) {
			break
		}
		capBytes /= 2
	}
	return max(capBytes, minBytes)
}

// poll reports whether the page of a requested position has completed. If so, every position of the
// page is ready, done, or unrequested again.
func (f *fetcher) poll(requested *position) (done bool, err error) {
	p := requested.page
	done, err = p.batch.pollOncePerPass()
	if !done || err != nil {
		f.query.awaitedPage = p
		return false, err
	}
	p.referenceCount++
	dataBytes, err := f.settlePage(p)
	// It would keep the reply allocated.
	f.result = kv.Result{}
	if err == nil {
		f.recordCompletion(p, dataBytes)
	}
	f.releasePage(p)
	return err == nil, err
}

// settlePage applies the results of p, learns their mean size, and returns their total size.
func (f *fetcher) settlePage(p *page) (dataBytes int, err error) {
	if p.isCoalesced {
		return f.settleCoalescedPage(p)
	}
	sampleBytes, sampleCount := 0, 0
	result := &f.result
	for i, member := range p.positions {
		p.batch.ReadResult(int(p.itemIndexes[i]), result)
		resultBytes := len(result.Data) + len(result.ResumeKey)
		dataBytes += resultBytes
		if member.page != p {
			continue
		}
		if f.step.MustExist && result.Status == kv.Complete && !result.Found {
			return 0, f.newMissingRowError(member)
		}
		if member.pageCount == 0 && (result.Status == kv.Complete || resultBytes+result.NeededBytes > 0) {
			sampleBytes += max(resultBytes, result.NeededBytes)
			sampleCount++
		}
		f.settle(member, result)
	}
	if sampleCount > 0 {
		f.replyBytes = (f.replyBytes + sampleBytes/sampleCount) / 2
	}
	return dataBytes, nil
}

func (f *fetcher) newMissingRowError(point *position) error {
	return sqlerror.Newf(pgerrcode.InternalError, "an index entry refers to key %x, which is missing from table %q", point.start, f.step.TableName)
}

// recordCompletion replaces the keys and bytes that were reserved for p by those that it took.
func (f *fetcher) recordCompletion(p *page, dataBytes int) {
	q, b := f.query, p.batch
	p.isInFlight = false
	q.receivedBytes += dataBytes
	stats := b.Stats()
	if stats.Requests > 0 {
		q.roundTripCount = max(q.roundTripCount, p.roundTripNumber)
	}
	// A shared batch does not tell which of its pages examined the keys.
	keyCount := max(stats.KeysRead, b.itemCount) * min(len(p.positions), b.itemCount) / b.itemCount
	f.examinedKeyCount += keyCount
	p.sizer.keyCount += keyCount
	if p.meter != nil {
		p.meter.seekCount += len(p.positions)
		p.meter.charge(keyCount-len(p.positions)-p.reservedKeyCount, -p.reservedKeyCount)
	}
	// One page may have used the cap of another, so only their sum is known to be unused.
	b.unusedBytes += p.capBytes - dataBytes
	b.unsettledPageCount--
	f.releaseRequestCopies(b)
	if b.unsettledPageCount == 0 && b.unusedBytes > 0 {
		f.account.release(b.unusedBytes)
		b.reservedBytes -= b.unusedBytes
	}
}
