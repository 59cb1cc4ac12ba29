package benchmark

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
)

// Query is a prepared statement that a closed loop repeats.
type Query struct {
	SQL string
	// MaxConnectionCount, unless 0, lowers the connection count, so that slow executions end within the run.
	MaxConnectionCount int
	// Draw returns the text parameters of one execution, and a check of its rows, which are in binary format.
	Draw func(random *rand.Rand) (parameters [][]byte, check func(rows *pgconn.ResultReader) error)
}

// NewQueryTrial returns a trial that runs query on ConnectionCount connections.
func (s *Suite) NewQueryTrial(name string, server *Server, query Query) Trial {
	return s.newLoopTrial(name, server, min(s.ConnectionCount, cmp.Or(query.MaxConnectionCount, s.ConnectionCount)), query.prepare)
}

// prepareFunc returns the request that a closed loop repeats on connection.
type prepareFunc func(ctx context.Context, connection *pgconn.PgConn) (executeFunc, error)

type executeFunc func() (sendTime time.Time, err error)

func (s *Suite) newLoopTrial(name string, server *Server, connectionCount int, prepare prepareFunc) Trial {
	return Trial{Name: name, Run: func(ctx context.Context) (Sample, error) {
		startTime := time.Now().Add(s.Warmup)
		endTime := startTime.Add(s.Duration)
		var mutex sync.Mutex
		latencies := hdrhistogram.New(1, time.Minute.Microseconds(), 3)
		record := func(sendTime, replyTime time.Time) {
			if replyTime.After(startTime) && replyTime.Before(endTime) {
				mutex.Lock()
				defer mutex.Unlock()
				_ = latencies.RecordValue(min(replyTime.Sub(sendTime), time.Minute).Microseconds())
			}
		}
		group, groupContext := errgroup.WithContext(ctx)
		// The connections stay open while the meter reads the server's processes.
		metered := make(chan struct{})
		for i := range connectionCount {
			group.Go(func() error {
				return prepare.repeat(groupContext, server.DSNs[i%len(server.DSNs)], endTime, metered, record)
			})
		}
		meter := cpuMeter{server: server}
		time.Sleep(time.Until(startTime))
		meter.start()
		time.Sleep(time.Until(endTime))
		meter.stop()
		close(metered)
		err := errors.Join(group.Wait(), meter.err)
		rate := float64(latencies.TotalCount()) / s.Duration.Seconds()
		return Sample{
			Rate: rate, Goodput: rate, BusyCores: meter.busyCores, KernelCores: meter.kernelCores,
			P50: float64(latencies.ValueAtQuantile(50)) / 1000, P99: float64(latencies.ValueAtQuantile(99)) / 1000,
		}, err
	}}
}

func (prepare prepareFunc) repeat(ctx context.Context, dsn string, endTime time.Time, metered <-chan struct{}, record func(sendTime, replyTime time.Time)) error {
	connection, err := pgconn.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	execute, err := prepare(ctx, connection)
	if err != nil {
		return err
	}
	for time.Now().Before(endTime) {
		sendTime, err := execute()
		if err != nil {
			return err
		}
		record(sendTime, time.Now())
	}
	<-metered
	return nil
}

func (q Query) prepare(ctx context.Context, connection *pgconn.PgConn) (executeFunc, error) {
	_, err := connection.Prepare(ctx, "query", q.SQL, nil)
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	return func() (time.Time, error) {
		parameters, check := q.Draw(random)
		sendTime := time.Now()
		rows := connection.ExecPrepared(ctx, "query", parameters, nil, []int16{1})
		checkError := check(rows)
		_, err := rows.Close()
		return sendTime, cmp.Or(err, checkError)
	}, err
}
