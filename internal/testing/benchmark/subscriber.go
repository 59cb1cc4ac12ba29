package benchmark

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

// replicationTimeout limits the initial copy, and the wait for the last changes.
const replicationTimeout = 10 * time.Minute

// subscribeToShop replicates the tables of the sale, after schemaChange on both servers. It waits for the initial copy.
func subscribeToShop(ctx context.Context, publisher, subscriber *Server, schemaChange string) error {
	tables := workload.GetSaleTables()
	err := runScript(ctx, publisher, schemaChange+";\nCREATE PUBLICATION shop FOR TABLE "+strings.Join(slices.Sorted(maps.Keys(tables)), ", "))
	if err != nil {
		return err
	}
	statements := append(slices.Sorted(maps.Values(tables)), schemaChange,
		"CREATE SUBSCRIPTION shop CONNECTION "+sqlclient.QuoteText(publisher.DSNs[0])+" PUBLICATION shop")
	if err := runScript(ctx, subscriber, strings.Join(statements, ";\n")); err != nil {
		return err
	}
	return waitUntilTrue(ctx, subscriber, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
}

// waitForSubscriber waits until the subscriber has confirmed all commits of publisher so far.
func waitForSubscriber(ctx context.Context, publisher *Server) error {
	position, err := queryValue[string](ctx, publisher, "SELECT pg_current_wal_lsn()::text")
	if err != nil {
		return err
	}
	return waitUntilTrue(ctx, publisher, "SELECT pg_wal_lsn_diff(confirmed_flush_lsn, '"+position+"') >= 0 FROM pg_replication_slots WHERE slot_name = 'shop'")
}

func waitUntilTrue(ctx context.Context, server *Server, query string) error {
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	for range wait.Tick(ctx, statusPollInterval) {
		if isTrue, err := queryValue[bool](ctx, server, query); isTrue || err != nil {
			return err
		}
	}
	return fmt.Errorf("%s: wait for %s: %w", server.Name, query, ctx.Err())
}

func queryValue[T any](ctx context.Context, server *Server, query string) (value T, err error) {
	connection, err := pgx.Connect(ctx, server.DSNs[0])
	if err == nil {
		defer connection.Close(ctx)
		err = connection.QueryRow(ctx, query).Scan(&value)
	}
	if err != nil {
		return value, fmt.Errorf("%s: %s: %w", server.Name, query, err)
	}
	return value, nil
}

// compareSaleTables fails unless subject, which description names, has the rows of subscriber.
func (s *Suite) compareSaleTables(ctx context.Context, description string, subject, subscriber *Server) error {
	var rowCount uint64
	for name := range workload.GetSaleTables() {
		actual, subjectError := computeTableDigest(ctx, subject, name)
		expected, subscriberError := computeTableDigest(ctx, subscriber, name)
		if err := errors.Join(subjectError, subscriberError); err != nil {
			return fmt.Errorf("read table %s: %w", name, err)
		}
		if actual != expected {
			return fmt.Errorf("table %s has %+v in %s, and %+v in the subscriber", name, actual, description, expected)
		}
		rowCount += actual.rowCount
	}
	fmt.Fprintf(s.Progress, "%s and the subscriber have the same %d rows\n", description, rowCount)
	return nil
}

// tableDigest is independent of the order of the rows.
type tableDigest struct{ rowCount, hashSum uint64 }

func computeTableDigest(ctx context.Context, server *Server, tableName string) (digest tableDigest, err error) {
	connection, err := pgconn.Connect(ctx, server.DSNs[0])
	if err != nil {
		return digest, err
	}
	defer connection.Close(ctx)
	reader := connection.ExecParams(ctx, "SELECT * FROM "+tableName, nil, nil, nil, nil)
	for hash := fnv.New64a(); reader.NextRow(); hash.Reset() {
		for _, value := range reader.Values() {
			hash.Write(value)
			hash.Write([]byte{0})
		}
		digest.rowCount++
		digest.hashSum += hash.Sum64()
	}
	_, err = reader.Close()
	return digest, err
}
