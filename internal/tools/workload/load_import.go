package workload

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/tools/importer"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

const (
	// With partsPerShard parts, drivers of any speed finish within a few percent of each other.
	partsPerShard   = 32
	minPartKeyCount = 100_000
	// maxSampleKeyCount is the size of a shard's sample, which has at most one in minSampleInterval keys.
	maxSampleKeyCount = 32_000
	minSampleInterval = 100
	// keysPerRead makes a generated chunk about as large as a COPY message.
	keysPerRead = 512
)

// importTables fills Ordex's tables, together with the other shards. It sends one table at a time, but
// does not wait for its build, so that no core idles between two phases.
func (l *loader) importTables(ctx context.Context) error {
	sources := l.listSources()
	var totalRowCount int64
	for _, source := range sources {
		totalRowCount += source.keyCount * source.rowsPerKey
	}
	addProgress := l.newProgressCounter(totalRowCount / int64(l.options.Shard.Count))
	options := importer.Options{
		DSNs: l.options.DSNs, CopyOptions: []copyformat.Option{{Name: "format", Value: "binary"}},
		ShardIndex: l.options.Shard.Index, ShardCount: l.options.Shard.Count,
		ConnectionCount: l.options.ConnectionCount, RetryTimeout: l.options.RetryTimeout,
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, source := range sources {
		tableOptions, sent := options, make(chan struct{})
		tableOptions.OnSent = sync.OnceFunc(func() { close(sent) })
		options.StartSending = sent
		group.Go(func() error {
			defer tableOptions.OnSent()
			if err := l.importTable(ctx, tableOptions, source, addProgress); err != nil {
				return fmt.Errorf("import %s: %w", source.name, err)
			}
			return nil
		})
	}
	err := group.Wait()
	if err == nil {
		addProgress(totalRowCount)
	}
	return err
}

func (l *loader) importTable(ctx context.Context, options importer.Options, source *tableSource, addProgress func(rowCount int64)) error {
	if isLoaded, err := l.isTableLoaded(ctx, source); isLoaded || err != nil {
		return err
	}
	options.Table = source.name
	getShard := func(shardIndex int) importer.Input { return l.newImportInput(source, shardIndex, addProgress) }
	input := getShard(options.ShardIndex)
	if options.ShardCount > 1 {
		input.GetShard = getShard
	}
	result, err := importer.Run(ctx, options, input)
	l.rowCount.Add(result.SentRowCount)
	l.retryCount.Add(result.RetryCount)
	if sqlclient.GetSQLState(err) == pgerrcode.ObjectNotInPrerequisiteState {
		// The other shards may have finished the table without this one.
		if isLoaded, _ := l.isTableLoaded(ctx, source); isLoaded {
			return nil
		}
	}
	return err
}

func (l *loader) isTableLoaded(ctx context.Context, source *tableSource) (isLoaded bool, err error) {
	session := &loadSession{loader: l, dsnIndex: l.options.Shard.Index}
	defer session.disconnect()
	err = session.retry(ctx, "probe "+source.name, func() error {
		rows, err := queryRows(ctx, session.connection, batch{source: source, firstKey: 1}.formatProbe())
		isLoaded = len(rows) > 0
		return err
	})
	return isLoaded, err
}

func (l *loader) newImportInput(source *tableSource, shardIndex int, addProgress func(rowCount int64)) importer.Input {
	shardCount := int64(l.options.Shard.Count)
	share := batch{source, 1, source.keyCount + 1}.divide(shardCount)[shardIndex]
	input := importer.Input{Fingerprint: fmt.Sprintf("%+v", l.shop.Parameters), GetSample: share.buildSample, RowCount: share.estimateRowCount()}
	for _, part := range share.divide(min(source.keyCount/shardCount/minPartKeyCount+1, partsPerShard)) {
		input.Parts = append(input.Parts, importer.Part{
			FileName: fmt.Sprintf("%s from key %d", source.name, part.firstKey),
			Open: func(context.Context) (io.ReadCloser, error) {
				return io.NopCloser(&rowGenerator{remaining: part, unread: []byte(copyformat.BinaryHeader), addProgress: addProgress}), nil
			},
		})
	}
	return input
}

// buildSample returns COPY data with the rows of one random key in each of many equal intervals.
func (b batch) buildSample() []byte {
	sample, random := []byte(copyformat.BinaryHeader), rand.New(rand.NewPCG(uint64(b.firstKey), 0))
	for _, interval := range b.divide(min((b.endKey-b.firstKey)/minSampleInterval, maxSampleKeyCount)) {
		key := interval.firstKey + random.Int64N(interval.endKey-interval.firstKey)
		sample, _ = batch{b.source, key, key + 1}.appendRows(sample)
	}
	return sample
}

// rowGenerator is the COPY data of a batch that is too large for memory.
type rowGenerator struct {
	remaining      batch
	buffer, unread []byte
	addProgress    func(rowCount int64)
}

func (g *rowGenerator) Read(destination []byte) (byteCount int, err error) {
	for byteCount < len(destination) {
		if len(g.unread) == 0 {
			chunk := batch{g.remaining.source, g.remaining.firstKey, min(g.remaining.firstKey+keysPerRead, g.remaining.endKey)}
			if chunk.firstKey == chunk.endKey {
				return byteCount, io.EOF
			}
			g.remaining.firstKey = chunk.endKey
			g.buffer, _ = chunk.appendRows(g.buffer[:0])
			g.unread = g.buffer
			g.addProgress(chunk.estimateRowCount())
		}
		copiedCount := copy(destination[byteCount:], g.unread)
		g.unread = g.unread[copiedCount:]
		byteCount += copiedCount
	}
	return byteCount, nil
}
