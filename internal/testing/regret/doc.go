// Package regret checks that the cost of a page does not depend on the planner's estimates (I25). It has only tests.
//
// A seeded generator makes page queries over skewed and correlated tables. Each is planned with fresh, stale
// or no statistics. The default execution must give PostgreSQL's rows. It is compared with candidate plans that
// start from every table and index, and should read at most 4 times the keys of the best, plus 1,000. A query
// over that bound fails the test. About one seed in 1,000 does (journal/decisions/competing-plans.md); no default seed does.
//
// The default takes seconds. For a long run, or to repeat a failure:
//
//	go test ./internal/testing/regret -timeout 0 -seed 1 -queries 10000
//	go test ./internal/testing/regret -queries 0 -seeds '400031 501490'
package regret
