package exec

// A batch has a copy of its program, and so has its request to each store. A filter with a long list makes those copies far
// larger than the replies. They count as the statement's computed values, since one batch can need more than its budget.

const (
	// copiesPerRequest covers a request while it is encoded and queued.
	copiesPerRequest = 2
	// minCountedProgramBytes is the size from which the copies of a program exceed what their positions reserve.
	minCountedProgramBytes = 256
	// The copies of one batch take at most maxBatchCopyBudgets times the budget, and maxBatchCopyBytes.
	maxBatchCopyBudgets, maxBatchCopyBytes = 3, 48 << 20
)

// boundProgram is the pushdown program of a fetcher for one execution.
type boundProgram struct {
	program []byte
	// hasProgram reports whether program is bound to this execution's parameters.
	hasProgram bool
	// programCopyBytes is the size of the copies that batches hold.
	programCopyBytes int
	// maxRequestPositions limits a batch, if it cannot have a request for each store.
	maxRequestPositions int
}

func (f *fetcher) bindProgram() (err error) {
	q, pushdown := f.query, f.step.Pushdown
	if f.hasProgram || pushdown == nil {
		return nil
	}
	f.program, err = pushdown.AppendProgram(f.program[:0], q.context)
	f.hasProgram = err == nil
	if len(f.program) >= minCountedProgramBytes {
		maxBytes := min(maxBatchCopyBudgets*q.budget.limitBytes, maxBatchCopyBytes)
		if f.step.IsTableScan {
			// Each position is a long span, which is worth a request of its own.
			maxBytes = min(maxBytes, q.budget.limitBytes/2)
		}
		if requestCount := maxBytes / (copiesPerRequest * len(f.program)); requestCount < q.storage.CountStores() {
			f.maxRequestPositions = max(requestCount, 1)
		}
	}
	return err
}

// mayCopyProgram reports whether read-ahead may start a page.
func (f *fetcher) mayCopyProgram() bool {
	return f.programCopyBytes <= f.query.budget.limitBytes/4 || f.sharedBatch != nil && f.query.isConcurrent
}

// reserveProgramCopies precedes the addition of positionCount positions to a batch. It returns the bytes that this adds.
func (f *fetcher) reserveProgramCopies(positionCount int, isShared bool) (byteCount int, err error) {
	if len(f.program) < minCountedProgramBytes {
		return 0, nil
	}
	q, heldBytes := f.query, 0
	if b := f.sharedBatch; isShared && b != nil {
		positionCount, heldBytes = positionCount+b.itemCount, b.programCopyBytes
	}
	byteCount = max((1+copiesPerRequest*min(positionCount, q.storage.CountStores()))*len(f.program)-heldBytes, 0)
	if err := q.context.Reserve(byteCount); err != nil {
		return 0, err
	}
	q.context.Hold(byteCount)
	f.programCopyBytes += byteCount
	return byteCount, nil
}

// releaseRequestCopies follows the completion of b, which keeps only its own copy.
func (f *fetcher) releaseRequestCopies(b *batch) { f.shrinkProgramCopies(b, len(f.program)) }
func (f *fetcher) releaseProgramCopies(b *batch) { f.shrinkProgramCopies(b, 0) }

func (f *fetcher) shrinkProgramCopies(b *batch, keptBytes int) {
	if byteCount := b.programCopyBytes - keptBytes; byteCount > 0 {
		f.query.context.Hold(-byteCount)
		f.programCopyBytes -= byteCount
		b.programCopyBytes = keptBytes
	}
}
