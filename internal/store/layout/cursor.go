package layout

import (
	"bytes"
	"errors"
	"slices"

	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
)

// A stored delta version is one of these, and then the value.
var tombstoneHeader, liveHeader, reinsertedHeader = []byte{0}, []byte{1}, []byte{2}

// Entry is the state of a key. Its slices are valid until the cursor moves.
type Entry struct {
	Key, Value []byte
	// Timestamp is 0 for a settled or an absent key.
	Timestamp uint64
	// IsLive is false for a deleted or an absent key.
	IsLive bool
	// IsReinserted marks a live version in the delta whose transaction has deleted the previous one.
	IsReinserted bool
	// HasLaterVersion is that of disk.Version.
	HasLaterVersion bool
}

// Size returns the length of the key and the value.
func (e Entry) Size() int { return len(e.Key) + len(e.Value) }

// GetHeader returns what precedes the value in the delta.
func (e Entry) GetHeader() []byte {
	if e.IsReinserted {
		return reinsertedHeader
	}
	if e.IsLive {
		return liveHeader
	}
	return tombstoneHeader
}

// DecodeVersion converts a version of the delta.
func DecodeVersion(version disk.Version) Entry {
	entry := Entry{Key: version.Key, Timestamp: version.Timestamp, HasLaterVersion: version.HasLaterVersion}
	if len(version.Value) > 0 && version.Value[0] != tombstoneHeader[0] {
		entry.Value, entry.IsLive, entry.IsReinserted = version.Value[1:], true, version.Value[0] == reinsertedHeader[0]
	}
	return entry
}

// Cursor reads the delta and the files beneath it as one (I19), with blocking I/O. It is not safe for
// concurrent use. After a damaged file reads return nothing, so check Err before using results.
type Cursor struct {
	// iterator reads the file of extent, and excerptReader reads excerpt. Both keep their buffers across Reset.
	iterator      segment.Iterator
	excerptReader segment.ExcerptReader
	cursorState
}

type cursorState struct {
	list  *List
	delta *disk.Cursor
	space disk.Space
	err   error

	extent Extent
	// A scan has the bounds start and end. unread has the extents that it has not reached, in its order.
	start, end []byte
	unread     []Extent
	isReverse  bool

	pages         PageSource
	skippedFields segment.FieldMask
	// isVisitingIterator is set during the visit of the iterator's entry. nextVersionKey is then the next key of the delta, or nil.
	isVisitingIterator bool
	nextVersionKey     []byte
	// excerpt is nil once a scan has passed it.
	excerpt     segment.Excerpt
	excerptFile *files.File
}

// PageSource is a segment.PageSource for any file. It reports the damage that it finds.
type PageSource interface {
	GetPage(file *files.File, number, last int) ([]byte, error)
}

// extentPages is the segment.PageSource of a cursor's current extent.
type extentPages Cursor

func (p *extentPages) GetPage(number, last int) ([]byte, error) {
	return p.pages.GetPage(p.extent.File, number, last)
}

// Reset makes the cursor read list, and space through delta. Both must belong to one view (I20).
func (c *Cursor) Reset(list *List, delta *disk.Cursor, space disk.Space) {
	c.cursorState = cursorState{list: list, delta: delta, space: space}
}

// SetPageSource replaces the cursor's reads of files until Reset.
func (c *Cursor) SetPageSource(pages PageSource) { c.pages = pages }

// SetExcerpt gives the next scan its first settled entries. Its bounds must lie in one extent of file, and be those of excerpt.
func (c *Cursor) SetExcerpt(excerpt segment.Excerpt, file *files.File) {
	c.excerpt, c.excerptFile = excerpt, file
}

// SetSkippedFields lets scans leave skippedFields undecoded, until Reset.
func (c *Cursor) SetSkippedFields(skippedFields segment.FieldMask) { c.skippedFields = skippedFields }

// ConsumeRows may end the visit of an entry. It offers consumer the settled entries that follow, up to the next key of
// the delta, and returns how many it took. The scan does not visit those.
func (c *Cursor) ConsumeRows(consumer segment.BlockConsumer, options *segment.ConsumeOptions) int {
	if !c.isVisitingIterator {
		return 0
	}
	if options.StopKey == nil || c.nextVersionKey != nil && bytes.Compare(c.nextVersionKey, options.StopKey) < 0 != c.isReverse {
		options.StopKey = c.nextVersionKey
	}
	options.IsReverse = c.isReverse
	return c.iterator.ConsumeRows(consumer, options)
}

// Err returns the first error since Reset.
func (c *Cursor) Err() error {
	if c.err != nil || c.delta == nil {
		return c.err
	}
	return c.delta.Err()
}

// enter makes the iterator read extent, unless its file cannot be opened.
func (c *Cursor) enter(extent Extent) bool {
	if c.err == nil {
		c.err = extent.File.Err()
	}
	if c.err == nil {
		c.extent = extent
		options := segment.IteratorOptions{Start: extent.Start, End: extent.End, SkippedFields: c.skippedFields}
		if c.pages != nil {
			options.Source = (*extentPages)(c)
		}
		c.iterator.Reset(extent.File.Device, extent.File.Index, options)
	}
	return c.err == nil
}

func (c *Cursor) checkIterator() {
	if err := c.iterator.Err(); err != nil && c.err == nil {
		if c.pages == nil || errors.Is(err, segment.ErrCorrupt) {
			c.extent.File.ReportDamage(err)
		}
		c.err = err
	}
}

// GetSettled returns the entry of key in the files alone. Consecutive keys of one page share a read.
func (c *Cursor) GetSettled(key []byte) Entry {
	entry, extent := Entry{Key: key}, c.list.Find(key)
	if extent.MayHoldKey(key) && (c.extent.File != nil && c.extent.Contains(key) || c.enter(*extent)) {
		entry.Value, entry.IsLive, _ = c.iterator.Get(key)
		c.checkIterator()
	}
	return entry
}

// CompleteSettledKey returns the first key in the files that starts with separator, or separator if there is none.
func (c *Cursor) CompleteSettledKey(separator []byte) []byte {
	if extent := c.list.Find(separator); extent.File != nil && c.enter(*extent) {
		if c.iterator.SeekGE(separator) && bytes.HasPrefix(c.iterator.Key(), separator) {
			return c.iterator.Key()
		}
		c.checkIterator()
	}
	return separator
}

// Get returns the state of key at timestamp.
func (c *Cursor) Get(key []byte, timestamp uint64) Entry {
	if c.list.Find(key).Delta.MayContain(key) {
		if version := c.delta.GetVersion(c.space, key, timestamp); version.Value != nil {
			return DecodeVersion(version)
		}
	}
	return c.GetSettled(key)
}

// Scan visits each key in [start, end) once, with its state at timestamp, until visit returns false.
// It also visits keys that are deleted or newer, so that callers can bound work.
func (c *Cursor) Scan(start, end []byte, timestamp uint64, isReverse bool, visit func(Entry) bool) {
	c.ScanLayers(start, end, timestamp, isReverse, c.list.DeltaMayOverlap(start, end), visit)
}

// ScanLayers is Scan for a caller that has probed the delta's filter. Unless usesDelta, the delta cursor may be closed.
func (c *Cursor) ScanLayers(start, end []byte, timestamp uint64, isReverse, usesDelta bool, visit func(Entry) bool) {
	c.start, c.end, c.isReverse = start, end, isReverse
	hasSettled, isContinued := c.startSettled(), true
	visitSettled := func(nextVersionKey []byte) {
		c.isVisitingIterator, c.nextVersionKey = c.excerpt == nil, nextVersionKey
		key, value := c.getSettledEntry()
		isContinued = visit(Entry{Key: key, Value: value, IsLive: true})
		c.isVisitingIterator = false
		hasSettled = isContinued && c.stepSettled()
	}
	if usesDelta {
		c.delta.Scan(c.space, start, end, timestamp, isReverse, func(version disk.Version) bool {
			for hasSettled {
				key, _ := c.getSettledEntry()
				order := bytes.Compare(key, version.Key)
				switch {
				case order == 0 && version.Value == nil:
					// The key is settled at timestamp, and is visited before the next version.
					return true
				case order == 0:
					hasSettled = c.stepSettled()
				case order < 0 != isReverse:
					visitSettled(version.Key)
					continue
				}
				break
			}
			isContinued = isContinued && c.err == nil && visit(DecodeVersion(version))
			return isContinued
		})
	}
	for hasSettled && isContinued && c.delta.Err() == nil {
		visitSettled(nil)
	}
	// Its bounds may be the caller's slices.
	c.extent = Extent{}
}

// startSettled moves to the first settled entry within the bounds of the scan.
func (c *Cursor) startSettled() bool {
	if c.excerpt != nil {
		c.excerptReader.Reset(c.excerpt, c.excerptFile.Index, c.start)
		return c.stepSettled()
	}
	c.unread = c.list.ListSettled(c.start, c.end)
	if c.isReverse {
		slices.Reverse(c.unread)
	}
	return c.enterNextExtent()
}

func (c *Cursor) getSettledEntry() (key, value []byte) {
	if c.excerpt != nil {
		return c.excerptReader.Key, c.excerptReader.Value
	}
	return c.iterator.Key(), c.iterator.Value()
}

// leaveExcerpt moves to the settled entry after the last one of the excerpt.
func (c *Cursor) leaveExcerpt() bool {
	_, isComplete := c.excerpt.CountEntries()
	c.excerpt = nil
	switch {
	case isComplete:
		return false
	case c.isReverse:
		c.end = c.excerptReader.Key
	default:
		c.start = slices.Concat(c.excerptReader.Key, []byte{0})
	}
	return c.startSettled()
}

// stepSettled moves to the next settled entry of the scan.
func (c *Cursor) stepSettled() bool {
	if c.excerpt != nil {
		return c.excerptReader.Next() || c.leaveExcerpt()
	}
	if c.isReverse && c.iterator.Prev() || !c.isReverse && c.iterator.Next() {
		return true
	}
	c.checkIterator()
	return c.enterNextExtent()
}

func (c *Cursor) enterNextExtent() bool {
	for len(c.unread) > 0 && c.enter(c.unread[0]) {
		c.unread = c.unread[1:]
		if c.isReverse && c.iterator.Last() || !c.isReverse && c.iterator.First() {
			return true
		}
		c.checkIterator()
	}
	return false
}
