package workload

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

var (
	readOrderStatement      = newStatement("read_order", `SELECT * FROM orders WHERE id = $1`, int8Type)
	readLineItemsStatement  = newStatement("read_line_items", `SELECT * FROM line_items WHERE order_id = $1 ORDER BY line_number`, int8Type)
	findByCustomerStatement = newStatement("find_by_customer", `SELECT id FROM orders WHERE customer_id = $1 AND created_at = $2`, int8Type, timeType)
	findBySellerStatement   = newStatement("find_by_seller", `SELECT id FROM orders WHERE seller_id = $1 AND created_at = $2`, int8Type, timeType)
)

// VerifyResult counts the orders that VerifyWrites checked.
type VerifyResult struct {
	// KnownCount orders had to be exactly as their last write left them.
	KnownCount int `json:"known_count"`
	// UnknownCount orders had a write of unknown outcome, which had to be atomic.
	UnknownCount int `json:"unknown_count"`
}

// VerifyWrites checks the rows and index entries of every order in the write logs. The logs must
// be in chronological order, and must include every run since the first of them.
func VerifyWrites(ctx context.Context, dsns, logPaths []string) (VerifyResult, error) {
	var result VerifyResult
	if len(dsns) == 0 {
		return result, errNoDSN
	}
	statesByID := map[int64]loggedState{}
	for _, path := range logPaths {
		if err := readWriteLog(path, statesByID); err != nil {
			return result, err
		}
	}
	s, err := OpenShop(ctx, dsns[0])
	if err != nil {
		return result, err
	}
	states := slices.Collect(maps.Values(statesByID))
	for _, state := range states {
		if !s.IsOrderID(state.id) {
			return result, fmt.Errorf("the write log has order %d, which is not of this shop", state.id)
		} else if state.isKnown {
			result.KnownCount++
		}
	}
	result.UnknownCount = len(states) - result.KnownCount

	const connectionCount = 16
	statements := []*statement{readOrderStatement, readLineItemsStatement, findByCustomerStatement, findBySellerStatement}
	var claimedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for index := range connectionCount {
		group.Go(func() error {
			c, err := dialClient(ctx, dsns[index%len(dsns)], false, statements)
			if err != nil {
				return err
			}
			defer c.close()
			for err == nil {
				next := int(claimedCount.Add(1)) - 1
				if next >= len(states) {
					return nil
				}
				err = verifyOrder(c, s, states[next])
			}
			return err
		})
	}
	return result, group.Wait()
}

// verifyOrder reads an order, its lines and its index entries at one snapshot.
func verifyOrder(c *client, s *shop.Shop, logged loggedState) error {
	c.setTimeout(time.Now(), time.Minute)
	if err := c.executeSQL("BEGIN ISOLATION LEVEL REPEATABLE READ"); err != nil {
		return err
	}
	order := s.GetOrder(logged.id)
	actual, err := readOrderState(c, &order)
	if err != nil {
		return err
	}
	isAsLogged := actual.exists == logged.exists && (!actual.exists || actual == logged.orderState)
	if logged.isKnown && !isAsLogged || !actual.exists && order.Mutability != shop.Checkout {
		return newWrongAnswer(fmt.Sprintf("the last write left %+v, but the table has %+v", logged, actual))
	}

	var lineValues, indexValues []argument
	if actual.exists {
		lineValues, indexValues = appendLineItemValues(nil, s, order.ID), []argument{{number: order.ID}, {number: order.ID}}
	}
	c.queue(readLineItemsStatement, argument{number: order.ID})
	if err := expectNumbers(c, lineItemColumns, lineValues); err != nil {
		return fmt.Errorf("line items of order %d: %w", order.ID, err)
	}
	c.queue(findByCustomerStatement, argument{number: order.CustomerID}, argument{number: actual.createdAt})
	c.queue(findBySellerStatement, argument{number: order.SellerID}, argument{number: actual.createdAt})
	if err := expectNumbers(c, []uint32{int8Type}, indexValues); err != nil {
		return fmt.Errorf("index entries of order %d: %w", order.ID, err)
	}
	return c.executeSQL("COMMIT")
}

func readOrderState(c *client, order *shop.Order) (orderState, error) {
	state := orderState{orderVersion: orderVersion{id: order.ID, createdAt: order.CreatedAt}}
	c.queue(readOrderStatement, argument{number: order.ID})
	_, err := c.execute(func(r *row) error {
		if state.exists || len(r.values) != len(orderColumns) {
			return newWrongAnswer(fmt.Sprintf("order %d has the unexpected row %s", order.ID, r))
		}
		status, isValidStatus := parseStatus(order, r.values[4])
		state.exists, state.createdAt, state.status = true, r.getTime(3), status
		var scratch []byte
		if !isValidStatus || !isValidCreatedAt(order, state.createdAt) || checkConstantColumns(r, order, &scratch) != nil {
			return newWrongAnswer(fmt.Sprintf("order %+v has the row %s", *order, r))
		}
		return nil
	})
	return state, err
}

// expectNumbers executes the queued statements and compares their integer columns, row by row.
func expectNumbers(c *client, columns []uint32, expected []argument) error {
	var actual []argument
	_, err := c.execute(func(r *row) error {
		if len(r.values) != len(columns) {
			return newWrongAnswer("unexpected row " + r.String())
		}
		for column, oid := range columns {
			if oid == int4Type {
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
