package read

// minBackgroundItemCount items take ten times as long to route and encode as a goroutine takes to wake.
const minBackgroundItemCount = 1000

// trySendInBackground routes, encodes and writes a large bulk batch on another goroutine, which takes a quarter of the work
// off that of a long join. Until joinBackgroundSend, the other goroutine owns the batch and changes nothing in the reader.
func (b *Batch) trySendInBackground() bool {
	// Without other batches, the query has nothing to do meanwhile.
	if !b.options.Bulk || !b.options.IsCallerBusy || len(b.unsent) < minBackgroundItemCount || b.ownWrites != nil || len(b.reader.activeBatches) == 1 {
		return false
	}
	isSent := make(chan struct{})
	b.backgroundSend = isSent
	go func() {
		defer close(isSent)
		b.sendUnsent(attemptFirst)
	}()
	return true
}

// joinBackgroundSend precedes every use of a started batch.
func (b *Batch) joinBackgroundSend() {
	if b.backgroundSend == nil {
		return
	}
	<-b.backgroundSend
	b.backgroundSend = nil
	if b.err != nil {
		b.finish(b.err)
	}
}
