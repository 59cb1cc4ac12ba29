package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// ErrWrongAnswer marks a result that no correct server can give.
var ErrWrongAnswer = errors.New("wrong answer")

func newWrongAnswer(description string) error {
	return fmt.Errorf("%w: %s", ErrWrongAnswer, description)
}

// pageQuery describes one of the queries that return a customer's or a seller's orders, newest first.
type pageQuery struct {
	statement   *statement
	orderLimit  int
	columnCount int
	isJoin      bool
	checkRow    func(*pageChecker, *row) error
}

var pageQueries = [...]pageQuery{
	operationNewest: {
		statement:  newStatement("newest", NewestSQL, int8Type),
		orderLimit: 50, columnCount: 7, checkRow: (*pageChecker).checkOrderRow,
	},
	operationNextPage: {
		statement:  newStatement("next_page", NextPageSQL, int8Type, timeType, int8Type),
		orderLimit: 50, columnCount: 7, checkRow: (*pageChecker).checkOrderRow,
	},
	operationHistory: {
		statement:  newStatement("history", HistorySQL, int8Type),
		orderLimit: 20, columnCount: 7, isJoin: true, checkRow: (*pageChecker).checkHistoryRow,
	},
	operationSellerPage: {
		statement:  newStatement("seller_page", SellerPageSQL, int8Type, textType),
		orderLimit: 25, columnCount: 8, isJoin: true, checkRow: (*pageChecker).checkSellerRow,
	},
}

// pageRequest holds the parameters of a page query.
type pageRequest struct {
	operation operation
	// ownerID is the seller for seller_page, and otherwise the customer.
	ownerID int64
	// status is the filter of seller_page.
	status shop.Status
	// cursor is the initial order of the customer after which next_page starts.
	cursor shop.Order
}

func (r *pageRequest) isBySeller() bool { return r.operation == operationSellerPage }

// orderVersion holds the values of an order that can change.
type orderVersion struct {
	id        int64
	createdAt int64
	status    shop.Status
}

// pageChecker verifies a page against the seed as its rows arrive. A page starts with checkouts
// and orders whose created_at was changed, and continues with initial orders in descending rank.
// Every rank that it skips needs a reason.
type pageChecker struct {
	shop    *shop.Shop
	request pageRequest
	query   *pageQuery
	list    shop.OrderList

	// timeBound is the exclusive upper bound on the page's created_at.
	timeBound int64
	nextRank  int64
	orders    []orderVersion
	movedIDs  []int64
	current   shop.Order
	// lineNumber is the last line of current that a history page has returned.
	lineNumber int32
	scratch    []byte
}

func (p *pageChecker) reset(request pageRequest) {
	*p = pageChecker{
		shop: p.shop, request: request, query: &pageQueries[request.operation], timeBound: math.MaxInt64,
		orders: p.orders[:0], movedIDs: p.movedIDs[:0], scratch: p.scratch,
	}
	if request.isBySeller() {
		p.list = p.shop.ListSellerOrders(request.ownerID)
	} else {
		p.list = p.shop.ListCustomerOrders(request.ownerID)
	}
	p.nextRank = p.list.Count - 1
	if request.operation == operationNextPage {
		p.timeBound, p.nextRank = request.cursor.CreatedAt, request.cursor.CustomerRank-1
	}
}

func (p *pageChecker) queueQuery(c *client) {
	request := &p.request
	arguments := [3]argument{{number: request.ownerID}}
	switch request.operation {
	case operationNextPage:
		arguments[1].number, arguments[2].number = request.cursor.CreatedAt, request.cursor.ID
	case operationSellerPage:
		arguments[1].text = shop.StatusNames[request.status]
	}
	c.queue(p.query.statement, arguments[:len(p.query.statement.parameterTypes)]...)
}

func (p *pageChecker) checkRow(r *row) error {
	if len(r.values) != p.query.columnCount {
		return p.describeFailure(fmt.Errorf("a row has %d columns; expected %d", len(r.values), p.query.columnCount))
	}
	if err := p.query.checkRow(p, r); err != nil {
		return p.describeFailure(fmt.Errorf("%w; row %s", err, r))
	}
	return nil
}

// checkEnd verifies that a page that ended without an error is complete.
func (p *pageChecker) checkEnd() error {
	err := p.checkLinesComplete()
	if err == nil && !p.isFull() {
		err = p.skipToRank(-1)
	}
	if err != nil {
		return p.describeFailure(err)
	}
	return nil
}

func (p *pageChecker) isFull() bool { return len(p.orders) == p.query.orderLimit }

func (p *pageChecker) describeFailure(err error) error {
	return newWrongAnswer(fmt.Sprintf("%s of %d, after %d orders: %v", p.request.operation, p.request.ownerID, len(p.orders), err))
}

func (p *pageChecker) checkOrderRow(r *row) error {
	if err := p.addOrder(r.getInt64(0), r.getTime(3), r.values[4]); err != nil {
		return err
	}
	return checkConstantColumns(r, &p.current, &p.scratch)
}

// checkConstantColumns compares the columns of a row of orders that no write changes.
func checkConstantColumns(r *row, order *shop.Order, scratch *[]byte) error {
	*scratch = order.AppendShippingAddress((*scratch)[:0])
	if r.getInt64(1) != order.CustomerID || r.getInt64(2) != order.SellerID || r.getInt64(5) != order.TotalCents ||
		string(r.values[6]) != string(*scratch) {
		return fmt.Errorf("order %d should have customer %d, seller %d, total %d and address %q",
			order.ID, order.CustomerID, order.SellerID, order.TotalCents, *scratch)
	}
	return nil
}

func (p *pageChecker) checkSellerRow(r *row) error {
	if err := p.checkOrderRow(r); err != nil {
		return err
	}
	p.scratch = p.shop.AppendCustomerName(p.scratch[:0], p.current.CustomerID)
	if string(r.values[7]) != string(p.scratch) {
		return fmt.Errorf("order %d should have the customer name %q", p.current.ID, p.scratch)
	}
	return nil
}

func (p *pageChecker) checkHistoryRow(r *row) error {
	id, createdAt := r.getInt64(0), r.getTime(1)
	if len(p.orders) == 0 || id != p.current.ID {
		if err := p.checkLinesComplete(); err != nil {
			return err
		}
		if err := p.addOrder(id, createdAt, r.values[2]); err != nil {
			return err
		}
		p.lineNumber = 0
	} else if last := p.orders[len(p.orders)-1]; createdAt != last.createdAt || string(r.values[2]) != shop.StatusNames[last.status] {
		return fmt.Errorf("the lines of order %d differ in created_at or status", id)
	}
	p.lineNumber++
	if p.lineNumber > p.current.LineCount || r.getInt32(3) != int64(p.lineNumber) {
		return fmt.Errorf("order %d has %d lines, and its row %d has line number %d", id, p.current.LineCount, p.lineNumber, r.getInt32(3))
	}
	item := p.shop.GetLineItem(id, p.lineNumber)
	p.scratch = p.shop.AppendProductName(p.scratch[:0], item.ProductID)
	if r.getInt32(4) != int64(item.Quantity) || r.getInt64(5) != item.PriceCents || string(r.values[6]) != string(p.scratch) {
		return fmt.Errorf("line %d of order %d should be %+v, named %q", p.lineNumber, id, item, p.scratch)
	}
	return nil
}

func (p *pageChecker) checkLinesComplete() error {
	if p.request.operation == operationHistory && p.lineNumber != p.current.LineCount {
		return fmt.Errorf("order %d has %d of its %d lines", p.current.ID, p.lineNumber, p.current.LineCount)
	}
	return nil
}

// addOrder checks that an order belongs on the page at this position, and makes it current.
func (p *pageChecker) addOrder(id, createdAt int64, statusName []byte) error {
	if p.isFull() {
		return fmt.Errorf("order %d exceeds the limit", id)
	}
	if !p.shop.IsOrderID(id) {
		return fmt.Errorf("order %d does not exist", id)
	}
	p.current = p.shop.GetOrder(id)
	order := &p.current
	ownerID, rank := order.CustomerID, order.CustomerRank
	if p.request.isBySeller() {
		ownerID, rank = order.SellerID, order.SellerRank
	}
	previousTime := p.timeBound
	if len(p.orders) > 0 {
		previousTime = p.orders[len(p.orders)-1].createdAt
	}
	status, isValidStatus := parseStatus(order, statusName)
	switch {
	case ownerID != p.request.ownerID:
		return fmt.Errorf("order %d belongs to %d", id, ownerID)
	case !isValidStatus || p.request.isBySeller() && status != p.request.status:
		return fmt.Errorf("order %d cannot be on this page with status %q", id, statusName)
	case !isValidCreatedAt(order, createdAt):
		return fmt.Errorf("order %d has created_at %d; expected %d", id, createdAt, order.CreatedAt)
	case createdAt >= previousTime:
		return fmt.Errorf("order %d is repeated or out of order", id)
	case order.Mutability == shop.TimeMutable && slices.Contains(p.movedIDs, id):
		return fmt.Errorf("order %d appears with two values of created_at", id)
	case createdAt != order.CreatedAt:
		p.movedIDs = append(p.movedIDs, id)
	case order.Mutability != shop.Checkout:
		if err := p.skipToRank(rank); err != nil {
			return err
		}
	}
	p.orders = append(p.orders, orderVersion{id: id, createdAt: createdAt, status: status})
	return nil
}

func isValidCreatedAt(order *shop.Order, createdAt int64) bool {
	return createdAt == order.CreatedAt || order.Mutability == shop.TimeMutable && createdAt >= shop.FirstWriteTime
}

func parseStatus(order *shop.Order, name []byte) (status shop.Status, isValid bool) {
	if string(name) == shop.StatusNames[order.Status] {
		return order.Status, true
	}
	index := slices.Index(shop.StatusNames[:], string(name))
	return shop.Status(index), index >= 0 && order.Mutability == shop.StatusMutable
}

// skipToRank checks that each initial order between the last one returned and rank may be absent.
func (p *pageChecker) skipToRank(rank int64) error {
	for ; p.nextRank > rank; p.nextRank-- {
		id := p.list.GetOrderID(p.nextRank)
		traits := p.shop.GetOrderTraits(id)
		isFiltered := p.request.isBySeller() && (traits.Status != p.request.status || traits.Mutability == shop.StatusMutable)
		// A moved order sorts before all initial orders: on this page, or before next_page's cursor.
		isMoved := traits.Mutability == shop.TimeMutable && (p.request.operation == operationNextPage || slices.Contains(p.movedIDs, id))
		if !isFiltered && !isMoved {
			return fmt.Errorf("order %d is missing", id)
		}
	}
	p.nextRank = rank - 1
	return nil
}

// checkExpectation verifies that a complete page agrees with the known state of one of its owner's orders.
func (p *pageChecker) checkExpectation(expected *orderState) error {
	belongsOnPage := expected.exists && expected.createdAt < p.timeBound &&
		(!p.isFull() || expected.createdAt >= p.orders[len(p.orders)-1].createdAt) &&
		(!p.request.isBySeller() || expected.status == p.request.status)
	index := slices.IndexFunc(p.orders, func(order orderVersion) bool { return order.id == expected.id })
	switch {
	case index < 0 && belongsOnPage:
		return p.describeFailure(fmt.Errorf("the acknowledged write %+v is missing", *expected))
	case index >= 0 && (!belongsOnPage || p.orders[index] != expected.orderVersion):
		return p.describeFailure(fmt.Errorf("the page has %+v, but the known state is %+v", p.orders[index], *expected))
	}
	return nil
}
