package differential

import (
	"flag"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

var (
	seedFlag            = flag.Uint64("seed", 1, "seed of the first random schema, and of the expression values")
	schemaCountFlag     = flag.Uint64("schemas", 6, "number of random schemas")
	statementCountFlag  = flag.Int("statements", 200, "number of random statements per schema")
	blockCountFlag      = flag.Int("blocks", 60, "number of random DO blocks")
	expressionCountFlag = flag.Int("expressions", 25, "number of instances of each expression template")

	evaluationQueryCountFlag = flag.Int("evaluation-queries", 150, "number of queries per type with values that are equal but not identical")

	repetitionCountFlag = flag.Int("repetitions", 24, "number of executions of each repeated statement")

	textCountFlag = flag.Int("texts", 400, "number of random inputs of each statement on text search")

	shapeSchemaCountFlag = flag.Uint64("shape-schemas", 2, "number of sets of large tables for nested queries")
	shapeQueryCountFlag  = flag.Int("shape-queries", 400, "number of nested queries per set of large tables")
	spillingIntervalFlag = flag.Int("spilling-interval", 100, "number of nested queries of which one needs a temporary file")
	shapeTimeoutFlag     = flag.Duration("shape-timeout", 5*time.Second, "statement_timeout of a nested query")
)

// servers holds the system under test and its reference.
type servers struct {
	ordex       *cluster.Cluster
	postgresDSN string
}

func TestAgainstPostgres(t *testing.T) {
	postgresDSN := startReference(t)
	both := servers{ordex: clustertest.Start(t, cluster.Options{GatewayCount: 2}), postgresDSN: postgresDSN}
	for _, dsn := range []string{both.ordex.DSNs[0], postgresDSN} {
		require.NoError(t, connect(t, dsn).Exec(t.Context(), createEnumSQL).Close())
	}
	for name, run := range map[string]func(*testing.T, servers){
		"Scripts": runScripts, "Expressions": runExpressions, "RandomSchemas": runRandomSchemas, "Copy": runCopy, "Pages": runPages, "PlanShapes": runPlanShapes,
		"Evaluation": runEvaluation, "TextSearch": runTextSearch, "Blocks": runBlocks, "WithWrites": runWithWrites, "InvertedIndexes": runInvertedIndexes,
		"Repetitions": runRepetitions,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, both)
		})
	}
}

// startReference returns the URL of a database with Ordex's locale: byte order, and the case mapping and letters of Unicode.
func startReference(t *testing.T) string {
	server := clustertest.StartPostgres(t, "max_parallel_workers_per_gather=0")
	connection := connect(t, server.DSN)
	majorVersion, _, _ := strings.Cut(connection.ParameterStatus("server_version"), ".")
	if version, _ := strconv.Atoi(majorVersion); version < 18 {
		t.Skipf("the reference must be PostgreSQL 18 or later, not %s; set ORDEX_POSTGRES_BIN", majorVersion)
	}
	_, err := connection.Exec(t.Context(), "CREATE DATABASE reference TEMPLATE template0 LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8' LC_CTYPE 'C.UTF-8'").ReadAll()
	require.NoError(t, err)
	location, err := url.Parse(server.DSN)
	require.NoError(t, err)
	location.Path = "/reference"
	return location.String()
}

func connect(t *testing.T, dsn string) *pgconn.PgConn {
	connection, err := pgconn.Connect(t.Context(), dsn)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Conn().Close() })
	return connection
}
