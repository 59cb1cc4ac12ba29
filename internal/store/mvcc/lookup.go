package mvcc

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// ascendingLookupCount is the number of writes from which ordered seeks beat bloom filters.
const ascendingLookupCount = 32

// settledLookupCount keys are looked up in the files together.
const settledLookupCount = 128

// beginLookups starts the checks of a prepare. A key without a version in the delta has not changed since
// settledIndex, so the leader's check of a later state still holds for it.
func (c *command) beginLookups(check *storepb.InsertCheck) {
	c.settled.Reset(c.group.list, nil, disk.Space{})
	c.insertCheck = nil
	if check != nil && check.Term == c.position.Term && check.Index >= c.group.settledIndex {
		c.insertCheck = check
	}
}

// getNewestVersion returns the newest version of key in the delta. key is one of c.writes.
func (c *command) getNewestVersion(key []byte) layout.Entry {
	summary, space := c.group.list.Find(key).Delta, c.group.getSpace(spaceVersions)
	switch {
	case !summary.MayContain(key):
		return layout.Entry{}
	case len(c.writes) >= ascendingLookupCount:
		return layout.DecodeVersion(c.getCursor().GetNewestAscending(space, key))
	}
	return layout.DecodeVersion(c.getCursor().PeekNewest(space, key))
}

// isSettled reports whether a file has key, which has no version in the delta.
func (c *command) isSettled(key []byte) bool {
	if c.insertCheck == nil {
		return c.settled.GetSettled(key).IsLive
	}
	_, existed := slices.BinarySearchFunc(c.insertCheck.ExistingKeys, key, bytes.Compare)
	return existed
}

// listInsertedKeys yields the keys of the inserts among packed writes, up to the first malformed one.
func listInsertedKeys(packed []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for write, rest, err := storepb.NextWrite(packed); err == nil; write, rest, err = storepb.NextWrite(rest) {
			if write.Kind == storepb.Insert && !yield(write.Key) {
				return
			}
		}
	}
}

// NeedsInsertCheck reports, without I/O, whether applying a prepare of the packed writes could read a file.
func (g *Group) NeedsInsertCheck(packed []byte) bool {
	view := g.view.Load()
	for key := range listInsertedKeys(packed) {
		if view.Find(key).MayHoldKey(key) {
			return true
		}
	}
	return false
}

// CheckInserts reads what a prepare of the packed writes would. With the result in its request, no
// replica waits for a file while it applies the log (I17), and the group reads each page only once.
// findSettled returns those of its keys that the files of a list have.
func (g *Group) CheckInserts(ctx context.Context, packed []byte, findSettled func(*layout.List, [][]byte) ([][]byte, error)) (*storepb.InsertCheck, error) {
	var delta disk.Cursor
	defer delta.Close()
	view, applied := g.openView(&delta)
	defer view.Release()
	var existing, unchanged [][]byte
	pacer := g.engine.newUrgentScanPacer(ctx)
	for key := range listInsertedKeys(packed) {
		var version layout.Entry
		if intents.IsValidKey(key) && view.Find(key).Delta.MayContain(key) {
			version = layout.DecodeVersion(delta.PeekNewest(g.getSpace(spaceVersions), key))
		}
		if version.IsLive {
			existing = append(existing, key)
		} else if version.Timestamp == 0 {
			unchanged = append(unchanged, key)
		}
		if err := pacer.step(len(key)); err != nil {
			return nil, err
		}
	}
	for keys := range slices.Chunk(unchanged, settledLookupCount) {
		found, err := findSettled(view.List, keys)
		if err := errors.Join(err, pacer.step(len(keys)*pacedBytes/settledLookupCount)); err != nil {
			return nil, err
		}
		existing = append(existing, found...)
	}
	slices.SortFunc(existing, bytes.Compare)
	return &storepb.InsertCheck{Term: applied.Term, Index: applied.Index, ExistingKeys: existing}, delta.Err()
}
