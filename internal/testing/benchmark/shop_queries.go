package benchmark

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/testing/benchmark/shopqueries"
)

const (
	shopQueriesCacheBytes     = 4 << 30
	diskShopQueriesCacheBytes = 24 << 20
	// shopQueryTimeout ends an execution, which then counts as taking that long.
	shopQueryTimeout = time.Minute
	// minShopQueryRun is how long one run repeats a quick query.
	minShopQueryRun = 50 * time.Millisecond
)

// measureShopQueries times each of package shopqueries on one connection, and checks its answer against PostgreSQL's.
func (s *Suite) measureShopQueries(ctx context.Context) error {
	return s.runOnEmptyServers(ctx, shopQueriesCacheBytes, false, s.compareShopQueries)
}

func (s *Suite) measureShopQueriesFromDisk(ctx context.Context) error {
	return s.runOnEmptyServers(ctx, diskShopQueriesCacheBytes, true, s.compareShopQueries)
}

func (s *Suite) compareShopQueries(ctx context.Context, filter *regexp.Regexp, servers serverPair) error {
	err := servers.load(ctx, func(server *Server) error {
		return shopqueries.Load(func(statement string) error { return runScript(ctx, server, statement) })
	})
	if err != nil {
		return err
	}
	ordex, postgres := servers.ordex, servers.postgres
	queries := slices.DeleteFunc(shopqueries.List(), func(query shopqueries.Query) bool { return !filter.MatchString(query.Name) })
	means := []Series{{Name: ordex.Name}, {Name: postgres.Name}}
	for i := range means {
		means[i].Samples = slices.Repeat([]Sample{{P50: 1}}, s.RepeatCount)
	}
	for _, query := range queries {
		digests := map[uint64]bool{}
		series, err := s.Alternate(ctx, query.Name, newLatencyTrial(ordex, query.SQL, digests), newLatencyTrial(postgres, query.SQL, digests))
		if err != nil {
			return err
		}
		if len(digests) > 1 {
			return fmt.Errorf("%s: the answers differ", query.Name)
		}
		s.Report.Add(query.Name, MedianLatency, series...)
		for i := range series {
			for run, sample := range series[i].Samples {
				means[i].Samples[run].P50 *= math.Pow(sample.P50, 1/float64(len(queries)))
			}
		}
	}
	s.Report.Add(fmt.Sprintf("geometric mean of %d queries", len(queries)), MedianLatency, means...)
	return nil
}

// newLatencyTrial returns a trial that repeats sql on a new connection, and adds the digest of each answer to digests.
// It does not time the first execution, in which the session loads what it caches.
func newLatencyTrial(server *Server, sql string, digests map[uint64]bool) Trial {
	return Trial{Name: server.Name, Run: func(ctx context.Context) (Sample, error) {
		connection, err := pgconn.Connect(ctx, server.DSNs[0])
		if err != nil {
			return Sample{}, err
		}
		defer connection.Close(ctx)
		if err := connection.Exec(ctx, fmt.Sprint("SET statement_timeout = ", shopQueryTimeout.Milliseconds())).Close(); err != nil {
			return Sample{}, err
		}
		var latencies []time.Duration
		for runStart := time.Now(); len(latencies) < 2 || time.Since(runStart) < minShopQueryRun; {
			start := time.Now()
			digest, err := computeDigest(connection.ExecParams(ctx, sql, nil, nil, nil, nil))
			if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == pgerrcode.QueryCanceled {
				return Sample{P50: float64(shopQueryTimeout.Milliseconds())}, nil
			} else if err != nil {
				return Sample{}, err
			}
			latencies = append(latencies, time.Since(start))
			digests[digest] = true
		}
		timed := slices.Sorted(slices.Values(latencies[1:]))
		return Sample{P50: timed[len(timed)/2].Seconds() * 1000}, nil
	}}
}
