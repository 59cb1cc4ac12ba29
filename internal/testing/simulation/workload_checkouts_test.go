package simulation

import (
	"fmt"
	"math/rand/v2"

	"github.com/jackc/pgerrcode"
)

const (
	initialStock = 10
	// Sellers and products have distinct IDs, which are the keys of the totals.
	firstSellerID, sellerCount = 100, 2
)

// checkouts sells a few products until they are sold out, and restocks them. Nothing may be oversold, or refused while in stock.
type checkouts struct {
	ledger
	productCount int
}

func init() {
	workloads["checkouts"] = func(random *rand.Rand) workload {
		w := &checkouts{productCount: draw(random, 2, 6)}
		return workload{
			setup: []string{`
				CREATE TABLE products (id bigint PRIMARY KEY, stock bigint NOT NULL CHECK (stock >= 0));
				CREATE TABLE sellers (id bigint PRIMARY KEY, balance bigint NOT NULL);
				CREATE TABLE orders (id bigint PRIMARY KEY, seller_id bigint NOT NULL REFERENCES sellers, total bigint NOT NULL);
				CREATE INDEX ON orders (seller_id, total);
				CREATE TABLE line_items (order_id bigint REFERENCES orders, product_id bigint REFERENCES products, quantity bigint NOT NULL,
					PRIMARY KEY (order_id, product_id))`,
				fmt.Sprintf("INSERT INTO products SELECT i, %d FROM generate_series(0, %d) i", initialStock, w.productCount-1),
				fmt.Sprintf("INSERT INTO sellers SELECT %d + i, 0 FROM generate_series(0, %d) i", firstSellerID, sellerCount-1),
			},
			tables:  []string{"products", "sellers", "orders", "line_items"},
			actions: []func(*client){w.checkOut, w.checkOut, w.checkOut, w.checkOut, w.auditOrders},
		}
	}
}

// checkOut places an order. A negative quantity restocks.
func (w *checkouts) checkOut(c *client) {
	productIDs := c.random.Perm(w.productCount)[:1+c.random.IntN(2)]
	sellerID, total := firstSellerID+c.random.IntN(sellerCount), 1+c.random.IntN(100)
	changes := totals{sellerID: total}
	for _, id := range productIDs {
		changes[id] = draw(c.random, -1, -2, -3, 5)
	}
	entry := w.addEntry(c, changes)
	c.begin(readCommitted, readCommitted, readCommitted, repeatableRead)
	startTime := c.requestTime
	for _, id := range productIDs {
		if !w.takeStock(c, id, -changes[id]) {
			minStock := initialStock + w.getLowerBound(id, startTime)
			c.check(minStock < 0, snapshot, "product %d is sold out, although at least %d would have remained", id, minStock)
			return
		}
	}
	c.changeRow("INSERT INTO orders VALUES ($1, $2, $3)", entry.id, sellerID, total)
	c.pause()
	for _, id := range productIDs {
		c.changeRow("INSERT INTO line_items VALUES ($1, $2, $3)", entry.id, id, -changes[id])
	}
	c.changeRow("UPDATE sellers SET balance = balance + $2 WHERE id = $1", sellerID, total)
	if c.random.IntN(10) > 0 {
		w.commit(c, entry, "COMMIT")
	}
}

func (w *checkouts) takeStock(c *client, productID, quantity int) (isAvailable bool) {
	const update = "UPDATE products SET stock = stock - $2 WHERE id = $1"
	if c.random.IntN(2) == 0 {
		return !c.failsWith(pgerrcode.CheckViolation, update, productID, quantity)
	}
	return c.execute(update+" AND stock >= $2", productID, quantity) == 1
}

func (w *checkouts) auditOrders(c *client) {
	minStock := c.queryRow("SELECT min(stock) FROM products")[0]
	c.check(minStock >= 0, constraints, "a product has the stock %d", minStock)
	w.audit(c, "orders",
		fmt.Sprintf("SELECT id, stock - %d AS change FROM products UNION ALL SELECT id, balance FROM sellers", initialStock),
		"SELECT product_id, -quantity AS change FROM line_items UNION ALL SELECT seller_id, total FROM orders WHERE seller_id > 0")
}
