package continuous

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/backup"
	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/base/objectstore"
)

// observedLocation calls onRequest after each listing and each read.
type observedLocation struct {
	objectstore.Location
	onRequest func()
}

func (l observedLocation) List(ctx context.Context, directory string) ([]string, error) {
	defer l.onRequest()
	return l.Location.List(ctx, directory)
}

func (l observedLocation) OpenToRead(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
	defer l.onRequest()
	return l.Location.OpenToRead(ctx, name)
}

func TestPromotionOvertakesALivePrimary(t *testing.T) {
	ctx, primary := t.Context(), openTestArchive(t)
	var lastNumber uint64
	writeNextFile := func() {
		file := &LogFile{Progress: &Progress{LogNumber: lastNumber + 1, StreamId: 1, ChainStart: 1}, Interval: &metapb.ChangeInterval{EndTime: 1}}
		isCreated, err := primary.NewLogWriter(ctx, file).Commit(ctx)
		require.NoError(t, err)
		if isCreated {
			lastNumber++
		}
		require.Less(t, lastNumber, uint64(100), "the promotion does not end")
	}
	writeNextFile()
	writeNextFile()
	distant := &Archive{primary.address, observedLocation{primary.files, writeNextFile}}
	standby := &Standby{StreamId: 2, BaseProgress: &Progress{StreamId: 1, ChainStart: 1}}
	isReached, err := distant.EndChain(ctx, standby, 1)
	require.NoError(t, err)
	require.False(t, isReached)
	endNumber := lastNumber
	isReached, err = distant.EndChain(ctx, standby, endNumber)
	require.NoError(t, err)
	require.True(t, isReached)
	require.Equal(t, endNumber, lastNumber)
}

// slowLocation delays each read and each conditional write by longer than a primary takes for a log file.
type slowLocation struct{ objectstore.Location }

const requestDelay = 1700 * time.Millisecond

func (l slowLocation) OpenToRead(ctx context.Context, name string) (io.ReadSeekCloser, int64, error) {
	time.Sleep(requestDelay)
	return l.Location.OpenToRead(ctx, name)
}

func (l slowLocation) Create(ctx context.Context, name string, content []byte) error {
	time.Sleep(requestDelay)
	return l.Location.Create(ctx, name, content)
}

func TestSlowStandbyCatchesUpAndEndsTheChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		primary := openTestArchive(t)
		writer.Go(func() {
			for number := uint64(1); ctx.Err() == nil; number++ {
				file := &LogFile{Progress: &Progress{LogNumber: number, StreamId: 1, ChainStart: 1}, Interval: &metapb.ChangeInterval{EndTime: 1}}
				if isAnnounced, err := primary.IsPromotionAnnounced(ctx, file.Progress); !assert.NoError(t, err) || isAnnounced {
					return
				}
				_, err := primary.NewLogWriter(ctx, file).Commit(ctx)
				assert.NoError(t, err)
				time.Sleep(time.Second)
			}
		})
		time.Sleep(10 * time.Second)
		distant := &Archive{primary.address, slowLocation{primary.files}}
		standby := &Standby{StreamId: 2, BaseProgress: &Progress{StreamId: 1, ChainStart: 1}}
		plan, err := distant.PlanNextFiles(ctx, standby, 1, new(feed.Catalog))
		require.NoError(t, err)
		require.True(t, plan.IsAtEnd)
		_, err = distant.EndChain(ctx, standby, plan.LogNumber)
		require.NoError(t, cmp.Or(err, ctx.Err()))
		last, err := primary.ReadLastLog(ctx)
		require.NoError(t, err)
		require.Equal(t, standby.StreamId, last.Progress.StreamId)
		isAnnounced, err := primary.IsPromotionAnnounced(ctx, last.Progress)
		require.NoError(t, err)
		require.False(t, isAnnounced, "the announcement applies to the next chain")
	})
}

func TestSlowStandbyKeepsUpWithABusyPrimary(t *testing.T) {
	// The larger records need a part.
	for _, recordBytes := range []int{100, 2 * maxInlineBytes} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			var writer sync.WaitGroup
			defer writer.Wait()
			defer cancel()
			primary := openTestArchive(t)
			writer.Go(func() {
				progress, random := &Progress{StreamId: 1, ChainStart: 1}, rand.NewChaCha8([32]byte{})
				for ; ctx.Err() == nil; time.Sleep(time.Second) {
					progress.LogNumber++
					log := primary.NewLogWriter(t.Context(), &LogFile{Progress: progress, Interval: &metapb.ChangeInterval{Through: progress.LogNumber}})
					change := storepb.Write{Key: []byte{0, 0, 0, 1, 1}, Value: make([]byte, recordBytes)}
					_, _ = random.Read(change.Value)
					assert.NoError(t, log.AddRecord(storepb.ChangeRecord{Timestamp: progress.LogNumber, Changes: storepb.AppendChange(nil, change)}))
					_, err := log.Commit(t.Context())
					assert.NoError(t, err)
				}
			})
			time.Sleep(30 * time.Second)
			// Each request takes twice requestDelay.
			distant := &Archive{primary.address, slowLocation{slowLocation{primary.files}}}
			standby := &Standby{StreamId: 2, BaseProgress: &Progress{StreamId: 1, ChainStart: 1}}
			var plan *Plan
			for logNumber, changeCount := uint64(0), uint64(0); logNumber < 100; logNumber = plan.LogNumber {
				var err error
				plan, err = distant.PlanNextFiles(ctx, standby, logNumber, new(feed.Catalog))
				require.NoError(t, err)
				require.NoError(t, plan.VisitChanges(ctx, func(storepb.Change) { changeCount++ }))
				require.Equal(t, plan.LogNumber, changeCount)
			}
			require.True(t, plan.IsAtEnd, "records of %d bytes", recordBytes)
		})
	}
}

func openTestArchive(t *testing.T) *Archive {
	location := t.TempDir()
	require.NoError(t, backup.Initialize(t.Context(), location))
	archive, err := Open(t.Context(), location)
	require.NoError(t, err)
	return archive
}

// Another promotion, and a start of its cluster, follow each request in turn. The primary is live until then.
func TestStalledPromotionLeavesTheFilesOfAnotherAlone(t *testing.T) {
	for index := range 16 {
		stalledRequest, fileCount := index/2, 1+index%2
		ctx, archive := t.Context(), openTestArchive(t)
		var lastNumber uint64
		writeNextFile := func(chainStart uint64) {
			lastNumber++
			isCreated, err := archive.NewLogWriter(ctx, &LogFile{Progress: &Progress{LogNumber: lastNumber, StreamId: chainStart, ChainStart: chainStart}}).Commit(ctx)
			require.NoError(t, err)
			require.True(t, isCreated)
		}
		writeNextFile(1)
		requestCount := 0
		stalled := &Archive{archive.address, observedLocation{archive.files, func() {
			if requestCount++; requestCount <= stalledRequest {
				writeNextFile(1)
			} else if requestCount == stalledRequest+1 {
				for range fileCount {
					writeNextFile(lastNumber + 1)
				}
			}
		}}}
		isReached, err := stalled.EndChain(ctx, &Standby{StreamId: 99, BaseProgress: &Progress{StreamId: 1, ChainStart: 1}}, 1)
		require.NoError(t, err)
		require.False(t, isReached)
		actualNumber, err := archive.FindLastLogNumber(ctx)
		require.NoError(t, err)
		require.Equal(t, lastNumber, actualNumber, stalledRequest)
	}
}

func TestLateBaseOfAFencedClusterIsIgnored(t *testing.T) {
	archive := openTestArchive(t)
	for index, logNumber := range []uint64{1, 20, 10} {
		require.NoError(t, archive.WriteBase(t.Context(), &Base{Number: uint64(index + 1), Progress: &Progress{LogNumber: logNumber}}))
	}
	bases, nextNumber, err := archive.ListBases(t.Context())
	require.NoError(t, err)
	require.Len(t, bases, 2)
	require.EqualValues(t, 4, nextNumber)
}
