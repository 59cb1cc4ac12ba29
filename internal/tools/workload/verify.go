package workload

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

const (
	// verifyBatchSize orders are checked together. A shorter batch is padded with zeros, which match no row.
	verifyBatchSize       = 200
	verifyConnectionCount = 32
)

var (
	readOrdersStatement     = newBatchStatement("read_orders", `SELECT * FROM orders WHERE id IN (%s) ORDER BY id`, int8Type)
	readLineItemsStatement  = newBatchStatement("read_line_items", `SELECT * FROM line_items WHERE order_id IN (%s) ORDER BY order_id, line_number`, int8Type)
	findByCustomerStatement = newIndexStatement("customer_id")
	findBySellerStatement   = newIndexStatement("seller_id")
)

func newBatchStatement(name, format string, columns ...uint32) *statement {
	return newStatement(name, fmt.Sprintf(format, formatPlaceholderRows(len(columns), verifyBatchSize)), slices.Repeat(columns, verifyBatchSize)...)
}

func newIndexStatement(ownerColumn string) *statement {
	return newBatchStatement("find_by_"+ownerColumn, `SELECT o.id FROM (VALUES %s) v (owner_id, created_at)
JOIN orders o ON o.`+ownerColumn+` = v.owner_id AND o.created_at = v.created_at ORDER BY o.id`, int8Type, timeType)
}

// VerifyResult counts the orders that VerifyWrites checked.
type VerifyResult struct {
	// KnownCount orders had to be exactly as their last write left them.
	KnownCount int `json:"known_count"`
	// UnknownCount orders had a write of unknown outcome, which had to be atomic.
	UnknownCount int `json:"unknown_count"`
}

// VerifyWrites checks the rows and index entries of every order in the write logs. The logs must
// be in chronological order, and must include every run of their shards since the first of them.
func VerifyWrites(ctx context.Context, dsns, logPaths []string) (VerifyResult, error) {
	var result VerifyResult
	if len(dsns) == 0 {
		return result, errNoDSN
	}
	logged := map[int64]loggedOrder{}
	for _, path := range logPaths {
		if err := readWriteLog(path, logged); err != nil {
			return result, err
		}
	}
	s, err := OpenShop(ctx, dsns[0])
	if err != nil {
		return result, err
	}
	for id, order := range logged {
		if !s.IsOrderID(id) {
			return result, fmt.Errorf("the write log has order %d, which is not of this shop", id)
		} else if order.isKnown() {
			result.KnownCount++
		}
	}
	result.UnknownCount = len(logged) - result.KnownCount

	batches := slices.Collect(slices.Chunk(slices.Sorted(maps.Keys(logged)), verifyBatchSize))
	statements := []*statement{readOrdersStatement, readLineItemsStatement, findByCustomerStatement, findBySellerStatement}
	group, ctx := errgroup.WithContext(ctx)
	for first := range min(verifyConnectionCount, len(batches)) {
		group.Go(func() error {
			c, err := dialClient(ctx, dsns[first%len(dsns)], false, statements)
			if err != nil {
				return err
			}
			defer c.close()
			for index := first; index < len(batches) && err == nil; index += verifyConnectionCount {
				err = verifyOrders(c, s, batches[index], logged)
			}
			return err
		})
	}
	return result, group.Wait()
}

// verifyOrders reads the orders with ids, which ascend, with their lines and index entries at one snapshot.
func verifyOrders(c *client, s *shop.Shop, ids []int64, logged map[int64]loggedOrder) error {
	c.setTimeout(time.Now(), time.Minute)
	if err := c.executeSQL("BEGIN ISOLATION LEVEL REPEATABLE READ"); err != nil {
		return err
	}
	var idValues [verifyBatchSize]argument
	for index, id := range ids {
		idValues[index].number = id
	}
	states, err := readOrderStates(c, s, idValues[:])
	if err != nil {
		return err
	}
	var customerKeys, sellerKeys [2 * verifyBatchSize]argument
	var expectedLines, expectedIDs []argument
	for index, id := range ids {
		order, actual := s.GetOrder(id), states[id]
		if !logged[id].allowsState(actual) || !actual.exists && order.Mutability != shop.Checkout {
			return newWrongAnswer(fmt.Sprintf("the writes of order %d allow %+v, but the table has %+v", id, logged[id].states, actual))
		}
		if actual.exists {
			order.CreatedAt = actual.createdAt
			expectedLines = appendLineItemValues(expectedLines, s, id)
			expectedIDs = append(expectedIDs, argument{number: id})
		}
		customerKeys[2*index].number, customerKeys[2*index+1].number = order.CustomerID, order.CreatedAt
		sellerKeys[2*index].number, sellerKeys[2*index+1].number = order.SellerID, order.CreatedAt
	}
	for _, check := range []struct {
		statement           *statement
		arguments, expected []argument
	}{
		{readLineItemsStatement, idValues[:], expectedLines},
		{findByCustomerStatement, customerKeys[:], expectedIDs},
		{findBySellerStatement, sellerKeys[:], expectedIDs},
	} {
		c.queue(check.statement, check.arguments...)
		if err := expectNumbers(c, check.expected); err != nil {
			return fmt.Errorf("%s for orders %d to %d: %w", check.statement.name, ids[0], ids[len(ids)-1], err)
		}
	}
	return c.executeSQL("COMMIT")
}

// readOrderStates returns the orders that exist among ids.
func readOrderStates(c *client, s *shop.Shop, ids []argument) (map[int64]orderState, error) {
	states := map[int64]orderState{}
	var scratch []byte
	c.queue(readOrdersStatement, ids...)
	_, err := c.execute(func(r *row) error {
		if len(r.values) != len(orderColumns) || !slices.Contains(ids, argument{number: r.getInt64(0)}) || states[r.getInt64(0)].exists {
			return newWrongAnswer("unexpected row " + r.String())
		}
		order := s.GetOrder(r.getInt64(0))
		status, isValidStatus := parseStatus(&order, r.values[4])
		states[order.ID] = orderState{orderVersion: orderVersion{id: order.ID, createdAt: r.getTime(3), status: status}, exists: true}
		if !isValidStatus || !isValidCreatedAt(&order, r.getTime(3)) || checkConstantColumns(r, &order, &scratch) != nil {
			return newWrongAnswer(fmt.Sprintf("order %+v has the row %s", order, r))
		}
		return nil
	})
	return states, err
}

// expectNumbers executes the queued statements and compares their integer columns, row by row.
func expectNumbers(c *client, expected []argument) error {
	var actual []argument
	_, err := c.execute(func(r *row) error {
		for column, value := range r.values {
			if len(value) == 4 {
				actual = append(actual, argument{number: r.getInt32(column)})
			} else {
				actual = append(actual, argument{number: r.getInt64(column)})
			}
		}
		return nil
	})
	if err == nil && !slices.Equal(actual, expected) {
		return newWrongAnswer(fmt.Sprintf("found %v; expected %v", actual, expected))
	}
	return err
}
