package mvcc

import (
	"encoding/binary"
	"errors"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// exportChunkBytes is the size of the versions in one import request.
const exportChunkBytes = 1 << 20

// ErrStaleMove means that the group has finished, cancelled or never begun a move.
var ErrStaleMove = errors.New("the move is not in progress in this group")

// Export passes the versions of an outgoing move to send, in at least one request, which is valid
// until send returns. With isRemainder it passes only those written since CommandBeginExport.
func (g *Group) Export(move *storepb.Move, isRemainder bool, send func(*storepb.ImportRequest) error) error {
	var cursor disk.Cursor
	defer cursor.Close()
	g.engine.mutex.RLock()
	state := g.state
	cursor.Open(g.engine.db, disk.ReadView)
	g.engine.mutex.RUnlock()
	if findMoveByID(state, move.Id) == nil {
		return ErrStaleMove
	}

	request := &storepb.ImportRequest{Move: move, IsRemainder: isRemainder, GcWatermark: state.GcWatermark}
	var err error
	pacer, keyCount := g.engine.db.NewTaskPacer(), 0
	addVersion := func(version disk.Version) bool {
		// Writers wait for the remainder.
		if keyCount++; keyCount%pacedKeyCount == 0 && !isRemainder {
			pacer.PauseIfDue()
		}
		if len(request.Versions) >= exportChunkBytes {
			err = send(request)
			request.Versions = request.Versions[:0]
		}
		request.Versions = appendVersion(request.Versions, version)
		return err == nil
	}
	if isRemainder {
		cursor.ScanRecords(g.getSpace(spaceRemainder), appendUint64s(nil, move.Id), appendUint64s(nil, move.Id+1), func(name, value []byte) bool {
			return addVersion(disk.Version{Key: name[16:], Timestamp: binary.BigEndian.Uint64(name[8:]), Value: value})
		})
	} else {
		for index := 0; index < len(move.Spans) && err == nil; index++ {
			cursor.ScanVersions(g.getSpace(spaceVersions), move.Spans[index].Start, move.Spans[index].End, addVersion)
		}
	}
	if err := errors.Join(err, cursor.Err()); err != nil {
		return err
	}
	return send(request)
}
