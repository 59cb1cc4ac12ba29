package mvcc

import (
	"bytes"
	"encoding/hex"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/reads"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

var testLimits = reads.Limits{KeyCount: 1 << 20, DataBytes: 1 << 20}

// buildKey returns the key of integer columns in an index.
func buildKey(indexID uint32, columns ...int) []byte {
	key := encoding.AppendIndexID(nil, indexID)
	for _, column := range columns {
		key = encoding.KeyColumn{Type: types.Int8}.Append(key, types.NewInt(int64(column)))
	}
	return key
}

// testStore is an engine on a file system that can lose unsynced writes.
type testStore struct {
	t      testing.TB
	fs     *vfs.MemFS
	limits intents.Limits
	db     *disk.DB
	files  *files.Directory
	caches reads.Caches
	engine *Engine
	reader *reads.Reader
	// onFileOperation, unless it holds nil, precedes each file operation, and can fail it.
	onFileOperation *atomic.Pointer[func(errorfs.Op) error]
	// linkMutex separates MemFS.Link from MemFS.CrashClone, with which it can deadlock.
	linkMutex *sync.Mutex
}

// serializedLinkFS holds mutex during each Link.
type serializedLinkFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (f serializedLinkFS) Link(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.FS.Link(oldName, newName)
}

func newTestStore(t testing.TB, limits intents.Limits) *testStore {
	s := &testStore{t: t, fs: vfs.NewCrashableMem(), limits: limits}
	s.open()
	t.Cleanup(s.close)
	return s
}

func (s *testStore) open() {
	var err error
	hook := new(atomic.Pointer[func(errorfs.Op) error])
	s.onFileOperation, s.linkMutex = hook, new(sync.Mutex)
	fileSystem := errorfs.Wrap(serializedLinkFS{s.fs, s.linkMutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if call := hook.Load(); call != nil {
			return (*call)(operation)
		}
		return nil
	}))
	s.db, err = disk.Open(disk.Config{Directory: "data", CacheBytes: 1 << 20, FS: fileSystem})
	require.NoError(s.t, err)
	s.caches, err = reads.OpenCaches(1, 1)
	require.NoError(s.t, err)
	s.files, err = files.Open(fileSystem, "data/segments")
	require.NoError(s.t, err)
	s.engine, err = OpenEngine(s.db, s.files)
	require.NoError(s.t, err)
	s.engine.NewestVersions, err = rowcache.New(1)
	require.NoError(s.t, err)
	s.engine.installLimits = installLimits{survivorBytes: 200, pointDeletionCount: 3}
	s.engine.limits = s.limits
	s.engine.RefreshCache = s.caches.RefreshRows
	s.reader = s.newReader()
}

func (s *testStore) newReader() *reads.Reader {
	return reads.NewReader(reads.Storage{Source: s.engine, DB: s.db, Caches: s.caches})
}

func (s *testStore) close() {
	s.reader.ReleaseViews()
	require.NoError(s.t, s.files.Close())
	require.NoError(s.t, s.db.Close())
	require.NoError(s.t, s.caches.Close())
	require.NoError(s.t, s.engine.NewestVersions.Close())
}

func (s *testStore) crash() {
	survivor := s.fs.CrashClone(vfs.CrashCloneCfg{})
	s.close()
	s.fs = survivor
	s.open()
}

func (s *testStore) getGroup(id uint32) *Group {
	group, err := s.engine.OpenGroup(id)
	require.NoError(s.t, err)
	return group
}

// applyEntry applies data as the next entry of a group.
func (s *testStore) applyEntry(groupID uint32, data []byte) *storepb.Outcome {
	group := s.getGroup(groupID)
	position := replication.Position{Term: 1, Index: group.GetAppliedPosition().Index + 1}
	entries := []replication.Entry{{Position: position, Data: data, HasProposer: true}}
	require.NoError(s.t, group.Apply(entries))
	outcome := &storepb.Outcome{}
	require.NoError(s.t, proto.Unmarshal(entries[0].Result, outcome))
	return outcome
}

func (s *testStore) apply(groupID uint32, kind CommandKind, request proto.Message) *storepb.Outcome {
	return s.applyEntry(groupID, EncodeCommand(kind, request))
}

func packWrites(writes ...storepb.Write) (packed []byte) {
	for _, write := range writes {
		packed = storepb.AppendWrite(packed, write.Kind, write.Key, write.Value)
	}
	return packed
}

func newPut(key []byte, value string) storepb.Write {
	return storepb.Write{Kind: storepb.Put, Key: key, Value: []byte(value)}
}

// prepare logs the first flush of a transaction.
func (s *testStore) prepare(groupID uint32, id, snapshot uint64, writes ...storepb.Write) *storepb.Outcome {
	return s.apply(groupID, CommandPrepare, &storepb.PrepareRequest{
		RouteVersion: snapshot, Transaction: &storepb.Transaction{Id: id, Snapshot: snapshot}, Sequence: 1, Writes: packWrites(writes...),
	})
}

func buildResolve(id, timestamp uint64) *storepb.ResolveRequest {
	return &storepb.ResolveRequest{Resolutions: []*storepb.Resolution{{TransactionId: id, CommitTimestamp: timestamp}}}
}

// commit writes versions at timestamp.
func (s *testStore) commit(groupID uint32, timestamp uint64, writes ...storepb.Write) {
	require.Equal(s.t, storepb.Code_CODE_OK, s.prepare(groupID, timestamp, timestamp-1, writes...).Code)
	for len(s.apply(groupID, CommandResolve, buildResolve(timestamp, timestamp)).Unfinished) > 0 {
	}
}

func buildRequest(header readwire.Header, group readwire.Group, items ...readwire.Item) []byte {
	request := readwire.AppendGroup(readwire.AppendHeader(nil, &header), group)
	for _, item := range items {
		if item.End == nil {
			request = readwire.AppendPoint(request, item.Start)
		} else {
			request = readwire.AppendSpan(request, item.Start, item.End, item.RowLimit)
		}
	}
	return request
}

func executeRead(t testing.TB, reader *reads.Reader, limits reads.Limits, header readwire.Header, group readwire.Group, items ...readwire.Item) []readwire.Result {
	return executeRequest(t, reader, limits, buildRequest(header, group, items...), len(items))
}

func executeRequest(t testing.TB, reader *reads.Reader, limits reads.Limits, request []byte, itemCount int) []readwire.Result {
	reply, err := reader.Execute(nil, request, limits)
	require.NoError(t, err)
	var replyReader readwire.ReplyReader
	require.NoError(t, replyReader.Reset(reply))
	results := make([]readwire.Result, itemCount)
	for index := range results {
		require.NoError(t, replyReader.Next(&results[index]))
	}
	return results
}

// read returns the result of one item at timestamp, requiring the whole log.
func (s *testStore) read(groupID uint32, timestamp uint64, item readwire.Item) readwire.Result {
	applied := s.getGroup(groupID).GetAppliedPosition()
	defer s.reader.ReleaseViews()
	return executeRead(s.t, s.reader, testLimits, readwire.Header{Timestamp: timestamp, RouteVersion: timestamp, MaxBytes: 1 << 20},
		readwire.Group{ID: groupID, RequiredTerm: applied.Term, RequiredIndex: applied.Index}, item)[0]
}

func formatEntry(key, value []byte) string { return hex.EncodeToString(key) + "=" + string(value) }

func formatEntries(data []byte) (entries []string) {
	for key, value, rest := readwire.NextEntry(data); key != nil; key, value, rest = readwire.NextEntry(rest) {
		entries = append(entries, formatEntry(key, value))
	}
	return entries
}

// countVersions returns the number of stored versions in a group, tombstones included.
func (s *testStore) countVersions(groupID uint32) (count int) {
	var cursor disk.Cursor
	cursor.Open(s.db, disk.ReadView)
	defer cursor.Close()
	cursor.ScanVersions(disk.Space{GroupID: groupID, Kind: spaceVersions}, nil, nil, func(disk.Version) bool {
		count++
		return true
	})
	return count
}

// copyGroup replaces a group of s by a snapshot from source.
func (s *testStore) copyGroup(source *testStore, groupID uint32) {
	snapshot, err := source.getGroup(groupID).OpenSnapshot()
	require.NoError(s.t, err)
	s.copyFiles(source, snapshot.(*ReplicaSnapshot).ListFiles())
	var stream bytes.Buffer
	require.NoError(s.t, snapshot.Write(&stream))
	require.NoError(s.t, snapshot.Close())
	require.NoError(s.t, s.getGroup(groupID).RestoreSnapshot(source.getGroup(groupID).GetAppliedPosition(), &stream))
}

// copyFiles leaves the copies without a reference.
func (s *testStore) copyFiles(source *testStore, checksums [][]byte) {
	for _, checksum := range checksums {
		original := source.files.Acquire(segment.Checksum(checksum))
		writer, err := s.files.Create()
		require.NoError(s.t, err)
		_, err = io.Copy(writer, io.NewSectionReader(original.Device, 0, original.Size()))
		require.NoError(s.t, err)
		copied, err := writer.Commit(original.Checksum)
		require.NoError(s.t, err)
		writer.Abort()
		files.ReleaseAll([]*files.File{original, copied})
	}
}

// mergeAll settles all versions of a group that its watermark permits.
func (s *testStore) mergeAll(groupID uint32, fileBytes int64) {
	for start := []byte{}; start != nil; {
		var err error
		start, err = s.getGroup(groupID).Merge(s.t.Context(), start, nil, fileBytes)
		require.NoError(s.t, err)
	}
}

// settle raises the watermark of a group and merges it.
func (s *testStore) settle(groupID uint32, watermark uint64) {
	s.apply(groupID, CommandCollectGarbage, &storepb.CollectGarbageRequest{GcWatermark: watermark})
	s.mergeAll(groupID, 1<<20)
}

// removeUnreferenced ignores grace periods.
func (s *testStore) removeUnreferenced() {
	require.NoError(s.t, s.files.RemoveUnreferenced(time.Now().Add(files.GracePeriod)))
}
