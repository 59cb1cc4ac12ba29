package disk

import (
	"bytes"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	// maxVersionSteps is the number of versions of one key after which a scan seeks instead of stepping.
	maxVersionSteps = 8
	// GetNewestAscending may seek once per keysPerSeek keys, and save up for initialSeekCount seeks.
	keysPerSeek      = 32
	initialSeekCount = 8
)

// Version is one version of a key. Its slices are valid until the cursor moves.
type Version struct {
	Key       []byte
	Timestamp uint64
	// Value is nil if the key has no version at or below the requested timestamp.
	Value []byte
	// HasLaterVersion reports a version above the requested timestamp. Only a forward Scan sets it.
	HasLaterVersion bool
}

// View selects how a Cursor reads.
type View uint8

const (
	// ReadView expects most keys to exist, so it skips the bloom filters of the last level.
	ReadView View = iota
	// CheckView expects most keys to be absent.
	CheckView
	// DurableView omits what a crash would lose.
	DurableView
)

// Cursor reads one immutable view of the database. The zero value is closed. It is not safe for
// concurrent use, and its visit callbacks must not move it.
//
// An I/O error or a damaged file makes this and all later reads of the view return nothing, so check Err before using results.
type Cursor struct {
	// AdmitValue, unless nil, precedes the allocation of a value that is stored in chunks. Its error becomes that of the cursor.
	AdmitValue func(valueBytes int) error

	db        *DB
	iterator  *pebble.Iterator
	hasBounds bool
	err       error

	lower, upper, target []byte
	// key and value are the copies that a scan visits.
	key, value []byte
	// probed is the target of the last GetNewestAscending, or empty if the cursor has moved since.
	probed []byte
	// seekDebt rises by keysPerSeek with each seek of GetNewestAscending, and falls by 1 with each key.
	seekDebt int

	// isInPrefix reports that the last seek was limited to one prefix.
	isInPrefix, hasSkippedChunks bool
	// joined holds the last value that was read from chunks.
	chunkTarget, joined []byte
}

// Open closes the current view, if any, and captures a new one.
func (c *Cursor) Open(db *DB, view View) {
	c.Close()
	iterator, err := db.pebble.NewIter(&pebble.IterOptions{
		UseL6Filters:              view == CheckView,
		OnlyReadGuaranteedDurable: view == DurableView,
	})
	if err != nil {
		// Pebble refuses only invalid options.
		panic(err)
	}
	c.db, c.iterator = db, iterator
	c.hasBounds, c.hasSkippedChunks = false, false
	c.err = nil
	c.probed, c.seekDebt = c.probed[:0], 0
}

// IsOpen reports whether the cursor has a view.
func (c *Cursor) IsOpen() bool { return c.iterator != nil }

// GetReadTime returns the time for which the current view has read blocks that were not cached.
func (c *Cursor) GetReadTime() time.Duration {
	if c.iterator == nil {
		return 0
	}
	return c.iterator.Stats().InternalStats.BlockReadDuration
}

// Close releases the view, if any. Err keeps its value.
func (c *Cursor) Close() {
	if c.iterator != nil {
		c.setError(c.iterator.Close())
		c.iterator, c.joined = nil, nil
		if cap(c.value) > MaxUnchunkedBytes {
			c.value = nil
		}
	}
}

// Reset is Close for a cursor whose error must not fail later reads that need no view.
func (c *Cursor) Reset() {
	c.Close()
	c.err = nil
}

// Err returns the first error since Open.
func (c *Cursor) Err() error { return c.err }

func (c *Cursor) setError(err error) {
	if err != nil && c.err == nil {
		c.err = c.db.checkRead(err)
	}
}

// check returns the result of a move, after recording the error that may have ended it.
func (c *Cursor) check(isValid bool) bool {
	if !isValid {
		c.setError(c.iterator.Error())
	}
	return isValid
}

// checkForward is check for a move toward greater keys, which it continues past chunks.
func (c *Cursor) checkForward(isValid bool) bool {
	return c.check(isValid && (!isChunkKey(c.iterator.Key()) || c.skipChunksForward()))
}

// checkBackward is check for a move toward smaller keys, which it continues past chunks.
func (c *Cursor) checkBackward(isValid bool) bool {
	return c.check(isValid && (!isChunkKey(c.iterator.Key()) || c.skipChunksBackward()))
}

func (c *Cursor) getValue() []byte { return c.getValueStart(math.MaxInt) }

// getValueStart returns the value under the iterator, or at least its first minBytes.
func (c *Cursor) getValueStart(minBytes int) []byte {
	value, err := c.iterator.ValueAndErr()
	if len(value) == 0 && err == nil {
		return c.readChunks(minBytes)
	}
	c.setError(err)
	return value
}

func (c *Cursor) setBounds() {
	c.iterator.SetBounds(c.lower, c.upper)
	c.hasBounds, c.probed = true, c.probed[:0]
}

func (c *Cursor) clearBounds() {
	if c.hasBounds {
		c.iterator.SetBounds(nil, nil)
	}
	c.hasBounds, c.probed = false, c.probed[:0]
}

// GetRecord returns the value of an unversioned record, or nil.
func (c *Cursor) GetRecord(space Space, name []byte) []byte {
	if c.err != nil {
		return nil
	}
	c.clearBounds()
	c.target = space.appendRecordKey(c.target[:0], name)
	if !c.seekForward(c.target, true) {
		return nil
	}
	return c.getValue()
}

// ScanRecords visits the records with names in [start, end), until visit returns false. A nil end
// is the end of space.
func (c *Cursor) ScanRecords(space Space, start, end []byte, visit func(name, value []byte) bool) {
	if c.err != nil {
		return
	}
	c.lower, c.upper = space.appendRecordKey(c.lower[:0], start), space.appendEnd(c.upper[:0], nil)
	if end != nil {
		c.upper = space.appendRecordKey(c.upper[:0], end)
	}
	c.setBounds()
	for isValid := c.seekForward(c.lower, false); isValid; isValid = c.checkForward(c.iterator.Next()) {
		key := c.iterator.Key()
		if value := c.getValue(); c.err != nil || !visit(key[spaceBytes:len(key)-1], value) {
			return
		}
	}
}

// GetVersion returns the newest version of key at or below timestamp.
func (c *Cursor) GetVersion(space Space, key []byte, timestamp uint64) Version {
	return c.findVersion(space, key, timestamp, math.MaxInt)
}

// PeekNewest returns the newest version of key, with only the start of a wide value.
func (c *Cursor) PeekNewest(space Space, key []byte) Version {
	return c.findVersion(space, key, MaxTimestamp, chunkBytes)
}

func (c *Cursor) findVersion(space Space, key []byte, timestamp uint64, minValueBytes int) Version {
	if c.err != nil {
		return Version{Key: key}
	}
	c.clearBounds()
	c.target = space.appendVersionKey(c.target[:0], key, timestamp)
	c.seekForward(c.target, true)
	return c.getTargetVersion(key, minValueBytes)
}

// GetBoundedVersion is GetVersion for a space with long runs of tombstones. If key is absent, GetVersion steps over
// the tombstones of all later keys with the same first column. A bound prevents that, but slows every seek.
func (c *Cursor) GetBoundedVersion(space Space, key []byte, timestamp uint64) Version {
	if c.err != nil || encoding.GetPrefixLength(key) == len(key) {
		return c.GetVersion(space, key, timestamp)
	}
	c.key = append(append(c.key[:0], key...), 0)
	c.target = space.appendVersionKey(c.target[:0], key, timestamp)
	c.lower, c.upper = append(c.lower[:0], c.target...), space.appendBound(c.upper[:0], c.key)
	c.setBounds()
	c.seekForward(c.target, true)
	return c.getTargetVersion(key, math.MaxInt)
}

// ScanKeyVersions visits the versions of key at or below timestamp, newest first.
func (c *Cursor) ScanKeyVersions(space Space, key []byte, timestamp uint64, visit func(Version)) {
	for version := c.GetBoundedVersion(space, key, timestamp); version.Value != nil; version = c.getTargetVersion(key, math.MaxInt) {
		visit(version)
		c.checkForward(c.iterator.Next())
	}
}

// getTargetVersion returns the version under the iterator if it belongs to the key of c.target.
func (c *Cursor) getTargetVersion(key []byte, minValueBytes int) Version {
	if !c.iterator.Valid() || !isSameUserKey(c.target, c.iterator.Key()) {
		return Version{Key: key}
	}
	return Version{Key: key, Timestamp: getTimestamp(c.iterator.Key()), Value: c.getValueStart(minValueBytes)}
}

// GetNewestAscending is PeekNewest for a long run of ascending keys. Keys in
// a gap between stored keys share one seek. A seek reads a block of every level, so keys that share too few, as
// random ones do, are looked up through the bloom filters.
func (c *Cursor) GetNewestAscending(space Space, key []byte) Version {
	if c.err != nil {
		return Version{Key: key}
	}
	c.target = space.appendBound(c.target[:0], key)
	isContinued := len(c.probed) > 0 && bytes.Equal(c.probed[:spaceBytes], c.target[:spaceBytes]) &&
		compareKeys(c.probed, c.target) <= 0
	c.seekDebt = max(c.seekDebt-1, 0)
	if !isContinued || c.iterator.Valid() && compareKeys(c.iterator.Key(), c.target) < 0 {
		if c.seekDebt > initialSeekCount*keysPerSeek {
			return c.PeekNewest(space, key)
		}
		c.seekDebt += keysPerSeek
		if !isContinued {
			c.lower, c.upper = append(c.lower[:0], c.target...), space.appendEnd(c.upper[:0], nil)
			c.setBounds()
		}
		c.seekForward(c.target, false)
	}
	c.probed = append(c.probed[:0], c.target...)
	return c.getTargetVersion(key, chunkBytes)
}

// ScanVersions visits every version of the keys in [start, end), until visit returns false.
// A nil end is the end of space.
func (c *Cursor) ScanVersions(space Space, start, end []byte, visit func(Version) bool) {
	c.lower, c.upper = space.appendBound(c.lower[:0], start), space.appendEnd(c.upper[:0], end)
	if c.err != nil || compareKeys(c.lower, c.upper) >= 0 {
		return
	}
	c.setBounds()
	for isValid := c.seekForward(c.lower, false); isValid; isValid = c.checkForward(c.iterator.Next()) {
		encoded := c.iterator.Key()
		c.key = appendUserKey(c.key[:0], encoded)
		if value := c.getValue(); c.err != nil || !visit(Version{Key: c.key, Timestamp: getTimestamp(encoded), Value: value}) {
			return
		}
	}
}

// GetSharedPrefix returns the index ID and first column that all keys in [start, end) share, or nil.
func GetSharedPrefix(start, end []byte) []byte {
	prefix := start[:encoding.GetPrefixLength(start)]
	if end == nil || !bytes.HasPrefix(end, prefix) || encoding.GetPrefixLength(end) != len(prefix) {
		return nil
	}
	return prefix
}

// Scan visits each key in [start, end) once, with its newest version at or below timestamp, until
// visit returns false. It also visits keys without such a version, so that callers can bound work.
func (c *Cursor) Scan(space Space, start, end []byte, timestamp uint64, reverse bool, visit func(Version) bool) {
	c.scan(space, start, end, timestamp, reverse, false, visit)
}

// ScanBounded is Scan for a space with long runs of tombstones, as GetBoundedVersion is GetVersion.
func (c *Cursor) ScanBounded(space Space, start, end []byte, timestamp uint64, reverse bool, visit func(Version) bool) {
	c.scan(space, start, end, timestamp, reverse, true, visit)
}

func (c *Cursor) scan(space Space, start, end []byte, timestamp uint64, reverse, boundsPrefix bool, visit func(Version) bool) {
	c.lower, c.upper = space.appendBound(c.lower[:0], start), space.appendEnd(c.upper[:0], end)
	switch {
	case c.err != nil || compareKeys(c.lower, c.upper) >= 0:
	case reverse:
		c.setBounds()
		c.scanBackward(space, timestamp, visit)
	case !boundsPrefix && GetSharedPrefix(start, end) != nil:
		c.clearBounds()
		c.scanForward(space, timestamp, true, visit)
	default:
		c.setBounds()
		c.scanForward(space, timestamp, GetSharedPrefix(start, end) != nil, visit)
	}
}

// seekForward moves to the first key at or after target, with bloom filters if isOnePrefix.
func (c *Cursor) seekForward(target []byte, isOnePrefix bool) bool {
	c.isInPrefix = isOnePrefix
	if isOnePrefix {
		return c.checkForward(c.iterator.SeekPrefixGE(target))
	}
	return c.checkForward(c.iterator.SeekGE(target))
}

// enterKey makes the key under the iterator the current key of a scan.
func (c *Cursor) enterKey() {
	c.key = appendUserKey(c.key[:0], c.iterator.Key())
}

func (c *Cursor) isOnCurrentKey() bool { return isVersionOf(c.iterator.Key(), c.key) }

func (c *Cursor) scanForward(space Space, timestamp uint64, isOnePrefix bool, visit func(Version) bool) {
	isValid := c.seekForward(c.lower, isOnePrefix)
	for isValid && (!isOnePrefix || compareKeys(c.iterator.Key(), c.upper) < 0) {
		c.enterKey()
		version, isOnKey := Version{Key: c.key}, true
		for steps := 0; isOnKey && getTimestamp(c.iterator.Key()) > timestamp; steps++ {
			isValid, version.HasLaterVersion = c.skipVersions(space, timestamp, steps, isOnePrefix), true
			isOnKey = isValid && c.isOnCurrentKey()
		}
		if isOnKey {
			version.Timestamp, version.Value = getTimestamp(c.iterator.Key()), c.getValue()
		}
		if c.err != nil || !visit(version) {
			return
		}
		for steps := 0; isOnKey; steps++ {
			isValid = c.skipVersions(space, 0, steps, isOnePrefix)
			isOnKey = isValid && c.isOnCurrentKey()
		}
	}
}

// skipVersions moves toward the version of the current key at timestamp. A seek costs a probe of every level,
// so it follows only after several steps.
func (c *Cursor) skipVersions(space Space, timestamp uint64, stepCount int, isOnePrefix bool) bool {
	if stepCount != maxVersionSteps {
		return c.checkForward(c.iterator.Next())
	}
	c.target = space.appendVersionKey(c.target[:0], c.key, timestamp)
	return c.seekForward(c.target, isOnePrefix)
}

// scanBackward meets the versions of each key oldest first, so it keeps a copy of the best so far.
func (c *Cursor) scanBackward(space Space, timestamp uint64, visit func(Version) bool) {
	for isValid := c.checkBackward(c.iterator.Last()); isValid; {
		c.enterKey()
		version := Version{Key: c.key}
		for steps := 0; isValid && c.isOnCurrentKey(); steps++ {
			if steps == maxVersionSteps {
				c.target = space.appendVersionKey(c.target[:0], c.key, timestamp)
				if c.seekForward(c.target, false) && c.isOnCurrentKey() {
					c.copyVersion(&version)
				}
				c.target = space.appendBound(c.target[:0], c.key)
				isValid = c.checkBackward(c.iterator.SeekLT(c.target))
				break
			}
			if getTimestamp(c.iterator.Key()) <= timestamp {
				c.copyVersion(&version)
			}
			isValid = c.checkBackward(c.iterator.Prev())
		}
		if c.err != nil || !visit(version) {
			return
		}
	}
}

func (c *Cursor) copyVersion(version *Version) {
	c.value = append(c.value[:0], c.getValue()...)
	version.Timestamp, version.Value = getTimestamp(c.iterator.Key()), c.value
}
