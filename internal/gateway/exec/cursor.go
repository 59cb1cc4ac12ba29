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

// take moves the reply of a ready position into the closed cursor, and narrows the position to what
// the reply left out.
func (c *cursor) take(f *fetcher, ready *position) {
	c.page = ready.page
	if ready.end == nil {
		c.key, c.value, c.hasPoint = ready.start, ready.data, true
	} else {
		c.remaining, c.entryCount = ready.data, 0
	}
	ready.state = positionDone
	if ready.hasMore {
		c.resumeKey = append(c.resumeKey[:0], ready.resumeKey...)
		*f.getResumeBound(ready) = c.resumeKey
		ready.state, ready.pageCount, ready.stallCount = positionUnrequested, min(ready.pageCount+1, maxPageCount), 0
	}
	ready.page, ready.data, ready.resumeKey = nil, nil, nil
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
	if partial, c.remaining = readwire.CutPartial(c.remaining); partial == nil {
		return types.Null
	}
	return types.NewBytes(partial)
}

// close invalidates the entries.
func (c *cursor) close(f *fetcher) {
	if c.page != nil {
		f.releasePage(c.page)
		c.page, c.key, c.value, c.remaining, c.hasPoint = nil, nil, nil, nil, false
	}
}
