package workload

import (
	"errors"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

const (
	// restockDelay is how long the hot product stays sold out, and restockPeriod the demand that a restock covers.
	restockDelay  = 50 * time.Millisecond
	restockPeriod = 5 * time.Second
)

var errSoldOut = errors.New("the product is sold out")

var (
	takeStockStatement = newStatement("take_stock", `UPDATE stock SET quantity = quantity - $1 WHERE product_id = $2 AND quantity >= $3`,
		int8Type, int8Type, int8Type)
	addStockStatement      = newStatement("add_stock", `UPDATE stock SET quantity = quantity + $1 WHERE product_id = $2`, int8Type, int8Type)
	addBalanceStatement    = newStatement("add_balance", `UPDATE seller_balances SET cents = cents + $1 WHERE seller_id = $2`, int8Type, int8Type)
	insertRestockStatement = newInsertStatement("restocks", []uint32{int8Type, int8Type}, 1)

	saleStatements = []*statement{takeStockStatement, addStockStatement, addBalanceStatement, insertRestockStatement}
)

// runSaleCheckout sends one statement per round trip, as an application does. It returns errSoldOut after a rollback.
func (w *writer) runSaleCheckout(c *client, order *shop.Order) error {
	var values [shop.MaxLineCount * 5]argument
	var err error
	runStatement := func(expectedRowCount int32, s *statement, arguments ...argument) {
		if err == nil {
			c.queue(s, arguments...)
			err = c.executeWrites(int64(expectedRowCount))
		}
	}
	runStatement(0, beginStatement)
	if err == nil {
		err = w.takeStock(c, w.shop.GetLineItem(order.ID, 1))
	}
	runStatement(1, insertOrderStatement, appendOrderValues(values[:0], order)...)
	runStatement(order.LineCount, insertLineItemsStatements[order.LineCount-1], appendLineItemValues(values[:0], w.shop, order.ID)...)
	runStatement(1, addBalanceStatement, argument{number: order.TotalCents}, argument{number: order.SellerID})
	runStatement(0, commitStatement)
	return err
}

func (w *writer) takeStock(c *client, item shop.LineItem) error {
	quantity := argument{number: int64(item.Quantity)}
	c.queue(takeStockStatement, quantity, argument{number: item.ProductID}, quantity)
	rowCount, err := c.execute(rejectRow)
	if err != nil {
		return err
	}
	if item.ProductID == shop.HotProductID {
		w.restocker.recordDemand(w.clock.getElapsed(), quantity.number, rowCount == 0)
		if rowCount == 0 {
			if err := c.executeSQL("ROLLBACK"); err != nil {
				return err
			}
			return errSoldOut
		}
	}
	return c.checkRowCount(rowCount, 1)
}

// queueRefund reverses a checkout's stock and balance. It locks them in the checkout's order, which prevents deadlocks.
func (w *writer) queueRefund(c *client, order *shop.Order) (rowCount int64) {
	item := w.shop.GetLineItem(order.ID, 1)
	c.queue(addStockStatement, argument{number: int64(item.Quantity)}, argument{number: item.ProductID})
	c.queue(addBalanceStatement, argument{number: -order.TotalCents}, argument{number: order.SellerID})
	return 2
}

// runRestock adds quantity to the hot product, and records that for the audit.
func (w *writer) runRestock(c *client, quantity int64) error {
	w.mutex.Lock()
	id := w.allocateTimestamp()
	w.mutex.Unlock()
	c.queue(beginStatement)
	c.queue(insertRestockStatement, argument{number: id}, argument{number: quantity})
	c.queue(addStockStatement, argument{number: quantity}, argument{number: shop.HotProductID})
	c.queue(commitStatement)
	defer w.restocker.finishRestock()
	return c.executeWrites(2)
}

// restocker sizes restocks by one driver's demand, so that the hot product sells out regularly at any rate.
// It is safe for concurrent use.
type restocker struct {
	mutex          sync.Mutex
	demandQuantity int64
	// dueTime is the time of the next restock, or 0 if none is needed.
	dueTime   time.Duration
	isRunning bool
}

func (r *restocker) recordDemand(now time.Duration, quantity int64, isSoldOut bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.demandQuantity += quantity
	if isSoldOut && r.dueTime == 0 {
		r.dueTime = now + restockDelay
	}
}

// claimRestock returns the quantity of a restock that is due, or 0. The caller runs it, and calls finishRestock.
func (r *restocker) claimRestock(now time.Duration) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRunning || r.dueTime == 0 || now < r.dueTime {
		return 0
	}
	r.isRunning = true
	return 1 + int64(float64(r.demandQuantity)*restockPeriod.Seconds()/max(now, time.Second).Seconds())
}

func (r *restocker) finishRestock() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.dueTime, r.isRunning = 0, false
}
