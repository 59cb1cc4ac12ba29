package migrate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// A table's rows are divided by their identity into buckets of about bucketBytes.
	bucketBytes    = 4 << 10
	maxBucketCount = 1 << 22
	// maxDifferenceCount bounds the reported differences of a table.
	maxDifferenceCount = 20
)

// comparer compares the sum of the row hashes in each bucket, which needs no order. It reads a table again only to
// describe the rows of some unequal buckets.
type comparer struct {
	source, target *snapshot
	// isSynchronized is set if both snapshots have the same transactions.
	isSynchronized bool
}

// lineVisitor gets one line of COPY's text format in each call of Write.
type lineVisitor func(line []byte)

func (visit lineVisitor) Write(line []byte) (int, error) {
	visit(line[:len(line)-1])
	return len(line), nil
}

// getLineIdentity returns the fields of the identity columns.
func (t *table) getLineIdentity(line []byte) []byte {
	count, length := len(t.getIdentityColumns()), 0
	if count == len(t.Columns) {
		return line
	}
	for range count {
		length += bytes.IndexByte(line[length:], '\t') + 1
	}
	return line[:length-1]
}

// visitLines calls visit concurrently, with the sign 1 for the rows of the source, and -1 for those of the target.
func (c *comparer) visitLines(ctx context.Context, t *table, scan tableScan, visit func(line []byte, sign int64)) (sourceCount, targetCount int64, err error) {
	group, ctx := errgroup.WithContext(ctx)
	for _, query := range scan.partQueries {
		group.Go(func() error {
			rowCount, err := c.source.copyRows(ctx, lineVisitor(func(line []byte) { visit(line, 1) }), query)
			atomic.AddInt64(&sourceCount, rowCount)
			return err
		})
	}
	group.Go(func() (err error) {
		targetCount, err = c.visitTargetLines(ctx, t, func(line []byte) { visit(line, -1) })
		return err
	})
	err = group.Wait()
	return sourceCount, targetCount, err
}

func (c *comparer) compareTable(ctx context.Context, t *table) (result TableResult, err error) {
	result = TableResult{Name: t.Name, Differences: t.schemaDifferences}
	if len(t.Columns) == 0 {
		return result, nil
	}
	scan, err := c.source.planScan(ctx, t)
	if err != nil {
		return result, err
	}
	seed, sums := maphash.MakeSeed(), make([]int64, min(scan.sizeBytes/bucketBytes+1024, maxBucketCount))
	getBucket := func(line []byte) int { return int(maphash.Bytes(seed, t.getLineIdentity(line)) % uint64(len(sums))) }
	result.SourceRowCount, result.TargetRowCount, err = c.visitLines(ctx, t, scan, func(line []byte, sign int64) {
		atomic.AddInt64(&sums[getBucket(line)], sign*int64(maphash.Bytes(seed, line)))
	})
	isUnequal := map[int]bool{}
	for bucket := 0; bucket < len(sums) && len(isUnequal) < maxDifferenceCount; bucket++ {
		if sums[bucket] != 0 {
			isUnequal[bucket] = true
		}
	}
	if err == nil && len(isUnequal) > 0 {
		var mutex sync.Mutex
		surplusCounts := map[string]int64{}
		_, _, err = c.visitLines(ctx, t, scan, func(line []byte, sign int64) {
			if isUnequal[getBucket(line)] {
				mutex.Lock()
				defer mutex.Unlock()
				surplusCounts[string(line)] += sign
			}
		})
		result.Differences = slices.Concat(result.Differences, t.describeDifferences(surplusCounts))
	}
	return result, cmp.Or(err, c.source.checkScan(ctx, t))
}

// describeDifferences takes how many more copies of each line the source has than the target.
func (t *table) describeDifferences(surplusCounts map[string]int64) (differences []string) {
	linesByIdentity := map[string][]string{}
	for line, count := range surplusCounts {
		if identity := string(t.getLineIdentity([]byte(line))); count != 0 {
			linesByIdentity[identity] = append(linesByIdentity[identity], line)
		}
	}
	for _, identity := range slices.Sorted(maps.Keys(linesByIdentity)) {
		description := fmt.Sprintf("row (%s)=(%.200s)", strings.Join(listColumnNames(t.getIdentityColumns()), ", "), strings.ReplaceAll(identity, "\t", ", "))
		lines := linesByIdentity[identity]
		slices.SortFunc(lines, func(a, b string) int { return cmp.Compare(surplusCounts[b], surplusCounts[a]) })
		sourceLine, targetLine := lines[0], lines[len(lines)-1]
		switch {
		case surplusCounts[targetLine] > 0:
			differences = append(differences, description+" is missing in Ordex")
		case surplusCounts[sourceLine] < 0:
			differences = append(differences, description+" is missing in the source")
		default:
			targetFields := strings.Split(targetLine, "\t")
			for index, field := range strings.Split(sourceLine, "\t") {
				if field != targetFields[index] {
					differences = append(differences, fmt.Sprintf("%s: column %s is '%.200s' in the source, and '%.200s' in Ordex",
						description, t.Columns[index].Name, field, targetFields[index]))
				}
			}
		}
	}
	return differences[:min(len(differences), maxDifferenceCount)]
}
