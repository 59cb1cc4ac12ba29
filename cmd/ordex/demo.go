package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/spf13/cobra"

	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{Use: "demo", Short: "Start a temporary cluster, load a small shop, and run its pages", Args: cobra.NoArgs}
	keepRunning := command.Flags().Bool("keep", false, "leave the cluster running until SIGINT, and print the psql command")
	orderCount := command.Flags().Int64("orders", 20_000, "number of orders")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		directory, err := os.MkdirTemp("", "ordex-demo-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		// The gateway reads from its own zone, so it takes nine stores to spread a page over three.
		const storeCount = 9
		command.Printf("Starting 5 meta members, %d stores and a gateway in %s\n", storeCount, directory)
		c, err := cluster.Start(ctx, cluster.Options{DataDirectory: directory, StoreCount: storeCount})
		if err != nil {
			return err
		}
		defer c.Kill()
		if err := runDemo(ctx, c.DSNs, *orderCount, command.OutOrStdout()); err != nil {
			return err
		}
		if *keepRunning {
			command.Printf("\nThe cluster is running. Ctrl-C stops it and deletes its data.\n  psql '%s'\n", c.DSNs[0])
			reportCrashes(ctx, c, command.ErrOrStderr())
		}
		return nil
	}
	return command
}

func runDemo(ctx context.Context, dsns []string, orderCount int64, output io.Writer) error {
	loaded, err := workload.Load(ctx, workload.LoadOptions{
		DSNs: dsns, Parameters: shop.Parameters{Seed: 1, OrderCount: orderCount}, ConnectionCount: 4,
		OnProgress: newProgressCallback("Loading", "rows"),
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Loaded %d rows, with three replicas, in %.1f s\n", loaded.RowCount, loaded.Seconds)

	connection, err := pgconn.Connect(ctx, dsns[0])
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	literals := strings.NewReplacer("$1", "7", "$2", "'shipped'")
	for _, sql := range []string{workload.NewestSQL, workload.HistorySQL, workload.SellerPageSQL} {
		if err := showQuery(ctx, connection, literals.Replace(sql), 5, output); err != nil {
			return err
		}
	}
	// Another customer's rows are not yet in the gateway's cache.
	if err := showQuery(ctx, connection, "EXPLAIN ANALYZE "+strings.ReplaceAll(workload.NewestSQL, "$1", "8"), 50, output); err != nil {
		return err
	}

	fmt.Fprint(output, "\nRunning pages and checkouts for 3 s, verifying every answer\n")
	result, err := workload.Run(ctx, workload.RunOptions{DSNs: dsns, ConnectionCount: 4, Duration: 3 * time.Second})
	if err != nil {
		return err
	}
	result.WriteReport(output)
	return result.GetWrongAnswerError()
}

// showQuery prints a query, its first rows and its latency.
func showQuery(ctx context.Context, connection *pgconn.PgConn, sql string, shownRowCount int, output io.Writer) error {
	start := time.Now()
	result := connection.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
	latency := time.Since(start)
	if result.Err != nil {
		return fmt.Errorf("%s: %w", sql, result.Err)
	}
	fmt.Fprintf(output, "\n%s;\n", sql)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, field := range result.FieldDescriptions {
		fmt.Fprintf(table, "\t%s", field.Name)
	}
	for _, values := range result.Rows[:min(len(result.Rows), shownRowCount)] {
		fmt.Fprintln(table)
		for _, value := range values {
			fmt.Fprintf(table, "\t%s", value)
		}
	}
	fmt.Fprintf(table, "\n(%d rows in %.1f ms)\n", len(result.Rows), latency.Seconds()*1000)
	return table.Flush()
}
