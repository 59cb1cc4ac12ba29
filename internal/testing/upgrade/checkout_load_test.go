package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// orders.id has no unique index, so that a repeated value of its sequence stays visible.
const checkoutSchema = `
	CREATE TABLE products (id int PRIMARY KEY, sold_count int NOT NULL);
	INSERT INTO products VALUES (0, 0), (1, 0);
	CREATE TABLE orders (attempt int PRIMARY KEY, id bigserial, product_id int REFERENCES products, sale_number int);
	CREATE INDEX ON orders (product_id, sale_number);
	CREATE TABLE order_lines (attempt int REFERENCES orders, line int, PRIMARY KEY (attempt, line));
	CREATE TABLE carts (id serial PRIMARY KEY);
	CREATE TABLE cart_items (cart_id int REFERENCES carts ON DELETE CASCADE, attempt int, PRIMARY KEY (cart_id, attempt))`

// transientCodes are the errors that a conflict or a restart may cause.
var transientCodes = []string{
	pgerrcode.SerializationFailure, pgerrcode.DeadlockDetected, pgerrcode.StatementCompletionUnknown, pgerrcode.AdminShutdown, pgerrcode.CannotConnectNow,
}

// checkoutLoad runs interactive transactions that are correct only if all gateways respect each other's row locks, foreign keys and sequences.
type checkoutLoad struct {
	t     *testing.T
	mutex sync.Mutex
	// isCommitted has the attempts whose outcome the client knows. An attempt modulo writerCount is its writer.
	isCommitted  map[int]bool
	commitCounts [writerCount]int
}

func startCheckoutLoad(t *testing.T, dsns []string) *checkoutLoad {
	sqltest.Connect(t, dsns[0]).MustRun(checkoutSchema)
	l := &checkoutLoad{t: t, isCommitted: map[int]bool{}}
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() { l.runWriter(t.Context(), dsns[writer%len(dsns)], writer) })
	}
	t.Cleanup(writers.Wait)
	return l
}

func (l *checkoutLoad) runWriter(ctx context.Context, dsn string, writer int) {
	attempt := writer
	for range wait.Tick(ctx, writeInterval) {
		connection, err := pgx.Connect(ctx, dsn)
		if err != nil {
			continue
		}
		for ; !connection.IsClosed() && wait.Sleep(ctx, writeInterval) == nil; attempt += writerCount {
			l.checkError(l.runCheckout(ctx, connection, attempt))
			// The next writer is on the other gateway, and races to add an item to the cart that this one deletes.
			statement := fmt.Sprintf("INSERT INTO cart_items SELECT id, %d FROM carts", attempt)
			if (attempt/writerCount+writer)%2 == 0 {
				statement = "DELETE FROM carts; INSERT INTO carts DEFAULT VALUES"
			}
			if _, err := connection.Exec(ctx, statement); sqltest.GetCode(err) != pgerrcode.ForeignKeyViolation {
				l.checkError(err)
			}
		}
		_ = connection.Close(ctx)
	}
}

func (l *checkoutLoad) checkError(err error) {
	if serverError, isFromServer := errors.AsType[*pgconn.PgError](err); isFromServer && l.t.Context().Err() == nil {
		assert.Contains(l.t, transientCodes, serverError.Code, serverError.Message)
	}
}

func (l *checkoutLoad) runCheckout(ctx context.Context, connection *pgx.Conn, attempt int) error {
	options, productID := pgx.TxOptions{IsoLevel: pgx.ReadCommitted}, attempt/writerCount%2
	if attempt%3 == 0 {
		options.IsoLevel = pgx.RepeatableRead
	}
	hasSentCommit := false
	err := pgx.BeginTxFunc(ctx, connection, options, func(transaction pgx.Tx) error {
		var soldCount int
		if err := transaction.QueryRow(ctx, "SELECT sold_count FROM products WHERE id = $1 FOR UPDATE", productID).Scan(&soldCount); err != nil {
			return err
		}
		_, err := transaction.Exec(ctx, fmt.Sprintf(`INSERT INTO orders (attempt, product_id, sale_number) VALUES (%d, %d, %d);
			SAVEPOINT lines; INSERT INTO order_lines VALUES (%[1]d, 3); ROLLBACK TO lines;
			INSERT INTO order_lines SELECT attempt, generate_series(1, 2) FROM orders WHERE attempt = %[1]d;
			UPDATE products SET sold_count = %[3]d WHERE id = %[2]d`, attempt, productID, soldCount+1))
		hasSentCommit = err == nil
		return err
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil {
		l.isCommitted[attempt] = true
		l.commitCounts[attempt%writerCount]++
	} else if !hasSentCommit || sqltest.GetCode(err) == pgerrcode.SerializationFailure {
		l.isCommitted[attempt] = false
	}
	return err
}

// waitForCommits returns the known outcomes, after each writer has committed again.
func (l *checkoutLoad) waitForCommits() (isCommitted map[int]bool) {
	l.mutex.Lock()
	clear(l.commitCounts[:])
	l.mutex.Unlock()
	require.Eventually(l.t, func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		isCommitted = maps.Clone(l.isCommitted)
		return !slices.Contains(l.commitCounts[:], 0)
	}, sqltest.Timeout, writeInterval, "a writer no longer commits")
	return isCommitted
}

// verify compares the rows that client reads with the outcomes that the writers got.
func (l *checkoutLoad) verify(client *sqltest.Client) {
	l.t.Helper()
	isCommitted, isStored := l.waitForCommits(), map[string]bool{}
	for attempt := range strings.FieldsSeq(client.MustRun("SELECT attempt FROM orders")) {
		isStored[attempt] = true
	}
	for attempt, expected := range isCommitted {
		require.Equal(l.t, expected, isStored[strconv.Itoa(attempt)], "the order of attempt %d", attempt)
	}
	for violation, query := range map[string]string{
		"repeated sequence value": "SELECT id FROM orders GROUP BY id HAVING count(*) > 1",
		"shared row lock":         "SELECT sale_number FROM orders GROUP BY product_id, sale_number HAVING count(*) > 1",
		"lost update":             "SELECT id FROM products WHERE sold_count <> (SELECT count(*) FROM orders WHERE product_id = products.id)",
		"partial transaction":     "SELECT attempt FROM orders LEFT JOIN order_lines USING (attempt) GROUP BY attempt HAVING count(line) <> 2 OR max(line) <> 2",
		"line without order":      "SELECT attempt FROM order_lines EXCEPT SELECT attempt FROM orders",
		"item without cart":       "SELECT cart_id FROM cart_items EXCEPT SELECT id FROM carts",
	} {
		require.Equal(l.t, "0", client.MustRun("SELECT count(*) FROM ("+query+") violations"), violation)
	}
}
