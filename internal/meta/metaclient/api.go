// Package metaclient is the client of the meta service.
//
// A Client finds the leader and retries until its context ends; every call is idempotent. A Mirror
// adds a local copy of the routing state, which each snapshot call brings up to date.
package metaclient

import (
	"context"
	"errors"

	"ordex/internal/meta/metapb"
	"ordex/internal/meta/rangemap"
	"ordex/internal/replication/replicationpb"
	"ordex/internal/transport"
)

// ErrOutcomeUnknown means that a commit was sent and its outcome could not be learned (I6).
var ErrOutcomeUnknown = errors.New("the outcome of the commit is unknown")

// Client calls the meta members in the node's configuration. It is safe for concurrent use.
type Client struct{}

// New returns a client. It does not wait for a connection.
func New(node *transport.Node) *Client { panic("unimplemented") }

// Close fails the calls in progress.
func (c *Client) Close() { panic("unimplemented") }

// Commit submits commit, batched with concurrent ones. A refusal is a result, not an error. The error
// wraps ErrOutcomeUnknown unless the commit was never sent. commit must not be modified afterwards.
// A catalog change, or a record that only raises required positions, is a Commit too.
func (c *Client) Commit(ctx context.Context, commit *metapb.Commit) (*metapb.CommitResult, error) {
	panic("unimplemented")
}

// Abort aborts each undecided transaction and returns the resulting statuses. With onlyAbandoned it
// leaves a transaction pending unless its gateway is dead or no longer pins its snapshot; that form
// writes nothing for decided or running transactions, so it also serves as a poll.
func (c *Client) Abort(ctx context.Context, transactions []*metapb.TransactionRef, onlyAbandoned bool) (*metapb.StatusReply, error) {
	panic("unimplemented")
}

// GetStatuses asks any member that has applied timestamp (I4). The caller batches. See StatusReply
// for the readers that may use a pending status; the others fail with SQLSTATE 72000.
func (c *Client) GetStatuses(ctx context.Context, transactions []*metapb.TransactionRef, timestamp uint64) (*metapb.StatusReply, error) {
	panic("unimplemented")
}

// ReserveCounter reserves count consecutive values of the named counter, the first at least minimum
// and 1, and returns the first. A retry may leave a gap.
func (c *Client) ReserveCounter(ctx context.Context, name string, count, minimum uint64) (uint64, error) {
	panic("unimplemented")
}

// RegisterStore returns the store's ID and the cluster's.
func (c *Client) RegisterStore(ctx context.Context, request *metapb.RegisterStoreRequest) (*metapb.RegisterStoreReply, error) {
	panic("unimplemented")
}

// SendHeartbeat reports a store's state. A store sends one every metapb.HeartbeatInterval.
func (c *Client) SendHeartbeat(ctx context.Context, request *metapb.HeartbeatRequest) (*metapb.HeartbeatReply, error) {
	panic("unimplemented")
}

// GetTopology returns the current records of groups and their stores, or of all without groupIDs.
func (c *Client) GetTopology(ctx context.Context, groupIDs ...uint32) (*metapb.TopologyReply, error) {
	panic("unimplemented")
}

// Observer follows the commit order. Its methods run one at a time, on a connection's reader
// goroutine, before any view that includes the event is published. They must not block.
type Observer interface {
	// ObserveCommit receives every commit once, in order. The slices are valid until it returns.
	ObserveCommit(timestamp uint64, writtenIndexIDs []uint32, writtenPrefixHashes []uint64)
	// ObserveGap reports that commits up to timestamp were skipped. It is also the first call.
	ObserveGap(timestamp uint64)
}

// Mirror is a gateway's copy of the routing state. It takes snapshots, pins them in meta, and sends
// the heartbeats that keep the gateway's transactions from counting as abandoned.
type Mirror struct{}

// OpenMirror loads the state and sets the node's cluster ID. observer may be nil.
func (c *Client) OpenMirror(ctx context.Context, observer Observer) (*Mirror, error) {
	panic("unimplemented")
}

// Close stops the heartbeats and fails the snapshots in progress.
func (m *Mirror) Close() { panic("unimplemented") }

// GatewayID returns the ID to use in every TransactionRef.
func (m *Mirror) GatewayID() uint64 { panic("unimplemented") }

// NewTransactionID returns a nonzero ID that is unique in the cluster.
func (m *Mirror) NewTransactionID() uint64 { panic("unimplemented") }

// GetLatestView returns the newest view, without a call or a lock. Requests are routed with it, and
// its Timestamp is their route version. To refresh routes, take and release a snapshot.
func (m *Mirror) GetLatestView() *View { panic("unimplemented") }

// RequestSnapshot joins the next snapshot call, which is sent after now (I1). It never blocks. The
// caller must release the snapshot, also if it stops waiting.
func (m *Mirror) RequestSnapshot() *Snapshot { panic("unimplemented") }

// Snapshot is a pinned timestamp, shared by the callers of one batch. A transaction holds it until
// its commit or abort has returned.
type Snapshot struct{}

// Done is closed when Wait would not block.
func (s *Snapshot) Done() <-chan struct{} { panic("unimplemented") }

// Wait returns the view as of the snapshot. It fails with context.Cause(ctx), or with SQLSTATE 58000
// if meta stays unreachable.
func (s *Snapshot) Wait(ctx context.Context) (*View, error) { panic("unimplemented") }

// Release drops one caller's pin.
func (s *Snapshot) Release() { panic("unimplemented") }

// View is meta's state at one timestamp. It is immutable, and shares unchanged parts with its
// predecessor, so pointer equality of Catalog or Topology means "unchanged".
type View struct {
	Timestamp   uint64
	GCWatermark uint64
	Catalog     *Catalog
	// Ranges keeps a dropped index until the GC watermark has passed the drop.
	Ranges   rangemap.Map
	Topology *Topology
}

// Catalog is the set of tables, in ID order.
type Catalog struct {
	// Version is the timestamp of the last change.
	Version uint64
	Tables  []*metapb.Table
}

// Topology holds the groups and stores. Both slices are indexed by ID; unused IDs are nil.
type Topology struct {
	Groups []*Group
	Stores []*metapb.Store
}

// Group is a group's membership and its required position.
type Group struct {
	*replicationpb.GroupRecord
}

// GetRequired returns the newest known required position. It is at least as new as any view that
// was obtained before the call (I2).
func (g *Group) GetRequired() (term, index uint64) { panic("unimplemented") }
