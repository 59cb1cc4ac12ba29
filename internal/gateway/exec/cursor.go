package exec

import (
	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/types"
)

// cursor iterates over the entries of one reply, and keeps the reply's page alive meanwhile.
type cursor struct {
	// key and value are the current entry.
	key, value []byte
	remaining  []byte
	page       *page
	// hasPoint is set while key and value hold a point's entry that advance has not reported yet.
	hasPoint bool
	// entryCount is the number of entries of the last span reply that advance has reported.
	entryCount int
	// resumeKey backs the moving bound of the position that the cursor last took a reply from.
	resumeKey []byte
}

// take moves the oldest reply of a position that is ready or has a backlog into the closed cursor.
func (c *cursor) take(f *fetcher, source *position) {
	if oldest := source.backlog; oldest != nil {
		source.backlog = oldest.next
		c.page = oldest.page
		c.remaining, c.entryCount = oldest.data, 0
		return
	}
	c.page = source.page
	c.setEntries(source)
	if source.hasMore {
		c.resumeKey = append(c.resumeKey[:0], source.resumeKey...)
	}
	f.takeReply(source, c.resumeKey)
}

// takeFromSamePage is close and take for a complete reply that is in the cursor's page.
func (c *cursor) takeFromSamePage(source *position) {
	c.page.referenceCount--
	c.setEntries(source)
	source.state, source.page, source.data = positionDone, nil, nil
}

func (c *cursor) setEntries(source *position) {
	if source.end == nil {
		c.key, c.value = source.start, source.data
		c.hasPoint = true
	} else {
		c.remaining, c.entryCount = source.data, 0
	}
}

func countEntries(data []byte) (count int) {
	for ; len(data) > 0; count++ {
		_, _, data = readwire.NextEntry(data)
	}
	return count
}

// advance moves to the next entry and reports whether there is one.
func (c *cursor) advance() bool {
	if c.hasPoint {
		c.hasPoint = false
		return true
	}
	if len(c.remaining) == 0 {
		return false
	}
	c.key, c.value, c.remaining = readwire.NextEntry(c.remaining)
	c.entryCount++
	return true
}

// takePartial returns the partial result that follows the current entry, or NULL.
func (c *cursor) takePartial() types.Datum {
	var partial []byte
	partial, c.remaining = readwire.CutPartial(c.remaining)
	if partial == nil {
		return types.Null
	}
	return types.NewBytes(partial)
}

// close invalidates the entries.
func (c *cursor) close(f *fetcher) {
	if c.page != nil {
		f.releasePage(c.page)
		c.page, c.hasPoint = nil, false
		c.key, c.value, c.remaining = nil, nil, nil
	}
}
