package transaction_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/admin"
)

func TestOrderedLocksAreTakenInOrder(t *testing.T) {
	t.Parallel()
	started := sqltest.StartCluster(t)
	c := clientPair{sqltest.Connect(t, started.DSNs[0]), sqltest.Connect(t, started.DSNs[1]), sqltest.Connect(t, started.DSNs[1]), t, started.DSNs[1]}
	c.first.MustRun("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 3000)")
	operator, err := admin.Open(started.ClientConfig)
	require.NoError(t, err)
	defer operator.Close()
	require.NoError(t, operator.Split(t.Context(), "jobs", 6, nil))
	require.NoError(t, operator.Scatter(t.Context(), "jobs", nil))
	for _, test := range []struct{ filter, order, earlierRows, laterRows string }{
		{"id % 25 = 0", "id", "id < 1500", "id > 1500"},
		{"id % 25 = 0", "id DESC", "id > 1500", "id < 1500"},
		{"id % 25 = 0", "id % 1000, id", "id % 1000 < 500", "id % 1000 > 500"},
		{"true", "id", "id < 1500", "id > 1500"},
	} {
		c.first.MustRun("BEGIN; SELECT FROM jobs WHERE id = 1500 FOR UPDATE")
		waiting := fmt.Sprintf("SELECT count(*) >= 120 FROM (SELECT FROM jobs WHERE %s ORDER BY %s FOR UPDATE) locked", test.filter, test.order)
		c.expectAfterWait(c.second, waiting, "t", func() {
			c.observer.MustRun("SELECT FROM jobs WHERE " + test.laterRows + " FOR UPDATE NOWAIT")
			c.observer.Expect("SELECT id FROM jobs WHERE "+test.filter+" AND "+test.earlierRows+" FOR UPDATE SKIP LOCKED", "")
			c.first.MustRun("ROLLBACK")
		})
	}
}
