package transaction_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// The long keys make a few rows fill several flushes.
	createWideItems = `CREATE TABLE items (id int, padding text, amount int, code int UNIQUE, PRIMARY KEY (id, padding));
		CREATE INDEX ON items (amount);
		INSERT INTO items SELECT n, repeat('p', 400), n % 100, 2 * n FROM generate_series(1, 5000) n`
	changeWideItems = `UPDATE items SET amount = amount + 3 WHERE id % 500 = 1; UPDATE items SET amount = 0 WHERE id % 700 = 2;
		UPDATE items SET amount = 5, code = -id WHERE id % 900 = 0; DELETE FROM items WHERE id % 800 = 3;
		INSERT INTO items VALUES (0, '', 9, 0), (2500, '', 9, -1), (6000, '', 9, -2)`
	summarizeWideItems = `SELECT md5(string_agg(concat_ws(' ', id, amount, code), ',' ORDER BY id, code)) FROM items;
		SELECT count(*), sum(amount * id::bigint) FROM (SELECT amount, id FROM items ORDER BY amount LIMIT 9000) entries;
		SELECT count(*), sum(code * id::bigint) FROM (SELECT code, id FROM items ORDER BY code LIMIT 9000) entries`
)

func TestLargeStatementThatRestartsEqualsALaterOne(t *testing.T) {
	t.Parallel()
	tests := map[string]func(clientPair){}
	for name, statement := range map[string]string{
		"update":                             "UPDATE items SET amount = 2 * amount + 1 WHERE amount > 0 RETURNING id, amount",
		"delete":                             "DELETE FROM items WHERE amount > 0 AND id + 0 > 1",
		"all new values differ":              "UPDATE items SET amount = amount + (SELECT max(amount) FROM items)",
		"an unchanged row no longer matches": "UPDATE items SET amount = amount + 1 WHERE id <> (SELECT count(*) FROM items) - 10",
		"a late row changes a unique key":    "UPDATE items SET amount = amount + 1, code = code + id / 4900 * 20000",
		"after other writes and a rollback": `BEGIN; UPDATE items SET amount = 77 WHERE id = 10; SAVEPOINT s; UPDATE items SET amount = amount + 1;
			SELECT sum(amount) FROM items; ROLLBACK TO s; COMMIT`,
	} {
		tests[name] = func(c clientPair) {
			rename := strings.NewReplacer("items", "expected").Replace
			c.observer.MustRun(createWideItems)
			c.observer.MustRun(rename(createWideItems))
			c.observer.MustRun(rename(changeWideItems))
			expected := c.observer.MustRun(rename(statement))

			c.second.MustRun("BEGIN; " + changeWideItems)
			var running sync.WaitGroup
			var actual string
			running.Go(func() { actual = c.first.Run(statement) })
			c.waitUntilBlocked(c.first, c.second)
			c.second.MustRun("COMMIT")
			running.Wait()
			require.Equal(c.t, slices.Sorted(strings.Lines(expected)), slices.Sorted(strings.Lines(actual)))
			c.observer.Expect(summarizeWideItems, c.observer.MustRun(rename(summarizeWideItems)))
		}
	}
	runPairTests(t, tests)
}
