package pushdown

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
)

const (
	// MaxTopCount is the largest Aggregation.Count for which a store leaves entries out.
	MaxTopCount = 1024
	// maxSortKeyBytes is the longest sort key that is remembered.
	maxSortKeyBytes = 256
)

// topKeys remembers the least sort keys of the entries that a span has sent.
type topKeys struct {
	keys []string
	// threshold is empty, or a key that count of keys do not exceed.
	threshold string
}

// isBeyondTop reports whether the entry in a.row follows Count earlier entries in the order.
func (c *Combiner) isBeyondTop() bool {
	a, top := c.aggregation, &c.top
	for _, key := range a.Order {
		value, err := key.Value.Eval(c.context, a.row)
		if err != nil || len(value.Bytes()) > maxSortKeyBytes {
			return false
		}
		c.key = encoding.KeyColumn{Type: key.Value.Type(), IsDescending: key.Descending, NullsFirst: key.NullsFirst}.Append(c.key, value)
	}
	if top.threshold != "" && string(c.key) >= top.threshold {
		return true
	}
	limit, err := a.Count.Eval(c.context, a.row)
	count := int(limit.Int())
	if err != nil || count < 1 || count > MaxTopCount || len(c.key) > maxSortKeyBytes {
		return false
	}
	top.keys = append(top.keys, string(c.key))
	if len(top.keys) == 2*count {
		slices.Sort(top.keys)
		top.keys, top.threshold = top.keys[:count], top.keys[count-1]
	}
	return false
}
