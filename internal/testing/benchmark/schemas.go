package benchmark

import (
	"context"
	"embed"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5/pgconn"
)

// A schema file has its setup statements and then its queries, with blank lines between these parts.
// The first line of a query is "-- NAME: SELECT ...", whose rows are the query's parameters.
//
//go:embed schemas/*.sql
var schemaFiles embed.FS

const (
	maxParameterSetCount = 5000
	// diskSchemaCacheBytes is about a fifth of one Ordex replica of a schema.
	diskSchemaCacheBytes = 4 << 20
	// maxSamplingTime gives a slow query fewer parameter sets.
	maxSamplingTime  = 5 * time.Second
	schemaCacheBytes = 2 << 30
	// A query with few parameter sets scans a whole table.
	maxScanParameterSetCount = 5
	scanConnectionCount      = 2
)

// measureSchemas runs queries unlike the shop's on both servers, and checks every answer against PostgreSQL's.
func (s *Suite) measureSchemas(ctx context.Context) error {
	return s.runOnEmptyServers(ctx, schemaCacheBytes, false, s.compareSchemas)
}

func (s *Suite) measureSchemasFromDisk(ctx context.Context) error {
	return s.runOnEmptyServers(ctx, diskSchemaCacheBytes, true, s.compareSchemas)
}

func (s *Suite) compareSchemas(ctx context.Context, filter *regexp.Regexp, servers serverPair) error {
	for _, name := range []string{"tracker", "telemetry", "listings", "messaging", "helpdesk", "documents", "frameworks"} {
		if err := s.measureSchema(ctx, name, filter, servers); err != nil {
			return fmt.Errorf("schema %s: %w", name, err)
		}
	}
	return nil
}

func (s *Suite) measureSchema(ctx context.Context, name string, filter *regexp.Regexp, servers serverPair) error {
	ordex, postgres := servers.ordex, servers.postgres
	file, err := schemaFiles.ReadFile("schemas/" + name + ".sql")
	if err != nil {
		return err
	}
	parts := strings.Split(string(file), "\n\n")
	isLoaded := false
	for _, part := range parts[1:] {
		header, text, _ := strings.Cut(strings.TrimPrefix(part, "-- "), "\n")
		queryName, parameterQuery, _ := strings.Cut(header, ": ")
		title := name + ": " + queryName
		if !filter.MatchString(title) {
			continue
		}
		if !isLoaded {
			if err := servers.load(ctx, func(server *Server) error { return runScript(ctx, server, parts[0]) }); err != nil {
				return err
			}
			isLoaded = true
		}
		query, err := newCheckedQuery(ctx, ordex, postgres, text, parameterQuery)
		if err != nil {
			return fmt.Errorf("%s: %w", queryName, err)
		}
		err = s.Compare(ctx, title, []Metric{CPUPerQuery}, s.NewQueryTrial(ordex.Name, ordex, query), s.NewQueryTrial(postgres.Name, postgres, query))
		if err != nil {
			return err
		}
	}
	return nil
}

// runScript runs each statement of script in a transaction of its own.
func runScript(ctx context.Context, server *Server, script string) error {
	connection, err := pgconn.Connect(ctx, server.DSNs[0])
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	for statement := range strings.SplitSeq(script, ";\n") {
		if err := connection.Exec(ctx, statement).Close(); err != nil {
			return fmt.Errorf("%s: %s: %w", server.Name, statement, err)
		}
	}
	return nil
}

// newCheckedQuery samples parameters from parameterQuery, and records the answer of reference for each.
// It also runs each on subject, so that both servers start with warm caches.
func newCheckedQuery(ctx context.Context, subject, reference *Server, text, parameterQuery string) (Query, error) {
	var sample *pgconn.Result
	var digests []uint64
	for _, server := range []*Server{reference, subject} {
		connection, err := pgconn.Connect(ctx, server.DSNs[0])
		if err != nil {
			return Query{}, err
		}
		defer connection.Close(ctx)
		if server == reference {
			sampleQuery := fmt.Sprintf("SELECT * FROM (%s) s ORDER BY md5(s::text) LIMIT %d", parameterQuery, maxParameterSetCount)
			sample = connection.ExecParams(ctx, sampleQuery, nil, nil, nil, nil).Read()
			if sample.Err != nil {
				return Query{}, sample.Err
			}
		}
		deadline := time.Now().Add(maxSamplingTime)
		for index, parameters := range sample.Rows {
			if index > 0 && time.Now().After(deadline) {
				break
			}
			digest, err := computeDigest(connection.ExecParams(ctx, text, parameters, nil, nil, []int16{1}))
			if err != nil {
				return Query{}, err
			}
			if server == reference {
				digests = append(digests, digest)
			}
		}
	}
	maxConnectionCount := 0
	if len(digests) <= maxScanParameterSetCount {
		maxConnectionCount = scanConnectionCount
	}
	return Query{SQL: text, MaxConnectionCount: maxConnectionCount, Draw: func(random *rand.Rand) ([][]byte, func(*pgconn.ResultReader) error) {
		index := random.IntN(len(digests))
		return sample.Rows[index], func(rows *pgconn.ResultReader) error {
			digest, err := computeDigest(rows)
			if err == nil && digest != digests[index] {
				err = fmt.Errorf("the answer for parameters %q differs from that of %s", sample.Rows[index], reference.Name)
			}
			return err
		}
	}}, nil
}

func computeDigest(rows *pgconn.ResultReader) (uint64, error) {
	digest := xxhash.New()
	var encoded []byte
	for rows.NextRow() {
		encoded = encoded[:0]
		for _, value := range rows.Values() {
			length := len(value)
			if value == nil {
				length = -1
			}
			encoded = append(binary.AppendVarint(encoded, int64(length)), value...)
		}
		_, _ = digest.Write(encoded) // It never fails.
	}
	_, err := rows.Close()
	return digest.Sum64(), err
}
