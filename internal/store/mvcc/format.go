package mvcc

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
)

// The kinds of a group's spaces. Package intents has more. docs/internals/storage.md describes their contents.
const (
	// spaceChanges is the change log: commit timestamp, log term, log index, record number -> packed changes.
	spaceChanges = 'c'
	// spaceRemainder has the versions written to outgoing spans: move ID, timestamp, key -> value.
	spaceRemainder = 'd'
	// spaceExtents has the extents with a file: start -> Extent.
	spaceExtents = 'e'
	// spaceGarbage listed the superseded versions in format version 2.
	spaceGarbage = 'g'
	// spaceState has the records appliedRecord and stateRecord.
	spaceState = 's'
	// spaceVersions is versioned by commit timestamp: key -> liveHeader and value, or tombstoneHeader.
	spaceVersions = 'v'
)

var (
	appliedRecord = []byte("applied")
	stateRecord   = []byte("state")
)

// formatVersion starts the applied record, and covers all of a group's spaces.
const formatVersion = 3

// minFormatVersion had no files. Its other spaces are read as they are.
const minFormatVersion = 2

const appliedRecordBytes = 1 + 8 + 8 + 8

// checkpoint is the content of the applied record.
type checkpoint struct {
	applied replication.Position
	// newestTimestamp is the highest timestamp of any version.
	newestTimestamp uint64
}

func (c checkpoint) appendTo(buffer []byte) []byte {
	return appendUint64s(append(buffer, formatVersion), c.applied.Term, c.applied.Index, c.newestTimestamp)
}

// readCheckpoint returns the zero value for an empty group.
func (g *Group) readCheckpoint(cursor *disk.Cursor) (checkpoint, error) {
	record := cursor.GetRecord(g.getSpace(spaceState), appliedRecord)
	if record == nil {
		return checkpoint{}, cursor.Err()
	}
	if len(record) != appliedRecordBytes || record[0] < minFormatVersion || record[0] > formatVersion {
		return checkpoint{}, fmt.Errorf("applied record %x does not have a format version from %d to %d", record, minFormatVersion, formatVersion)
	}
	position := replication.Position{Term: binary.BigEndian.Uint64(record[1:]), Index: binary.BigEndian.Uint64(record[9:])}
	return checkpoint{position, binary.BigEndian.Uint64(record[17:])}, nil
}

func appendUint64s(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	return buffer
}

// hasValue is false for a delete and for a lock.
func hasValue(write storepb.Write) bool {
	return write.Kind.HasValue()
}

// CommandKind is the first byte of a log entry. The encoded request follows.
type CommandKind byte

// The values are stored in logs. A new encoding of a command needs a new value.
const (
	CommandPrepare        CommandKind = 1 // PrepareRequest
	CommandResolve        CommandKind = 2 // ResolveRequest
	CommandBackfill       CommandKind = 3 // BackfillRequest
	CommandCollectGarbage CommandKind = 4 // CollectGarbageRequest
	CommandBeginExport    CommandKind = 5 // Move
	CommandFreeze         CommandKind = 6 // Move
	CommandImport         CommandKind = 7 // ImportRequest
	CommandFinishMove     CommandKind = 8 // FinishMoveRequest
	// CommandResolveInKeyOrder is CommandResolve with another order, and so other steps, for spilled intents.
	CommandResolveInKeyOrder CommandKind = 9  // ResolveRequest
	CommandUndo              CommandKind = 10 // UndoRequest
	CommandLogLocks          CommandKind = 20 // LogLocksRequest
	CommandSetCapture        CommandKind = 26 // CaptureSettings
	CommandRecover           CommandKind = 29 // RecoverRequest

	// These commands name files (I22).
	CommandAttach      CommandKind = replication.MinFileCommand     // AttachRequest
	CommandImportFiles CommandKind = replication.MinFileCommand + 1 // ImportRequest
)

// EncodeCommand returns the log entry for a request. Its result is an encoded storepb.Outcome.
func EncodeCommand(kind CommandKind, request proto.Message) []byte {
	return appendMessage([]byte{byte(kind)}, request)
}

// WrapCommand is EncodeCommand for a request that is already encoded.
func WrapCommand(kind CommandKind, request []byte) []byte {
	// A leader appends its decisions to a prepare, which must not copy a large one.
	const maxSpareBytes = 1 << 10
	command := make([]byte, 0, 1+len(request)+min(len(request)/16, maxSpareBytes))
	return append(append(command, byte(kind)), request...)
}

// appendMessage encodes a message. That fails only for invalid UTF-8, which no message here has.
func appendMessage(buffer []byte, message proto.Message) []byte {
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, message)
	if err != nil {
		panic(err)
	}
	return buffer
}
