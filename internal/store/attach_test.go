package store

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/files"
)

// startFileSource serves one segment file, which has testKey.
func startFileSource(t *testing.T) (*files.Copier, *files.File) {
	directory, err := files.Open(vfs.NewMem(), "/segments")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	output, err := directory.Create()
	require.NoError(t, err)
	defer output.Abort()
	writer := segment.NewWriter(output, segment.WriterOptions{})
	require.NoError(t, writer.Add(testKey, []byte("value")))
	summary, err := writer.Finish()
	require.NoError(t, err)
	file, err := output.Commit(summary.Checksum)
	require.NoError(t, err)

	node, err := transport.NewNode(transport.Config{ListenAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	require.NoError(t, node.Listen())
	t.Cleanup(node.Close)
	source := &files.Copier{Directory: directory, Node: node, Pace: func(context.Context, int, bool) error { return nil }}
	source.RegisterHandlers()
	node.Serve()
	return source, file
}

// A store that leads both groups of a move already has the files, and so does not read them.
func TestFileThatIsDamagedOnTheLeaderIsNotLogged(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	source, file := startFileSource(t)
	transaction := c.beginTransaction()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var leader Config
	attachExtents := func(extents ...*storepb.Extent) (*storepb.Outcome, error) {
		outcome := &storepb.Outcome{}
		return outcome, c.node.GetPeer(leader.ListenAddress, transport.ClassBulk).CallProto(ctx, storepb.MethodAttach, &storepb.AttachRequest{
			GroupId: c.groupID, RouteVersion: transaction.Snapshot, Timestamp: transaction.Snapshot, Extents: extents, SourceAddresses: []string{leader.ListenAddress},
		}, outcome)
	}
	attemptCount := 0
	c.waitUntil("the group has a leader", func() bool {
		attemptCount++
		leader = c.stores[attemptCount%len(c.stores)]
		outcome, err := attachExtents()
		return err == nil && outcome.Code == storepb.Code_CODE_OK
	})
	fetch := &storepb.FetchFilesRequest{Checksums: [][]byte{file.Checksum[:]}, SourceAddresses: []string{source.Node.Address()}}
	require.NoError(t, source.RequestFetch(ctx, leader.ListenAddress, fetch))
	path := filepath.Join(leader.DataDirectory, databaseDirectory, segmentDirectory, file.Checksum.String()+".seg")
	require.NoError(t, os.WriteFile(path, make([]byte, file.Size()), 0o600))

	outcome, err := attachExtents(&storepb.Extent{Start: testSpans[0].Start, End: testSpans[0].End, Checksum: file.Checksum[:]})
	require.NoError(t, err)
	require.NotEqual(t, storepb.Code_CODE_OK, outcome.Code)
	require.Equal(t, storepb.Code_CODE_OK, c.prepare(transaction, "later").Code)
}
