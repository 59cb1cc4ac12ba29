package disk

import "encoding/binary"

// ListGroups returns the ascending IDs of the groups that have any stored state.
func (db *DB) ListGroups() ([]uint32, error) {
	iterator, err := db.pebble.NewIter(nil)
	if err != nil {
		return nil, err
	}
	var groupIDs []uint32
	for isValid := iterator.First(); isValid; {
		groupID := binary.BigEndian.Uint32(iterator.Key())
		groupIDs = append(groupIDs, groupID)
		isValid = iterator.SeekGE(getGroupSpan(groupID).End)
	}
	return groupIDs, db.check(iterator.Close())
}
