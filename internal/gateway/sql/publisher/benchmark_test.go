package publisher_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

var (
	checkoutRate  = flag.Int("checkout-rate", 10_000, "transactions per second of BenchmarkSlot")
	phaseDuration = flag.Duration("phase-duration", 10*time.Second, "duration of each load of BenchmarkSlot")
)

const bulkRowCount = 2_000_000

// slotBenchmark has a cluster with the shop, and the connections of its writers.
type slotBenchmark struct {
	*testing.B
	started *cluster.Cluster
	writers []*sqltest.Client
	random  *rand.Rand
}

func getCheckoutCount() int { return int(phaseDuration.Seconds() * float64(*checkoutRate)) }

func (b slotBenchmark) reportPercentiles(name string, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, name+"-p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, name+"-p99-ms")
}

// runLoad measures each checkout from its scheduled time.
func (b slotBenchmark) runLoad(name string) {
	latencies, startTime := make([]time.Duration, getCheckoutCount()), time.Now()
	var startedCount atomic.Int64
	var writers sync.WaitGroup
	for _, writer := range b.writers {
		random := rand.New(rand.NewPCG(b.random.Uint64(), 0))
		writers.Go(func() {
			for index := startedCount.Add(1) - 1; index < int64(len(latencies)); index = startedCount.Add(1) - 1 {
				scheduledTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*checkoutRate))
				time.Sleep(time.Until(scheduledTime))
				for text := formatCheckout(random.Int64()); strings.Contains(writer.Run(text), "ERROR 53"); {
					time.Sleep(10 * time.Millisecond)
				}
				latencies[index] = time.Since(scheduledTime)
			}
		})
	}
	writers.Wait()
	b.ReportMetric(float64(len(latencies))/time.Since(startTime).Seconds(), name+"-checkouts/s")
	b.reportPercentiles(name+"-checkout", latencies)
}

func (b slotBenchmark) startConsumer(slotName string) consumer {
	c := connectConsumer(b, b.started.DSNs[0]+"&wal_sender_timeout=0")
	require.NoError(b, c.startReplication(slotName, 0))
	return c
}

func (b slotBenchmark) createSlot(name string) {
	b.writers[0].MustRun("SELECT pg_create_logical_replication_slot('" + name + "', 'pgoutput')")
}

// readRows reads the transactions with rowCount inserts and drops the slot. It returns the time from each commit to its arrival, and the rows per second.
func (b slotBenchmark) readRows(c consumer, slotName string, rowCount int) (lags []time.Duration, rate float64) {
	startTime := time.Now()
	assert.NoError(b, c.Conn().SetReadDeadline(startTime.Add(*phaseDuration+sqltest.Timeout)))
	for insertCount, isComplete := 0, false; !isComplete; {
		data, err := c.receiveData()
		if err != nil {
			b.Error(err)
			return []time.Duration{0}, 0
		}
		switch data.WALData[0] {
		case 'I':
			insertCount++
		case 'C':
			var message pglogrepl.CommitMessage
			assert.NoError(b, message.Decode(data.WALData[1:]))
			lags, isComplete = append(lags, time.Since(message.CommitTime)), insertCount >= rowCount
		}
	}
	rate = float64(rowCount) / time.Since(startTime).Seconds()
	_, err := pglogrepl.SendStandbyCopyDone(b.Context(), c.PgConn)
	assert.NoError(b, err)
	c.Expect("DROP_REPLICATION_SLOT "+slotName, "DROP_REPLICATION_SLOT")
	return lags, rate
}

// measureSubscriberLag samples the age of the subscriber's newest order while the load runs.
func (b slotBenchmark) measureSubscriberLag(s *subscription) {
	s.subscriber.MustRun("CREATE INDEX ON orders (created_at)")
	s.createSubscription(b.started.DSNs, "copy_data = false")
	ctx, cancel := context.WithCancel(b.Context())
	go func() {
		defer cancel()
		b.runLoad("postgres")
	}()
	var lags []time.Duration
	for range wait.Tick(ctx, 10*time.Millisecond) {
		if lag, err := time.ParseDuration(s.subscriber.MustRun("SELECT extract(epoch FROM now() - max(created_at)) || 's' FROM orders")); err == nil {
			lags = append(lags, lag)
		}
	}
	b.reportPercentiles("postgres-lag", lags)
	s.subscriber.MustRun("DROP SUBSCRIPTION shop")
}

func formatSplit(maxKey int64) string {
	return fmt.Sprintf(" WITH (split_count = 12, split_min = 0, split_max = %d)", maxKey)
}

// BenchmarkSlot gives the figures of docs/replication.md. Run it with -benchtime 1x.
func BenchmarkSlot(t *testing.B) {
	b := slotBenchmark{B: t, started: clustertest.Start(t, cluster.Options{StoreCount: 6, GatewayCount: 3}), random: rand.New(rand.NewPCG(1, 1))}
	s := startSubscriber(t, b.started.DSNs[0], shopSchema, "shared_buffers=1GB")
	s.publisher.MustRun("DROP TABLE products, orders, line_items, reviews")
	s.publisher.MustRun(strings.NewReplacer(
		"address text NOT NULL)", "address text NOT NULL)"+formatSplit(math.MaxInt64), "number))", "number))"+formatSplit(math.MaxInt64),
		"created_at)", "created_at)"+formatSplit(100_000)).Replace(shopSchema))
	for index := range 768 {
		b.writers = append(b.writers, sqltest.Connect(t, b.started.DSNs[index%len(b.started.DSNs)]))
	}
	rowCount := 4 * getCheckoutCount()
	b.runLoad("no-slot")

	b.createSlot("current")
	c := b.startConsumer("current")
	var reading sync.WaitGroup
	var lags []time.Duration
	reading.Go(func() { lags, _ = b.readRows(c, "current", rowCount) })
	b.runLoad("current")
	reading.Wait()
	b.reportPercentiles("current-lag", lags)

	b.createSlot("stalled")
	c = b.startConsumer("stalled")
	b.runLoad("stalled")
	_, rate := b.readRows(c, "stalled", rowCount)
	b.ReportMetric(rate, "catch-up-rows/s")
	b.measureSubscriberLag(s)

	b.createSlot("imported")
	importReviews(t, b.started.DSNs[0], bulkRowCount)
	_, rate = b.readRows(b.startConsumer("imported"), "imported", bulkRowCount)
	b.ReportMetric(rate, "import-rows/s")

	b.createSlot("large")
	s.publisher.MustRun(fmt.Sprintf("INSERT INTO line_items SELECT -id, 1, id, 1, 9.99 FROM generate_series(1, %d) id", bulkRowCount))
	_, rate = b.readRows(b.startConsumer("large"), "large", bulkRowCount)
	b.ReportMetric(rate, "large-transaction-rows/s")
}
