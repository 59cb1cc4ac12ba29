package workload

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"

	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/tools/importer"
)

const (
	// A shard's keys are divided into about partsPerShard parts, whatever its connection count, so that it can be resumed.
	partsPerShard   = 8
	minPartKeyCount = 100_000
	maxPartKeyCount = 50_000_000
	// maxSampleKeyCount is the size of a shard's sample, which has at most one in minSampleInterval keys.
	maxSampleKeyCount = 32_000
	minSampleInterval = 100
	// keysPerRead makes a generated chunk about as large as a COPY message.
	keysPerRead = 512
)

// importTables fills Ordex's tables one after the other, together with the other shards.
func (s *loadSession) importTables(ctx context.Context) error {
	var shares []batch
	var totalRowCount int64
	for _, source := range listTableSources(s.shop) {
		share := batch{source, 1, source.keyCount + 1}.divide(int64(s.options.Shard.Count))[s.options.Shard.Index]
		shares = append(shares, share)
		totalRowCount += share.estimateRowCount()
	}
	addProgress := s.newProgressCounter(totalRowCount)
	for _, share := range shares {
		var isLoaded bool
		err := s.retry(ctx, "probe "+share.source.name, func() error {
			rows, err := queryRows(ctx, s.connection, batch{source: share.source, firstKey: 1}.formatProbe())
			isLoaded = len(rows) > 0
			return err
		})
		if isLoaded {
			addProgress(share.estimateRowCount())
		} else if err == nil {
			err = s.importShare(ctx, share, addProgress)
		}
		if err != nil {
			return fmt.Errorf("import %s: %w", share.source.name, err)
		}
	}
	return nil
}

func (l *loader) importShare(ctx context.Context, share batch, addProgress func(rowCount int64)) error {
	keyCount := share.endKey - share.firstKey
	input := importer.Input{Fingerprint: fmt.Sprintf("%+v", l.shop.Parameters), Sample: []byte(copyformat.BinaryHeader), RowCount: share.estimateRowCount()}
	random := rand.New(rand.NewPCG(uint64(share.firstKey), 0))
	for _, stratum := range share.divide(min(keyCount/minSampleInterval, maxSampleKeyCount)) {
		key := stratum.firstKey + random.Int64N(stratum.endKey-stratum.firstKey)
		input.Sample, _ = batch{share.source, key, key + 1}.appendRows(input.Sample)
	}
	for _, part := range share.divide(max(min(keyCount/minPartKeyCount, partsPerShard), keyCount/maxPartKeyCount+1)) {
		input.Parts = append(input.Parts, importer.Part{
			FileName: fmt.Sprintf("%s from key %d", part.source.name, part.firstKey),
			Open: func(context.Context) (io.ReadCloser, error) {
				return io.NopCloser(&rowGenerator{remaining: part, unread: []byte(copyformat.BinaryHeader), addProgress: addProgress}), nil
			},
		})
	}
	result, err := importer.Run(ctx, importer.Options{
		DSNs: l.options.DSNs, Table: share.source.name, CopyOptions: []copyformat.Option{{Name: "format", Value: "binary"}},
		ShardIndex: l.options.Shard.Index, ShardCount: l.options.Shard.Count,
		ConnectionCount: l.options.ConnectionCount, RetryTimeout: l.options.RetryTimeout,
	}, input)
	l.rowCount.Add(result.SentRowCount)
	l.retryCount.Add(result.RetryCount)
	return err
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
