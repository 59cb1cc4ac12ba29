package mvcc

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// garbageKeyShare is the fraction of limits.CommandKeys that one GC command handles. Each of its
// keys costs a random read, and readers of the group wait behind it.
const garbageKeyShare = 32

// noteGarbage records that the version of key at timestamp makes older ones, or itself, collectable.
func (c *command) noteGarbage(key []byte, timestamp uint64) {
	c.name = append(appendUint64s(c.name[:0], timestamp), key...)
	c.batch.PutRecord(c.group.getSpace(spaceGarbage), c.name, nil)
	if timestamp < c.group.oldestGarbage.Load() {
		c.group.oldestGarbage.Store(timestamp)
	}
}

// collectGarbage reads only the keys in spaceGarbage, so its cost follows the rate of updates and
// not the size of the group. Keys of unfinished moves wait: a repeated import could otherwise
// restore a version whose tombstone is gone.
func (c *command) collectGarbage(request *storepb.CollectGarbageRequest) *storepb.Outcome {
	group := c.group
	watermark := max(request.GcWatermark, group.state.GcWatermark)
	if watermark > group.state.GcWatermark {
		c.editState().GcWatermark = watermark
	}
	space, keyLimit := group.getSpace(spaceGarbage), group.engine.limits.CommandKeys
	newest := map[string]uint64{}
	oldestLeft, workCount := uint64(math.MaxUint64), 0
	c.getCursor().ScanRecords(space, appendUint64s(nil, group.oldestGarbage.Load()), nil, func(name, _ []byte) bool {
		timestamp, key := binary.BigEndian.Uint64(name), name[8:]
		isEnd := timestamp > watermark || workCount >= keyLimit
		if isEnd || findMove(group.state, key) != nil {
			oldestLeft = min(oldestLeft, timestamp)
			workCount++
			return !isEnd
		}
		newest[string(key)] = timestamp
		c.batch.DeleteRecord(space, name)
		workCount += garbageKeyShare
		return true
	})
	for _, key := range slices.Sorted(maps.Keys(newest)) {
		c.deleteSuperseded([]byte(key), newest[key])
	}
	group.oldestGarbage.Store(oldestLeft)
	if len(newest) > 0 && oldestLeft <= watermark {
		return &storepb.Outcome{HasMoreGarbage: true}
	}
	return nil
}

// deleteSuperseded deletes the versions of key below timestamp, and a tombstone at it.
func (c *command) deleteSuperseded(key []byte, timestamp uint64) {
	space := c.group.getSpace(spaceVersions)
	c.getCursor().ScanKeyVersions(space, key, timestamp, func(version disk.Version) {
		if _, isLive := getLiveValue(version.Value); version.Timestamp < timestamp || !isLive {
			c.batch.DeleteVersion(space, key, version.Timestamp, len(version.Value))
		}
	})
}
