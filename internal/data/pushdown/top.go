package pushdown

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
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

func (t *topKeys) excludesKey(key []byte) bool {
	return t.threshold != "" && string(key) >= t.threshold
}

// tryAppendSortKey appends the value of Order[index] to c.key, unless it is too long.
func (c *Combiner) tryAppendSortKey(index int, value types.Datum) bool {
	if len(value.Bytes()) > maxSortKeyBytes {
		return false
	}
	key := &c.aggregation.Order[index]
	c.key = encoding.KeyColumn{Type: key.Value.Type(), IsDescending: key.Descending, NullsFirst: key.NullsFirst}.Append(c.key, value)
	return true
}

// isBeyondTop reports whether the entry in a.row follows Count earlier entries in the order.
func (c *Combiner) isBeyondTop() bool {
	a, top := c.aggregation, &c.top
	for index, key := range a.Order {
		if value, err := key.Value.Eval(c.context, a.row); err != nil || !c.tryAppendSortKey(index, value) {
			return false
		}
	}
	if top.excludesKey(c.key) {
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
