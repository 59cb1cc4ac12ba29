package benchmark

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

const (
	initialSaleCount = 50_000
	writesSchema     = `CREATE TABLE buyers (id bigint PRIMARY KEY, name text);
		CREATE TABLE sales (id bigint PRIMARY KEY, buyer_id bigint, seller_id bigint, created_at timestamptz, total bigint);
		CREATE INDEX ON sales (buyer_id, created_at); CREATE INDEX ON sales (seller_id, created_at);
		CREATE TABLE sale_lines (sale_id bigint, line int, product_id bigint, PRIMARY KEY (sale_id, line));
		CREATE TABLE stock (id int PRIMARY KEY, quantity bigint); INSERT INTO stock VALUES (1, 0);
		INSERT INTO buyers SELECT id, 'name ' || id FROM generate_series(1, 50000) id;
		INSERT INTO sales SELECT id, id, id % 1000, now(), 0 FROM generate_series(1, 50000) id`

	insertSale     = "INSERT INTO sales VALUES ($1, $2, $2 % 1000, now(), 0)"
	decrementStock = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1"
)

// writeCase is a transaction in whose statements $1 is a new sale, and $2 an existing sale and buyer.
type writeCase struct {
	title        string
	statements   []string
	isPipelined  bool
	isContended  bool
	clientCounts []int
}

var checkoutStatements = []string{"BEGIN", insertSale, "INSERT INTO sale_lines VALUES ($1, 1, $2), ($1, 2, $2), ($1, 3, $2)", "COMMIT"}

var writeCases = []writeCase{
	{title: "Checkout", statements: checkoutStatements, clientCounts: []int{8, 64, 256}},
	{title: "Pipelined checkout", statements: checkoutStatements, isPipelined: true, clientCounts: []int{64, 256}},
	{title: "Update of one row", statements: []string{"UPDATE sales SET total = total + 1 WHERE id = $2"}, clientCounts: []int{64, 256}},
	{
		title: "Checkout of one stock row", isContended: true, clientCounts: []int{1, 16, 256},
		statements: []string{"BEGIN", "SELECT name FROM buyers WHERE id = $2", insertSale, decrementStock, "COMMIT"},
	},
	{title: "Update of one stock row", statements: []string{decrementStock}, isContended: true, clientCounts: []int{1, 32, 256}},
}

// measureWrites compares small transactions with PostgreSQL, and the uncontended ones also with the reference
// binary, if there is one. A transaction that fails is an error.
func (s *Suite) measureWrites(ctx context.Context) error {
	starters := []func() (*Server, error){
		func() (*Server, error) { return s.StartOrdex(ctx, s.StoreCount, nil) },
		func() (*Server, error) { return s.StartPostgres(ctx, 1<<30) },
	}
	if s.ReferenceBinary != "" {
		starters = append(starters, func() (*Server, error) { return s.startReferenceBinary(ctx) })
	}
	var servers []*Server
	for _, start := range starters {
		server, err := start()
		if err != nil {
			return err
		}
		defer server.Stop()
		if err := createWritesSchema(ctx, server); err != nil {
			return err
		}
		servers = append(servers, server)
	}
	var lastSaleID atomic.Int64
	lastSaleID.Store(initialSaleCount)
	for _, c := range writeCases {
		for _, clientCount := range c.clientCounts {
			if err := s.compareWrites(ctx, servers, c, clientCount, &lastSaleID); err != nil {
				return err
			}
		}
	}
	return nil
}

func createWritesSchema(ctx context.Context, server *Server) error {
	connection, err := pgconn.Connect(ctx, server.DSNs[0])
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return connection.Exec(ctx, writesSchema).Close()
}

func (s *Suite) compareWrites(ctx context.Context, servers []*Server, c writeCase, clientCount int, lastSaleID *atomic.Int64) error {
	if c.isContended {
		servers = servers[:2]
	}
	var trials []Trial
	for i, server := range servers {
		name := []string{server.Name, server.Name, "reference"}[i]
		trials = append(trials, s.newLoopTrial(name, server, clientCount, func(ctx context.Context, connection *pgconn.PgConn) (executeFunc, error) {
			return c.prepare(ctx, connection, lastSaleID)
		}))
	}
	title := fmt.Sprintf("%s, %d clients", c.title, clientCount)
	series, err := s.Alternate(ctx, title, trials...)
	if err != nil {
		return err
	}
	metric := Metric{"CPU µs per commit", CPUPerQuery.Get}
	if c.isContended {
		metric = Metric{"commits/s", QueryRate.Get}
	}
	for _, other := range series[1:] {
		s.Report.Add(title, metric, series[0], other)
	}
	return nil
}

func (c writeCase) prepare(ctx context.Context, connection *pgconn.PgConn, lastSaleID *atomic.Int64) (executeFunc, error) {
	for i, text := range c.statements {
		if _, err := connection.Prepare(ctx, strconv.Itoa(i), text, []uint32{pgtype.Int8OID, pgtype.Int8OID}); err != nil {
			return nil, err
		}
	}
	return func() (time.Time, error) {
		parameters := [][]byte{strconv.AppendInt(nil, lastSaleID.Add(1), 10), strconv.AppendInt(nil, 1+rand.Int64N(initialSaleCount), 10)}
		batch, sendTime := &pgconn.Batch{}, time.Now()
		for i := range c.statements {
			batch.ExecPrepared(strconv.Itoa(i), parameters, nil, nil)
			if c.isPipelined && i < len(c.statements)-1 {
				continue
			}
			if err := connection.ExecBatch(ctx, batch).Close(); err != nil {
				return sendTime, err
			}
			batch = &pgconn.Batch{}
		}
		return sendTime, nil
	}, nil
}
