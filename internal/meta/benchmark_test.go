package meta

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

// runOnGateways calls operation b.N times from callerCount callers on each of gatewayCount gateways.
// The five members and the gateways share this process, and talk over loopback.
func runOnGateways(b *testing.B, gatewayCount, callerCount int, operation func(gateway) error) {
	slog.SetLogLoggerLevel(slog.LevelError)
	c := startTestCluster(b, 5, Config{})
	var gateways []gateway
	for range gatewayCount {
		gateways = append(gateways, c.newGateway())
	}
	var startedCount atomic.Int64
	results := make(chan error)
	b.ResetTimer()
	for _, g := range slices.Repeat(gateways, callerCount) {
		go func() {
			var err error
			for err == nil && startedCount.Add(1) <= int64(b.N) {
				err = operation(g)
			}
			results <- err
		}()
	}
	for range gatewayCount * callerCount {
		require.NoError(b, <-results)
	}
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
}

// BenchmarkSnapshot has one caller per gateway, so every snapshot is a call to the leader.
func BenchmarkSnapshot(b *testing.B) {
	for name, gatewayCount := range map[string]int{"gateways=1": 1, "gateways=100": 100} {
		b.Run(name, func(b *testing.B) {
			runOnGateways(b, gatewayCount, 1, func(g gateway) error {
				_, release, err := g.begin(b.Context())
				if err == nil {
					release()
				}
				return err
			})
		})
	}
}

// BenchmarkCommit commits records of three groups and eight key hashes.
func BenchmarkCommit(b *testing.B) {
	runOnGateways(b, 16, 256, func(g gateway) error {
		id := g.NewTransactionID()
		commit := &metapb.Commit{
			Transaction:         &metapb.TransactionRef{Id: id, Snapshot: g.GetLatestView().Timestamp},
			WrittenPrefixHashes: slices.Repeat([]uint64{id}, 8),
		}
		for groupID := range uint32(3) {
			commit.Positions = append(commit.Positions, &metapb.Position{GroupId: groupID + 1, Term: statetest.Term, Index: uint64(uint32(id))})
		}
		result, err := g.Commit(b.Context(), commit)
		if err == nil && result.Outcome != metapb.Outcome_OUTCOME_COMMITTED {
			return &metapb.RefusedError{Message: result.String()}
		}
		return err
	})
}

// BenchmarkOpenMirror measures the start of a gateway in a cluster of 400,000 ranges.
func BenchmarkOpenMirror(b *testing.B) {
	slog.SetLogLoggerLevel(slog.LevelError)
	c := startTestCluster(b, 5, Config{})
	g := c.newGateway()
	transaction, release, err := g.begin(b.Context())
	require.NoError(b, err)
	defer release()
	change := statetest.NewTableChange(1)
	for i := range uint64(400_000) {
		change.SplitKeys = append(change.SplitKeys, statetest.NewKey(1, i*50_000))
	}
	_, err = g.Commit(b.Context(), &metapb.Commit{Transaction: transaction, CatalogChange: change})
	require.NoError(b, err)
	for b.Loop() {
		mirror, err := c.newClient().OpenMirror(b.Context(), nil)
		require.NoError(b, err)
		require.Equal(b, 400_000, mirror.GetLatestView().Ranges.Len())
		mirror.Close()
	}
}
