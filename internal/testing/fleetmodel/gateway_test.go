package fleetmodel

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// queryShape is a query of the shop, as the number of uncached keys in each of its sequential stages.
type queryShape struct {
	name      string
	keyCounts []int
	percent   int
	limit     time.Duration
}

const pageShapeIndex = 0

var queryShapes = []queryShape{
	{"newest", []int{1, 45}, 70, 50 * time.Millisecond},
	{"history", []int{1, 38, 45}, 25, 100 * time.Millisecond},
	{"seller_page", []int{1, 100, 40, 25}, 5, 100 * time.Millisecond},
}

type query struct {
	shapeIndex  int
	arrivalTime time.Duration
}

// gateway is a real kv.Client under an open-loop load.
type gateway struct {
	*host
	client  *kv.Client
	queries chan query
	// latencies is parallel to queryShapes.
	latencies                                []*hdrhistogram.Histogram
	offeredCount, timelyCount, repeatedCount int
}

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, time.Minute.Microseconds(), 2)
}

func recordDuration(histogram *hdrhistogram.Histogram, duration time.Duration) {
	_ = histogram.RecordValue(min(duration, time.Minute).Microseconds())
}

func getPercentile(histogram *hdrhistogram.Histogram, percentile float64) time.Duration {
	return (time.Duration(histogram.ValueAtQuantile(percentile)) * time.Microsecond).Round(tickInterval)
}

// offerQuery drops the query if the driver's queue is full.
func (g *gateway) offerQuery() {
	shapeIndex := 0
	for draw := g.random.IntN(100); draw >= queryShapes[shapeIndex].percent; shapeIndex++ {
		draw -= queryShapes[shapeIndex].percent
	}
	g.offeredCount++
	select {
	case g.queries <- query{shapeIndex, g.now}:
	default:
	}
}

// runSession performs queries until ctx ends or one fails.
func (g *gateway) runSession(ctx context.Context, random *rand.Rand, groupCount int) error {
	reader := g.client.NewReader()
	for {
		select {
		case <-ctx.Done():
			return nil
		case next := <-g.queries:
			if err := g.performQuery(ctx, reader, next, func() int { return random.IntN(groupCount) }); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
}

func (g *gateway) performQuery(ctx context.Context, reader *kv.Reader, current query, drawGroupIndex func() int) error {
	defer reader.End()
	if err := reader.BeginTentative(ctx); err != nil {
		return err
	}
	shape, repeatedCount := queryShapes[current.shapeIndex], 0
	for _, keyCount := range shape.keyCounts {
		batch := reader.NewBatch(keyCount)
		for range keyCount {
			batch.AddPoint(makeKey(make([]byte, 0, 16), drawGroupIndex()))
		}
		// The program gives a request its measured size of 64 bytes.
		batch.Start(kv.ReadOptions{MaxBytes: 1 << 20, Program: make([]byte, 18)})
		err := batch.Wait(ctx)
		repeatedCount += batch.Stats().Hedges + batch.Stats().Retries
		batch.Release()
		if err != nil {
			return err
		}
	}
	err := reader.Confirm(ctx)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.repeatedCount += repeatedCount
	recordDuration(g.latencies[current.shapeIndex], g.now-current.arrivalTime)
	if g.now-current.arrivalTime <= shape.limit {
		g.timelyCount++
	}
	return err
}
