package expr

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
)

const (
	// linearSearchCount is the number of evaluations of a list after which sorting it pays.
	linearSearchCount = 8
	// Shorter arrays and constructors are always searched linearly.
	minCachedArrayBytes, minCachedElementCount = 24, 8
)

// sortedList is the array of an IN or NOT IN condition, in a form for binary search.
type sortedList struct {
	node            *Quantified
	evaluationCount int
	// isUsable is false until the list is sorted, and remains so for a NULL array or one that fails.
	isUsable, hasNull bool
	elements          []types.Datum
}

// StartCaching lets expressions keep what they derive from the parameters, which must stay unchanged
// until the next StartCaching or StopCaching.
func (c *Context) StartCaching() {
	c.StopCaching()
	c.isCaching = true
}

// StopCaching releases what expressions have kept.
func (c *Context) StopCaching() { c.executionCache = executionCache{} }

// CountListSetupSteps returns the number of linear searches and sorts that preceded binary searches since StartCaching.
func (c *Context) CountListSetupSteps() (count int) {
	for _, list := range c.lists {
		count += 1 + min(list.evaluationCount, linearSearchCount)
	}
	return count
}

// invalidateListsOfSettings follows set_config. The arrays that may have changed are searched linearly from then on.
func (c *Context) invalidateListsOfSettings() {
	for _, list := range c.lists {
		list.isUsable = list.isUsable && !MayDependOnSetting(list.node)
	}
}

// executionCache is the part of a Context that expressions write.
type executionCache struct {
	// heldBytes is the size of the large values that operands and earlier steps hold.
	heldBytes int
	// retainedBytes is the part of heldBytes that Retain has added since the last TakeRetainedBytes.
	retainedBytes int
	isCaching     bool
	lists         []*sortedList
	// folded is scratch space for ILIKE.
	folded    []byte
	lastQuery *parsedQuery
}

// isSetTest reports whether q is IN or NOT IN with an array that is the same for all rows.
func (q *Quantified) isSetTest() bool {
	return (q.Operator == Equal && !q.IsAll || q.Operator == NotEqual && q.IsAll) && !HasColumn(q.Array) && !IsVolatile(q.Array)
}

// findSortedList returns nil if the array of q is to be searched linearly.
func (q *Quantified) findSortedList(ctx *Context) *sortedList {
	if !ctx.isCaching || q.isShort(ctx) {
		return nil
	}
	index := slices.IndexFunc(ctx.lists, func(list *sortedList) bool { return list.node == q })
	if index < 0 {
		ctx.lists = append(ctx.lists, &sortedList{node: q})
		return nil
	}
	list := ctx.lists[index]
	list.evaluationCount++
	if list.evaluationCount == linearSearchCount && q.isSetTest() {
		list.isUsable = list.sortElements(ctx)
	}
	if !list.isUsable {
		return nil
	}
	return list
}

func (q *Quantified) isShort(ctx *Context) bool {
	switch array := q.Array.(type) {
	case *Constant:
		return len(array.Value.Bytes()) < minCachedArrayBytes
	case *Parameter:
		return len(ctx.Parameters[array.Index].Bytes()) < minCachedArrayBytes
	case *ArrayConstructor:
		return len(array.Elements) < minCachedElementCount
	}
	return false
}

// sortElements reports whether it succeeded. The linear search reports an error where it matters.
func (l *sortedList) sortElements(ctx *Context) bool {
	order := l.node.ordering
	array, err := l.node.Array.Eval(ctx, nil)
	if err != nil || len(array.Bytes()) == 0 {
		return false
	}
	count := int(CountElements(array))
	listBytes := count*types.DatumSize + len(array.Bytes())
	if ctx.Reserve(listBytes) != nil {
		return false
	}
	ctx.Hold(listBytes)
	l.elements = make([]types.Datum, 0, count)
	for element := range array.Elements() {
		if element.IsNull() {
			l.hasNull = true
			continue
		}
		if order.convertRight != nil {
			element, err = order.convertRight(ctx, element)
			if err != nil {
				return false
			}
		}
		l.elements = append(l.elements, element)
	}
	const unitsPerComparison = 16
	slices.SortFunc(l.elements, func(left, right types.Datum) int {
		if err == nil {
			err = ctx.countWork(unitsPerComparison)
		}
		if err != nil {
			return 0
		}
		return order.compareConverted(left, right)
	})
	return err == nil
}

func (l *sortedList) test(ctx *Context, value types.Datum) (_ types.Datum, err error) {
	order := l.node.ordering
	if value.IsNull() {
		return types.Null, nil
	}
	if order.convertLeft != nil {
		value, err = order.convertLeft(ctx, value)
		if err != nil {
			return types.Null, err
		}
	}
	_, isFound := slices.BinarySearchFunc(l.elements, value, order.compareConverted)
	if !isFound && l.hasNull {
		return types.Null, nil
	}
	return types.NewBool(isFound != l.node.IsAll), nil
}
