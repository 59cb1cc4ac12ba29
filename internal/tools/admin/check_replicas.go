package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// CheckReport is the result of a check. It runs beside other traffic, at one snapshot.
type CheckReport struct {
	// KeyCount is the number of keys that were compared.
	KeyCount uint64
	// Problems has one line per inconsistency, or per part that could not be checked.
	Problems []string
}

// selectTables returns the named table, or all tables if name is empty.
func selectTables(view *feed.View, name string) ([]*metapb.Table, error) {
	if name == "" {
		return view.Catalog.Tables, nil
	}
	table, err := findTable(view, name)
	return []*metapb.Table{table}, err
}

// CheckReplicas compares the replicas of each range of a table, or of all tables if tableName is empty.
func (c *Client) CheckReplicas(ctx context.Context, tableName string, progress Progress) (CheckReport, error) {
	view, err := c.getView(ctx)
	if err != nil || len(view.Topology.Groups) == 0 {
		return CheckReport{}, err
	}
	mirror, err := c.meta.OpenMirror(ctx, nil)
	if err != nil {
		return CheckReport{}, err
	}
	defer mirror.Close()
	snapshot := mirror.RequestSnapshot()
	defer snapshot.Release()
	if view, err = snapshot.Wait(ctx); err != nil {
		return CheckReport{}, err
	}
	tables, err := selectTables(view, tableName)
	if err != nil {
		return CheckReport{}, err
	}
	var spans []*storepb.Span
	for _, table := range tables {
		for _, index := range table.Indexes {
			for current := range view.Ranges.GetIndex(index.Id).All() {
				spans = append(spans, &storepb.Span{Start: current.Start, End: current.End})
			}
		}
	}
	checker := &replicaChecker{client: c, timestamp: view.Timestamp, progress: progress, totalCount: len(spans)}
	// A move during the check makes its old owner refuse, so failed spans are routed again.
	var lastProblems []string
	err = repeatCall(ctx, func() error {
		view, err := c.getView(ctx)
		if err != nil {
			return err
		}
		if spans, lastProblems = checker.checkSpans(ctx, view, spans); len(spans) > 0 {
			return fmt.Errorf("%d spans are unchecked", len(spans))
		}
		return nil
	})
	checker.report.Problems = append(checker.report.Problems, lastProblems...)
	slices.Sort(checker.report.Problems)
	if len(lastProblems) > 0 {
		err = context.Cause(ctx)
	}
	return checker.report, err
}

type replicaChecker struct {
	client     *Client
	timestamp  uint64
	progress   Progress
	totalCount int

	mutex     sync.Mutex
	doneCount int
	report    CheckReport
}

// checkSpans compares spans at their owners in view, and returns those that failed, with the causes.
func (r *replicaChecker) checkSpans(ctx context.Context, view *feed.View, spans []*storepb.Span) (failed []*storepb.Span, causes []string) {
	byGroup := map[uint32][]*storepb.Span{}
	for _, span := range spans {
		for part := range view.Ranges.Clip(span.Start, span.End) {
			byGroup[part.GroupID] = append(byGroup[part.GroupID], &storepb.Span{Start: part.Start, End: part.End})
		}
	}
	var calls errgroup.Group
	calls.SetLimit(maxParallelCalls)
	for groupID, owned := range byGroup {
		calls.Go(func() error {
			for offset := 0; offset < len(owned); offset += maxSpansPerRequest {
				if err := r.compareReplicas(ctx, view, groupID, owned[offset:min(len(owned), offset+maxSpansPerRequest)]); err != nil {
					r.mutex.Lock()
					defer r.mutex.Unlock()
					failed, causes = append(failed, owned[offset:]...), append(causes, fmt.Sprintf("group %d is unchecked: %v", groupID, err))
					break
				}
			}
			return nil
		})
	}
	_ = calls.Wait()
	return failed, causes
}

func (r *replicaChecker) compareReplicas(ctx context.Context, view *feed.View, groupID uint32, spans []*storepb.Span) error {
	group := view.Topology.GetGroup(groupID)
	request := &storepb.ChecksumRequest{GroupId: groupID, Timestamp: r.timestamp, RouteVersion: view.Timestamp, Spans: spans}
	request.RequiredTerm, request.RequiredIndex = group.GetRequired()
	replies := make([]storepb.ChecksumReply, len(group.StoreIds))
	var calls errgroup.Group
	for i, storeID := range group.StoreIds {
		calls.Go(func() error {
			peer := r.client.node.GetPeer(view.Topology.GetStore(storeID).Address, transport.ClassBulk)
			if err := peer.CallProto(ctx, storepb.MethodChecksum, request, &replies[i]); err != nil {
				return fmt.Errorf("store %d: %w", storeID, err)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	isEqual := true
	descriptions := make([]string, len(replies))
	for i := range replies {
		isEqual = isEqual && replies[i].Checksum == replies[0].Checksum && replies[i].KeyCount == replies[0].KeyCount
		descriptions[i] = fmt.Sprintf("store %d has %d keys with checksum %016x", group.StoreIds[i], replies[i].KeyCount, replies[i].Checksum)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isEqual {
		r.report.Problems = append(r.report.Problems, fmt.Sprintf("the replicas of group %d differ: %s", groupID, strings.Join(descriptions, ", ")))
	}
	r.report.KeyCount += replies[0].KeyCount
	r.doneCount += len(spans)
	r.progress.report("comparing replicas", min(r.doneCount, r.totalCount), r.totalCount)
	return nil
}
