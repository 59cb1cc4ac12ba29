package intents

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/store/disk"
)

var testVersionSpace = disk.Space{GroupID: 1, Kind: 'v'}

// testGroup applies commands to a table, and implements Versions. A stored version starts with its write's kind.
type testGroup struct {
	t               *testing.T
	limits          Limits
	fileSystem      *vfs.MemFS
	db              *disk.DB
	batch           *disk.Batch
	cursor          disk.Cursor
	table           *Table
	command         *Command
	logIndex        uint64
	newestTimestamp uint64
}

func newTestGroup(t *testing.T, limits Limits) *testGroup {
	g := &testGroup{t: t, limits: limits, fileSystem: vfs.NewCrashableMem()}
	g.openDatabase()
	t.Cleanup(func() { require.NoError(t, g.db.Close()) })
	return g
}

func (g *testGroup) openDatabase() {
	db, err := disk.Open(disk.Config{Directory: "data", CacheBytes: 1 << 20, FS: g.fileSystem})
	require.NoError(g.t, err)
	g.db, g.batch = db, db.NewBatch()
	g.loadTable()
}

func (g *testGroup) loadTable() {
	defer g.cursor.Close()
	g.table = &Table{}
	g.command = NewCommand(g.table, 1, &g.limits, &Memory{}, g.batch, g)
	g.table.Reset()
	require.NoError(g.t, g.table.Load(g.GetCursor(), g.newestTimestamp))
}

// restart rebuilds the table from a checkpoint.
func (g *testGroup) restart() {
	g.command.WriteCheckpoint()
	if !g.batch.IsEmpty() {
		require.NoError(g.t, g.batch.Commit())
	}
	g.loadTable()
}

// crash flushes a checkpoint, and reopens the database without its unsynced writes.
func (g *testGroup) crash() {
	g.restart()
	require.NoError(g.t, g.db.Flush())
	g.fileSystem = g.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(g.t, g.db.Close())
	g.openDatabase()
}

func (g *testGroup) GetCursor() *disk.Cursor {
	if !g.cursor.IsOpen() {
		g.cursor.Open(g.db, disk.CheckView)
	}
	return &g.cursor
}

func (g *testGroup) FindNewest(write storepb.Write) (timestamp uint64, exists bool) {
	version := g.GetCursor().GetVersion(testVersionSpace, write.Key, disk.MaxTimestamp)
	return version.Timestamp, version.Value != nil && storepb.WriteKind(version.Value[0]).HasValue()
}

func (g *testGroup) ReadNewest(key, _ []byte) (value []byte, timestamp uint64) {
	version := g.GetCursor().GetVersion(testVersionSpace, key, disk.MaxTimestamp)
	return bytes.Clone(version.Value[1:]), version.Timestamp
}

func (g *testGroup) WasDeletedAfter(key []byte, timestamp uint64) (wasDeleted bool) {
	g.GetCursor().ScanKeyVersions(testVersionSpace, key, disk.MaxTimestamp, func(version disk.Version) {
		kind := storepb.WriteKind(version.Value[0])
		wasDeleted = wasDeleted || version.Timestamp > timestamp && (kind == storepb.Delete || kind == storepb.Reinsert)
	})
	return wasDeleted
}

func (g *testGroup) PutVersion(write storepb.Write, timestamp uint64) {
	g.batch.PutVersion(testVersionSpace, write.Key, timestamp, []byte{byte(write.Kind)}, write.Value)
	g.newestTimestamp = max(g.newestTimestamp, timestamp)
}

func (g *testGroup) applyEntry(execute func()) {
	g.logIndex++
	g.command.Begin(g.logIndex)
	execute()
	g.cursor.Close()
	require.NoError(g.t, g.command.Err())
	if !g.batch.IsEmpty() {
		g.command.WriteCheckpoint()
		require.NoError(g.t, g.batch.Commit())
	}
	g.command.Publish()
	g.command.End()
}

func (g *testGroup) applyPrepare(request *storepb.PrepareRequest) (outcome *storepb.Outcome) {
	request = proto.CloneOf(request)
	writes, err := DecodeWrites(nil, request.Writes)
	require.NoError(g.t, err)
	g.applyEntry(func() { outcome = g.command.Prepare(request, writes) })
	return outcome
}

// applyUndo repeats request until it is complete, and returns the number of entries.
func (g *testGroup) applyUndo(request *storepb.UndoRequest) (entryCount int) {
	request = proto.CloneOf(request)
	for entryCount == 0 || request.ResumeIndex != 0 {
		g.applyEntry(func() { request.ResumeIndex = g.command.Undo(request, 0) })
		entryCount++
	}
	return entryCount
}

// applyResolveStep reports whether one entry completed the resolution.
func (g *testGroup) applyResolveStep(id, timestamp uint64, mayUseKeyOrder bool) (isDone bool) {
	request := &storepb.ResolveRequest{Resolutions: []*storepb.Resolution{{TransactionId: id, CommitTimestamp: timestamp}}, InSteps: true}
	g.applyEntry(func() { isDone = len(g.command.Resolve(request, mayUseKeyOrder)) == 0 })
	return isDone
}

func (g *testGroup) resolveFully(id, timestamp uint64) {
	for !g.applyResolveStep(id, timestamp, true) {
	}
}

// buildPrepare returns a prepare of a transaction with snapshot 1.
func buildPrepare(id uint64, sequence uint32, writes ...storepb.Write) *storepb.PrepareRequest {
	request := &storepb.PrepareRequest{Transaction: &storepb.Transaction{Id: id, Snapshot: 1}, Sequence: sequence, ReadTimestamp: 1}
	for _, write := range writes {
		request.Writes = storepb.AppendWrite(request.Writes, write.Kind, write.Key, write.Value)
	}
	return request
}

func buildKey(indexID uint32, value int) []byte {
	return encoding.KeyColumn{Type: types.Int8}.Append(encoding.AppendIndexID(nil, indexID), types.NewInt(int64(value)))
}

func newPut(key []byte, value string) storepb.Write {
	return storepb.Write{Kind: storepb.Put, Key: key, Value: []byte(value)}
}

func (*testGroup) RecordEarlierWrite(storepb.WriteKind, uint64) {}
