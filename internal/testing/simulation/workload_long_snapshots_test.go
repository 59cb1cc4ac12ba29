package simulation

import (
	"math/rand/v2"
	"slices"
	"time"
)

// long_snapshots has transactions that outlast the record watermark.
func init() {
	workloads["long_snapshots"] = func(*rand.Rand) workload {
		return workload{
			setup:   []string{"CREATE TABLE shares (id bigint PRIMARY KEY, amount bigint NOT NULL)", "INSERT INTO shares SELECT i, 0 FROM generate_series(0, 31) i"},
			tables:  []string{"shares"},
			actions: []func(*client){moveShare, moveShare, moveShare, moveShare, rereadShares},
		}
	}
}

func moveShare(c *client) {
	ids := c.random.Perm(32)
	c.execute("UPDATE shares SET amount = amount + CASE id WHEN $1 THEN -1 ELSE 1 END WHERE id IN ($1, $2)", ids[0], ids[1])
}

func readShares(c *client) []int {
	amounts, sum := slices.Concat(c.query("SELECT amount FROM shares ORDER BY id")...), 0
	for _, amount := range amounts {
		sum += amount
	}
	c.check(sum == 0, snapshot, "the shares %v add up to %d, expected 0", amounts, sum)
	return amounts
}

func rereadShares(c *client) {
	pause := func() { time.Sleep(drawDuration(c.random, draw(c.random, 0, 0, 0, 6*time.Second))) }
	c.begin(repeatableRead)
	first := readShares(c)
	pause()
	second := readShares(c)
	c.check(slices.Equal(first, second), snapshot, "the shares have changed from %v to %v in one snapshot", first, second)
	moveShare(c)
	readShares(c)
	pause()
	c.query("COMMIT")
}
