// Package shop defines the data of the shop workload as a pure function of a seed. It uses
// constant memory at any size, so any number of drivers can load the data and check every answer.
//
// Each initial order has a position on one time line, which gives its created_at. A permutation
// maps positions to order IDs, which scatters a customer's orders over the primary key. Two
// invertible assignments map a position to a customer and a seller, and to the order's rank in
// time among the orders of each. So both directions take constant time: from an ID to its row,
// and from a customer or seller and a rank to an order.
//
// Writes stay checkable by drivers that did not make them:
//   - A checkout's ID is its created_at in Unix microseconds, plus SaleIDOffset in a sale, and all its other
//     values follow from that ID. Only checkouts are deleted.
//   - One initial order in 16 may change its status, and another one in 16 its created_at, always
//     to a time after all initial orders. All other initial orders never change.
package shop

import (
	"cmp"
	"fmt"
	"math/bits"
)

// LargestSellerID is the seller whose orders the export query reads.
const LargestSellerID = 1

// Times are Unix microseconds. Initial orders lie in [firstOrderTime, FirstWriteTime), and writes
// use later times.
const (
	firstOrderTime = 1_609_459_200_000_000 // 2021-01-01
	FirstWriteTime = 1_704_067_200_000_000 // 2024-01-01
)

const (
	minOrderCount = 2000
	maxOrderCount = 1_000_000_000_000
	// minOrdersPerOwner is the mean at which an assignment gives every owner at least one order.
	minOrdersPerOwner = 4
)

// Parameters determine the data. Every count but OrderCount has a default.
type Parameters struct {
	Seed                    int64
	OrderCount              int64
	CustomerCount           int64
	LargestSellerOrderCount int64
}

// Shop generates the data. It is immutable and safe for concurrent use.
type Shop struct {
	Parameters
	ProductCount int64
	SellerCount  int64

	key           uint64
	orderInterval int64 // microseconds between consecutive positions
	orderIDs      permutation
	customers     assignment
	// otherSellers assigns the positions that the largest seller leaves.
	otherSellers                                            assignment
	customerPopularity, sellerPopularity, productPopularity popularity
}

// New applies the defaults and validates the parameters.
func New(parameters Parameters) (*Shop, error) {
	s := &Shop{Parameters: parameters, key: mix(uint64(parameters.Seed) + 1)}
	if s.OrderCount < minOrderCount || s.OrderCount > maxOrderCount {
		return nil, fmt.Errorf("the order count is %d; expected %d to %d", s.OrderCount, minOrderCount, maxOrderCount)
	}
	ordersPerCustomer := int64(100)
	if s.OrderCount >= 100_000_000 {
		ordersPerCustomer = 500
	}
	s.CustomerCount = cmp.Or(s.CustomerCount, s.OrderCount/ordersPerCustomer)
	if limit := s.OrderCount / minOrdersPerOwner; s.CustomerCount < minOwnerCount || s.CustomerCount > limit {
		return nil, fmt.Errorf("the customer count is %d; expected %d to %d for %d orders", s.CustomerCount, minOwnerCount, limit, s.OrderCount)
	}
	s.LargestSellerOrderCount = cmp.Or(s.LargestSellerOrderCount, min(3_000_000, s.OrderCount/4))
	if limit := s.OrderCount - minOwnerCount*minOrdersPerOwner; s.LargestSellerOrderCount < 1 || s.LargestSellerOrderCount > limit {
		return nil, fmt.Errorf("the largest seller's order count is %d; expected 1 to %d for %d orders", s.LargestSellerOrderCount, limit, s.OrderCount)
	}
	otherOrderCount := s.OrderCount - s.LargestSellerOrderCount
	s.SellerCount = 1 + max(minOwnerCount, otherOrderCount/750)
	s.ProductCount = min(s.OrderCount/20, 10_000_000)

	s.orderInterval = (FirstWriteTime - firstOrderTime) / s.OrderCount
	s.orderIDs = newPermutation(uint64(s.OrderCount), s.key+1)
	s.customers = newAssignment(uint64(s.OrderCount), uint64(s.CustomerCount), mix(s.key+2))
	s.otherSellers = newAssignment(uint64(otherOrderCount), uint64(s.SellerCount-1), mix(s.key+3))
	s.customerPopularity = newPopularity(uint64(s.CustomerCount), zipfExponent08, s.key+4)
	s.sellerPopularity = newPopularity(uint64(s.SellerCount), zipfExponent08, s.key+5)
	s.productPopularity = newPopularity(uint64(s.ProductCount), zipfExponent10, s.key+6)
	return s, nil
}

// DrawCustomer maps a uniform random number to a customer ID, by Zipf 0.8 over the hot set at a time.
func (s *Shop) DrawCustomer(random uint64, time int64) int64 {
	return s.customerPopularity.draw(random, time)
}

// DrawSeller is DrawCustomer for sellers.
func (s *Shop) DrawSeller(random uint64, time int64) int64 {
	return s.sellerPopularity.draw(random, time)
}

// locateSeller returns the seller of a position and the order's rank among that seller's orders.
// The largest seller's positions are evenly spaced, as the steps of a rasterized line are.
func (s *Shop) locateSeller(position uint64) (sellerID, rank int64) {
	total, largest := uint64(s.OrderCount), uint64(s.LargestSellerOrderCount)
	earlierCount, remainder := multiplyAndDivide(position, largest, total)
	if remainder+largest >= total {
		return LargestSellerID, int64(earlierCount)
	}
	owner, otherRank := s.otherSellers.locate(position - earlierCount)
	return int64(owner) + LargestSellerID + 1, int64(otherRank)
}

// OrderList is the initial orders of one customer or seller. Rank 0 is the oldest.
type OrderList struct {
	Count int64

	shop  *Shop
	kind  listKind
	items ownerItems
}

type listKind uint8

const (
	customerList listKind = iota
	largestSellerList
	otherSellerList
)

// ListCustomerOrders returns the initial orders of a customer, whose ID is 1 to CustomerCount.
func (s *Shop) ListCustomerOrders(customerID int64) OrderList {
	items := s.customers.getItems(uint64(customerID - 1))
	return OrderList{Count: int64(items.getCount()), shop: s, kind: customerList, items: items}
}

// ListSellerOrders returns the initial orders of a seller, whose ID is 1 to SellerCount.
func (s *Shop) ListSellerOrders(sellerID int64) OrderList {
	if sellerID == LargestSellerID {
		return OrderList{Count: s.LargestSellerOrderCount, shop: s, kind: largestSellerList}
	}
	items := s.otherSellers.getItems(uint64(sellerID - LargestSellerID - 1))
	return OrderList{Count: int64(items.getCount()), shop: s, kind: otherSellerList, items: items}
}

// GetOrderID returns the ID of the order with a rank in [0, Count).
func (l *OrderList) GetOrderID(rank int64) int64 {
	total, largest := uint64(l.shop.OrderCount), uint64(l.shop.LargestSellerOrderCount)
	var position uint64
	switch l.kind {
	case customerList:
		position = l.items.get(uint64(rank))
	case otherSellerList:
		position, _ = multiplyAndDivide(l.items.get(uint64(rank)), total, total-largest)
	case largestSellerList:
		quotient, remainder := multiplyAndDivide(uint64(rank)+1, total, largest)
		position = quotient + min(remainder, 1) - 1
	}
	return int64(l.shop.orderIDs.apply(position)) + 1
}

// multiplyAndDivide computes a*b/divisor without overflow in the product.
func multiplyAndDivide(a, b, divisor uint64) (quotient, remainder uint64) {
	high, low := bits.Mul64(a, b)
	return bits.Div64(high, low, divisor)
}
