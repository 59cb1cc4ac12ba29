package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// LoadOptions configures Load. DSNs and OrderCount are required.
type LoadOptions struct {
	DSNs []string
	shop.Parameters
	// RangeCount is the number of ranges, over all tables and indexes, into which Ordex pre-splits
	// the shop. Zero picks a number from the size. Other servers ignore it.
	RangeCount int64
	// BucketCount is the number of hash buckets of orders and line_items, or 0. Other servers ignore it.
	BucketCount int64
	// HasSale adds the tables and foreign keys of the sale mix, also to a shop that is already loaded.
	HasSale bool
	// UsesCopy loads Ordex like any other server, by COPY transactions, which leaves the rows in the stores'
	// deltas. It is off because an import is many times faster; set it to measure COPY (journal/decisions/bulk-import.md).
	UsesCopy bool
	// BatchSize is the rows per COPY transaction, 10,000 by default. A resumed load keeps its first value.
	BatchSize int64
	// ConnectionCount is by default 16 for COPY, and that of package importer otherwise.
	ConnectionCount int
	// Shard 0 creates the schema, and the others wait for it. In an import, faster shards do more of the work.
	Shard Shard
	// DeferIndexes creates the secondary indexes after the rows. With several shards that takes
	// one more Load, as the only shard.
	DeferIndexes bool
	// RetryTimeout is how long a step is retried, 5 minutes by default.
	RetryTimeout time.Duration
	// OnProgress is called after each batch with this shard's estimated row counts.
	OnProgress func(finishedRowCount, totalRowCount int64)
}

// LoadResult describes one call of Load.
type LoadResult struct {
	// RowCount excludes the rows that an earlier call loaded.
	RowCount int64 `json:"row_count"`
	// Seconds covers the rows and indexes, but not PostgreSQL's VACUUM.
	Seconds       float64 `json:"seconds"`
	RowsPerSecond float64 `json:"rows_per_second"`
	RetryCount    int64   `json:"retry_count"`
}

type loader struct {
	options              LoadOptions
	shop                 *shop.Shop
	isOrdex              bool
	rowCount, retryCount atomic.Int64
}

// Load creates and fills the shop. Every step is atomic and checks whether it is already done, so
// calling Load again resumes it.
func Load(ctx context.Context, options LoadOptions) (LoadResult, error) {
	l, err := newLoader(options)
	if err != nil {
		return LoadResult{}, err
	}
	session := &loadSession{loader: l}
	defer session.disconnect()
	// The first connection is not retried, so that a wrong address or password fails at once.
	session.connection, err = connect(ctx, options.DSNs[0])
	if err != nil {
		return LoadResult{}, err
	}
	_, err = queryRows(ctx, session.connection, "SHOW ordex.query_memory_budget")
	l.isOrdex = err == nil
	if err != nil && sqlclient.GetSQLState(err) != pgerrcode.UndefinedObject {
		return LoadResult{}, err
	}
	stored, err := session.prepareSchema(ctx)
	if err == nil && options.HasSale {
		err = session.prepareSaleTables(ctx)
	}
	if err != nil {
		return LoadResult{}, err
	}

	start, isOnlyShard := time.Now(), l.options.Shard.Count == 1
	if stored.batchSize == 0 {
		err = session.importTables(ctx)
	} else {
		err = l.copyBatches(ctx, listBatches(l.listSources(), stored.batchSize, l.options.Shard))
	}
	if err != nil {
		return LoadResult{}, err
	}
	if isOnlyShard {
		if err := session.createRelations(ctx, true); err != nil {
			return LoadResult{}, err
		}
	}
	result := LoadResult{RowCount: l.rowCount.Load(), Seconds: time.Since(start).Seconds(), RetryCount: l.retryCount.Load()}
	result.RowsPerSecond = float64(result.RowCount) / result.Seconds
	if isOnlyShard && !l.isOrdex {
		var names []string
		for _, source := range l.listSources() {
			names = append(names, source.name)
		}
		err = session.executeOnce(ctx, "VACUUM (FREEZE, ANALYZE) "+strings.Join(names, ", "))
	}
	if err == nil && (isOnlyShard || !options.DeferIndexes) {
		loadedShard := l.options.Shard
		if stored.batchSize == 0 {
			// An import has published the rows of all shards, also of those whose machine is gone.
			loadedShard = Shard{Count: 1}
		}
		err = session.executeOnce(ctx, formatLoadedShardInsert(loadedShard))
	}
	// After an import, shard 0 knows that all rows are there. After COPY, only the last shard to finish does.
	if err == nil && options.HasSale && (stored.batchSize > 0 || l.options.Shard.Index == 0) {
		err = session.completeSaleSchema(ctx)
	}
	return result, err
}

func (l *loader) listSources() []*tableSource {
	if l.options.HasSale {
		return append(listTableSources(l.shop), listSaleSources(l.shop)...)
	}
	return listTableSources(l.shop)
}

func newLoader(options LoadOptions) (*loader, error) {
	if len(options.DSNs) == 0 {
		return nil, errNoDSN
	}
	if options.RangeCount < 0 || options.BatchSize < 0 || options.ConnectionCount < 0 {
		return nil, errors.New("the range count, batch size and connection count must not be negative")
	}
	if options.BucketCount < 0 || options.BucketCount > encoding.MaxBucketCount {
		return nil, fmt.Errorf("the hash bucket count is %d, expected 0 to %d", options.BucketCount, encoding.MaxBucketCount)
	}
	options.BatchSize = cmp.Or(options.BatchSize, 10_000)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, 5*time.Minute)
	options.Shard = options.Shard.normalize()
	s, err := shop.New(options.Parameters)
	return &loader{options: options, shop: s}, err
}

func (l *loader) copyBatches(ctx context.Context, batches []batch) error {
	if l.isOrdex {
		// In key order, all connections would write to the same range.
		random := rand.New(rand.NewPCG(1, 1))
		random.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
	}
	var totalRowCount int64
	for _, b := range batches {
		totalRowCount += b.estimateRowCount()
	}
	addProgress := l.newProgressCounter(totalRowCount)
	var claimedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for index := range cmp.Or(l.options.ConnectionCount, 16) {
		group.Go(func() error {
			session := &loadSession{loader: l, dsnIndex: l.options.Shard.Index + index}
			defer session.disconnect()
			for next := claimedCount.Add(1) - 1; next < int64(len(batches)); next = claimedCount.Add(1) - 1 {
				if err := session.copyBatch(ctx, batches[next]); err != nil {
					return err
				}
				addProgress(batches[next].estimateRowCount())
			}
			return nil
		})
	}
	return group.Wait()
}

// newProgressCounter returns a function that reports further rows. It is safe for concurrent use.
func (l *loader) newProgressCounter(totalRowCount int64) func(rowCount int64) {
	var mutex sync.Mutex
	var finishedRowCount int64
	return func(rowCount int64) {
		mutex.Lock()
		defer mutex.Unlock()
		finishedRowCount += rowCount
		if l.options.OnProgress != nil {
			l.options.OnProgress(min(finishedRowCount, totalRowCount), totalRowCount)
		}
	}
}

// loadSession is one connection of a load, which it reopens as needed.
type loadSession struct {
	*loader
	dsnIndex   int
	connection *pgconn.PgConn
	buffer     []byte
}

func (s *loadSession) disconnect() {
	if s.connection != nil {
		_ = s.connection.Conn().Close()
		s.connection = nil
	}
}

func (s *loadSession) fetchSettings(ctx context.Context) (stored settings, err error) {
	err = s.retry(ctx, "read the settings", func() (err error) {
		stored, err = readSettings(ctx, s.connection)
		return err
	})
	return stored, err
}

// prepareSchema creates the schema or waits for it, and returns the stored settings.
func (s *loadSession) prepareSchema(ctx context.Context) (settings, error) {
	for {
		stored, err := s.fetchSettings(ctx)
		switch {
		case err == nil && stored.Parameters != s.shop.Parameters:
			return stored, fmt.Errorf("the database holds a shop with %+v, which differs from the requested %+v", stored.Parameters, s.shop.Parameters)
		case !errors.Is(err, errNoShop):
			return stored, err
		case s.options.Shard.Index == 0:
			if err := s.createSchema(ctx); err != nil {
				return stored, err
			}
		case !sleep(ctx, 500*time.Millisecond):
			return stored, fmt.Errorf("wait for shard 0 to create the schema: %w", ctx.Err())
		}
	}
}

// createSchema creates shop_settings first, which marks the other tables as the shop's, and fills
// it last, which tells other shards that they exist.
func (s *loadSession) createSchema(ctx context.Context) error {
	if err := s.checkNoForeignTable(ctx, "shop_settings", listTableSources(s.shop)); err != nil {
		return err
	}
	if err := s.executeOnce(ctx, "CREATE TABLE shop_settings (name text PRIMARY KEY, value bigint NOT NULL)"); err != nil {
		return err
	}
	if err := s.createRelations(ctx, !s.options.DeferIndexes); err != nil {
		return err
	}
	initial := settings{Parameters: s.shop.Parameters, version: dataVersion, batchSize: s.options.BatchSize}
	if s.isOrdex && !s.options.UsesCopy {
		initial.batchSize = 0
	}
	return s.executeOnce(ctx, initial.formatInsert())
}

// checkNoForeignTable refuses to load into a table that has a shop table's name but not its origin.
// markerTable is created before the tables of sources.
func (s *loadSession) checkNoForeignTable(ctx context.Context, markerTable string, sources []*tableSource) error {
	if isResumed, err := s.hasTable(ctx, markerTable); isResumed || err != nil {
		return err
	}
	for _, source := range sources {
		if exists, err := s.hasTable(ctx, source.name); err != nil {
			return err
		} else if exists {
			return fmt.Errorf("table %s exists and was not created by 'ordex workload init': drop it, or use another database", source.name)
		}
	}
	return nil
}

func (s *loadSession) hasTable(ctx context.Context, name string) (bool, error) {
	err := s.retry(ctx, "look for table "+name, func() error {
		_, err := queryRows(ctx, s.connection, "SELECT 1 FROM "+name+" LIMIT 1")
		return err
	})
	if sqlclient.GetSQLState(err) == pgerrcode.UndefinedTable {
		return false, nil
	}
	return err == nil, err
}

func (s *loadSession) createRelations(ctx context.Context, includeIndexes bool) error {
	for _, r := range listRelations(s.shop, s.options.RangeCount, s.options.BucketCount) {
		if includeIndexes || !r.isIndex {
			if err := s.executeOnce(ctx, r.formatDefinition(s.isOrdex)); err != nil {
				return err
			}
		}
	}
	return nil
}

// executeOnce runs a statement, and accepts the errors that show an earlier attempt to have succeeded.
func (s *loadSession) executeOnce(ctx context.Context, sql string) error {
	return s.retry(ctx, sql, func() error {
		_, err := queryRows(ctx, s.connection, sql)
		if code := sqlclient.GetSQLState(err); code == pgerrcode.DuplicateTable || code == pgerrcode.DuplicateObject || code == pgerrcode.UniqueViolation {
			return nil
		}
		return err
	})
}

func (s *loadSession) copyBatch(ctx context.Context, b batch) error {
	return s.retry(ctx, fmt.Sprintf("copy %s from key %d", b.source.name, b.firstKey), func() error {
		ctx, cancel := context.WithTimeout(ctx, s.options.RetryTimeout/2)
		defer cancel()
		if rows, err := queryRows(ctx, s.connection, b.formatProbe()); err != nil || len(rows) > 0 {
			return err
		}
		var rowCount int64
		s.buffer, rowCount = b.appendCopyData(s.buffer[:0])
		tag, err := s.connection.CopyFrom(ctx, bytes.NewReader(s.buffer), "COPY "+b.source.name+" FROM STDIN (FORMAT binary)")
		if err != nil {
			// After a lost connection, the driver may still be reading the buffer.
			s.buffer = nil
		} else if tag.RowsAffected() != rowCount {
			return newWrongAnswer(fmt.Sprintf("COPY of %d rows reported %q", rowCount, tag))
		}
		s.rowCount.Add(tag.RowsAffected())
		return err
	})
}

// retry runs an idempotent step until it succeeds, fails permanently or exceeds RetryTimeout.
func (s *loadSession) retry(ctx context.Context, description string, step func() error) error {
	start := time.Now()
	for delay := 50 * time.Millisecond; ; delay = min(2*delay, 5*time.Second) {
		var err error
		if s.connection == nil {
			s.connection, err = connect(ctx, s.options.DSNs[s.dsnIndex%len(s.options.DSNs)])
		}
		if err == nil {
			err = step()
			if err == nil {
				return nil
			}
		}
		if !isTransient(err) || time.Since(start) > s.options.RetryTimeout || !sleep(ctx, delay/2+rand.N(delay)) {
			return fmt.Errorf("%s: %w", description, err)
		}
		slog.Warn("retrying", "step", description, "error", err)
		s.retryCount.Add(1)
		if s.connection == nil || s.connection.IsClosed() {
			s.disconnect()
			s.dsnIndex++
		}
	}
}

// isTransient reports whether a retry may succeed. A unique violation means that an attempt of
// unknown outcome committed after the probe.
func isTransient(err error) bool {
	code := sqlclient.GetSQLState(err)
	if code == "" {
		return !errors.Is(err, errNoShop) && !errors.Is(err, errDataVersion) && !errors.Is(err, ErrWrongAnswer)
	}
	return code == pgerrcode.UniqueViolation || code == "72000" || pgerrcode.IsTransactionRollback(code) || pgerrcode.IsConnectionException(code) ||
		pgerrcode.IsInsufficientResources(code) || pgerrcode.IsOperatorIntervention(code) || pgerrcode.IsSystemError(code)
}
