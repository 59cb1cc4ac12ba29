package admin

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/replicationpb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/meta/state/statetest"
)

func TestApportionPieces(t *testing.T) {
	for _, test := range []struct {
		keyCounts []uint64
		count     int
		expected  []int
	}{
		{[]uint64{1000}, 8, []int{8}},
		{[]uint64{600, 200, 0, 200}, 11, []int{6, 2, 1, 2}},
		{[]uint64{100, 100, 100, 100}, 3, []int{1, 1, 1, 1}},
		{[]uint64{0, 0, 0, 0, 800}, 4, []int{1, 1, 1, 1, 2}},
		{[]uint64{3}, 10, []int{3}},
		{[]uint64{0}, 10, []int{1}},
	} {
		var sizes []*storepb.SpanSize
		for _, keyCount := range test.keyCounts {
			sizes = append(sizes, &storepb.SpanSize{Bytes: 100 * keyCount, KeyCount: keyCount})
		}
		require.Equal(t, test.expected, apportionPieces(sizes, test.count), "%v", test)
	}
}

func TestChooseEvenly(t *testing.T) {
	candidates := [][]byte{{1}, {2}, {3}, {4}, {5}, {6}, {7}, {8}}
	require.Equal(t, [][]byte{{3}, {6}}, chooseEvenly(candidates, 3))
	require.Equal(t, candidates, chooseEvenly(candidates, 20))
}

func TestAssignOwnersIsEvenAndMovesAlmostEveryRange(t *testing.T) {
	random, groupIDs := rand.New(rand.NewPCG(1, 0)), []uint32{1, 2, 3, 4, 5}
	for _, rangeCount := range []int{1, 2, 5, 13, 150, 8000} {
		current := make([]rangemap.Range, rangeCount)
		for i := range current {
			current[i] = rangemap.Range{Start: statetest.NewKey(1, uint64(i+1)), GroupID: groupIDs[i%len(groupIDs)]}
		}
		counts, keptCount := map[uint32]int{1: 0, 2: 0, 3: 0, 4: 0, 5: 0}, 0
		result := assignOwners(current, groupIDs, random)
		slices.SortFunc(result, func(a, b rangemap.Range) int { return bytes.Compare(a.Start, b.Start) })
		for i, assigned := range result {
			require.Equal(t, current[i].Start, assigned.Start)
			counts[assigned.GroupID]++
			if assigned.GroupID == current[i].GroupID {
				keptCount++
			}
		}
		sorted := slices.Sorted(maps.Values(counts))
		require.LessOrEqual(t, sorted[len(sorted)-1]-sorted[0], 1)
		require.LessOrEqual(t, keptCount, rangeCount/50)
	}
}

func TestDifferingReplicaIsReported(t *testing.T) {
	var addresses []string
	client := &Client{}
	for _, checksum := range []uint64{7, 7, 8} {
		node, err := transport.NewNode(transport.Config{ListenAddress: "127.0.0.1:0"})
		require.NoError(t, err)
		require.NoError(t, node.Listen())
		t.Cleanup(node.Close)
		transport.HandleProto(node, bulkpb.MethodDigest, func(context.Context, *bulkpb.DigestRequest) (*bulkpb.DigestReply, error) {
			return &bulkpb.DigestReply{Stored: &bulkpb.Digest{HashSum: checksum, EntryCount: 5}}, nil
		})
		transport.HandleProto(node, bulkpb.MethodDigestLayout, func(context.Context, *bulkpb.Source) (*bulkpb.Digest, error) {
			return &bulkpb.Digest{HashSum: checksum}, nil
		})
		node.Serve()
		addresses, client.node = append(addresses, node.Address()), node
	}
	d := statetest.NewDriver(t, addresses...)
	d.CreateTable(1, 10)
	d.Run(metapb.MethodPutGroups, &metapb.PutGroupsCommand{Groups: []*replicationpb.GroupRecord{
		{Id: 1, Version: 2, StoreIds: []uint32{1, 2}}, {Id: 2, Version: 2, StoreIds: []uint32{2, 3}},
	}}, nil)
	view, checker := d.GetView(), newChecker(client, nil)
	checker.hasIntactFiles = true
	unchecked, _ := checker.compareSpans(t.Context(), &view, []*storepb.Span{checker.addIndex(1)})
	require.Empty(t, unchecked)
	require.Len(t, checker.report.Problems, 1)
	require.Contains(t, checker.report.Problems[0], "the replicas of group 2 differ")
}
