package differential

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// evaluationRun is the test of one type of equalValueTypes.
type evaluationRun struct {
	*comparer
	*evaluationSource
	// sequenceValues has the last value that countCalls took from Ordex and from PostgreSQL.
	sequenceValues [2]int
	// counts has the number of queries with each outcome.
	counts map[string]int
}

func runEvaluation(t *testing.T, both servers) {
	for index, valueType := range equalValueTypes {
		t.Run(valueType.name, func(t *testing.T) {
			t.Parallel()
			r := &evaluationRun{comparer: newComparer(t, both), counts: map[string]int{},
				evaluationSource: &evaluationSource{source: newSource(*seedFlag, uint64(index)), valueType: valueType, tablePrefix: fmt.Sprintf("e%d_", index)}}
			r.createTables()
			for range *evaluationQueryCountFlag {
				r.prepareState(fmt.Sprint("SET ordex.max_batch_rows = ", pick(r.source, 0, 0, 3)), r.ordex)
				r.startStatement()
				if !r.decide(5) {
					r.runQuery(r.finishStatement(r.generateQuery()))
				} else if !r.runUpdate(r.finishStatement(r.generateUpdate())) {
					return
				}
			}
			t.Log(r.counts)
			for _, name := range []string{"with rows", "with a division by zero", "with calls of nextval"} {
				assert.Positive(t, r.counts[name], name)
			}
			r.prepareState(fmt.Sprintf("DROP TABLE %[1]s0, %[1]s1, %[1]s2; DROP SEQUENCE %[1]scalls", r.tablePrefix), r.ordex, r.postgres)
		})
	}
}

// createTables puts x into no key, a secondary index and the primary key.
func (r *evaluationRun) createTables() {
	for index, keys := range [evaluationTableCount]string{"PRIMARY KEY (id)", "PRIMARY KEY (id), UNIQUE (x, id) INCLUDE (d)", "PRIMARY KEY (x, id), UNIQUE (id)"} {
		var rows []string
		for id := 1; id <= evaluationRowCount; id++ {
			value := quoteLiteral(pick(r.source, r.valueType.values...))
			if id%9 == 0 && !strings.HasPrefix(keys, "PRIMARY KEY (x") {
				value = "NULL"
			}
			rows = append(rows, fmt.Sprintf("(%d, %s, %s)", id, value, pick(r.source, "0", "1", "1", "2", "2", "3", "3", "NULL")))
		}
		name := fmt.Sprint(r.tablePrefix, index)
		r.prepareState(fmt.Sprintf("CREATE TABLE %s (id int, x %s, d int, %s)", name, r.valueType.columnTypes[index], keys), r.ordex, r.postgres)
		r.prepareState("INSERT INTO "+name+" VALUES "+strings.Join(rows, ", "), r.ordex, r.postgres)
	}
	r.prepareState("CREATE SEQUENCE "+r.tablePrefix+"calls", r.ordex, r.postgres)
	r.prepareState("SET jit = off; SET enable_self_join_elimination = off", r.postgres)
}

// countCalls returns how often each server has advanced the sequence since the previous call. One gateway leaves no gaps.
func (r *evaluationRun) countCalls() (actual, expected int) {
	previous := r.sequenceValues
	ordexResult, postgresResult := r.executeOnBoth(statement{sql: "SELECT nextval('" + r.tablePrefix + "calls')"})
	for index, result := range []*outcome{ordexResult, postgresResult} {
		require.Nil(r.t, result.failure)
		value, err := strconv.Atoi(result.rows[0][0])
		require.NoError(r.t, err)
		r.sequenceValues[index] = value
	}
	return r.sequenceValues[0] - previous[0] - 1, r.sequenceValues[1] - previous[1] - 1
}

func (r *evaluationRun) runQuery(query statement) {
	actual, expected := r.executeOnBoth(query)
	switch {
	case expected.getCode() == pgerrcode.DivisionByZero:
		r.counts["with a division by zero"]++
	case expected.failure != nil:
		r.addDifference(query, "the query is invalid", actual, expected)
	case len(expected.rows) > 0:
		r.counts["with rows"]++
	}
	problem := expectation{orderedColumnCount: totalOrder}.findDifference(actual, expected)
	if strings.Contains(query.sql, "nextval") {
		actualCount, expectedCount := r.countCalls()
		if expectedCount > 0 {
			r.counts["with calls of nextval"]++
		}
		if problem == "" && actualCount != expectedCount {
			problem = fmt.Sprintf("nextval ran %d times, expected %d", actualCount, expectedCount)
		}
	}
	if problem != "" {
		r.addDifference(query, problem, actual, expected)
	}
}

// runUpdate reports whether the servers still have the same rows.
func (r *evaluationRun) runUpdate(update statement) bool {
	actual, expected := r.executeOnBoth(update)
	r.history = append(r.history, inlineParameters(update)+";")
	problem := expectation{}.findDifference(actual, expected)
	if problem != "" {
		r.addDifference(update, problem, actual, expected)
	}
	return problem == ""
}
