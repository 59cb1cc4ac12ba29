package read

import (
	"context"
	"math"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/commitclock"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/kv/route"
)

// pastState is the snapshot that was the latest at readTime.
type pastState struct {
	readTime  time.Time
	timestamp uint64
	catalog   *Catalog
}

// BeginPast pins the snapshot that was the latest at readTime, on the clock of meta's leader.
func (r *Reader) BeginPast(ctx context.Context, readTime time.Time) (err error) {
	if r.past == nil || !r.past.readTime.Equal(readTime) {
		if r.past, err = r.client.findPastState(ctx, pastState{readTime: readTime}); err != nil {
			return err
		}
	}
	return r.beginAtState(ctx, r.past)
}

// BeginAt pins the snapshot at timestamp, which something else must keep above the GC watermark until the next heartbeat.
func (r *Reader) BeginAt(ctx context.Context, timestamp uint64) error {
	state, err := r.client.findPastState(ctx, pastState{timestamp: timestamp})
	if err != nil {
		return err
	}
	return r.beginAtState(ctx, state)
}

// BeginUnpinnedAt is BeginAt for a snapshot that something else keeps throughout. If that ends, reads fail with 72000.
func (r *Reader) BeginUnpinnedAt(ctx context.Context, timestamp uint64) error {
	err := r.BeginAt(ctx, timestamp)
	if err == nil {
		r.pin.Release()
		r.pin = r.client.Mirror.PinPast(math.MaxUint64)
	}
	return err
}

func (r *Reader) beginAtState(ctx context.Context, state *pastState) error {
	// A later snapshot gives the routes, the required positions (I2) and the privileges.
	if err := r.Begin(ctx); err != nil {
		return err
	}
	r.ReleaseSnapshot()
	if state.timestamp < r.snapshot.GCWatermark {
		return state.newNotRetainedError()
	}
	r.pin = r.client.Mirror.PinPast(state.timestamp)
	r.snapshot.Timestamp, r.snapshot.Catalog, r.snapshot.PresentCatalog = state.timestamp, state.catalog, r.snapshot.Catalog
	return nil
}

// findPastState completes a state that has only its timestamp or its time.
func (c *Client) findPastState(ctx context.Context, state pastState) (*pastState, error) {
	if c.Node.GetClusterVersion() < version.Sale {
		return nil, sqlerror.New(pgerrcode.ObjectNotInPrerequisiteState, "ordex.read_time and SET TRANSACTION SNAPSHOT need cluster version 4").WithHint("Run 'ordex admin upgrade'.")
	}
	callContext, cancel := context.WithTimeout(ctx, c.UnavailableTimeout)
	defer cancel()
	catalog := c.Mirror.GetLatestView().Catalog
	reply, err := c.Meta.GetPastState(callContext, &metapb.PastStateRequest{Timestamp: state.timestamp, Time: state.readTime.UnixMicro(), KnownCatalogVersion: catalog.Version})
	switch {
	case err != nil:
		return nil, route.ConvertMetaError(ctx, err)
	case reply.Overlap != nil:
		reason := commitclock.DescribeOverlap(reply.Overlap, func(microseconds int64) string { return formatTime(time.UnixMicro(microseconds)) })
		return nil, sqlerror.Newf(pgerrcode.SnapshotTooOld, "ordex.read_time %s is ambiguous: %s", formatTime(state.readTime), reason)
	case reply.Timestamp == 0 && state.readTime.UnixMicro() > reply.CurrentTime:
		return nil, sqlerror.Newf(pgerrcode.InvalidParameterValue, "ordex.read_time %s is in the future: meta's clock reads %s",
			formatTime(state.readTime), formatTime(time.UnixMicro(reply.CurrentTime)))
	case reply.Timestamp == 0:
		return nil, state.newNotRetainedError()
	case reply.Catalog.Version != catalog.Version:
		catalog = new(Catalog).Edit(reply.Catalog)
	}
	return &pastState{state.readTime, reply.Timestamp, catalog}, nil
}

func (s *pastState) newNotRetainedError() error {
	if s.readTime.IsZero() && s.timestamp != 0 {
		return sqlerror.Newf(pgerrcode.SnapshotTooOld, "the snapshot at timestamp %d is not retained", s.timestamp)
	}
	return sqlerror.Newf(pgerrcode.SnapshotTooOld, "ordex.read_time %s is not in the retained history", formatTime(s.readTime)).
		WithHint("Meta's --history-retention sets its length. 'ordex admin erase' and a nearly full disk shorten it. " +
			"It omits periods of over a minute that meta's clock skipped, or during which meta was down.")
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }
