package benchmark

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"ordex.invalid/ordex.git/internal/testing/postgres"
)

const (
	// writesRowCount is the number of customers and of products in writesSchema.
	writesRowCount = 100_000
	writesSchema   = `CREATE TABLE customers (id bigint PRIMARY KEY, name text NOT NULL, visit_count bigint NOT NULL);
		CREATE TABLE sellers (id bigint PRIMARY KEY, name text NOT NULL, balance_cents bigint NOT NULL);
		CREATE TABLE products (id bigint PRIMARY KEY, name text NOT NULL, price_cents bigint NOT NULL, stock bigint NOT NULL CHECK (stock >= 0));
		CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint NOT NULL REFERENCES customers, seller_id bigint NOT NULL REFERENCES sellers,
			created_at timestamptz NOT NULL, status text NOT NULL, total_cents bigint NOT NULL, shipping_address text NOT NULL);
		CREATE INDEX ON orders (customer_id, created_at); CREATE INDEX ON orders (seller_id, created_at);
		CREATE TABLE lines (order_id bigint REFERENCES orders, line_number int, product_id bigint NOT NULL REFERENCES products,
			quantity int NOT NULL, price_cents bigint NOT NULL, PRIMARY KEY (order_id, line_number));
		CREATE TABLE events (id bigint PRIMARY KEY, customer_id bigint NOT NULL, payload text NOT NULL);
		INSERT INTO customers SELECT id, 'customer ' || id, 0 FROM generate_series(1, 100000) id;
		INSERT INTO sellers SELECT id, 'seller ' || id, 0 FROM generate_series(0, 9999) id;
		INSERT INTO products SELECT id, 'product ' || id, 1999, 1000000000 FROM generate_series(1, 100000) id`
	// countCheckouts has four ways to count them.
	countCheckouts = `SELECT (SELECT count(*) FROM orders), (SELECT count(*) / 3 FROM lines),
		(SELECT sum(1000000000 - stock)::bigint FROM products), (SELECT sum(balance_cents)::bigint / 5997 FROM sellers)`

	countVisit = "UPDATE customers SET visit_count = visit_count + 1 WHERE id = $3"
)

// writeCase is a transaction in whose statements $1 is a new ID, and $2 to $5 are random IDs of existing rows.
type writeCase struct {
	title       string
	statements  []string
	isPipelined bool
	// isHot gives all transactions the same $3.
	isHot        bool
	clientCounts []int
}

var checkoutStatements = []string{
	"BEGIN",
	"UPDATE products SET stock = stock - 1 WHERE id = $3 AND stock >= 1",
	"INSERT INTO orders VALUES ($1, $2, $3 % 10000, now(), 'paid', 5997, '1600 Example Avenue, Apartment 12, Springfield, 12345, USA') RETURNING id",
	"INSERT INTO lines VALUES ($1, 1, $3, 1, 1999), ($1, 2, $4, 1, 1999), ($1, 3, $5, 1, 1999)",
	"UPDATE sellers SET balance_cents = balance_cents + 5997 WHERE id = $3 % 10000",
	"COMMIT",
}

var writeCases = []writeCase{
	{title: "Checkout", statements: checkoutStatements, clientCounts: []int{1, 16, 128, 512}},
	{title: "Pipelined checkout", statements: checkoutStatements, isPipelined: true, clientCounts: []int{16, 512}},
	{title: "Insert", statements: []string{"INSERT INTO events VALUES ($1, $2, 'viewed a product')"}, clientCounts: []int{16, 512}},
	{title: "Update", statements: []string{countVisit}, clientCounts: []int{16, 512}},
	{title: "Checkout of one product", statements: checkoutStatements, isHot: true, clientCounts: []int{16, 128}},
	{title: "Update of one row", statements: []string{countVisit}, isHot: true, clientCounts: []int{16, 128}},
}

// writeTarget is a server with writesSchema.
type writeTarget struct {
	*Server
	lastID, checkoutCount atomic.Int64
}

// measureWrites compares small transactions with PostgreSQL, with and without standbys, and with the reference
// binary, if there is one. A transaction that fails is an error.
func (s *Suite) measureWrites(ctx context.Context) error {
	filter, err := regexp.Compile(s.QueryFilter)
	if err != nil {
		return err
	}
	const cacheBytes = 1 << 30
	names := []string{"Ordex", "PostgreSQL with standbys", "PostgreSQL", "reference"}
	starters := []func() (*Server, error){
		func() (*Server, error) { return s.StartOrdex(ctx, s.StoreCount, nil) },
		func() (*Server, error) {
			return s.wrapPostgres(postgres.StartReplicated(ctx, s.getPostgresOptions("", cacheBytes, nil)))
		},
		func() (*Server, error) { return s.StartPostgres(ctx, cacheBytes) },
	}
	if s.ReferenceBinary != "" {
		starters = append(starters, func() (*Server, error) { return s.startReferenceBinary(ctx) })
	}
	var targets []*writeTarget
	for index, start := range starters {
		server, err := start()
		if err != nil {
			return err
		}
		defer server.Stop()
		server.Name = names[index]
		target := &writeTarget{Server: server}
		if _, err := target.executeScript(ctx, writesSchema); err != nil {
			return err
		}
		targets = append(targets, target)
	}
	for _, c := range writeCases {
		for _, clientCount := range c.clientCounts {
			if title := fmt.Sprintf("%s, %d clients", c.title, clientCount); filter.MatchString(title) {
				if err := s.compareWrites(ctx, title, targets, c, clientCount); err != nil {
					return err
				}
			}
		}
	}
	for _, target := range targets {
		if err := target.verifyCheckouts(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) executeScript(ctx context.Context, script string) ([]*pgconn.Result, error) {
	connection, err := pgconn.Connect(ctx, s.DSNs[0])
	if err != nil {
		return nil, err
	}
	defer connection.Close(ctx)
	return connection.Exec(ctx, script).ReadAll()
}

func (t *writeTarget) verifyCheckouts(ctx context.Context) error {
	results, err := t.executeScript(ctx, countCheckouts)
	if err != nil {
		return err
	}
	counts, expected := results[0].Rows[0], t.checkoutCount.Load()
	for _, count := range counts {
		if string(count) != strconv.FormatInt(expected, 10) {
			return fmt.Errorf("%s acknowledged %d checkouts, but its orders, lines, stock and balances show %s", t.Name, expected, counts)
		}
	}
	return nil
}

func (s *Suite) compareWrites(ctx context.Context, title string, targets []*writeTarget, c writeCase, clientCount int) error {
	var trials []Trial
	for _, target := range targets {
		trials = append(trials, s.newLoopTrial(target.Name, target.Server, clientCount, func(ctx context.Context, connection *pgconn.PgConn) (executeFunc, error) {
			return c.prepare(ctx, connection, target)
		}))
	}
	series, err := s.Alternate(ctx, title, trials...)
	if err != nil {
		return err
	}
	for _, metric := range []Metric{{"commits/s", QueryRate.Get}, MedianLatency, {"CPU µs per commit", CPUPerQuery.Get}} {
		for _, other := range series[1:] {
			s.Report.Add(title, metric, series[0], other)
		}
	}
	return nil
}

func (c writeCase) prepare(ctx context.Context, connection *pgconn.PgConn, target *writeTarget) (executeFunc, error) {
	parameters := make([][]byte, 5)
	for i, text := range c.statements {
		if _, err := connection.Prepare(ctx, strconv.Itoa(i), text, slices.Repeat([]uint32{pgtype.Int8OID}, len(parameters))); err != nil {
			return nil, err
		}
	}
	return func() (time.Time, error) {
		for index := range parameters {
			value := 1 + rand.Int64N(writesRowCount)
			if index == 0 {
				value = target.lastID.Add(1)
			} else if index == 2 && c.isHot {
				value = 1
			}
			parameters[index] = strconv.AppendInt(parameters[index][:0], value, 10)
		}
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
		if slices.Equal(c.statements, checkoutStatements) {
			target.checkoutCount.Add(1)
		}
		return sendTime, nil
	}, nil
}
