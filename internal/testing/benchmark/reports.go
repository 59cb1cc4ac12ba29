package benchmark

import (
	"bufio"
	"cmp"
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
)

// A file has queries with blank lines between them. The first line of each is "-- NAME". In rides_tables.sql, the name is
// the definition of a table, and the query gives its rows for :count trips.
//
//go:embed reports/*.sql
var reportFiles embed.FS

var (
	// PostgreSQL chooses the number of its workers by the size of the table.
	parallelQuerySettings = []string{"work_mem=16MB", "max_worker_processes=32", "max_parallel_workers=32", "max_parallel_workers_per_gather=32"}
)

func listNamedQueries(fileName string) iter.Seq2[string, string] {
	file, _ := reportFiles.ReadFile("reports/" + fileName + ".sql") // It is embedded.
	return func(yield func(name, text string) bool) {
		for part := range strings.SplitSeq(string(file), "\n\n") {
			if name, text, _ := strings.Cut(strings.TrimPrefix(part, "-- "), "\n"); !yield(name, text) {
				return
			}
		}
	}
}

// measureReports times queries over whole tables of the shop and of a ride service, one at a time, and then the export.
func (s *Suite) measureReports(ctx context.Context) error {
	return s.runOnEmptyServers(ctx, s.getPostgresCacheBytes(), false, func(ctx context.Context, filter *regexp.Regexp, servers serverPair) error {
		if err := s.loadReportTables(ctx, servers); err != nil {
			return err
		}
		var results [][]Series
		for _, schema := range []string{"shop", "rides"} {
			for name, text := range listNamedQueries(schema) {
				title := schema + ": " + name
				if !filter.MatchString(title) {
					continue
				}
				var digest uint64
				series, err := s.Alternate(ctx, title, newReportTrial(servers.ordex, text, &digest), newReportTrial(servers.postgres, text, &digest))
				if err != nil {
					return err
				}
				s.Report.Add(title, elapsedSeconds, series...)
				results = append(results, series)
			}
		}
		if len(results) > 0 {
			s.Report.Add("Geometric mean of the reports", elapsedSeconds, computeGeometricMeans(results, 0), computeGeometricMeans(results, 1))
		}
		if title := "One export"; filter.MatchString(title) {
			return s.Compare(ctx, title, []Metric{RowRate}, newExportTrial(servers.ordex), newExportTrial(servers.postgres))
		}
		return nil
	})
}

// computeGeometricMeans returns the mean duration of each repetition of one trial.
func computeGeometricMeans(results [][]Series, trialIndex int) Series {
	means := Series{Name: results[0][trialIndex].Name}
	for repetition := range results[0][trialIndex].Samples {
		logarithmSum := 0.0
		for _, series := range results {
			logarithmSum += math.Log(series[trialIndex].Samples[repetition].Seconds)
		}
		means.Samples = append(means.Samples, Sample{Seconds: math.Exp(logarithmSum / float64(len(results)))})
	}
	return means
}

func (s *Suite) loadReportTables(ctx context.Context, servers serverPair) error {
	if err := servers.postgres.postgres.Restart(ctx, append(parallelQuerySettings, "timezone=UTC", "max_wal_size=8GB", "maintenance_work_mem=1GB")...); err != nil {
		return err
	}
	group, loadContext := errgroup.WithContext(ctx)
	for _, server := range []*Server{servers.ordex, servers.postgres} {
		group.Go(func() error {
			_, err := s.loadShop(loadContext, server, s.getShopParameters())
			return err
		})
		for definition, query := range listNamedQueries("rides_tables") {
			group.Go(func() error {
				return createTableFrom(loadContext, server, definition, servers.postgres, strings.ReplaceAll(query, ":count", fmt.Sprint(s.OrderCount)))
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var maintenance errgroup.Group
	maintenance.Go(func() error { return runScript(ctx, servers.postgres, "VACUUM (FREEZE, ANALYZE);\nCHECKPOINT") })
	return errors.Join(runScript(ctx, servers.ordex, "ANALYZE"), waitUntilSettled(ctx, servers.ordex), maintenance.Wait())
}

// createTableFrom creates a table in server with the rows that source gives for query, in which random() has a fixed seed.
func createTableFrom(ctx context.Context, server *Server, definition string, source *Server, query string) error {
	if err := runScript(ctx, server, "CREATE TABLE "+definition); err != nil {
		return err
	}
	var connections [2]*pgconn.PgConn
	for index, dsn := range []string{source.DSNs[0], server.DSNs[0]} {
		connection, err := pgconn.Connect(ctx, dsn)
		if err != nil {
			return err
		}
		defer connection.Close(ctx)
		connections[index] = connection
	}
	reader, writer := io.Pipe()
	var group errgroup.Group
	group.Go(func() error {
		buffered := bufio.NewWriterSize(writer, 1<<20)
		_, err := connections[0].CopyTo(ctx, buffered, "SET seed = 0.5; COPY ("+query+") TO STDOUT")
		return writer.CloseWithError(errors.Join(err, buffered.Flush()))
	})
	_, err := connections[1].CopyFrom(ctx, reader, "COPY "+strings.Fields(definition)[0]+" FROM STDIN")
	return errors.Join(err, reader.Close(), group.Wait())
}

// newReportTrial checks each answer against *digest, which the first answer of any server sets.
func newReportTrial(server *Server, text string, digest *uint64) Trial {
	return Trial{Name: server.Name, Run: func(ctx context.Context) (Sample, error) {
		connection, err := pgconn.Connect(ctx, server.DSNs[0])
		if err != nil {
			return Sample{}, err
		}
		defer connection.Close(ctx)
		startTime := time.Now()
		actual, err := computeDigest(connection.ExecParams(ctx, text, nil, nil, nil, []int16{1}))
		if *digest = cmp.Or(*digest, actual); err == nil && actual != *digest {
			err = errors.New("the answer differs from the first answer to this query")
		}
		return Sample{Seconds: time.Since(startTime).Seconds()}, err
	}}
}
