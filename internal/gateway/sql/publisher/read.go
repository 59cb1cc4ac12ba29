package publisher

import (
	"cmp"
	"context"
	"errors"

	"ordex.invalid/ordex.git/internal/gateway/changelog"
	"ordex.invalid/ordex.git/internal/gateway/sql/pgcatalog"
)

var errLimitReached = errors.New("the read of the slot has reached its limit")

// limitedRead is the messageSink of a function that reads a slot.
type limitedRead struct {
	pgcatalog.SlotRead
	messageCount int
}

func (r *limitedRead) sendMessage(c commit, lsn uint64, message []byte) error {
	if message[0] == messageBegin && (c.getEndLSN() > r.MaxLSN || r.MaxMessageCount > 0 && r.messageCount >= r.MaxMessageCount) {
		return errLimitReached
	}
	r.messageCount++
	return r.VisitMessage(lsn, changelog.ConvertToTransactionID(c.timestamp), message)
}

func (*limitedRead) pollClient() error { return nil }

// ReadSlot runs read. The slot advances only if the statement succeeds, so a restart of that loses nothing.
func (s *Slots) ReadSlot(ctx context.Context, read pgcatalog.SlotRead) error {
	currentLSN, err := s.FetchCurrentLSN(ctx)
	if err != nil {
		return err
	}
	read.MaxLSN = min(cmp.Or(read.MaxLSN, currentLSN), currentLSN)
	d, err := s.openDecoder(ctx, read.SlotName, 0, read.Options, &limitedRead{SlotRead: read})
	if err != nil {
		return err
	}
	defer d.close()
	for err == nil && d.position < changelog.ConvertToTimestamp(read.MaxLSN) {
		err = d.decodeInterval()
	}
	if err != nil && !errors.Is(err, errLimitReached) {
		return err
	}
	if read.AdvancesSlot {
		d.slot.finalCursor = max(d.slot.finalCursor, min(d.position, changelog.ConvertToTimestamp(read.MaxLSN)))
	}
	return nil
}
