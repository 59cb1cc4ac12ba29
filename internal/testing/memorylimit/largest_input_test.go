package memorylimit

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// largeInput is SQL that may succeed, time out or exceed a limit. If mayBeInvalid is set, it may fail with any error of the user.
type largeInput struct {
	text         string
	mayBeInvalid bool
}

// Each function and statement that release 0.3 lacks gets its largest and its deepest input.
func TestLargestInputsStayWithinTheLimit(t *testing.T) {
	limitFlag := fmt.Sprint("--memory-limit=", memoryLimitBytes)
	c := clustertest.Start(t, cluster.Options{MetaCount: 1, GatewayCount: 4, CoreCount: 8, Flags: map[cluster.Role][]string{
		cluster.RoleGateway: {limitFlag, "--slow-query-threshold=-1s"}, cluster.RoleStore: {limitFlag},
	}})
	owner := sqltest.Connect(t, c.DSNs[0])
	owner.MustRun(createLargeValues)
	calls, statements := listFunctionCalls(t, owner), listLargeStatements()
	require.Contains(t, strings.Join(calls, "\n"), "ts_rank_cd(")
	inputs := make(chan largeInput, len(statements)+len(calls)+1)
	for _, text := range statements {
		inputs <- largeInput{text: "BEGIN; SET LOCAL statement_timeout = '3s'; " + text}
	}
	inputs <- largeInput{"BEGIN ISOLATION LEVEL SERIALIZABLE; SET TRANSACTION SNAPSHOT " + longLiteral, true}
	for _, text := range calls {
		inputs <- largeInput{text, true}
	}
	close(inputs)

	var workers sync.WaitGroup
	for index, gateway := range c.Gateways {
		// Each worker has its own schema, so that none waits for the locks of another.
		client := sqltest.Connect(t, c.DSNs[index])
		client.MustRun(strings.ReplaceAll(`CREATE SCHEMA worker#; SET search_path = worker#, public; CREATE TABLE items (id int PRIMARY KEY);
			INSERT INTO items SELECT generate_series(1, 20)`, "#", fmt.Sprint(index)))
		client.MustRun("SET statement_timeout = '500ms'")
		workers.Go(func() {
			for input := range inputs {
				if !checkLargeInput(t, client, input) || !assert.Less(t, readPeakResidentBytes(t, gateway), uint64(memoryLimitBytes), "after %.300s", input.text) {
					return
				}
			}
		})
	}
	workers.Wait()
	assertStoresStayedWithin(t, c, memoryLimitBytes)
}

// checkLargeInput runs input, discards its rows and rolls it back. It reports whether client can continue.
func checkLargeInput(t *testing.T, client *sqltest.Client, input largeInput) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	start := time.Now()
	err := client.Exec(ctx, input.text).Close()
	if duration := time.Since(start); duration > 2*time.Second {
		t.Logf("%.1f s, %.80q: %.200q", duration.Seconds(), fmt.Sprint(err), input.text)
	}
	if code := sqltest.GetCode(err); err != nil {
		isLimit := pgerrcode.IsInsufficientResources(code) || pgerrcode.IsProgramLimitExceeded(code) || code == pgerrcode.QueryCanceled
		assert.True(t, isLimit || input.mayBeInvalid && !pgerrcode.IsInternalError(code), "%.300s: %.300s", input.text, err)
	}
	// A timeout can end the ROLLBACK too.
	for client.TxStatus() != 'I' && !client.IsClosed() {
		err = client.Exec(ctx, "ROLLBACK").Close()
	}
	return assert.False(t, client.IsClosed(), "after %.300s: %v", input.text, err)
}
