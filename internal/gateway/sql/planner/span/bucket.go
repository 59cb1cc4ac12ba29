package span

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/gateway/plan"
)

// CrossesBuckets reports whether a span can cover several values of the first column of a hash-bucketed
// index. It is then read from every bucket, and only a merge returns its entries in order.
func (b *Builder) CrossesBuckets() bool {
	return b.bucketCount > 0 && slices.ContainsFunc(b.terms, func(t term) bool { return len(t.levels) == 0 })
}

// hasFixedBucket reports whether the only span has one first-column value, which all its bounds repeat. The
// bucket is then inserted before the bounds are built, which saves copying them.
func (b *Builder) hasFixedBucket() bool {
	return b.isSingleSpan && len(b.terms[0].levels) > 0 && !slices.ContainsFunc(b.terms[0].bounds, func(c bound) bool { return c.startsAtIndexID })
}

// assignBuckets replaces Spans.List[firstSpan:], whose keys are in Spans.Keys[firstByte:] and have no bucket
// header, by their parts in the buckets. The spans stay in the order of their columns, so a list of
// values needs no merge.
func (b *Builder) assignBuckets(ctx *expr.Context, spans *plan.Spans, firstSpan, firstByte int) error {
	endSpan, endByte := len(spans.List), len(spans.Keys)
	// The new keys are appended, and then moved over the old ones.
	getOffset := func() int32 { return int32(len(spans.Keys) - (endByte - firstByte)) }
	for _, span := range spans.List[firstSpan:endSpan] {
		start, end := spans.GetBounds(span)
		firstBucket, endBucket := 0, b.bucketCount
		if bucket, isFound := b.firstColumn.FindBucket(start, end, b.bucketCount); isFound {
			firstBucket, endBucket = bucket, bucket+1
		}
		addedBytes := (endBucket - firstBucket) * (len(start) + len(end) + 2*encoding.BucketHeaderLength)
		if err := reserveKeys(ctx, len(spans.Keys)-endByte+addedBytes); err != nil {
			return err
		}
		span.PrefixLength = max(span.PrefixLength, encoding.IndexIDLength) + encoding.BucketHeaderLength
		for bucket := firstBucket; bucket < endBucket; bucket++ {
			span.Start = getOffset()
			spans.Keys = encoding.AppendInBucket(spans.Keys, start, bucket)
			span.Middle = getOffset()
			if end != nil {
				spans.Keys = encoding.AppendInBucket(spans.Keys, end, bucket)
			}
			span.End = getOffset()
			spans.List = append(spans.List, span)
		}
	}
	spans.Keys = append(spans.Keys[:firstByte], spans.Keys[endByte:]...)
	spans.List = append(spans.List[:firstSpan], spans.List[endSpan:]...)
	return nil
}
