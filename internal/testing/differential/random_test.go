package differential

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
)

func runRandomSchemas(t *testing.T, both servers) {
	for seed := *seedFlag; seed < *seedFlag+*schemaCountFlag; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			run := &randomRun{comparer: newComparer(t, both), schemaSource: &schemaSource{source: newSource(seed, 0)}}
			run.otherGateway = connect(t, both.ordex.DSNs[1])
			run.createSchema(seed)
			topologyChanged := run.startTopologyChange(both.ordex.DataDirectory)
			for index := 0; index < *statementCountFlag && !run.hasDiverged; index++ {
				run.runStep()
			}
			require.NoError(t, <-topologyChanged)
			if !run.hasDiverged {
				run.runDerivedTables()
			}
			run.finish()
		})
	}
}

// largeSchemaFactor multiplies the row counts and batch sizes of a large schema.
const largeSchemaFactor = 10

// randomRun is the test of one random schema.
type randomRun struct {
	*comparer
	*schemaSource
	// otherGateway takes turns with comparer.ordex, so that each must see the other's writes.
	otherGateway *pgconn.PgConn
	// overlapsTopologyChange reports that an explicit transaction is open and began before isTopologyFinal.
	overlapsTopologyChange bool
	isTopologyFinal        atomic.Bool
	// hasDiverged is set once a write has left the servers with different data.
	hasDiverged bool
	// The counts show that the comparison is not vacuous.
	queryCount, nonEmptyCount, refusedCount, invalidCount int
}

func (r *randomRun) setTimeZone() {
	r.prepareState("SET TIME ZONE "+quoteLiteral(timeZones[r.values.IntN(len(timeZones))]), r.ordex, r.otherGateway, r.postgres)
}

func (r *randomRun) createSchema(seed uint64) {
	r.setTimeZone()
	families := []string{"number"}
	for range 3 {
		families = append(families, pick(r.source, sqlTypes...).family)
	}
	r.isLarge = r.decide(25)
	for index := range 3 {
		t, definition := r.generateTable(fmt.Sprintf("s%d_t%d", seed, index), families)
		r.prepareState(definition+r.generateStorageOptions(t), r.ordex)
		require.Nil(r.t, r.executeOn(r.postgres, statement{sql: definition}).failure)
		// Indexes are created both before the rows and by a backfill.
		for _, rowCount := range []int{pick(r.source, 0, 5, 20), pick(r.source, 1, 10, 25), pick(r.source, 0, 0, 15)} {
			if r.isLarge {
				rowCount *= largeSchemaFactor
			}
			if rowCount > 0 {
				r.startStatement()
				r.runWrite(r.finishStatement(r.generateInsert(t, rowCount)), "")
			}
			if r.decide(75) {
				r.startStatement()
				r.runWrite(r.finishStatement(r.generateIndex(t)), r.generateStorageOptions(t))
			}
		}
		if r.decide(30) {
			r.prepareState("ANALYZE "+t.name, r.ordex)
		}
	}
}

// startTopologyChange splits and moves the ranges of a table while the statements run.
func (r *randomRun) startTopologyChange(dataDirectory string) <-chan error {
	binary, tableName, result := clustertest.BuildBinary(r.t), pick(r.source, r.tables...).name, make(chan error, 1)
	commands := [][]string{{"split", "--count", strconv.Itoa(2 + r.random.IntN(8))}, {"scatter"}}
	go func() {
		defer close(result)
		defer r.isTopologyFinal.Store(true)
		for _, command := range commands {
			arguments := slices.Concat([]string{"admin"}, command, []string{"--data-dir", dataDirectory, "--table", tableName})
			if output, err := exec.CommandContext(r.t.Context(), binary, arguments...).CombinedOutput(); err != nil {
				result <- fmt.Errorf("ordex %v: %w\n%s", arguments, err, output)
				return
			}
		}
	}()
	return result
}

// rollBackIfAborted ends the transaction on both servers if a move has aborted it. An operator's move
// does that to a transaction that is open for a second, as any can be on a slow machine.
func (r *randomRun) rollBackIfAborted(actual *outcome) bool {
	isAborted := r.overlapsTopologyChange && actual.getCode() == pgerrcode.SerializationFailure
	if isAborted {
		r.prepareState("ROLLBACK", r.ordex, r.postgres)
	}
	r.overlapsTopologyChange = r.overlapsTopologyChange && r.ordex.TxStatus() != 'I'
	return isAborted
}

func (r *randomRun) runStep() {
	if r.decide(30) && r.ordex.TxStatus() == 'I' {
		r.ordex, r.otherGateway = r.otherGateway, r.ordex
	}
	r.startStatement()
	r.aliasCount, r.hasGrouping = 0, false
	switch choice := r.random.IntN(100); {
	case choice < 3 && r.ordex.TxStatus() == 'I':
		r.overlapsTopologyChange = !r.isTopologyFinal.Load()
		r.runWrite(r.finishStatement("BEGIN"), "")
	case choice < 15 && r.ordex.TxStatus() != 'I', r.ordex.TxStatus() == 'E':
		r.runWrite(r.finishStatement(pick(r.source, "COMMIT", "COMMIT", "ROLLBACK")), "")
	case choice >= 98 && r.ordex.TxStatus() == 'I':
		r.runWrite(r.finishStatement(r.generateSchemaChange(pick(r.source, r.tables...))), "")
	case choice == 97:
		t := pick(r.source, r.tables...)
		r.runWrite(statement{sql: "COPY " + t.name + " FROM STDIN (FORMAT csv)", copyData: r.generateCopyData(t, 1+r.random.IntN(8))}, "")
	case choice < 25:
		if write := r.finishStatement(r.generateWrite()); !r.hasGrouping {
			r.runWrite(write, "")
		}
	default:
		budget := "16MB"
		// A refusal would abort an open transaction on one server only.
		if r.ordex.TxStatus() == 'I' {
			budget = pick(r.source, budget, budget, "1MB", "256kB", "64kB", "32kB")
		}
		batchRows := pick(r.source, 1, 2, 3, 7, 64, 0)
		if r.isLarge {
			batchRows *= largeSchemaFactor
		}
		r.prepareState(fmt.Sprintf("SET ordex.max_batch_rows = %d; SET ordex.query_memory_budget = '%s'", batchRows, budget), r.ordex)
		// The same query with other constants, or in another time zone, reuses the cached plan.
		structureSeed := r.random.Uint64()
		for count := pick(r.source, 1, 1, 3); count > 0 && r.ordex.TxStatus() != 'E'; count-- {
			r.random = rand.New(rand.NewPCG(structureSeed, 0))
			r.startStatement()
			r.aliasCount, r.hasGrouping = 0, false
			r.runQuery(budget != "16MB")
			if r.values.IntN(20) == 0 && r.ordex.TxStatus() == 'I' {
				r.setTimeZone()
			}
		}
		if budget != "16MB" {
			r.prepareState("RESET ordex.query_memory_budget", r.ordex)
		}
	}
}

// runWrite runs a statement that changes state. Only Ordex gets ordexOptions.
func (r *randomRun) runWrite(write statement, ordexOptions string) {
	original := write
	head, _, _ := strings.Cut(write.sql, " WHERE ")
	write.sql = head + ordexOptions + write.sql[len(head):]
	actual := r.executeOn(r.ordex, write)
	if r.rollBackIfAborted(actual) {
		return
	}
	expected := r.executeOn(r.postgres, original)
	r.history = append(r.history, inlineParameters(write)+";")
	if write.copyData != "" {
		r.history = append(r.history, write.copyData+`\.`)
	}
	if problem := (expectation{}).findDifference(actual, expected); problem != "" {
		r.addDifference(write, problem, actual, expected)
		r.hasDiverged = true
	}
}

func (r *randomRun) runQuery(mayExceedBudget bool) {
	sql, rules := r.generateQuery()
	unlimited := r.finishStatement(sql)
	query := unlimited
	if r.decide(50) {
		query = r.finishStatement(sql + r.generateLimit())
	}
	actual, expected := r.executeOnBoth(query)
	r.queryCount++
	switch {
	case r.rollBackIfAborted(actual):
		return
	case actual.getCode() == pgerrcode.OutOfMemory && mayExceedBudget:
		r.refusedCount++
		return
	case expected.failure != nil:
		r.invalidCount++
	case len(expected.rows) > 0:
		r.nonEmptyCount++
	}
	if query.sql != sql && rules.orderedColumnCount != totalOrder && expected.failure == nil {
		rules.candidates = r.executeOn(r.postgres, unlimited)
	}
	if problem := rules.findDifference(actual, expected); problem != "" {
		r.addDifference(query, problem, actual, expected)
		r.history = append(r.history, "-- "+inlineParameters(query))
		r.hasDiverged = r.ordex.TxStatus() != r.postgres.TxStatus()
	}
}

// finish compares the final contents, and drops the tables.
func (r *randomRun) finish() {
	r.t.Logf("%d queries: %d with rows, %d over budget, %d invalid", r.queryCount, r.nonEmptyCount, r.refusedCount, r.invalidCount)
	r.runWrite(statement{sql: "COMMIT"}, "")
	r.prepareState("RESET ALL", r.ordex, r.postgres)
	for _, t := range r.tables {
		if !r.hasDiverged {
			r.runWrite(statement{sql: "SELECT * FROM " + t.name}, "")
		}
		for _, connection := range []*pgconn.PgConn{r.ordex, r.postgres} {
			require.Nil(r.t, r.executeOn(connection, statement{sql: "DROP TABLE " + t.name}).failure)
		}
	}
	require.True(r.t, r.hasDiverged || r.nonEmptyCount > r.queryCount/20, "too few queries returned rows")
}

var parameterPattern = regexp.MustCompile(`\$\d+`)

// inlineParameters returns the statement in a form that psql can run.
func inlineParameters(s statement) string {
	return parameterPattern.ReplaceAllStringFunc(s.sql, func(reference string) string {
		number, _ := strconv.Atoi(reference[1:])
		return quoteLiteral(s.parameters[number-1])
	})
}
