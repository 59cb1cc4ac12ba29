// Package differential compares a real Ordex cluster with a real PostgreSQL 18. It has only tests.
//
// Every statement goes to both servers, as literal text or prepared, in text or binary format, and
// the parameter types, column types, values and SQLSTATEs must agree. The statements come from:
//
//   - testdata/*.sql, which covers each construct of docs/sql.md;
//   - testdata/expressions.txt, whose templates are filled with the edge values of every type;
//   - random schemas, data, writes and queries, under random batch sizes, budgets and split points,
//     through two gateways and while ranges move;
//   - reports that are repeated with other parameters, budgets and workers;
//   - random DO blocks, and random writes inside WITH;
//   - random documents and queries of text search, and random writes and searches on tables with GIN indexes;
//   - random nested queries on tables large enough for hashed joins, rewrites and temporary files;
//   - random nested queries with grouping sets, expressions that fail or advance a sequence, and values that are
//     equal but not identical, such as 1.0 and 1.00.
//
// The defaults take seconds. For a long run, or to repeat a failure:
//
//	go test ./internal/testing/differential -timeout 0 -artifacts -seed 1000 -schemas 500 -expressions 2000
//	go test ./internal/testing/differential -timeout 0 -artifacts -run /PlanShapes -seed 1000 -shape-schemas 40 -shape-queries 2500 -spilling-interval 400
//	go test ./internal/testing/differential -timeout 0 -artifacts -run /Evaluation -seed 1000 -evaluation-queries 5000
package differential
