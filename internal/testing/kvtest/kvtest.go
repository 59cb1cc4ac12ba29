// Package kvtest holds what the tests of the kv packages share: a cluster, keys, and a proxy that injects faults.
package kvtest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/indexscan"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

const WaitTimeout = 30 * time.Second

func StartCluster(t testing.TB, storeCount int) *cluster.Cluster {
	return clustertest.Start(t, cluster.Options{MetaCount: 1, StoreCount: storeCount, CoreCount: 2})
}

// OpenClient connects a client in the first zone. proxy may be nil.
func OpenClient(t testing.TB, c *cluster.Cluster, proxy *FaultProxy, config kv.Config) *kv.Client {
	nodeConfig := c.ClientConfig
	nodeConfig.Zone = c.Stores[0].Zone
	if proxy != nil {
		nodeConfig.ProxyAddress = proxy.listener.Addr().String()
	}
	node, err := transport.NewNode(nodeConfig)
	require.NoError(t, err)
	t.Cleanup(node.Close)
	client, err := kv.Open(t.Context(), node, config)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func BeginReader(t testing.TB, client *kv.Client) *kv.Reader {
	reader := client.NewReader()
	require.NoError(t, reader.Begin(t.Context()))
	t.Cleanup(reader.End)
	return reader
}

// Index is the only index of a table with the same ID. Its keys are tuples of integers.
type Index uint32

func (x Index) MakeKey(columns ...int) []byte {
	key := encoding.AppendIndexID(nil, uint32(x))
	for _, column := range columns {
		key = encoding.KeyColumn{Type: types.Int8}.Append(key, types.NewInt(int64(column)))
	}
	return key
}

func CreateIndex(t testing.TB, client *kv.Client, splitPoints ...int) Index {
	id, err := client.ReserveCounter(t.Context(), "test", 1)
	require.NoError(t, err)
	index := Index(id)
	table := &metapb.Table{Id: uint32(id), Name: fmt.Sprint("table", id), Version: 1, Indexes: []*metapb.Index{{Id: uint32(id)}}}
	change := &metapb.CatalogChange{Tables: []*metapb.TableChange{{TableId: table.Id, Table: table}}}
	for _, point := range splitPoints {
		change.SplitKeys = append(change.SplitKeys, index.MakeKey(point))
	}
	require.NoError(t, CommitWrites(t.Context(), client, func(writes *kv.Transaction) { writes.SetCatalogChange(change) }))
	return index
}

func CommitWrites(ctx context.Context, client *kv.Client, write func(*kv.Transaction)) error {
	reader := client.NewReader()
	defer reader.End()
	if err := reader.Begin(ctx); err != nil {
		return err
	}
	transaction := client.BeginTransaction(reader)
	write(transaction)
	return transaction.Commit(ctx)
}

// ReadValues returns the value of each key, or "" for an absent one.
func ReadValues(ctx context.Context, reader *kv.Reader, keys ...[]byte) ([]string, error) {
	batch := reader.NewBatch(len(keys))
	defer batch.Release()
	for _, key := range keys {
		batch.AddPoint(key)
	}
	batch.Start(kv.ReadOptions{MaxBytes: 1 << 20})
	if err := batch.Wait(ctx); err != nil {
		return nil, err
	}
	values := make([]string, len(keys))
	for i := range keys {
		result := batch.GetResult(i)
		values[i] = string(result.Data)
		if result.Status != kv.Complete || result.Found != (values[i] != "") {
			return nil, fmt.Errorf("unexpected result %+v for key %x", result, keys[i])
		}
	}
	return values, nil
}

// ScanValues returns the values that indexscan.ScanEntries visits.
func ScanValues(ctx context.Context, reader *kv.Reader, start, end []byte, rowLimit int, options kv.ReadOptions) (values []string, err error) {
	err = indexscan.ScanEntries(ctx, reader, start, end, rowLimit, options, func(_, value []byte) { values = append(values, string(value)) })
	return values, err
}

func RequireValues(t testing.TB, reader *kv.Reader, expected []string, keys ...[]byte) {
	t.Helper()
	values, err := ReadValues(t.Context(), reader, keys...)
	require.NoError(t, err)
	require.Equal(t, expected, values)
}

func RequireCode(t testing.TB, code string, err error) {
	t.Helper()
	require.True(t, sqlerror.HasCode(err, code), "expected SQLSTATE %s, got %v", code, err)
}

// ReadTentatively reads keys at a new snapshot in stages of stageSize, as a session would.
func ReadTentatively(ctx context.Context, reader *kv.Reader, keys [][]byte, stageSize int) (values []string, err error) {
	if err := reader.BeginTentative(ctx); err != nil {
		return nil, err
	}
	for {
		values = nil
		for i := 0; i < len(keys) && err == nil; i += stageSize {
			var stage []string
			stage, err = ReadValues(ctx, reader, keys[i:i+stageSize]...)
			values = append(values, stage...)
		}
		confirmError := reader.Confirm(ctx)
		if !errors.Is(confirmError, kv.ErrTentativeReadsInvalid) {
			return values, errors.Join(err, confirmError)
		}
		err = nil
	}
}
