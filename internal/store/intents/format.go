package intents

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// The kinds of the spaces of this package. docs/internals/storage.md describes their contents.
const (
	// spaceEscrowRows has key -> timestamp and value of the newest version, while the key has escrow updates.
	spaceEscrowRows = 'b'
	// spaceFences has transaction ID -> snapshot, sequence.
	spaceFences = 'f'
	// spaceSpilledIntents is versioned by sequence: key -> transaction ID, write kind, value.
	spaceSpilledIntents = 'i'
	// spaceLoggedLocks has transaction ID -> LoggedLocks.
	spaceLoggedLocks = 'k'
	// spaceSpilledLocks is versioned by log index: key -> transaction ID, write kind, sequence.
	spaceSpilledLocks = 'l'
	// spacePrepares has the intents that are in memory: transaction ID, log index -> PrepareRequest.
	spacePrepares = 'p'
	// spaceSpilledPrepares repeats the spilled intents by owner, in the format of spacePrepares.
	spaceSpilledPrepares = 'q'
	// spaceSpilledTransactions has transaction ID -> SpilledTransaction.
	spaceSpilledTransactions = 't'
)

const spilledHeaderBytes = 8 + 1

func (t *Table) getSpace(kind byte) disk.Space { return disk.Space{GroupID: t.groupID, Kind: kind} }

func appendTransactionName(buffer []byte, transactionID uint64) []byte {
	return binary.BigEndian.AppendUint64(buffer, transactionID)
}

func appendPrepareName(buffer []byte, transactionID, logIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(appendTransactionName(buffer, transactionID), logIndex)
}

// getLogIndex returns the log index in the name of a prepare record.
func getLogIndex(name []byte) uint64 { return binary.BigEndian.Uint64(name[8:]) }

func appendSpilledHeader(buffer []byte, transactionID uint64, kind storepb.WriteKind) []byte {
	return append(appendTransactionName(buffer, transactionID), byte(kind))
}

// EstimatePendingBytes returns what the intents will still write to db. Those in memory may be written twice,
// by a checkpoint and as versions. A spilled one becomes a version and a tombstone, each with the overhead of a key,
// which for deletions and locks is several times their size in the prepare.
func (t *Table) EstimatePendingBytes(db *disk.DB) uint64 {
	pendingBytes := 2 * uint64(t.GetMemoryBytes())
	if t.HasSpilled() {
		prepareBytes := db.EstimateSpaceBytes(t.getSpace(spaceSpilledPrepares))
		intentBytes := db.EstimateSpaceBytes(t.getSpace(spaceSpilledIntents)) + db.EstimateSpaceBytes(t.getSpace(spaceSpilledLocks))
		pendingBytes += prepareBytes + 2*(intentBytes-min(intentBytes, prepareBytes))
	}
	return pendingBytes
}

// decodeSpilledIntent returns the owner's ID and the write of a version in spaceSpilledIntents or spaceSpilledLocks.
func decodeSpilledIntent(version disk.Version) (uint64, storepb.Write) {
	stored := version.Value
	return binary.BigEndian.Uint64(stored),
		storepb.Write{Kind: storepb.WriteKind(stored[8]), Key: version.Key, Value: stored[spilledHeaderBytes:]}
}

func decodePrepareRecord(record []byte) (*storepb.PrepareRequest, []storepb.Write, error) {
	request := &storepb.PrepareRequest{}
	if err := proto.Unmarshal(record, request); err != nil {
		return nil, nil, err
	}
	writes, err := DecodeWrites(nil, request.Writes)
	return request, writes, err
}

// Load fills an empty table from disk. newestTimestamp is the highest timestamp of any version.
func (t *Table) Load(cursor *disk.Cursor, newestTimestamp uint64) error {
	t.recent = recentWrites{newest: newestTimestamp, floor: newestTimestamp}
	t.loadFences(cursor)
	t.loadEscrowRows(cursor)
	err := errors.Join(t.loadPrepares(cursor), t.loadLoggedLocks(cursor), t.loadSpilledTransactions(cursor))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.spilledKeys = spilledKeys{isIncomplete: t.HasSpilled()}
	return err
}

func (t *Table) loadPrepares(cursor *disk.Cursor) (err error) {
	cursor.ScanRecords(t.getSpace(spacePrepares), nil, nil, func(name, value []byte) bool {
		var loaded *prepare
		request, writes, decodingError := decodePrepareRecord(value)
		if err = decodingError; err == nil {
			loaded, err = t.newPrepare(request, getLogIndex(name))
		}
		if err == nil {
			loaded.isStored = true
			t.addPrepare(loaded, writes)
		}
		return err == nil
	})
	return err
}

func (t *Table) loadSpilledTransactions(cursor *disk.Cursor) (err error) {
	cursor.ScanRecords(t.getSpace(spaceSpilledTransactions), nil, nil, func(_, value []byte) bool {
		record := &storepb.SpilledTransaction{}
		err = proto.Unmarshal(value, record)
		if err == nil {
			t.setSpilled(record)
		}
		return err == nil
	})
	return err
}
