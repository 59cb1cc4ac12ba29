package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// CheckReport is the result of a check.
type CheckReport struct {
	// KeyCount is the number of keys that were compared.
	KeyCount uint64
	// Problems has one line per inconsistency, or per part that could not be checked.
	Problems []string
}

// Check verifies a table, or if tableName is empty all tables and all files of the stores. At one snapshot, and
// beside other traffic, it compares the replicas of each range, and each index with the entries that the rows give.
// The stores compute the digests, in at most one scan of each replica.
func (c *Client) Check(ctx context.Context, tableName string, progress Progress) (CheckReport, error) {
	view, err := c.getView(ctx)
	if err == nil && tableName != "" {
		var table *metapb.Table
		table, err = findTable(view, tableName)
		tableName = table.GetName()
	}
	if err != nil || len(view.Topology.Groups) == 0 {
		return CheckReport{}, err
	}
	checker := newChecker(c, progress)
	if tableName == "" {
		checker.scrubStores(ctx, view)
		checker.hasIntactFiles = len(checker.report.Problems) == 0
	}
	err = c.runWithReader(ctx, func(reader *kv.Reader) error { return checker.checkTables(ctx, reader, tableName) })
	return checker.report, err
}

// checker holds the state of one Check.
type checker struct {
	client    *Client
	progress  Progress
	timestamp uint64
	// tables has the checked tables by the ID of their primary index. Only their public indexes are listed.
	tables     map[uint32]*catalog.Table
	totalCount int
	// hasIntactFiles lets one scan stand for all replicas that have the same files and delta.
	hasIntactFiles bool

	mutex     sync.Mutex
	doneCount int
	// scanCounts has the number of spans that each store is scanning.
	scanCounts map[uint32]int
	// stored and derived have, by index ID, the digests of its entries and of those that the rows give.
	stored, derived map[uint32]*bulkpb.Digest
	report          CheckReport
}

func newChecker(client *Client, progress Progress) *checker {
	return &checker{
		client: client, progress: progress, scanCounts: map[uint32]int{}, tables: map[uint32]*catalog.Table{},
		stored: map[uint32]*bulkpb.Digest{}, derived: map[uint32]*bulkpb.Digest{},
	}
}

func (c *checker) addProblem(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Problems = append(c.report.Problems, fmt.Sprintf(format, arguments...))
}

// findReplicaStores returns the stores that have a replica.
func findReplicaStores(view *feed.View) map[*metapb.Store]bool {
	stores := map[*metapb.Store]bool{}
	for _, group := range view.Topology.Groups {
		if group == nil {
			continue
		}
		for _, storeID := range group.StoreIds {
			stores[view.Topology.GetStore(storeID)] = true
		}
	}
	return stores
}

// callStores calls stores in parallel, and returns their errors.
func callStores(stores map[*metapb.Store]bool, stage string, progress Progress, call func(*metapb.Store) error) (errs []error) {
	results := make(chan error)
	for store := range stores {
		go func() { results <- call(store) }()
	}
	for doneCount := range len(stores) {
		progress.report(stage, doneCount, len(stores))
		errs = append(errs, <-results)
	}
	progress.report(stage, len(stores), len(stores))
	return slices.DeleteFunc(errs, func(err error) bool { return err == nil })
}

func (c *Client) callStore(ctx context.Context, view *feed.View, store *metapb.Store, method transport.Method, request, reply proto.Message) error {
	return c.node.GetPeer(store.Address, transport.ClassBulk).CallWithRelays(ctx, method, request, reply, view.Topology.NewRelayLister(store.Address))
}

func (c *checker) scrubStores(ctx context.Context, view *feed.View) {
	for _, err := range callStores(findReplicaStores(view), "reading the files of stores", c.progress, func(store *metapb.Store) error {
		reply := &storepb.ScrubReply{}
		if err := c.client.callStore(ctx, view, store, storepb.MethodScrub, &storepb.ScrubRequest{}, reply); err != nil {
			return fmt.Errorf("the files of store %d are unchecked: %w", store.Id, err)
		}
		for _, problem := range reply.Problems {
			c.addProblem("%s", problem)
		}
		return nil
	}) {
		c.addProblem("%v", err)
	}
}

// digestTables compares the replicas of a table, or of all, and reports whether it has the digests of all spans.
func (c *checker) digestTables(ctx context.Context, reader *kv.Reader, tableName string) (isComplete bool, err error) {
	c.timestamp = reader.Snapshot().Timestamp
	var spans []*storepb.Span
	for _, stored := range reader.Snapshot().Catalog.ListTables() {
		if tableName != "" && stored.Name != tableName {
			continue
		}
		table, err := catalog.DecodeDescriptor(stored.Id, stored.Version, stored.Definition)
		if err != nil {
			return false, fmt.Errorf("check table %q: %w", stored.Name, err)
		}
		table.Indexes = slices.DeleteFunc(table.Indexes, func(index *catalog.Index) bool { return index.State != catalog.IndexPublic })
		for _, index := range table.Indexes {
			c.tables[table.GetPrimaryIndex().ID] = table
			spans = append(spans, c.addIndex(index.ID))
		}
	}
	isComplete = c.compareAllSpans(ctx, spans)
	slices.Sort(c.report.Problems)
	return isComplete, context.Cause(ctx)
}

func (c *checker) checkTables(ctx context.Context, reader *kv.Reader, tableName string) error {
	if isComplete, err := c.digestTables(ctx, reader, tableName); !isComplete {
		return err
	}
	for _, primaryID := range slices.Sorted(maps.Keys(c.tables)) {
		if err := c.compareIndexes(ctx, reader, c.tables[primaryID]); err != nil {
			return err
		}
	}
	return nil
}

// addIndex starts the digests of an index, and returns its span.
func (c *checker) addIndex(indexID uint32) *storepb.Span {
	c.stored[indexID], c.derived[indexID] = &bulkpb.Digest{}, &bulkpb.Digest{}
	return &storepb.Span{Start: rangemap.GetIndexStart(indexID), End: rangemap.GetIndexStart(indexID + 1)}
}
