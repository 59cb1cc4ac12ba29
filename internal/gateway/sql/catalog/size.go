package catalog

import (
	"math"
	"unsafe"

	"ordex.invalid/ordex.git/internal/data/expr"
)

// mapEntryBytes is the memory of one entry of a map, without what it points to.
const mapEntryBytes = 64

// EstimateOwnBytes returns the memory that c does not share with the catalog from which WithEntry made it.
func (c *Catalog) EstimateOwnBytes() int {
	return mapEntryBytes * (len(c.byID) + len(c.columnSequences) + len(c.byKey) + 2*len(c.references))
}

// EstimateOwnBytes returns the memory that t does not share with the table of which it is a changed clone.
func (t *Table) EstimateOwnBytes() int {
	const indexBytes, layoutColumnBytes, termBytes = 512, 64, 128
	sizeBytes := int(unsafe.Sizeof(*t)) + len(t.Columns)*(int(unsafe.Sizeof(Column{}))+layoutColumnBytes) +
		len(t.Checks)*int(unsafe.Sizeof(Check{})) + len(t.ForeignKeys)*int(unsafe.Sizeof(ForeignKey{}))
	for _, index := range t.Indexes {
		sizeBytes += indexBytes
		if index.Layout != nil && index.Layout.Computation != nil {
			computation := index.Layout.Computation
			sizeBytes += termBytes * expr.MeasureSize(computation.Predicate, math.MaxInt)
			for _, value := range computation.Values {
				sizeBytes += termBytes * expr.MeasureSize(value, math.MaxInt)
			}
		}
	}
	return sizeBytes
}

// EstimateOwnBytes returns the memory that o does not share with the object of which it is a changed clone.
func (o *Object) EstimateOwnBytes() int {
	const objectBytes = 512
	return objectBytes + 2*mapEntryBytes*(len(o.EnumMembers)+len(o.Dependencies))
}
