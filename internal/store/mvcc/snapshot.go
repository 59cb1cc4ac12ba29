package mvcc

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// The refusals of I3.
var (
	ErrNotApplied     = errors.New("the replica has not applied the required position")
	ErrStaleRoute     = errors.New("a range has left the group since the route version")
	ErrSnapshotTooOld = errors.New("the timestamp is below the GC watermark of the group")
)

// Snapshot is the committed state of a group at one timestamp, in one view (I20). Its scans block, and yield
// to queries. It is not safe for concurrent use.
type Snapshot struct {
	view      *View
	delta     disk.Cursor
	cursor    layout.Cursor
	timestamp uint64
	pacer     scanPacer
}

// OpenSnapshotAt returns the snapshot that reference names, whose scans end with ctx. If some transactions with
// intents are not known to be invisible, it returns those instead: they need a status, or must be resolved.
func (g *Group) OpenSnapshotAt(ctx context.Context, reference *storepb.SnapshotRef) (*Snapshot, []*intents.Transaction, error) {
	for {
		s := &Snapshot{view: g.AcquireView(), timestamp: reference.Timestamp, pacer: g.engine.newScanPacer(ctx)}
		err := s.view.checkSnapshot(reference)
		unresolved := slices.DeleteFunc(g.intents.ListTransactions(), func(owner *intents.Transaction) bool { return owner.IsInvisible(s.timestamp) })
		if err != nil || len(unresolved) > 0 {
			s.Close()
			return nil, unresolved, err
		}
		s.delta.Open(g.engine.db, disk.CheckView)
		if s.view.IsCurrent() {
			s.cursor.Reset(s.view.List, &s.delta, g.getSpace(spaceVersions))
			return s, nil, nil
		}
		s.Close()
	}
}

func (v *View) checkSnapshot(reference *storepb.SnapshotRef) error {
	code, _ := v.CheckRead(&readwire.Header{Timestamp: reference.Timestamp, RouteVersion: reference.RouteVersion},
		&readwire.Group{RequiredTerm: reference.RequiredTerm, RequiredIndex: reference.RequiredIndex})
	switch code {
	case readwire.Complete:
		return nil
	case readwire.StaleRoute:
		return ErrStaleRoute
	case readwire.SnapshotTooOld:
		return ErrSnapshotTooOld
	}
	return ErrNotApplied
}

// Close releases the files and memtables of the snapshot.
func (s *Snapshot) Close() {
	s.delta.Close()
	s.view.Release()
}

// Scan visits the entries in [start, end) in key order, until visit returns false.
func (s *Snapshot) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	err := checkSpan(start, end)
	if err != nil {
		return err
	}
	s.cursor.Scan(start, end, s.timestamp, false, func(entry layout.Entry) bool {
		err = s.pacer.step(entry.Size())
		return err == nil && (!entry.IsLive || visit(entry.Key, entry.Value))
	})
	return errors.Join(err, s.cursor.Err())
}

// ListExtents returns the files beneath [start, end), with their bounds. They are valid until Close.
func (s *Snapshot) ListExtents(start, end []byte) []layout.Extent {
	return s.view.ListSettled(start, end)
}

// ScanDelta visits what Scan puts on top of ListExtents: the values, and the deletions, that are not settled.
func (s *Snapshot) ScanDelta(start, end []byte, visit func(key, value []byte, isLive bool) bool) error {
	err := checkSpan(start, end)
	if err != nil {
		return err
	}
	s.delta.Scan(s.view.group.getSpace(spaceVersions), start, end, s.timestamp, false, func(version disk.Version) bool {
		entry := layout.DecodeVersion(version)
		err = s.pacer.step(entry.Size())
		return err == nil && (version.Value == nil || visit(entry.Key, entry.Value, entry.IsLive))
	})
	return errors.Join(err, s.delta.Err())
}

func checkSpan(start, end []byte) error {
	if !isValidSpan(start, end) {
		return fmt.Errorf("invalid span [%x, %x)", start, end)
	}
	return nil
}
