// Package publisher sends the change log to PostgreSQL's logical replication clients (docs/internals/change-log.md).
//
// A session claims a slot (slots.go), and a decoder reads the commits after its cursor with the catalog of their time (decoder.go).
// It sorts the events of each into the order of their statements (events.go), and encodes them as pgoutput does (pgoutput.go).
// stream.go exchanges those messages and the client's confirmations.
package publisher

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/changelog"
	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/spill"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	pluginName = "pgoutput"
	// releaseTimeout bounds the release of a slot. Meta releases it later if that fails.
	releaseTimeout    = 5 * time.Second
	ownerPollInterval = 100 * time.Millisecond
)

var slotNamePattern = regexp.MustCompile(`^[a-z0-9_]+$`)

// Services is what the sessions of a gateway share.
type Services struct {
	Client        *kv.Client
	Pool          *exec.MemoryPool
	TempDirectory *spill.Directory
}

// ListSlots returns the logical slots.
func (s Services) ListSlots(ctx context.Context) ([]*metapb.Slot, error) {
	slots, err := s.getChangeLog().ListSlots(ctx)
	return slices.DeleteFunc(slots, func(slot *metapb.Slot) bool { return !slot.IsLogical() }), err
}

// FetchCurrentLSN returns a position that follows every commit so far.
func (s Services) FetchCurrentLSN(ctx context.Context) (uint64, error) {
	view, err := s.Client.RefreshView(ctx)
	if err != nil {
		return 0, err
	}
	return changelog.ConvertToLSN(view.Timestamp), nil
}

func (s Services) getChangeLog() changelog.Client { return changelog.NewClient(s.Client.Cluster) }

// Host is the session that uses slots.
type Host interface {
	GetBackendPID() int32
	NewEnvironment(transactionTime int64) types.Environment
	SendWarning(warning *sqlerror.Error)
}

// Slots has the slots that one session has claimed: its temporary ones, and those of the running statement.
type Slots struct {
	Services
	host   Host
	byName map[string]*claimedSlot
}

// NewSlots returns an empty set, which needs EndStatement after each use, and Close.
func NewSlots(services Services, host Host) *Slots {
	return &Slots{services, host, map[string]*claimedSlot{}}
}

// claimedSlot is a slot with a goroutine that stores its cursor, and thereby keeps others from claiming it.
type claimedSlot struct {
	changelog.Slot
	// cursor is the timestamp up to which the client needs no commit.
	cursor atomic.Uint64
	// recordCount is the slot's progress, and decoderCount the number of open decoders.
	recordCount  atomic.Uint64
	decoderCount atomic.Int32
	// finalCursor becomes the cursor if the statement succeeds.
	finalCursor uint64
	// isNew makes a failure of the statement drop the slot.
	isNew, isTemporary bool
	stopHeartbeats     context.CancelFunc
}

func (c *claimedSlot) raiseCursor(timestamp uint64) { c.cursor.Store(max(c.cursor.Load(), timestamp)) }

func (c *claimedSlot) sendUpdate(ctx context.Context) error {
	_, err := c.UpdateReader(ctx, c.cursor.Load(), c.recordCount.Load(), "", c.decoderCount.Load() > 0)
	return err
}

func (s *Slots) addSlot(name string, slot changelog.Slot, recordCount uint64) *claimedSlot {
	ctx, cancel := context.WithCancel(s.Client.Context())
	claimed := &claimedSlot{Slot: slot, stopHeartbeats: cancel}
	claimed.recordCount.Store(recordCount)
	s.byName[name] = claimed
	s.Client.Go(func() {
		for range wait.Tick(ctx, changelog.HeartbeatInterval) {
			if errors.Is(claimed.sendUpdate(ctx), changelog.ErrSlotLost) {
				return
			}
		}
	})
	return claimed
}

// releaseSlot also runs for a canceled statement.
func (s *Slots) releaseSlot(name string, isDropped bool) error {
	ctx, cancel := context.WithTimeout(s.Client.Context(), releaseTimeout)
	defer cancel()
	slot := s.byName[name]
	delete(s.byName, name)
	slot.stopHeartbeats()
	if isDropped {
		return slot.Drop(ctx)
	}
	return slot.Release(ctx, slot.cursor.Load())
}

// EndStatement stores the cursors, and releases all but the temporary slots. It returns statementError, or its own.
func (s *Slots) EndStatement(ctx context.Context, statementError error) error {
	err := statementError
	for name, slot := range s.byName {
		if statementError == nil {
			slot.raiseCursor(slot.finalCursor)
		}
		if isAbandoned := slot.isNew && statementError != nil; isAbandoned || !slot.isTemporary {
			err = cmp.Or(err, s.releaseSlot(name, isAbandoned))
		} else if slot.finalCursor != 0 && err == nil {
			err = slot.sendUpdate(ctx)
		}
		slot.isNew, slot.finalCursor = false, 0
	}
	return err
}

// Advances has the final cursor of each slot, by name.
type Advances map[string]uint64

// SaveAdvances precedes the first attempt of a statement. s may be nil.
func (s *Slots) SaveAdvances() Advances {
	if s == nil {
		return nil
	}
	saved := Advances{}
	for name, slot := range s.byName {
		saved[name] = slot.finalCursor
	}
	return saved
}

// RestoreAdvances makes the next attempt of a statement read the changes of the previous one again. s may be nil.
func (s *Slots) RestoreAdvances(saved Advances) {
	if s == nil {
		return
	}
	for name, slot := range s.byName {
		slot.finalCursor = saved[name]
	}
}

// Close drops the temporary slots.
func (s *Slots) Close() {
	for name, slot := range s.byName {
		_ = s.releaseSlot(name, slot.isTemporary || slot.isNew) // Meta does it otherwise.
	}
}

func (s *Slots) checkNewSlot(ctx context.Context, name, plugin string) error {
	slots, err := s.getChangeLog().ListSlots(ctx)
	switch {
	case err != nil:
		return err
	case len(name) > catalog.MaxNameBytes:
		return sqlerror.Newf(pgerrcode.NameTooLong, `replication slot name "%s" is too long`, name)
	case !slotNamePattern.MatchString(name):
		return sqlerror.Newf(pgerrcode.InvalidName, `replication slot name "%s" must consist of lower-case letters, digits and underscores`, name)
	case plugin != pluginName:
		return sqlerror.NewUnsupported(`the output plugin "` + plugin + `"`).WithHint("Use " + pluginName + ".")
	case s.Client.IsStandby():
		return sqlerror.NewUnsupported("a replication slot in a standby")
	case len(slots) >= metapb.MaxSlotCount:
		return sqlerror.Newf(pgerrcode.ConfigurationLimitExceeded, "all %d replication slots are in use", metapb.MaxSlotCount)
	}
	return nil
}

// CreateSlot returns once every later commit is captured. The slot begins at lsn.
func (s *Slots) CreateSlot(ctx context.Context, name, plugin string, isTemporary bool) (lsn uint64, err error) {
	defer wait.Suspend(ctx).Resume()
	if err := s.checkNewSlot(ctx, name, plugin); err != nil {
		return 0, err
	}
	created, err := s.getChangeLog().CreateLogicalSlot(ctx, name, s.host.GetBackendPID())
	if errors.Is(err, changelog.ErrSlotLost) {
		return 0, sqlerror.Newf(pgerrcode.DuplicateObject, `replication slot "%s" already exists`, name)
	}
	// After any other error, the slot may exist.
	slot := s.addSlot(name, created, 0)
	slot.isNew, slot.isTemporary = true, isTemporary
	if err != nil {
		return 0, err
	}
	return s.AdvanceSlot(ctx, name, 0)
}

// DropSlot drops a slot. If waits is set, it first waits until no other session uses that.
func (s *Slots) DropSlot(ctx context.Context, name string, waits bool) error {
	for {
		if _, err := s.claimSlot(ctx, name); err == nil {
			return s.releaseSlot(name, true)
		} else if !waits || !sqlerror.HasCode(err, pgerrcode.ObjectInUse) {
			return err
		}
	}
}

// AdvanceSlot moves a slot toward targetLSN when the statement ends, and returns the position that it then has.
func (s *Slots) AdvanceSlot(ctx context.Context, name string, targetLSN uint64) (lsn uint64, err error) {
	slot, err := s.claimSlot(ctx, name)
	if err != nil {
		return 0, err
	}
	interval, err := slot.ReadInterval(ctx, slot.cursor.Load())
	if err != nil {
		return 0, err
	}
	currentLSN, err := s.FetchCurrentLSN(ctx)
	slot.finalCursor = max(slot.finalCursor, interval.After, changelog.ConvertToTimestamp(min(targetLSN, currentLSN)))
	return changelog.ConvertToLSN(slot.finalCursor), err
}

// claimSlot takes a slot that has no owner, or one that has stopped its heartbeats.
func (s *Slots) claimSlot(ctx context.Context, name string) (*claimedSlot, error) {
	if slot := s.byName[name]; slot != nil {
		return slot, nil
	}
	var first *metapb.Slot
	var deadline time.Time
	for {
		slots, err := s.ListSlots(ctx)
		index := slices.IndexFunc(slots, func(slot *metapb.Slot) bool { return slot.Name == name })
		if index < 0 {
			return nil, cmp.Or[error](err, sqlerror.Newf(pgerrcode.UndefinedObject, `replication slot "%s" does not exist`, name))
		}
		observed := slots[index]
		if first == nil {
			first, deadline = observed, time.Now().Add(changelog.OwnerTimeout)
		}
		switch {
		case observed.OwnerId != 0 && (observed.Revision != first.Revision || observed.IsTemporary && time.Now().After(deadline)):
			return nil, sqlerror.Newf(pgerrcode.ObjectInUse, `replication slot "%s" is active for PID %d`, name, observed.OwnerProcessId)
		case observed.OwnerId == 0 || time.Now().After(deadline):
			if slot, err := s.getChangeLog().ClaimSlot(ctx, observed, s.host.GetBackendPID()); err == nil {
				return s.addSlot(name, slot, observed.Progress), nil
			} else if !errors.Is(err, changelog.ErrSlotLost) {
				return nil, err
			}
		}
		if err := wait.Sleep(ctx, ownerPollInterval); err != nil {
			return nil, err
		}
	}
}
