package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// maxDeletableCount bounds the list of checkouts from which deletes choose.
const maxDeletableCount = 4096

var errWriteLog = errors.New("cannot extend the write log")

// writer chooses the writes of one driver and tracks their outcomes. It is safe for concurrent use.
type writer struct {
	shop     *shop.Shop
	shard    Shard
	clock    clock
	log      *writeLog // nil if writes are not recorded
	abortRun context.CancelCauseFunc
	// restocker is nil outside a sale.
	restocker *restocker

	byCustomer, bySeller expectationTable

	mutex         sync.Mutex
	lastTimestamp int64
	// reservedIDs holds the orders with a write in flight, or with one that may still take effect.
	reservedIDs  map[int64]struct{}
	deletableIDs []int64
}

// write is one transaction, which takes an order to a new state.
type write struct {
	operation operation
	order     shop.Order
	state     orderState
}

// chooseWrite picks and reserves the order of a write. A write that finds no order to change
// becomes a checkout.
func (w *writer) chooseWrite(kind operation, random *rand.Rand) write {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var id int64
	switch kind {
	case operationSetStatus:
		id = w.findMutableOrder(random, shop.StatusMutable)
	case operationSetCreatedAt:
		id = w.findMutableOrder(random, shop.TimeMutable)
	case operationDelete:
		id = w.takeDeletableOrder(random)
	}
	if id == 0 {
		kind, id = operationCheckout, w.allocateTimestamp()
		if w.isSale() {
			id += shop.SaleIDOffset
		}
	}
	w.reservedIDs[id] = struct{}{}

	order := w.shop.GetOrder(id)
	state := orderState{orderVersion: orderVersion{id: id, createdAt: order.CreatedAt, status: order.Status}, exists: kind != operationDelete}
	switch kind {
	case operationSetStatus:
		state.status = shop.Status(random.IntN(len(shop.StatusNames)))
	case operationSetCreatedAt:
		state.createdAt = w.allocateTimestamp()
	}
	return write{operation: kind, order: order, state: state}
}

// allocateTimestamp returns about the current time in Unix microseconds. Values ascend, and differ
// from those of every other shard, so they serve as order IDs and never tie as created_at.
func (w *writer) allocateTimestamp() int64 {
	shardCount := int64(w.shard.Count)
	now := max(w.clock.getUnixMicroseconds(w.clock.getElapsed()), shop.FirstWriteTime)
	w.lastTimestamp = max(now-now%shardCount+shardCount+int64(w.shard.Index), w.lastTimestamp+shardCount)
	return w.lastTimestamp
}

// findMutableOrder returns one of the newest orders of a popular customer of this shard, or 0.
func (w *writer) findMutableOrder(random *rand.Rand, mutability shop.Mutability) int64 {
	const recentOrderCount = 50
	now := w.clock.getUnixMicroseconds(w.clock.getElapsed())
	for range 200 * w.shard.Count {
		customerID := w.shop.DrawCustomer(random.Uint64(), now)
		if !w.shard.contains(customerID) {
			continue
		}
		list := w.shop.ListCustomerOrders(customerID)
		id := list.GetOrderID(list.Count - 1 - random.Int64N(min(list.Count, recentOrderCount)))
		if _, isReserved := w.reservedIDs[id]; !isReserved && w.shop.GetOrderTraits(id).Mutability == mutability {
			return id
		}
	}
	return 0
}

func (w *writer) takeDeletableOrder(random *rand.Rand) int64 {
	if len(w.deletableIDs) == 0 {
		return 0
	}
	index, last := random.IntN(len(w.deletableIDs)), len(w.deletableIDs)-1
	id := w.deletableIDs[index]
	w.deletableIDs[index], w.deletableIDs = w.deletableIDs[last], w.deletableIDs[:last]
	return id
}

// execute runs a write that chooseWrite returned.
func (w *writer) execute(c *client, write *write) error {
	if err := w.log.recordAttempt(write.state); err != nil {
		w.abortRun(fmt.Errorf("%w: %w", errWriteLog, err))
		return err
	}
	w.setExpectation(&write.order, write.state, unknownSince)
	var err error
	if w.isSale() && write.operation == operationCheckout {
		err = w.runSaleCheckout(c, &write.order)
	} else {
		err = c.executeWrites(w.queueStatements(c, write))
	}
	if errors.Is(err, ErrWrongAnswer) {
		return fmt.Errorf("%s of order %d: %w", write.operation, write.order.ID, err)
	}
	w.recordOutcome(write, err)
	return err
}

func (w *writer) isSale() bool { return w.restocker != nil }

func (w *writer) queueStatements(c *client, write *write) (rowCount int64) {
	var values [shop.MaxLineCount * 5]argument
	order, id := &write.order, argument{number: write.order.ID}
	switch write.operation {
	case operationSetStatus:
		c.queue(setStatusStatement, argument{text: shop.StatusNames[write.state.status]}, id)
		return 1
	case operationSetCreatedAt:
		c.queue(setCreatedAtStatement, argument{number: write.state.createdAt}, id)
		return 1
	case operationDelete:
		c.queue(beginStatement)
		c.queue(deleteLineItemsStatement, id)
		c.queue(deleteOrderStatement, id)
		if w.isSale() {
			rowCount = w.queueRefund(c, order)
		}
	default:
		c.queue(beginStatement)
		c.queue(insertOrderStatement, appendOrderValues(values[:0], order)...)
		c.queue(insertLineItemsStatements[order.LineCount-1], appendLineItemValues(values[:0], w.shop, order.ID)...)
	}
	c.queue(commitStatement)
	return rowCount + 1 + int64(order.LineCount)
}

func (w *writer) recordOutcome(write *write, err error) {
	state := write.state
	if code := sqlclient.GetSQLState(err); err != nil && !errors.Is(err, errSoldOut) && (code == "" || code == pgerrcode.StatementCompletionUnknown) {
		return // the order stays reserved
	}
	// A failed checkout or delete must have had no effect. The state before a failed update is not known.
	if err != nil {
		state.exists = !state.exists
	}
	if err == nil || write.order.Mutability == shop.Checkout {
		w.setExpectation(&write.order, state, w.clock.getElapsed())
		if err := w.log.recordOutcome(state); err != nil {
			w.abortRun(fmt.Errorf("%w: %w", errWriteLog, err))
		}
	}

	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.reservedIDs, state.id)
	if write.order.Mutability != shop.Checkout || !state.exists {
		return
	}
	if len(w.deletableIDs) < maxDeletableCount {
		w.deletableIDs = append(w.deletableIDs, state.id)
	} else {
		w.deletableIDs[rand.IntN(maxDeletableCount)] = state.id
	}
}

func (w *writer) setExpectation(order *shop.Order, state orderState, knownSince time.Duration) {
	w.byCustomer.set(expectation{orderState: state, ownerID: order.CustomerID, knownSince: knownSince})
	w.bySeller.set(expectation{orderState: state, ownerID: order.SellerID, knownSince: knownSince})
}

// checkPage verifies that a page reflects the writes that were acknowledged before sendTime.
func (w *writer) checkPage(page *pageChecker, sendTime time.Duration) error {
	if page.request.isBySeller() {
		return w.bySeller.checkPage(page, sendTime)
	}
	return w.byCustomer.checkPage(page, sendTime)
}
