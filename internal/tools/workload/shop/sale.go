package shop

const (
	// SaleIDOffset is added to the IDs of a sale's checkouts. Only those change stock and balances, so other mixes can share the shop.
	SaleIDOffset = 10_000_000_000_000_000
	// HotProductID is the first line of hotPercentage of a sale's checkouts, and HotSellerID is their seller.
	HotProductID  = 1
	HotSellerID   = 2
	hotPercentage = 15
)

// GetInitialStock returns the first value of stock.quantity. Only the hot product can sell out.
func GetInitialStock(productID int64) int64 {
	if productID == HotProductID {
		return 0
	}
	return 1_000_000_000_000
}

func getCheckoutTime(orderID int64) int64 { return orderID % SaleIDOffset }

func (s *Shop) buysHotProduct(orderID int64) bool {
	return orderID >= SaleIDOffset && reduce(mix(s.key+uint64(orderID)), 100) < hotPercentage
}
