package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

// The large transaction is resolved in several steps, while the other client writes its row.
func TestEscrowUpdateOfLargeTransactionOverwritesNoCommit(t *testing.T) {
	c := startReleasedCluster(t, clustertest.Version4Commit)
	c.restartWithNewBinary()
	bulk, client := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	const increment, pairCount = "UPDATE @ SET quantity = quantity + 1 WHERE id = 0", 10
	for round, firstStatement := range []string{increment, "SELECT FROM @ WHERE id = 0 FOR UPDATE", increment, "SELECT FROM @ WHERE id = 0 FOR UPDATE"} {
		if round == 2 {
			runCommand(t, c.DataDirectory, c.newBinary, "admin", "upgrade", "--data-dir", ".")
		}
		format := strings.NewReplacer("@", fmt.Sprint("stock_", round)).Replace
		bulk.MustRun(format("CREATE TABLE @ (id int PRIMARY KEY, quantity int, revision int); ALTER TABLE @ ALTER quantity SET (escrow); INSERT INTO @ VALUES (0, 0, 0)"))
		client.MustRun(format("TABLE @"))
		bulk.MustRun(format(firstStatement + "; INSERT INTO @ SELECT generate_series(1, 50000); " + increment))
		for range pairCount {
			client.MustRun(format("UPDATE @ SET revision = revision + 1 WHERE id = 0"))
			client.MustRun(format(increment))
		}
		client.Expect(format("SELECT quantity, revision FROM @ WHERE id = 0"), fmt.Sprint(pairCount+2-round%2, "|", pairCount))
	}
}
