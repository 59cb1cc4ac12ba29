package reads

import (
	"context"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// Source is the data of a store. None of its methods, or those of its views, may block.
type Source interface {
	// AcquireReadView returns the current view of a group, or nil if the store lacks the group.
	AcquireReadView(groupID uint32) View
	// GetChangeCount dates a cursor that is opened after the call.
	GetChangeCount() uint64
	// RecordReads attributes keyCount examined keys to key, for load balancing.
	RecordReads(groupID uint32, key []byte, keyCount uint64)
}

// View is one group at one time. The intents, delta filter results and cursors that are taken between
// its acquisition and a true IsCurrent all agree with it (I20).
type View interface {
	// CheckRead returns readwire.Complete, or the reason to refuse a read (I3). isLagging reports that
	// applying the required position would remove it.
	CheckRead(header *readwire.Header, group *readwire.Group) (code readwire.Code, isLagging bool)
	GetList() *layout.List
	GetIntents() *intents.Table
	GetDeletedSpans() *layout.DeletedSpans
	// GetDeltaSpace returns the space of the group's versions.
	GetDeltaSpace() disk.Space
	// HasChangedSince reports whether a cursor of that date lacks data of the group.
	HasChangedSince(changeCount uint64) bool
	IsCurrent() bool
	Release()
}

// Waiter satisfies the conditions for which a request waits.
type Waiter interface {
	// TryApply applies the required position of group, if that needs no waiting.
	TryApply(group readwire.Group) bool
	WaitApplied(ctx context.Context, group readwire.Group) error
	// FetchStatuses returns once each transaction has a status for readers at timestamp.
	FetchStatuses(ctx context.Context, transactions []*intents.Transaction, timestamp uint64) error
}
