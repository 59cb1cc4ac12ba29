// Package shopqueries has about 300 queries of a shop's pages, dashboards and reports, and the data that they read.
package shopqueries

import (
	_ "embed"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	// OrderCount is the size for which the literals of the queries are chosen.
	OrderCount      = 2_000_000
	batchOrderCount = 5000
	loaderCount     = 4
)

var (
	//go:embed schema.sql
	schemaScript string
	//go:embed queries.sql
	queryScript string
	//go:embed later_queries.sql
	laterQueryScript string
)

// Query is one statement without parameters, whose result has a total order.
type Query struct{ Name, SQL string }

// List returns the queries.
func List() (queries []Query) {
	for line := range strings.Lines(queryScript + laterQueryScript) {
		if sql, name, isQuery := strings.Cut(strings.TrimSpace(line), "; -- "); isQuery {
			queries = append(queries, Query{Name: name, SQL: sql})
		}
	}
	return queries
}

// Load creates, fills and analyzes the tables. It calls execute for each statement, at times concurrently.
func Load(execute func(statement string) error) error {
	for statement := range strings.SplitSeq(strings.TrimSpace(schemaScript), ";\n") {
		var group errgroup.Group
		group.SetLimit(loaderCount)
		for first := 1; first == 1 || first <= OrderCount && strings.Contains(statement, "(:first"); first += batchOrderCount {
			batch := strings.NewReplacer(":first", strconv.Itoa(first), ":last", strconv.Itoa(first+batchOrderCount-1)).Replace(statement)
			group.Go(func() error { return execute(batch) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}
