package simulation

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// At every moment, some open transaction has assigned the column.
func TestLaterAssignmentOfPublishedRowPassesAStreamOfOthers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		a := startArchiveCluster(t, filepath.Join(t.TempDir(), "archive"), 1)
		a.query(`CREATE TABLE products (id int PRIMARY KEY, stock int NOT NULL, sold_at timestamp); ALTER TABLE products ALTER stock SET (escrow = true);
			INSERT INTO products VALUES (1, 100000, NULL); CREATE PUBLICATION shop FOR TABLE products`)
		const assign = "UPDATE products SET stock = stock - 1, sold_at = now() WHERE id = 1"
		load, stopLoad := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer stopLoad()
		for range 4 {
			clients.Go(func() {
				for load.Err() == nil {
					_, err := sendQuery(a.gateways[0], assign+"; SELECT pg_sleep(0.2)")
					assert.NoError(t, err)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		_, err := sendQuery(a.gateways[1], "SET lock_timeout = '5s'; UPDATE products SET stock = stock - 1 WHERE id = 1; "+assign)
		require.NoError(t, err)
	})
}
