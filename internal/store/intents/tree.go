package intents

import (
	"bytes"
	"cmp"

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

// pivots are the search keys of one goroutine, so that a search allocates nothing.
type pivots struct{ lower, upper intent }

// intentTree maps each key to the list of its intents, newest first.
type intentTree struct{ *btree.BTreeG[*intent] }

func newIntentTree() intentTree {
	return intentTree{btree.NewG(btreeDegree, func(a, b *intent) bool { return bytes.Compare(a.Key, b.Key) < 0 })}
}

// add reports whether the intent is the first on its key.
func (t intentTree) add(added *intent) bool {
	added.previous, _ = t.ReplaceOrInsert(added)
	if added.previous != nil && !added.Kind.IsLock() {
		added.firstSequence = added.previous.getFirstSequence()
	}
	return added.previous == nil
}

// remove reports whether the intent was the last on its key.
func (t intentTree) remove(removed *intent) bool {
	newest, _ := t.Delete(removed)
	link := &newest
	for *link != removed {
		link = &(*link).previous
	}
	*link = removed.previous
	if newest != nil {
		t.ReplaceOrInsert(newest)
	}
	return newest == nil
}

// scan visits the newest intent on each key in [start, end), until visit returns false.
func (t intentTree) scan(pivots *pivots, start, end []byte, reverse bool, visit func(intent) bool) {
	pivots.lower.Key, pivots.upper.Key = start, end
	if !reverse {
		t.AscendRange(&pivots.lower, &pivots.upper, func(found *intent) bool { return visit(*found) })
		return
	}
	t.DescendLessOrEqual(&pivots.upper, func(found *intent) bool {
		return bytes.Equal(found.Key, end) || bytes.Compare(found.Key, start) >= 0 && visit(*found)
	})
}
