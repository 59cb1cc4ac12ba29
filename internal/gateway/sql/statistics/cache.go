package statistics

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ordex.invalid/ordex.git/internal/gateway/exec"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	// checkInterval is how often Run looks for tables to sample. A load has ended after one without writes.
	checkInterval = 250 * time.Millisecond
	// A table in use is sampled again after minRefreshInterval plus refreshIntervalPerRow for each row
	// that the stores scan, which is about a thousand times the cost of that row. The interval doubles,
	// up to maxBackoffCount times, while the estimates stay the same.
	minRefreshInterval    = 2 * time.Second
	refreshIntervalPerRow = 200 * time.Microsecond
	maxBackoffCount       = 5
	// changeFraction is the change in the row count, or in the share of a value or a range, that replaces the estimates.
	changeFraction = 0.2
	// A load consists of transactions of at least minLoadRowCount rows, and adds minLoadFraction to a table.
	minLoadRowCount = 100
	minLoadFraction = 0.5
	sampleTimeout   = time.Minute
)

var sampleCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ordex_gateway_table_samples_total", Help: "Background samples of tables for the planner.",
})

// Cache holds the estimates of a gateway. Until Run is called they are those of ANALYZE. It is safe
// for concurrent use.
type Cache struct {
	mutex sync.Mutex
	// entries is keyed by the ID of the primary index, which TRUNCATE changes.
	entries map[uint32]*entry
	// wake tells Run that a table without estimates is in use.
	wake chan struct{}
}

// entry is the state of one table.
type entry struct {
	cache   *Cache
	indexID uint32
	// sampled is replaced whenever plans should be made again. It points to a zero value at first.
	sampled atomic.Pointer[catalog.Statistics]
	// isUsed reports that a plan which depends on the estimates has run since the last sample.
	isUsed atomic.Bool
	// loadedRowCount counts the rows that this gateway's loads have written since the last sample.
	loadedRowCount atomic.Int64

	// The other fields belong to Run.
	checkedRowCount int64
	refreshTime     time.Time
	backoffCount    int
	// timestamp and rowCount are those of the last sample.
	timestamp uint64
	rowCount  float64
}

// NewCache returns a cache without samples.
func NewCache() *Cache { return &Cache{entries: map[uint32]*entry{}, wake: make(chan struct{}, 1)} }

func (c *Cache) getEntry(table *catalog.Table) *entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	indexID := table.GetPrimaryIndex().ID
	if c.entries[indexID] == nil {
		c.entries[indexID] = &entry{cache: c, indexID: indexID}
		c.entries[indexID].sampled.Store(&catalog.Statistics{})
	}
	return c.entries[indexID]
}

// Reference is the dependency of a plan on the estimates of one table.
type Reference struct {
	entry   *entry
	sampled *catalog.Statistics
}

// Get returns the newest estimates of table, or nil.
func (c *Cache) Get(table *catalog.Table) (*catalog.Statistics, Reference) {
	e := c.getEntry(table)
	sampled := e.sampled.Load()
	return chooseNewest(sampled, table.Statistics), Reference{e, sampled}
}

func chooseNewest(sampled, analyzed *catalog.Statistics) *catalog.Statistics {
	if sampled.Timestamp == 0 || analyzed != nil && analyzed.Timestamp >= sampled.Timestamp {
		return analyzed
	}
	return sampled
}

// Use records that the estimates are needed, and reports whether they are still the newest.
func (r Reference) Use() (isCurrent bool) {
	if e := r.entry; !e.isUsed.Load() && !e.isUsed.Swap(true) && r.sampled.Timestamp == 0 {
		select {
		case e.cache.wake <- struct{}{}:
		default:
		}
	}
	return r.entry.sampled.Load() == r.sampled
}

// RecordWrites reports a committed transaction that wrote rowCount rows to tables.
func (c *Cache) RecordWrites(tables []*catalog.Table, rowCount int) {
	if rowCount >= minLoadRowCount {
		for _, table := range tables {
			c.getEntry(table).loadedRowCount.Add(int64(rowCount / len(tables)))
		}
	}
}

// Run samples the tables that need it, one at a time, until ctx ends.
func (c *Cache) Run(ctx context.Context, client *kv.Client, pool *exec.MemoryPool, loadCatalog func(*kv.Snapshot) (*catalog.Catalog, error)) {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-c.wake:
		}
		for _, e := range c.listEntries() {
			if !e.isDue(time.Now()) {
				continue
			}
			if err := c.refresh(ctx, e, client, pool, loadCatalog); err != nil && ctx.Err() == nil {
				slog.Debug("cannot sample a table", "index_id", e.indexID, "error", err)
				e.refreshTime = time.Now().Add(minRefreshInterval)
				e.isUsed.Store(true)
			}
		}
	}
}

func (c *Cache) listEntries() []*entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.entries))
}

// isDue reports whether the table is in use and its sample is old, or a load that changed its size has paused.
func (e *entry) isDue(now time.Time) bool {
	loadedCount, previousCount := e.loadedRowCount.Load(), e.checkedRowCount
	e.checkedRowCount = loadedCount
	isLoaded := float64(loadedCount) > minLoadFraction*e.rowCount
	return isLoaded && loadedCount == previousCount || e.isUsed.Load() && !now.Before(e.refreshTime)
}

func (c *Cache) refresh(ctx context.Context, e *entry, client *kv.Client, pool *exec.MemoryPool, loadCatalog func(*kv.Snapshot) (*catalog.Catalog, error)) error {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	e.isUsed.Store(false)
	e.loadedRowCount.Store(0)
	e.checkedRowCount = 0
	reader := client.NewReader()
	defer reader.End()
	if err := reader.Begin(ctx); err != nil {
		return err
	}
	schema, err := loadCatalog(reader.Snapshot())
	if err != nil {
		return err
	}
	table := c.removeDroppedTables(schema)[e.indexID]
	if table == nil {
		return nil
	}
	if reader.Snapshot().Timestamp == e.timestamp {
		e.refreshTime = time.Now().Add(minRefreshInterval)
		return nil
	}
	collected, err := Collect(ctx, client, pool, reader, table)
	if err == nil {
		sampleCounter.Inc()
		e.update(collected, table.Statistics, time.Now())
	}
	return err
}

// removeDroppedTables removes the entries that schema lacks, and returns its tables by the keys of entries.
func (c *Cache) removeDroppedTables(schema *catalog.Catalog) map[uint32]*catalog.Table {
	tables := map[uint32]*catalog.Table{}
	for _, table := range schema.ListTables() {
		tables[table.GetPrimaryIndex().ID] = table
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for indexID, e := range c.entries {
		if tables[indexID] == nil {
			// The table may be newer than schema. Its plans then get a new entry.
			delete(c.entries, indexID)
			e.sampled.Store(&catalog.Statistics{})
		}
	}
	return tables
}

// update takes a new sample. Plans are made again only if it differs much from what they were made with.
func (e *entry) update(collected, analyzed *catalog.Statistics, now time.Time) {
	e.timestamp, e.rowCount = collected.Timestamp, collected.RowCount
	if previous := chooseNewest(e.sampled.Load(), analyzed); previous != nil && areSimilar(previous, collected) {
		e.backoffCount = min(e.backoffCount+1, maxBackoffCount)
	} else {
		collected.IsAutomatic, e.backoffCount = true, 0
		e.sampled.Store(collected)
	}
	interval := minRefreshInterval + time.Duration(min(collected.RowCount, maxScannedRowCount))*refreshIntervalPerRow
	e.refreshTime = now.Add(interval << e.backoffCount)
}

func areSimilar(previous, next *catalog.Statistics) bool {
	return math.Abs(next.RowCount-previous.RowCount) <= changeFraction*previous.RowCount &&
		slices.EqualFunc(previous.Columns, next.Columns, areSimilarColumns)
}

func areSimilarColumns(previous, next catalog.ColumnStatistics) bool {
	change := math.Abs(previous.NullFraction - next.NullFraction)
	for _, value := range slices.Concat(previous.CommonValues, next.CommonValues) {
		change = max(change, math.Abs(previous.GetFraction(value.Hash)-next.GetFraction(value.Hash)))
	}
	for _, bound := range next.Histogram {
		change = max(change, math.Abs(previous.GetFractionBelow(bound)-next.GetFractionBelow(bound)))
	}
	return change <= changeFraction && max(previous.DistinctCount, next.DistinctCount) <= 2*min(previous.DistinctCount, next.DistinctCount)
}
