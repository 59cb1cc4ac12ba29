package simulation

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	firstAssignment = "UPDATE products SET stock = stock - 1, sold_at = now() WHERE id = 1"
	laterAssignment = "UPDATE products SET stock = stock - 1 WHERE id = 1; " + firstAssignment
)

func TestLaterAssignmentOfPublishedRowPassesAStreamOfOthers(t *testing.T) {
	checkAssignmentBesideStream(t, laterAssignment, firstAssignment, 200*time.Millisecond, 5*time.Second)
}

func TestLaterAssignmentOfPublishedRowPassesAStreamOfSlowOthers(t *testing.T) {
	checkAssignmentBesideStream(t, laterAssignment, firstAssignment, 1500*time.Millisecond, 10*time.Second)
}

func TestFirstAssignmentOfPublishedRowPassesAStreamOfLaterAssignments(t *testing.T) {
	checkAssignmentBesideStream(t, firstAssignment, laterAssignment, 200*time.Millisecond, 5*time.Second)
}

// checkAssignmentBesideStream runs sql while, at every moment, some open transaction of streamSQL has assigned the column.
func checkAssignmentBesideStream(t *testing.T, sql, streamSQL string, transactionDuration, lockTimeout time.Duration) {
	runInBubble(t, func(t *testing.T) {
		a := startArchiveCluster(t, filepath.Join(t.TempDir(), "archive"), 1)
		a.query(`CREATE TABLE products (id int PRIMARY KEY, stock int NOT NULL, sold_at timestamp); ALTER TABLE products ALTER stock SET (escrow = true);
			INSERT INTO products VALUES (1, 100000, NULL); CREATE PUBLICATION shop FOR TABLE products`)
		load, stopLoad := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer stopLoad()
		for range 4 {
			clients.Go(func() {
				for load.Err() == nil {
					_, err := sendQuery(a.gateways[0], fmt.Sprintf("%s; SELECT pg_sleep(%g)", streamSQL, transactionDuration.Seconds()))
					assert.NoError(t, err)
				}
			})
			time.Sleep(transactionDuration / 4)
		}
		_, err := sendQuery(a.gateways[1], fmt.Sprintf("SET lock_timeout = '%s'; %s", lockTimeout, sql))
		require.NoError(t, err)
	})
}
