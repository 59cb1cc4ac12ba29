package benchmark

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
)

// heavyInput is work that must not delay the pages and small writes of other tables.
type heavyInput struct {
	title string
	// The table heavy has rowCount rows with textLength bytes of text.
	rowCount, textLength int
	run                  func(context.Context, *Server) error
	// An input that writes runs once, and leaves background work. Any other is repeated.
	isWrite bool
}

var heavyInputs = []heavyInput{
	{"50 ILIKE terms over 8 MB", 1000, 8000, newScript(1, "SELECT count(*) FROM heavy WHERE "+joinFormatted(50, "body ILIKE '%%x%d%%'", " OR ")), false},
	{"ILIKE with LIMIT and no match in 100 MB", 5000, 20_000, newScript(1, "SELECT id FROM heavy WHERE body ILIKE '%xy%' LIMIT 20"), false},
	{"100 clients that each search 50 MB", 50_000, 1000, newScript(100, "SELECT count(*) FROM heavy WHERE body ILIKE '%abc%'"), false},
	{"NOT IN with 5,000 values", 300_000, 32, newScript(1, "SELECT count(*) FROM heavy WHERE number NOT IN ("+joinFormatted(5000, "%d", ",")+")"), false},
	{"count(DISTINCT) over a left join", 0, 0, newScript(1, "SELECT count(DISTINCT o.id) FROM orders o LEFT JOIN line_items l ON l.order_id = o.id WHERE o.id <= 230000"), false},
	{"UPDATE of a million rows", 1_000_000, 32, newScript(1, "UPDATE heavy SET number = number + 1"), true},
	{"DELETE of a million rows, then min(id)", 1_000_000, 32, newScript(1, "DELETE FROM heavy WHERE id < 1000000;\nSELECT min(id) FROM heavy"), true},
	{"400 deletions of the 1,000 oldest rows", 400_000, 32, newScript(1, strings.Repeat("DELETE FROM heavy WHERE id IN (SELECT id FROM heavy ORDER BY id LIMIT 1000);\n", 400)), true},
	{"4 million inserts in 400 transactions", 0, 0, insertBatches, true},
	{"Releasing a snapshot that is 200,000 commits old", 200_000, 32, updateBesideSnapshot, true},
}

// joinFormatted formats each number below count.
func joinFormatted(count int, format, separator string) string {
	parts := make([]string, count)
	for number := range parts {
		parts[number] = fmt.Sprintf(format, number)
	}
	return strings.Join(parts, separator)
}

func runScripts(ctx context.Context, server *Server, clientCount int, getScript func(clientIndex int) string) error {
	var group errgroup.Group
	for clientIndex := range clientCount {
		group.Go(func() error { return runScript(ctx, server, getScript(clientIndex)) })
	}
	return group.Wait()
}

func newScript(clientCount int, script string) func(context.Context, *Server) error {
	return func(ctx context.Context, server *Server) error {
		return runScripts(ctx, server, clientCount, func(int) string { return script })
	}
}

func formatInsert(firstID, rowCount, textLength int) string {
	return fmt.Sprintf("INSERT INTO heavy SELECT i, i, repeat(md5(i::text), %d) FROM generate_series(%d, %d) i;\n", textLength/32, firstID, firstID+rowCount-1)
}

func insertBatches(ctx context.Context, server *Server) error {
	const clientCount, batchCount, batchRowCount = 16, 25, 10_000
	return runScripts(ctx, server, clientCount, func(clientIndex int) string {
		var script strings.Builder
		for batchIndex := range batchCount {
			script.WriteString(formatInsert((batchIndex*clientCount+clientIndex)*batchRowCount, batchRowCount, 64))
		}
		return script.String()
	})
}

func updateBesideSnapshot(ctx context.Context, server *Server) error {
	const clientCount, commitCount = 32, 200_000
	connection, err := pgconn.Connect(ctx, server.DSNs[0])
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	err = connection.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT min(id) FROM heavy").Close()
	if err != nil {
		return err
	}
	return runScripts(ctx, server, clientCount, func(clientIndex int) string {
		return joinFormatted(commitCount/clientCount, fmt.Sprintf("UPDATE heavy SET number = 0 WHERE id = %d + %d * %%d", 1+clientIndex, clientCount), ";\n")
	})
}
