package shop

// Status indexes StatusNames. Each status matches a fifth of the orders.
type Status int8

// StatusNames holds the values of orders.status.
var StatusNames = [...]string{"pending", "paid", "shipped", "delivered", "returned"}

// MaxLineCount is the largest number of line items in an order.
const MaxLineCount = 5

// Mutability says which writes may change an order.
type Mutability uint8

// An order allows at most one kind of change, so that its other values stay exact.
const (
	Immutable Mutability = iota
	// StatusMutable orders may have any status.
	StatusMutable
	// TimeMutable orders may have a created_at of FirstWriteTime or later instead of their own.
	TimeMutable
	// Checkout orders are inserted, and possibly deleted, by drivers.
	Checkout
)

// OrderTraits are those values of an order that take one hash to compute.
type OrderTraits struct {
	Status     Status
	Mutability Mutability
	LineCount  int32
	hash       uint64
}

// Order is a row of orders as it was first written.
type Order struct {
	OrderTraits
	ID, CustomerID, SellerID int64
	// CreatedAt is in Unix microseconds.
	CreatedAt  int64
	TotalCents int64
	// The ranks are indexes into the customer's and the seller's OrderList. A checkout has none.
	CustomerRank, SellerRank int64
}

// LineItem is a row of line_items.
type LineItem struct {
	ProductID  int64
	Quantity   int32
	PriceCents int64
}

// IsOrderID reports whether id belongs to an initial order or a possible checkout.
func (s *Shop) IsOrderID(id int64) bool {
	return id >= 1 && id <= s.OrderCount || id >= FirstWriteTime
}

// GetOrderTraits returns the traits of the order with an ID for which IsOrderID holds.
func (s *Shop) GetOrderTraits(id int64) OrderTraits {
	hash := mix(s.key ^ uint64(id))
	traits := OrderTraits{
		Status:    Status(hash & 0xffff * uint64(len(StatusNames)) >> 16),
		LineCount: int32(hash>>16&0xffff*MaxLineCount>>16) + 1,
		hash:      hash,
	}
	switch class := hash >> 32 % 16; {
	case id >= FirstWriteTime:
		traits.Mutability = Checkout
	case class == 0:
		traits.Mutability = StatusMutable
	case class == 1:
		traits.Mutability = TimeMutable
	}
	return traits
}

// GetOrder returns the order with an ID for which IsOrderID holds.
func (s *Shop) GetOrder(id int64) Order {
	order := Order{OrderTraits: s.GetOrderTraits(id), ID: id}
	order.TotalCents = 100 + int64(reduce(order.hash, 100_000))
	if order.Mutability == Checkout {
		order.CreatedAt = getCheckoutTime(id)
		order.CustomerID = s.DrawCustomer(mix(order.hash-1), order.CreatedAt)
		order.SellerID = s.DrawSeller(mix(order.hash-2), order.CreatedAt)
		if s.buysHotProduct(id) {
			order.SellerID = HotSellerID
		}
		return order
	}
	position := s.orderIDs.invert(uint64(id - 1))
	order.CreatedAt = firstOrderTime + int64(position)*s.orderInterval
	customer, customerRank := s.customers.locate(position)
	order.CustomerID, order.CustomerRank = int64(customer)+1, int64(customerRank)
	order.SellerID, order.SellerRank = s.locateSeller(position)
	return order
}

// GetLineItem returns a line of an order. lineNumber is 1 to the order's LineCount.
// Initial orders share one set of popular products; checkouts use the set of their time.
func (s *Shop) GetLineItem(orderID int64, lineNumber int32) LineItem {
	hash := mix(mix(s.key^uint64(orderID)) + uint64(lineNumber))
	var time int64
	if orderID >= FirstWriteTime {
		time = getCheckoutTime(orderID)
	}
	productID := s.productPopularity.draw(hash, time)
	if lineNumber == 1 && s.buysHotProduct(orderID) {
		productID = HotProductID
	}
	return LineItem{ProductID: productID, Quantity: int32(hash%4) + 1, PriceCents: s.GetProductPrice(productID)}
}

// GetProductPrice returns products.price_cents.
func (s *Shop) GetProductPrice(productID int64) int64 {
	return 99 + int64(reduce(s.hashProduct(productID), 20_000))
}

func (s *Shop) hashProduct(productID int64) uint64   { return mix(s.key - uint64(productID)) }
func (s *Shop) hashCustomer(customerID int64) uint64 { return mix(^s.key - uint64(customerID)) }
