package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

const reconnectDelay = 100 * time.Millisecond

var errDropped = errors.New("no connection became free within the maximum queue delay")

// worker sends one request at a time.
type worker struct {
	*driver
	random           *rand.Rand
	schedule         *schedule // nil in a closed loop
	writeProbability float64
	statements       []*statement
	// checksFreshness makes the worker read only what other workers have just written.
	checksFreshness bool

	// connections holds the primary one, and with RunOptions.Balance an alternate.
	connections []*connection
	page        pageChecker
}

// connection is a client of one of several gateways. When it breaks, it moves on to the next.
type connection struct {
	*client
	gateways     []*gateway
	gatewayIndex int
}

func (c *connection) getGateway() *gateway { return c.gateways[c.gatewayIndex%len(c.gateways)] }

func (w *worker) connect(ctx context.Context, c *connection) error {
	connected, err := dialClient(ctx, c.getGateway().dsn, w.options.Literal, w.statements)
	if err == nil {
		c.client = connected
	}
	return err
}

// reconnect tries the gateways in turn until each connection works or the run has ended.
func (w *worker) reconnect(ctx context.Context) {
	for _, c := range w.connections {
		for c.isBroken && ctx.Err() == nil && w.clock.getElapsed() < w.getEnd() {
			c.gatewayIndex++
			err := w.connect(ctx, c)
			w.recorder.recordReconnect(err)
			if err != nil {
				sleep(ctx, reconnectDelay)
			}
		}
	}
}

func (w *worker) chooseConnection(now time.Duration) *connection {
	primary, alternate := w.connections[0], w.connections[len(w.connections)-1]
	if primary != alternate && rand.Float64() < getAlternateShare(primary.getGateway(), alternate.getGateway(), now) {
		return alternate
	}
	return primary
}

// checkFreshness reads a customer's newest orders the moment that a write of theirs is acknowledged on another gateway.
func (w *worker) checkFreshness(ctx context.Context) {
	for customerID := range w.writtenCustomerIDs {
		w.reconnect(ctx)
		err := w.readPage(w.connections[0], pageRequest{operation: operationNewest, ownerID: customerID}, w.clock.getElapsed())
		w.recorder.recordFreshnessCheck(err)
	}
}

func (w *worker) run(ctx context.Context) {
	for {
		w.reconnect(ctx)
		scheduledTime := w.clock.getElapsed()
		if w.schedule != nil {
			scheduledTime = w.schedule.claim()
		}
		if scheduledTime >= w.getEnd() || !w.clock.sleepUntil(ctx, scheduledTime) {
			return
		}
		kind, err := w.sendRequest(scheduledTime)
		if ctx.Err() != nil && !errors.Is(err, ErrWrongAnswer) {
			return
		}
		w.recorder.record(kind, scheduledTime, w.clock.getElapsed()-scheduledTime, err)
	}
}

func (w *worker) sendRequest(scheduledTime time.Duration) (operation, error) {
	kind := w.mix.drawRead(w.random)
	if w.random.Float64() < w.writeProbability {
		kind = w.mix.drawWrite(w.random)
	}
	if w.clock.getElapsed()-scheduledTime > w.options.MaxQueueDelay {
		return kind, errDropped
	}
	for {
		sentKind, err := w.sendAttempt(kind)
		if sqlclient.GetSQLState(err) != pgerrcode.InsufficientResources {
			return sentKind, err
		}
		now := w.clock.getElapsed()
		w.recorder.recordRefusal(now)
		if !w.options.RetriesRefusals || now >= min(scheduledTime+w.options.Timeout, w.getEnd()) {
			return sentKind, err
		}
	}
}

func (w *worker) sendAttempt(kind operation) (operation, error) {
	sendTime := w.clock.getElapsed()
	c := w.chooseConnection(sendTime)
	if c.isBroken {
		return kind, errDropped
	}
	if kind.isRead() {
		return kind, w.readPage(c, w.drawPageRequest(kind, sendTime), sendTime)
	}
	c.setTimeout(w.clock.start.Add(sendTime), w.options.Timeout)
	if w.writer.isSale() {
		if quantity := w.writer.restocker.claimRestock(sendTime); quantity > 0 {
			return operationRestock, w.writer.runRestock(c.client, quantity)
		}
	}
	write := w.writer.chooseWrite(kind, w.random)
	err := w.writer.execute(c.client, &write)
	if errors.Is(err, errSoldOut) {
		return operationSoldOut, nil
	}
	if err == nil {
		select {
		case w.writtenCustomerIDs <- write.order.CustomerID:
		default:
		}
	}
	return write.operation, err
}

func (w *worker) drawPageRequest(kind operation, elapsed time.Duration) pageRequest {
	request := pageRequest{operation: kind}
	ownerCount, drawOwner := w.shop.CustomerCount, (*shop.Shop).DrawCustomer
	if request.isBySeller() {
		ownerCount, drawOwner = w.shop.SellerCount, (*shop.Shop).DrawSeller
		request.status = shop.Status(w.random.IntN(len(shop.StatusNames)))
	}
	if w.mix.isSkewed {
		request.ownerID = drawOwner(w.shop, w.random.Uint64(), w.clock.getUnixMicroseconds(elapsed))
	} else {
		request.ownerID = 1 + w.random.Int64N(ownerCount)
	}
	if kind == operationNextPage {
		orders := w.shop.ListCustomerOrders(request.ownerID)
		request.cursor = w.shop.GetOrder(orders.GetOrderID(w.random.Int64N(orders.Count)))
	}
	return request
}

func (w *worker) readPage(c *connection, request pageRequest, sendTime time.Duration) error {
	w.page.reset(request)
	w.page.queueQuery(c.client)
	c.setTimeout(w.clock.start.Add(sendTime), w.options.Timeout)
	c.getGateway().recordRequest(sendTime)
	_, err := c.execute(w.page.checkRow)
	now := w.clock.getElapsed()
	if err != nil {
		// A quick refusal must not attract requests.
		c.getGateway().recordReply(now, max(now-sendTime, w.options.JoinLimit))
		return err
	}
	c.getGateway().recordReply(now, now-sendTime)
	if err := w.page.checkEnd(); err != nil {
		return err
	}
	return w.writer.checkPage(&w.page, sendTime)
}
