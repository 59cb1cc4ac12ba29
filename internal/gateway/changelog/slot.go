// Package changelog reads the cluster's commits in order (docs/internals/change-log.md).
//
// A consumer has a slot in meta, whose cursor keeps the later commits in the log. It repeatedly asks meta for the next
// interval of timestamps, reads that interval's changes from any replica of each written group, and advances the cursor.
package changelog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

const (
	// The owner of a slot updates it every HeartbeatInterval, and another may take it after OwnerTimeout without an update.
	HeartbeatInterval = 500 * time.Millisecond
	OwnerTimeout      = 4 * HeartbeatInterval

	activationPollInterval = 100 * time.Millisecond
)

// ErrSlotLost means that the slot was dropped, or has another owner.
var ErrSlotLost = sqlerror.New(pgerrcode.ObjectInUse, "the slot was dropped or has another owner")

// ErrSlotInvalid matches the error of a slot whose unread commits are no longer in the log.
var ErrSlotInvalid = errors.New("the slot is invalid")

// Client is a gateway's access to the change log. It is safe for concurrent use.
type Client struct{ cluster *route.Cluster }

// NewClient returns a client of cluster.
func NewClient(cluster *route.Cluster) Client { return Client{cluster} }

// callMeta bounds call by the cluster's timeout.
func callMeta[Reply any](ctx context.Context, c Client, call func(context.Context) (Reply, error)) (Reply, error) {
	callContext, cancel := context.WithTimeout(ctx, c.cluster.UnavailableTimeout)
	defer cancel()
	reply, err := call(callContext)
	return reply, route.ConvertMetaError(ctx, err)
}

func (c Client) editSlot(ctx context.Context, action metapb.SlotAction, arguments *metapb.Slot) (*metapb.Slot, error) {
	if c.cluster.Node.GetClusterVersion() < version.Sale {
		return nil, sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, "the change log needs cluster version %d", version.Sale).WithHint("Run ordex admin upgrade.")
	}
	return callMeta(ctx, c, func(ctx context.Context) (*metapb.Slot, error) {
		return c.cluster.Meta.EditSlot(ctx, action, arguments)
	})
}

// PutSlot creates a slot at the present, unless it exists, and sets its definition.
func (c Client) PutSlot(ctx context.Context, name string, kind metapb.SlotKind, definition []byte) (*metapb.Slot, error) {
	return c.editSlot(ctx, metapb.SlotAction_SLOT_ACTION_PUT, &metapb.Slot{Name: name, Kind: kind, Definition: definition})
}

// DropSlot removes a slot, if it exists.
func (c Client) DropSlot(ctx context.Context, name string, kind metapb.SlotKind) error {
	_, err := c.editSlot(ctx, metapb.SlotAction_SLOT_ACTION_DROP, &metapb.Slot{Name: name, Kind: kind})
	return err
}

// ListSlots returns all slots.
func (c Client) ListSlots(ctx context.Context) ([]*metapb.Slot, error) {
	return callMeta(ctx, c, c.cluster.Meta.ListSlots)
}

// FetchLastSurvey returns nil unless meta has been recovered after a loss of entries.
func (c Client) FetchLastSurvey(ctx context.Context) (*metapb.SurveyResult, error) {
	list, err := callMeta(ctx, c, c.cluster.Meta.FetchSlotList)
	return list.GetLastSurvey(), err
}

// Slot is a slot that this process has claimed. Its methods return ErrSlotLost once another has.
type Slot struct {
	Client
	name    string
	ownerID uint64
}

// CreateLogicalSlot creates a slot at the present, which is temporary until its release. It returns ErrSlotLost if the name is taken.
func (c Client) CreateLogicalSlot(ctx context.Context, name string, processID int32) (Slot, error) {
	s := Slot{c, name, rand.Uint64() | 1}
	_, err := s.edit(ctx, metapb.SlotAction_SLOT_ACTION_CREATE, &metapb.Slot{Kind: metapb.SlotKind_SLOT_KIND_LOGICAL, OwnerProcessId: processID, IsTemporary: true})
	return s, err
}

// ClaimSlot takes a slot from its owner, unless it has been claimed or updated since observed was read. processID may be 0.
func (c Client) ClaimSlot(ctx context.Context, observed *metapb.Slot, processID int32) (Slot, error) {
	s := Slot{c, observed.Name, rand.Uint64() | 1}
	_, err := s.edit(ctx, metapb.SlotAction_SLOT_ACTION_CLAIM, &metapb.Slot{Revision: observed.Revision, OwnerProcessId: processID})
	return s, err
}

// GetOwnerID returns the ID under which the slot was claimed.
func (s Slot) GetOwnerID() uint64 { return s.ownerID }

func (s Slot) edit(ctx context.Context, action metapb.SlotAction, arguments *metapb.Slot) (*metapb.Slot, error) {
	arguments.Name, arguments.OwnerId = s.name, s.ownerID
	stored, err := s.editSlot(ctx, action, arguments)
	if err == nil && stored.OwnerId != s.ownerID {
		err = ErrSlotLost
	}
	return stored, err
}

// Update releases the commits up to cursor, stores progress, and shows problem to operators.
func (s Slot) Update(ctx context.Context, cursor, progress uint64, problem string) (*metapb.Slot, error) {
	return s.UpdateReader(ctx, cursor, progress, problem, false)
}

// UpdateReader is Update with the value of metapb.Slot.IsReading, by which meta judges whether the consumer is stalled.
func (s Slot) UpdateReader(ctx context.Context, cursor, progress uint64, problem string, isReading bool) (*metapb.Slot, error) {
	return s.edit(ctx, metapb.SlotAction_SLOT_ACTION_UPDATE, &metapb.Slot{Cursor: cursor, Progress: progress, Problem: strings.ToValidUTF8(problem, "?"), IsReading: isReading})
}

// Release releases the commits up to cursor, and leaves the slot without an owner.
func (s Slot) Release(ctx context.Context, cursor uint64) error {
	_, err := s.editSlot(ctx, metapb.SlotAction_SLOT_ACTION_RELEASE, &metapb.Slot{Name: s.name, OwnerId: s.ownerID, Cursor: cursor})
	return err
}

// Drop removes the slot, unless it has another owner.
func (s Slot) Drop(ctx context.Context) error {
	_, err := s.editSlot(ctx, metapb.SlotAction_SLOT_ACTION_RELEASE, &metapb.Slot{Name: s.name, OwnerId: s.ownerID, IsTemporary: true})
	return err
}

// ReadCatalog returns the catalog at timestamp, which must not be below the cursor.
func (s Slot) ReadCatalog(ctx context.Context, timestamp uint64) (*feed.Catalog, error) {
	reply, err := callMeta(ctx, s.Client, func(ctx context.Context) (*metapb.PastStateReply, error) {
		return s.cluster.Meta.GetPastState(ctx, &metapb.PastStateRequest{Timestamp: timestamp})
	})
	if err == nil && reply.Timestamp != timestamp {
		err = sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, "the history of the catalog lacks timestamp %d, which %q needs", timestamp, s.name)
	}
	if err != nil {
		return nil, err
	}
	return new(feed.Catalog).Edit(reply.Catalog), nil
}

// Restart makes an invalid slot skip to the present.
func (s Slot) Restart(ctx context.Context) error {
	_, err := s.edit(ctx, metapb.SlotAction_SLOT_ACTION_RESTART, &metapb.Slot{})
	return err
}

// ReadInterval waits until the slot is active, and returns the interval that follows after or the cursor, whichever is later. It may be empty.
func (s Slot) ReadInterval(ctx context.Context, after uint64) (*metapb.ChangeInterval, error) {
	for {
		reply, err := callMeta(ctx, s.Client, func(ctx context.Context) (*metapb.ChangeIntervalReply, error) {
			return s.cluster.Meta.ReadChangeInterval(ctx, &metapb.ChangeIntervalRequest{SlotName: s.name, After: after})
		})
		switch {
		case err != nil:
			return nil, err
		case reply.Slot.GetOwnerId() != s.ownerID:
			return nil, ErrSlotLost
		case reply.Slot.State == metapb.SlotInvalid:
			return nil, fmt.Errorf("%w: %w", ErrSlotInvalid, sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState,
				"the change log no longer has the commits that %q has not read, because %s", s.name, reply.Slot.Problem))
		case reply.Interval != nil:
			return reply.Interval, nil
		}
		if err := wait.Sleep(ctx, activationPollInterval); err != nil {
			return nil, err
		}
	}
}
