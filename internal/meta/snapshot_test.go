package meta

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/replication"
)

// commitObject adds an object whose descriptor repeats its ID byteCount times.
func (c *testCluster) commitObject(g gateway, id uint32, byteCount int) (*metapb.CommitResult, error) {
	transaction, release, err := g.begin(c.newContext())
	require.NoError(c.t, err)
	defer release()
	object := &metapb.Table{Id: id, Name: strconv.Itoa(int(id)), Version: 1, IsObject: true, Definition: bytes.Repeat([]byte{byte(id)}, byteCount)}
	change := &metapb.CatalogChange{Tables: []*metapb.TableChange{{TableId: id, Table: object}}}
	return g.Commit(c.newContext(), &metapb.Commit{Transaction: transaction, CatalogChange: change})
}

func TestViewAboveFrameLimitReachesGateways(t *testing.T) {
	const objectCount, objectBytes = 5, transport.MaxPayloadBytes / 4
	c := startTestCluster(t, 1, Config{})
	writer := c.newGateway()
	for id := range uint32(objectCount) {
		result, err := c.commitObject(writer, id+1, objectBytes)
		require.NoError(t, err)
		require.Equal(t, metapb.Outcome_OUTCOME_COMMITTED, result.Outcome)
	}
	started := c.newGateway()
	_, timestamp, err := started.commitEmpty(c.newContext())
	require.NoError(t, err)
	for _, g := range []gateway{started, writer} {
		snapshot := g.RequestSnapshot()
		view, err := snapshot.Wait(c.newContext())
		snapshot.Release()
		require.NoError(t, err)
		require.GreaterOrEqual(t, view.Timestamp, timestamp)
		require.Len(t, view.Catalog.Tables, objectCount)
		for _, object := range view.Catalog.Tables {
			require.Equal(t, objectBytes, bytes.Count(object.Definition, []byte{byte(object.Id)}))
		}
	}
}

func TestOversizedCommitIsRefused(t *testing.T) {
	c := startTestCluster(t, 1, Config{})
	_, err := c.commitObject(c.newGateway(), 1, replication.MaxProposalBytes)
	require.True(t, sqlerror.HasCode(err, "54000"), "%v", err)
}
