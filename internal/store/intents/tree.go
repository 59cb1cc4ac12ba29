package intents

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/google/btree"

	"ordex.invalid/ordex.git/internal/api/storepb"
)

const btreeDegree = 16

// intent is one provisional write or lock. Its kind is Insert if it supersedes no live version, and so
// leaves no garbage.
type intent struct {
	storepb.Write
	owner    *Transaction
	sequence uint32
	// firstSequence, unless 0, is that of the earliest write of the key in the tree.
	firstSequence uint32
	// previous is the next older intent on the key in its tree. Nothing else of an intent changes.
	previous *intent
}

// getFirstSequence returns the sequence since which the intent, or an earlier write in its tree, holds the key.
func (i *intent) getFirstSequence() uint32 { return cmp.Or(i.firstSequence, i.sequence) }

// treeItem is the newest intent on a key. It repeats the key's first 16 bytes, so that most comparisons follow no pointer.
type treeItem struct {
	high, low uint64
	*intent
}

func newTreeItem(newest *intent) treeItem {
	var prefix [16]byte
	copy(prefix[:], newest.Key)
	return treeItem{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), newest}
}

func (a treeItem) isLess(b treeItem) bool {
	switch {
	case a.high != b.high:
		return a.high < b.high
	case a.low != b.low:
		return a.low < b.low
	}
	return a.intent != b.intent && bytes.Compare(a.Key, b.Key) < 0
}

// pivots are the search keys of one goroutine, so that a search allocates nothing.
type pivots struct{ lower, upper intent }

// intentTree maps each key to the list of its intents, newest first.
type intentTree struct{ *btree.BTreeG[treeItem] }

func newIntentTree() intentTree { return intentTree{btree.NewG(btreeDegree, treeItem.isLess)} }

// findNewest returns the newest intent on the key of probe, or nil.
func (t intentTree) findNewest(probe *intent) *intent {
	found, _ := t.Get(newTreeItem(probe))
	return found.intent
}

// add reports whether the intent is the first on its key.
func (t intentTree) add(added *intent) bool {
	replaced, _ := t.ReplaceOrInsert(newTreeItem(added))
	added.previous = replaced.intent
	if added.previous != nil && !added.Kind.IsLock() {
		added.firstSequence = added.previous.getFirstSequence()
	}
	return added.previous == nil
}

// remove reports whether the intent was the last on its key.
func (t intentTree) remove(removed *intent) bool {
	newest, _ := t.Delete(newTreeItem(removed))
	link := &newest.intent
	for *link != removed {
		link = &(*link).previous
	}
	*link = removed.previous
	if newest.intent != nil {
		t.ReplaceOrInsert(newest)
	}
	return newest.intent == nil
}

// scan visits the newest intent on each key in [start, end), until visit returns false.
func (t intentTree) scan(pivots *pivots, start, end []byte, reverse bool, visit func(intent) bool) {
	pivots.lower.Key, pivots.upper.Key = start, end
	if !reverse {
		t.AscendRange(newTreeItem(&pivots.lower), newTreeItem(&pivots.upper), func(found treeItem) bool { return visit(*found.intent) })
		return
	}
	t.DescendLessOrEqual(newTreeItem(&pivots.upper), func(found treeItem) bool {
		return bytes.Equal(found.Key, end) || bytes.Compare(found.Key, start) >= 0 && visit(*found.intent)
	})
}
