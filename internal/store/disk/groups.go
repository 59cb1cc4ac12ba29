package disk

import (
	"encoding/binary"
	"maps"
	"slices"
)

// getGroupID returns the group of a Pebble key.
func getGroupID(key []byte) uint32 { return binary.BigEndian.Uint32(key) }

// table is a live part of one of Pebble's files.
type table struct {
	fileName                  string
	firstGroupID, lastGroupID uint32
}

func (db *DB) listTables() (tables []table) {
	levels, _ := db.pebble.SSTables() // It reads nothing without options.
	for _, info := range slices.Concat(levels...) {
		tables = append(tables, table{info.BackingSSTNum.String() + ".sst", getGroupID(info.Smallest.UserKey), getGroupID(info.Largest.UserKey)})
	}
	return tables
}

// ListGroups returns the ascending IDs of the groups that have flushed state, damaged or not.
func (db *DB) ListGroups() []uint32 {
	isStored := map[uint32]bool{}
	for _, stored := range db.listTables() {
		for groupID := stored.firstGroupID; groupID <= stored.lastGroupID; groupID++ {
			if !isStored[groupID] && !slices.Contains(purgeGroupIDs, groupID) && db.hasGroup(groupID) {
				isStored[groupID] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isStored))
}

func (db *DB) hasGroup(groupID uint32) bool {
	snapshot, err := db.OpenSnapshot(groupID)
	if err != nil {
		return true
	}
	hasKey := snapshot.iterator.First()
	return snapshot.Close() != nil || hasKey
}
