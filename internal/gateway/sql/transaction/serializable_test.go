package transaction_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

const beginSerializable = "BEGIN ISOLATION LEVEL SERIALIZABLE; "

func TestSerializableValidatesReads(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	reader, writer := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	reader.MustRun(`CREATE TABLE shops (id int PRIMARY KEY, name text UNIQUE, visits int); CREATE TABLE notes (shop_id int REFERENCES shops, shop_name text REFERENCES shops (name));
		CREATE TABLE stock (shop_id int, item_id int, quantity int, label text, PRIMARY KEY (shop_id, item_id)) WITH (hash_buckets = 4);
		CREATE INDEX ON stock (label DESC); CREATE VIEW prices AS SELECT 10 AS price; CREATE VIEW offers AS TABLE prices`)
	const update = "UPDATE stock SET quantity = quantity + 1 WHERE shop_id = 1 AND item_id = 1"
	for _, test := range []struct {
		read, write string
		conflicts   bool
	}{
		{"SELECT * FROM stock WHERE shop_id = 1 AND item_id = 1", update, true},
		{"SELECT * FROM stock WHERE shop_id = 1 AND item_id = 2", update, false},
		{"SELECT * FROM stock WHERE shop_id = 1 AND item_id = 9", "INSERT INTO stock VALUES (1, 9)", true},
		{"SELECT count(*) FROM stock WHERE shop_id = 1", "INSERT INTO stock VALUES (1, 9)", true},
		{"SELECT count(*) FROM stock WHERE shop_id = 1", "INSERT INTO stock VALUES (2, 9)", false},
		{"SELECT count(*) FROM stock WHERE shop_id > 1", "INSERT INTO stock VALUES (7, 9)", true},
		{"SELECT count(*) FROM stock WHERE label = 'b'", "UPDATE stock SET label = 'b' WHERE shop_id = 2", true},
		{"SELECT count(*) FROM stock WHERE label = 'b'", "UPDATE stock SET label = 'c' WHERE shop_id = 2", false},
		{"SELECT count(*) FROM stock WHERE label LIKE 'b%'", "UPDATE stock SET label = 'bc' WHERE shop_id = 2", true},
		{"DECLARE c CURSOR FOR TABLE stock; FETCH ALL c", "DELETE FROM stock WHERE shop_id = 2", true},
		{"DECLARE c CURSOR WITH HOLD FOR TABLE stock", "INSERT INTO stock VALUES (7, 9)", true},
		{"DECLARE c CURSOR WITH HOLD FOR SELECT id FROM shops UNION ALL SELECT shop_id FROM stock; FETCH 1 c", "INSERT INTO stock VALUES (7, 9)", true},
		{"SELECT * FROM stock WHERE shop_id = 3 AND item_id = 1999", "INSERT INTO stock SELECT 3, generate_series(1, 2000)", true},
		{"SELECT count(*) FROM generate_series(1, 30000, 10) i JOIN stock ON shop_id = 1 AND item_id = i", update, true},
		{"UPDATE stock SET quantity = 0 WHERE shop_id = 1 AND item_id = 1 AND quantity > 5", update, true},
		{"SAVEPOINT s; TABLE stock; ROLLBACK TO s", update, true},
		{"SAVEPOINT s; INSERT INTO stock VALUES (1, 9); ROLLBACK TO s", "INSERT INTO stock VALUES (1, 9)", true},
		{"SAVEPOINT s; INSERT INTO stock VALUES (2, 1)", "DELETE FROM stock WHERE shop_id = 2", true},
		{"SAVEPOINT s; INSERT INTO notes VALUES (2)", "INSERT INTO shops VALUES (2)", true},
		{"SAVEPOINT s; INSERT INTO notes VALUES (NULL, 'b')", "INSERT INTO shops VALUES (2, 'b')", true},
		{"INSERT INTO notes VALUES (1, 'a')", "UPDATE shops SET visits = 1 WHERE id = 1", false},
		{"TABLE offers", "CREATE OR REPLACE VIEW prices AS SELECT 20 AS price", true},
		{"TABLE offers", "DROP VIEW offers; CREATE VIEW offers AS SELECT 30 AS price", true},
		{"CREATE OR REPLACE VIEW offers AS TABLE prices; TABLE offers", update, false},
		{"SELECT 1", "INSERT INTO notes VALUES (1)", false},
		{"SELECT visits FROM shops WHERE id = 1", "ALTER TABLE shops DROP visits, ADD visits int DEFAULT 9", true},
	} {
		writer.MustRun(`DELETE FROM notes; DELETE FROM shops; DELETE FROM stock;
			INSERT INTO shops VALUES (1, 'a'); INSERT INTO stock VALUES (1, 1, 5, 'a'), (1, 2, 5, 'a'), (2, 1, 5, 'a')`)
		if reader.Run(beginSerializable + test.read); reader.TxStatus() == 'E' {
			reader.MustRun("ROLLBACK TO s")
		}
		writer.MustRun(beginSerializable + test.write + "; COMMIT")
		reader.MustRun("INSERT INTO notes VALUES (NULL)")
		assert.Equal(t, map[bool]string{true: "ERROR 40001", false: "COMMIT"}[test.conflicts], reader.Run("COMMIT"), test)
	}
	// A transaction without writes is never refused, and as in PostgreSQL, the other levels refuse no reader.
	reader.MustRun(beginSerializable + "TABLE stock; TABLE shops FOR UPDATE")
	writer.MustRun(beginSerializable + update + "; COMMIT")
	reader.MustRun("COMMIT; " + beginSerializable + "TABLE stock")
	writer.MustRun(update)
	reader.MustRun("INSERT INTO notes VALUES (NULL); COMMIT; " + beginSerializable + "SELECT 1")
	writer.MustRun("TRUNCATE stock")
	assert.Contains(t, reader.Run("TABLE stock; INSERT INTO notes VALUES (NULL); COMMIT"), "ERROR 40001")

	for id, test := range [][2]string{{"SELECT FROM shops WHERE id = 10", "ERROR 40001"}, {"SELECT 1", "ERROR 23505"}} {
		insert := fmt.Sprintf("INSERT INTO shops VALUES (%d)", 10+id)
		reader.MustRun("ROLLBACK; " + beginSerializable + test[0])
		writer.MustRun(insert)
		reader.Expect(insert, test[1])
	}
}

func TestSerializableValidatesTransactionThatBeginsWithCopy(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	first, second := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	first.MustRun("CREATE TABLE bookings (id int PRIMARY KEY)")
	first.MustRun(beginSerializable)
	second.MustRun(beginSerializable)
	first.MustRun("COPY bookings FROM STDIN;\n1\n")
	second.MustRun("COPY bookings FROM STDIN;\n2\n")
	first.Expect("TABLE bookings", "1")
	second.Expect("TABLE bookings", "2")
	first.Expect("COMMIT", "COMMIT")
	second.Expect("COMMIT", "ERROR 40001")
}

func TestSerializableScanCommitsBesideSteadyWrites(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	reader, writer, observer := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1]), sqltest.Connect(t, c.DSNs[1])
	writer.MustRun("CREATE TABLE orders (amount int); CREATE TABLE totals (amount int); SET default_transaction_isolation = serializable")
	const insertCount, maxAttemptCount = 20, 10
	for attempt := 1; attempt <= maxAttemptCount; attempt++ {
		reader.MustRun(beginSerializable + "INSERT INTO totals SELECT sum(amount) FROM orders")
		var running sync.WaitGroup
		running.Go(func() {
			for range insertCount {
				assert.Equal(t, "INSERT 0 1", writer.Run("INSERT INTO orders VALUES (1)"))
			}
		})
		observer.WaitUntil(fmt.Sprintf("SELECT count(*) = %d OR EXISTS (SELECT FROM pg_locks WHERE NOT granted) FROM orders", attempt*insertCount), "t")
		output := reader.Run("COMMIT")
		running.Wait()
		if output == "COMMIT" {
			observer.Expect("TABLE totals", fmt.Sprint((attempt-1)*insertCount))
			return
		}
	}
	t.Errorf("%d attempts were refused", maxAttemptCount)
}
