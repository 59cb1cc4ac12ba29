package feed

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/varint"
)

var errMalformed = errors.New("malformed snapshot message")

// Commit is what the feed says about one commit.
type Commit struct {
	Timestamp           uint64
	Prepares            []Prepare
	WrittenIndexIDs     []uint32
	WrittenPrefixHashes []uint64
}

// Prepare is the log index of a transaction's last prepare in a group.
type Prepare struct {
	GroupID uint32
	Index   uint64
}

// Observer follows the commit order. Its methods run one at a time, on a connection's reader
// goroutine, before any view that includes the event is published. They must not block.
type Observer interface {
	// ObserveCommit receives every commit once, in order. commit is valid until it returns.
	ObserveCommit(commit *Commit)
	// ObserveGap reports that commits up to timestamp were skipped. It is also the first call.
	ObserveGap(timestamp uint64)
}

// Follower maintains a view from snapshot replies. It is not safe for concurrent use.
type Follower struct {
	view      *View
	clusterID uint64
	observer  Observer
	commit    Commit
}

// NewFollower returns a follower at timestamp 0. observer may be nil.
func NewFollower(observer Observer) *Follower {
	view := NewView()
	return &Follower{view: &view, observer: observer}
}

// GetView returns the current view, which is never modified.
func (f *Follower) GetView() *View { return f.view }

// GetClusterID returns the cluster ID in the last reply.
func (f *Follower) GetClusterID() uint64 { return f.clusterID }

// ApplyReply applies the reply to a request that named the current view or an earlier one.
func (f *Follower) ApplyReply(reply []byte) error {
	input := varint.NewReader(reply)
	timestamp := input.ReadFixed64()
	watermark := input.ReadFixed64()
	clusterID := input.ReadFixed64()
	if input.Err() != nil {
		return errMalformed
	}
	if timestamp < f.view.Timestamp || timestamp == f.view.Timestamp && watermark <= f.view.GCWatermark {
		return nil
	}
	next := *f.view
	next.Timestamp, next.GCWatermark = timestamp, max(watermark, next.GCWatermark)
	for input.Len() > 0 && input.Err() == nil {
		switch eventType, eventTimestamp := input.ReadUint64(), input.ReadUint64(); eventType {
		case uint64(eventCommit):
			f.applyCommit(&next, eventTimestamp, &input)
		case uint64(eventUpdate):
			if err := f.applyUpdate(&next, eventTimestamp, input.ReadBytes()); err != nil {
				return fmt.Errorf("update at timestamp %d: %w", eventTimestamp, err)
			}
		default:
			return errMalformed
		}
	}
	if input.Err() != nil {
		return errMalformed
	}
	f.view, f.clusterID = &next, clusterID
	return nil
}

func (f *Follower) applyCommit(next *View, timestamp uint64, input *varint.Reader) {
	commit := &f.commit
	*commit = Commit{timestamp, commit.Prepares[:0], commit.WrittenIndexIDs[:0], commit.WrittenPrefixHashes[:0]}
	for count := input.ReadUint64(); count > 0 && input.Err() == nil; count-- {
		groupID := input.ReadUint64()
		term := input.ReadUint64()
		index := input.ReadUint64()
		next.Topology.RaiseRequired(uint32(groupID), term, index)
		commit.Prepares = append(commit.Prepares, Prepare{uint32(groupID), index})
	}
	for count := input.ReadUint64(); count > 0 && input.Err() == nil; count-- {
		commit.WrittenIndexIDs = append(commit.WrittenIndexIDs, uint32(input.ReadUint64()))
	}
	for count := input.ReadUint64(); count > 0 && input.Err() == nil; count-- {
		commit.WrittenPrefixHashes = append(commit.WrittenPrefixHashes, input.ReadFixed64())
	}
	if f.observer != nil && timestamp > f.view.Timestamp && input.Err() == nil {
		f.observer.ObserveCommit(commit)
	}
}

func (f *Follower) applyUpdate(next *View, timestamp uint64, encoded []byte) error {
	if timestamp <= f.view.Timestamp {
		return nil
	}
	update := &metapb.Update{}
	if err := proto.Unmarshal(encoded, update); err != nil {
		return err
	}
	if update.Complete && f.observer != nil {
		f.observer.ObserveGap(timestamp)
	}
	return next.Apply(update)
}
