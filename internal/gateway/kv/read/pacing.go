package read

// Writers are paced with the readers only while a gateway takes more than readMostlyRatio snapshots outside of transactions
// for each commit. Their own exchanges would then cost a large part of its CPU (journal/decisions/commit-rounds.md).
const (
	readMostlyRatio = 8
	maxReadSurplus  = 64 * readMostlyRatio
)

// IsReadMostly reports whether the gateway's recent reads have outnumbered its commits by readMostlyRatio.
func (c *Client) IsReadMostly() bool { return c.readSurplus.Load() > maxReadSurplus/2 }

// recordRead follows the request of a snapshot that no write is known to need.
func (r *Reader) recordRead() {
	r.writerSnapshotCount = max(r.writerSnapshotCount-1, 0)
	if surplus := &r.client.readSurplus; surplus.Load() < maxReadSurplus {
		surplus.Add(1)
	}
}

// ExpectWrite precedes the request of a snapshot for a statement that writes, which must not count as a read.
func (r *Reader) ExpectWrite() { r.expectsWrite, r.writerSnapshotCount = true, readMostlyRatio }

// recordWrite follows a commit.
func (r *Reader) recordWrite() {
	r.writerSnapshotCount = readMostlyRatio
	if surplus := &r.client.readSurplus; surplus.Load() > 0 {
		surplus.Add(-readMostlyRatio)
	}
}

// isUrgent reports whether the session's requests bypass the pacer. Holding back a transaction that others wait for would delay them all.
func (r *Reader) isUrgent() bool {
	if r.transaction == nil {
		return r.writerSnapshotCount > 0 && !r.client.IsReadMostly()
	}
	return !r.client.IsReadMostly() || r.transaction.IsContended()
}

// StartSnapshotCall makes sure that the call of the requested snapshot is sent.
func (r *Reader) StartSnapshotCall() {
	if r.isUrgent() {
		r.client.Mirror.SendUrgently(r.pin)
	} else if r.pin.IsDeferred() {
		r.client.dispatcher.RequireSnapshot(&r.lastPageRound)
	}
}
