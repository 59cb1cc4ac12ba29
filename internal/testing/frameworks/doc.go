// Package frameworks runs an order-history program, written for each of the common application stacks,
// on an empty Ordex cluster and on an empty PostgreSQL, and requires the same output. It has only tests.
//
// A program is a directory testdata/LANGUAGE/STACK. It runs in a temporary copy of that directory, connects
// to DATABASE_URL with no setting that is specific to Ordex, and prints what it migrated, reflected and read.
// It prints no generated IDs, since those of Ordex have gaps.
//
// By default one stack per language runs. To run all of them:
//
//	scripts/test ./internal/testing/frameworks -all-stacks
package frameworks
