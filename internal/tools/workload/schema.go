package workload

import (
	"fmt"

	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// relation is a table or an index of the shop.
type relation struct {
	definition string
	isIndex    bool
	// bucketCount is the number of hash buckets, or 0.
	bucketCount int64
	// The first key column has the values 1 to keyCount.
	keyCount   int64
	entryCount int64
	rangeCount int64
}

// meanLineCount is the mean number of line items in an order.
const meanLineCount = (1 + shop.MaxLineCount) / 2

// listRelations returns the schema, with about totalRangeCount ranges. Zero picks a default that
// reaches every store of a cluster that suits the data's size. bucketCount applies to the tables
// whose keys ascend.
func listRelations(s *shop.Shop, totalRangeCount, bucketCount int64) []relation {
	relations := []relation{
		{
			definition: `CREATE TABLE customers (id bigint PRIMARY KEY, name text NOT NULL, email text NOT NULL)`,
			keyCount:   s.CustomerCount, entryCount: s.CustomerCount,
		},
		{
			definition: `CREATE TABLE products (id bigint PRIMARY KEY, name text NOT NULL, category text NOT NULL, price_cents bigint NOT NULL)`,
			keyCount:   s.ProductCount, entryCount: s.ProductCount,
		},
		{
			definition: `CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint NOT NULL, seller_id bigint NOT NULL,
created_at timestamptz NOT NULL, status text NOT NULL, total_cents bigint NOT NULL, shipping_address text NOT NULL)`,
			keyCount: s.OrderCount, entryCount: s.OrderCount, bucketCount: bucketCount,
		},
		{
			definition: `CREATE INDEX orders_by_customer ON orders (customer_id, created_at)`,
			isIndex:    true, keyCount: s.CustomerCount, entryCount: s.OrderCount,
		},
		{
			definition: `CREATE INDEX orders_by_seller ON orders (seller_id, created_at)`,
			isIndex:    true, keyCount: s.SellerCount, entryCount: s.OrderCount,
		},
		{
			definition: `CREATE TABLE line_items (order_id bigint, line_number int, product_id bigint NOT NULL,
quantity int NOT NULL, price_cents bigint NOT NULL, PRIMARY KEY (order_id, line_number))`,
			keyCount: s.OrderCount, entryCount: s.OrderCount * meanLineCount, bucketCount: bucketCount,
		},
	}
	distributeRanges(relations, totalRangeCount)
	return relations
}

// distributeRanges divides ranges by size, with a minimum share for the small but hot tables.
// The last relation takes the remainder.
func distributeRanges(relations []relation, totalRangeCount int64) {
	var totalEntryCount int64
	for _, r := range relations {
		totalEntryCount += r.entryCount
	}
	if totalRangeCount == 0 {
		totalRangeCount = max(min(totalEntryCount/1000, 2048), totalEntryCount/250_000)
	}
	remainingCount := totalRangeCount
	for index := range relations {
		r := &relations[index]
		share := int64(float64(totalRangeCount) * max(float64(r.entryCount)/float64(totalEntryCount), 1.0/32))
		if index == len(relations)-1 {
			share = remainingCount
		}
		r.rangeCount = max(1, r.bucketCount, min(share, r.keyCount/r.getMinKeysPerRange()))
		remainingCount -= r.rangeCount
	}
}

// getMinKeysPerRange returns the mean number of key values that leaves no range empty. With hash buckets a
// range's count is random, and is zero with a probability of about e to the power of minus the mean.
func (r relation) getMinKeysPerRange() int64 {
	if r.bucketCount > 1 {
		return 24
	}
	return 2
}

func (r relation) formatDefinition(isOrdex bool) string {
	if !isOrdex || r.rangeCount == 1 {
		return r.definition
	}
	options := fmt.Sprintf("split_count = %d, split_min = 1, split_max = %d", r.rangeCount, r.keyCount)
	if r.bucketCount > 1 {
		options += fmt.Sprintf(", hash_buckets = %d", r.bucketCount)
	}
	return r.definition + " WITH (" + options + ")"
}
