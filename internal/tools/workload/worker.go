package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

const reconnectDelay = 100 * time.Millisecond

var errDropped = errors.New("no connection became free within the maximum queue delay")

// worker sends one request at a time on one connection.
type worker struct {
	*driver
	random           *rand.Rand
	schedule         *schedule // nil in a closed loop
	writeProbability float64
	statements       []*statement

	dsnIndex int
	client   *client
	page     pageChecker
}

func (w *worker) connect(ctx context.Context) error {
	c, err := dialClient(ctx, w.options.DSNs[w.dsnIndex%len(w.options.DSNs)], w.options.Literal, w.statements)
	if err == nil {
		w.client = c
	}
	return err
}

// reconnect tries the DSNs in turn until one works or the run has ended.
func (w *worker) reconnect(ctx context.Context) {
	for ctx.Err() == nil && w.clock.getElapsed() < w.getEnd() {
		w.dsnIndex++
		err := w.connect(ctx)
		w.recorder.recordReconnect(err)
		if err == nil {
			return
		}
		sleep(ctx, reconnectDelay)
	}
}

func (w *worker) run(ctx context.Context) {
	for {
		if w.client.isBroken {
			w.reconnect(ctx)
		}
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
	sendTime := w.clock.getElapsed()
	if w.client.isBroken || sendTime-scheduledTime > w.options.MaxQueueDelay {
		return kind, errDropped
	}
	w.client.setTimeout(w.clock.start.Add(sendTime), w.options.Timeout)
	if kind.isRead() {
		return kind, w.readPage(w.drawPageRequest(kind, sendTime), sendTime)
	}
	write := w.writer.chooseWrite(kind, w.random)
	return write.operation, w.writer.execute(w.client, &write)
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

func (w *worker) readPage(request pageRequest, sendTime time.Duration) error {
	w.page.reset(request)
	w.page.queueQuery(w.client)
	if _, err := w.client.execute(w.page.checkRow); err != nil {
		return err
	}
	if err := w.page.checkEnd(); err != nil {
		return err
	}
	return w.writer.checkPage(&w.page, sendTime)
}
