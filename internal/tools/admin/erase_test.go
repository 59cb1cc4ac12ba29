package admin_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metaclient"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

func TestEraseRemovesTheValuesOfDroppedColumns(t *testing.T) {
	const settled, updated, recent, kept = "zq7Xk2@w9.example", "Hb4mP0@j3.example", "u8RtY5@c1.example", "aD2sK9@o5.example"
	f := newSettledFixture(t)
	// A numeric key is repeated in the value, before the other fields.
	f.execute(fmt.Sprintf(`CREATE TABLE customers (id numeric PRIMARY KEY, visits int, email text, name text);
		INSERT INTO customers VALUES (1, 1, '%s', '%s'), (2, 2, '%s', 'b')`, settled, kept, updated))
	require.NoError(t, f.Erase(t.Context(), nil))
	require.Len(t, f.findText(settled), len(f.cluster.Stores))
	f.execute(fmt.Sprintf("INSERT INTO customers VALUES (3, 3, '%s', 'c')", recent))
	f.execute("ALTER TABLE customers DROP COLUMN email")
	// The update copies its row after the timestamp of the erasure.
	var update sync.Once
	require.NoError(t, f.Erase(t.Context(), func(string, int, int) {
		update.Do(func() { f.execute("UPDATE customers SET visits = 20 WHERE id = 2") })
	}))
	for _, text := range []string{settled, updated, recent} {
		require.Empty(t, f.findText(text), text)
	}
	var rows string
	require.NoError(t, f.connection.QueryRow(t.Context(), "SELECT string_agg(concat_ws(' ', id, visits, name), ',' ORDER BY id) FROM customers").Scan(&rows))
	require.Equal(t, "1 1 "+kept+",2 20 b,3 3 c", rows)
}

func (f *fixture) newNode() *transport.Node {
	node, err := transport.NewNode(f.cluster.ClientConfig)
	require.NoError(f.t, err)
	f.t.Cleanup(node.Close)
	return node
}

func (f *fixture) fetchView() *feed.View {
	client, follower := metaclient.New(f.newNode()), feed.NewFollower(nil)
	defer client.Close()
	require.NoError(f.t, client.UpdateFollower(f.t.Context(), follower))
	return follower.GetView()
}

func (f *fixture) callStore(store *cluster.Process, method transport.Method, request, reply proto.Message) {
	require.NoError(f.t, f.newNode().GetPeer(store.Address, transport.ClassBulk).CallProto(f.t.Context(), method, request, reply))
}

func TestCheckAcceptsADroppedColumnThatOnlyOneStoreHasErased(t *testing.T) {
	f := newSettledFixture(t)
	require.NoError(t, f.Erase(t.Context(), nil))
	f.execute("ALTER TABLE items DROP COLUMN note")
	view := f.fetchView()
	request := &storepb.EraseRequest{DroppedFields: []*storepb.DroppedFields{{IndexId: view.Catalog.ListTables()[0].Indexes[0].Id, Positions: []uint32{1}}}}
	for _, group := range view.Topology.ListGroups() {
		request.Groups = append(request.Groups, &storepb.SnapshotRef{GroupId: group.Id})
	}
	f.callStore(f.cluster.Stores[0], storepb.MethodErase, request, &storepb.EraseReply{})
	f.requireIntact()
}

func TestEraseRemovesRowsOfIndexesWithoutRanges(t *testing.T) {
	const leaked, leakedIndexID = "Lf6nV3@g8.example", 1 << 20
	f := newSettledFixture(t)
	groupID := f.fetchView().Topology.ListGroups()[0].Id
	key := encoding.KeyColumn{Type: types.Int8}.Append(encoding.AppendIndexID(nil, leakedIndexID), types.NewInt(1))
	callLeader := func(method transport.Method, request proto.Message) bool {
		return slices.ContainsFunc(f.cluster.Stores, func(store *cluster.Process) bool {
			outcome := &storepb.Outcome{}
			f.callStore(store, method, request, outcome)
			return outcome.Code == storepb.Code_CODE_OK
		})
	}
	var transactionID uint64
	require.Eventually(t, func() bool {
		transactionID++
		timestamp := f.fetchView().Timestamp
		return callLeader(storepb.MethodPrepare, &storepb.PrepareRequest{
			GroupId: groupID, RouteVersion: timestamp, Transaction: &storepb.Transaction{Id: transactionID, Snapshot: timestamp},
			Sequence: 1, Writes: storepb.AppendWrite(nil, storepb.Put, key, []byte(leaked)),
		}) && callLeader(storepb.MethodResolve, &storepb.ResolveRequest{
			GroupId: groupID, Resolutions: []*storepb.Resolution{{TransactionId: transactionID, CommitTimestamp: timestamp + 1}},
		})
	}, testTimeout, 100*time.Millisecond)
	f.execute("UPDATE items SET owner = 1 WHERE id = 0")
	require.NoError(t, f.Erase(t.Context(), nil))
	require.Empty(t, f.findText(leaked))
	f.requireIntact()
}

func TestEraseWaitsForOpenJobsAndRemovesTheirRuns(t *testing.T) {
	const copied = "Lf6nV3@g8.example"
	f := newSettledFixture(t)
	client := metaclient.New(f.newNode())
	defer client.Close()
	reply, err := client.BeginJob(t.Context(), &metapb.BeginJobRequest{Job: &metapb.Job{
		Id: 1 << 20, Kind: metapb.JobKind_JOB_KIND_IMPORT, Key: "interrupted", State: metapb.JobState_JOB_STATE_SAMPLING, TimeoutSeconds: 3600,
	}})
	require.NoError(t, err)
	directory := filepath.Join(f.cluster.Stores[0].DataDirectory, "runs", fmt.Sprint(reply.Job.Id))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "0.run"), []byte(copied), 0o600))
	require.NoError(t, f.Erase(t.Context(), func(stage string, _, _ int) {
		if strings.HasPrefix(stage, "waiting for job") {
			_, err := client.UpdateJob(t.Context(), &metapb.UpdateJobRequest{JobId: reply.Job.Id, State: metapb.JobState_JOB_STATE_FAILED})
			require.NoError(t, err)
		}
	}))
	require.Empty(t, f.findText(copied))
}

func TestEraseKeepsTheFieldsOfAnIndexThatAnOpenTransactionCreated(t *testing.T) {
	f := newSettledFixture(t)
	f.execute(`CREATE TABLE users (legacy_id int, id int PRIMARY KEY, email text, name text);
		INSERT INTO users SELECT n, n, 'user' || n, 'name' || n FROM generate_series(1, 1000) n`)
	f.execute("ALTER TABLE users DROP COLUMN legacy_id")
	f.execute("BEGIN")
	f.execute("CREATE UNIQUE INDEX ON users (email)")
	fields, err := admin.ListDroppedFields(f.fetchView())
	require.NoError(t, err)
	require.Len(t, fields, 1)
	require.Len(t, fields[0].Positions, 1)
	f.execute("COMMIT")
}

func TestExpiredSnapshotDoesNotReadAnErasedColumn(t *testing.T) {
	f := newFixtureWith(t, cluster.Options{MetaCount: 1, StoreCount: 3, Flags: map[cluster.Role][]string{
		cluster.RoleMeta: {"--gc-delay=100ms", "--max-snapshot-age=5s"},
	}})
	// The groups are idle from then on, so they have no other reason to log a GC watermark.
	require.NoError(t, f.Erase(t.Context(), nil))
	reader := sqltest.Connect(t, f.cluster.DSNs[0])
	reader.MustRun("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	f.execute("ALTER TABLE items DROP COLUMN note")
	require.NoError(t, f.Erase(t.Context(), nil))
	reader.Expect("SELECT count(note) FROM items", "ERROR 72000")
}

func TestEraseFailsWhileAGroupHasNoQuorum(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{"ALTER TABLE items DROP COLUMN note", "DROP TABLE items"} {
		t.Run(statement, func(t *testing.T) {
			f := newFixtureWith(t, cluster.Options{MetaCount: 1, StoreCount: 3, Flags: map[cluster.Role][]string{cluster.RoleMeta: {"--gc-delay=2s"}}})
			f.execute(statement)
			f.cluster.Stores[0].Kill()
			f.cluster.Stores[1].Kill()
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			require.ErrorContains(t, f.Erase(ctx, nil), "may still hold deleted rows")
			require.NoError(t, ctx.Err())
		})
	}
}
