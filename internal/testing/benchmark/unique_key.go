package benchmark

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

const accountCount = 100_000

var accountStatements = []string{
	"CREATE TABLE accounts (id bigint PRIMARY KEY, email text NOT NULL UNIQUE, name text NOT NULL)",
	fmt.Sprintf("INSERT INTO accounts SELECT i, 'user' || i || '@example.com', 'name ' || i FROM generate_series(1, %d) i", accountCount),
	"ANALYZE accounts",
}

// measureUniqueKey compares the smallest double read: one row through a unique index.
func (s *Suite) measureUniqueKey(ctx context.Context) error {
	if err := s.startShopServers(ctx, true); err != nil {
		return err
	}
	query := Query{SQL: "SELECT * FROM accounts WHERE email = $1", Draw: drawAccount}
	warming := Suite{Options: s.Options}
	warming.Warmup, warming.Duration = 0, s.MaxCacheWarmup
	var trials []Trial
	for _, server := range []*Server{s.ordex, s.postgres} {
		for _, statement := range accountStatements {
			if _, err := server.executeScript(ctx, statement); err != nil {
				return err
			}
		}
		if _, err := warming.NewQueryTrial(server.Name, server, query).Run(ctx); err != nil {
			return err
		}
		trials = append(trials, s.NewQueryTrial(server.Name, server, query))
	}
	return s.Compare(ctx, fmt.Sprintf("A unique key, %d clients", s.ConnectionCount), []Metric{CPUPerQuery, QueryRate}, trials...)
}

func drawAccount(random *rand.Rand) ([][]byte, func(*pgconn.ResultReader) error) {
	id := 1 + random.Uint64N(accountCount)
	return [][]byte{fmt.Appendf(nil, "user%d@example.com", id)}, func(rows *pgconn.ResultReader) error {
		if !rows.NextRow() || binary.BigEndian.Uint64(rows.Values()[0]) != id || string(rows.Values()[2]) != fmt.Sprint("name ", id) || rows.NextRow() {
			return fmt.Errorf("%w: expected only account %d", workload.ErrWrongAnswer, id)
		}
		return nil
	}
}
