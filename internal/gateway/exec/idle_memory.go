package exec

// A query keeps the chunks, pages and operators that it has finished with, since the next rows need the same. No account
// pays for them, so together they are bounded by a part of what the query has reserved.

// idleList keeps values for reuse, and counts their sizes in budget.idleBytes.
type idleList[Value any] struct {
	budget  *budget
	entries []idleEntry[Value]
}

type idleEntry[Value any] struct {
	value     Value
	sizeBytes int
}

// idleHolder is an idleList of any type.
type idleHolder interface{ dropIdleValues(maxTotalBytes int) }

func newIdleList[Value any](b *budget) *idleList[Value] {
	list := &idleList[Value]{budget: b}
	b.idleHolders = append(b.idleHolders, list)
	return list
}

// take returns the zero value if the list is empty.
func (l *idleList[Value]) take() (value Value) {
	if last := len(l.entries) - 1; last >= 0 {
		value = l.entries[last].value
		l.budget.idleBytes -= l.entries[last].sizeBytes
		l.entries[last] = idleEntry[Value]{}
		l.entries = l.entries[:last]
	}
	return value
}

// put drops a value that would exceed the query's bound.
func (l *idleList[Value]) put(value Value, sizeBytes int) {
	if l.budget.idleBytes+sizeBytes <= l.budget.getMaxIdleBytes() {
		l.entries = append(l.entries, idleEntry[Value]{value, sizeBytes})
		l.budget.idleBytes += sizeBytes
	}
}

func (l *idleList[Value]) dropIdleValues(maxTotalBytes int) {
	for len(l.entries) > 0 && l.budget.idleBytes > maxTotalBytes {
		l.take()
	}
}

// takeOrAllocate is take, with a new value in place of nil.
func takeOrAllocate[Value any](l *idleList[*Value]) *Value {
	if value := l.take(); value != nil {
		return value
	}
	return new(Value)
}

// maxPooledIdleBytes bounds budget.idleBytes between two executions.
const maxPooledIdleBytes = 256 << 10

func (b *budget) getMaxIdleBytes() int { return min(b.capacityBytes/2, b.limitBytes/4) }

// dropIdleValues starts with the first stages, which finish first.
func (b *budget) dropIdleValues(maxTotalBytes int) {
	for i := 0; i < len(b.idleHolders) && b.idleBytes > maxTotalBytes; i++ {
		b.idleHolders[i].dropIdleValues(maxTotalBytes)
	}
}

// maxSpareElements is the unused capacity that trimSlice always accepts.
const maxSpareElements = 32

// trimSlice returns a copy of a slice that uses less than a third of its array, and otherwise the slice.
func trimSlice[Slice ~[]Element, Element any](slice Slice) Slice {
	if cap(slice) > 3*len(slice)+maxSpareElements {
		return append(Slice(nil), slice...)
	}
	return slice
}
