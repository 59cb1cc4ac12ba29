package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// auditRetryTimeout lets an audit outlast the faults at the end of a run.
const auditRetryTimeout = time.Minute

// ErrNoSale means that the shop was loaded without LoadOptions.HasSale.
var ErrNoSale = errors.New("the shop has no tables for the sale mix: repeat its 'ordex workload init' with --sale")

// AuditSale checks at one snapshot that stock, balances and line items agree with the sale's orders, and returns
// the number of those. A difference is an error that wraps ErrWrongAnswer.
func AuditSale(ctx context.Context, dsns []string) (orderCount int64, err error) {
	if len(dsns) == 0 {
		return 0, errNoDSN
	}
	s, hasSale, err := openShop(ctx, dsns[0])
	if err != nil {
		return 0, err
	}
	if !hasSale {
		return 0, ErrNoSale
	}
	return auditSale(ctx, dsns, s)
}

func auditSale(ctx context.Context, dsns []string, s *shop.Shop) (orderCount int64, err error) {
	session := &loadSession{loader: &loader{options: LoadOptions{DSNs: dsns, RetryTimeout: auditRetryTimeout}, shop: s}}
	err = session.retry(ctx, "audit the sale", func() (err error) {
		defer session.disconnect()
		orderCount, err = session.auditSnapshot(ctx)
		return err
	})
	return orderCount, err
}

func (s *loadSession) auditSnapshot(ctx context.Context) (orderCount int64, err error) {
	_, err = queryRows(ctx, s.connection, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
	// scanPairs streams the two integer columns of a query, unless an earlier step has failed.
	scanPairs := func(sql string, handlePair func(key, value int64)) (rowCount int64) {
		if err != nil {
			return 0
		}
		reader := s.connection.ExecParams(ctx, sql, nil, nil, nil, nil)
		for ; err == nil && reader.NextRow(); rowCount++ {
			handlePair(parseInteger(reader.Values()[0]), parseInteger(reader.Values()[1]))
		}
		if _, closeErr := reader.Close(); err == nil {
			err = closeErr
		}
		return rowCount
	}
	checkValue := func(description string, key, actual, expected int64) {
		if err == nil && actual != expected {
			err = newWrongAnswer(fmt.Sprintf("%s %d is %d; expected %d", description, key, actual, expected))
		}
	}

	stockChanges, balances := map[int64]int64{}, map[int64]int64{}
	// The checksums wrap around, and compare two sets of lines without holding them.
	var expectedLineCount, expectedChecksum, actualChecksum int64
	orderCount = scanPairs(fmt.Sprintf("SELECT id, total_cents FROM orders WHERE id >= %d", shop.SaleIDOffset), func(id, totalCents int64) {
		order, firstItem := s.shop.GetOrder(id), s.shop.GetLineItem(id, 1)
		checkValue("the total of order", id, totalCents, order.TotalCents)
		stockChanges[firstItem.ProductID] -= int64(firstItem.Quantity)
		balances[order.SellerID] += totalCents
		expectedLineCount += int64(order.LineCount)
		for lineIndex := range order.LineCount {
			expectedChecksum += id * s.shop.GetLineItem(id, lineIndex+1).ProductID
		}
	})
	lineCount := scanPairs(fmt.Sprintf("SELECT order_id, product_id FROM line_items WHERE order_id >= %d", shop.SaleIDOffset), func(id, productID int64) {
		actualChecksum += id * productID
	})
	checkValue("the number of line items from order", shop.SaleIDOffset, lineCount, expectedLineCount)
	checkValue("the checksum of line items from order", shop.SaleIDOffset, actualChecksum, expectedChecksum)
	scanPairs("SELECT id, quantity FROM restocks", func(_, quantity int64) { stockChanges[shop.HotProductID] += quantity })
	productCount := scanPairs("SELECT product_id, quantity FROM stock", func(id, quantity int64) {
		checkValue("the stock of product", id, quantity, shop.GetInitialStock(id)+stockChanges[id])
		checkValue("the oversold quantity of product", id, max(-quantity, 0), 0)
	})
	checkValue("the number of stock rows from product", 1, productCount, s.shop.ProductCount)
	sellerCount := scanPairs("SELECT seller_id, cents FROM seller_balances", func(id, cents int64) {
		checkValue("the balance of seller", id, cents, balances[id])
	})
	checkValue("the number of balances from seller", 1, sellerCount, s.shop.SellerCount)
	if err != nil {
		return 0, err
	}
	return orderCount, nil
}
