package optimizer

import (
	"math"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner/logical"
)

// Costs are in microseconds of CPU over the gateway and the stores.
const (
	// stageCost is that of the round trip of one Lookup, which all its keys share.
	stageCost = 8
	spanCost  = 3
	// roundTripCost is that of a round trip which nothing else shares or overlaps.
	roundTripCost = 60
	// deviceReadCost is that of reading pageBytes from a disk, which happens for the part of an index beyond cachedBytes.
	deviceReadCost = 10
	pageBytes      = 4 << 10
	cachedBytes    = 1 << 30
	// pointCost is that of one key of a table without statistics. With them, a table of at most
	// maxSmallRowCount rows has smallPointCost.
	pointCost, smallPointCost, largePointCost = 1, 0.4, 1.1
	maxSmallRowCount                          = 10_000
	// An entry that a span reads costs entryCost plus byteCost for each of its bytes.
	entryCost = 0.15
	byteCost  = 0.001
	// transferCost applies to each entry that a store returns.
	transferCost = 0.1
	// rowCost is that of one row in a filter, an aggregate or a probe of a hash table.
	rowCost        = 0.05
	hashInsertCost = 0.2
	comparisonCost = 0.02

	// A hash table has memory for maxHashedRowCount groups or rows at the default budget, and a sort for maxSortedRowCount.
	maxHashedRowCount, maxSortedRowCount = 100_000, 200_000
	// spilledRowCost is that of sorting a further row through the temporary file, and spilledProbeCost that of a probe which reads the file.
	spilledRowCost, spilledProbeCost = 0.2, 1.2
	// fullScanRiskFactor inflates the cost of reading a whole index, unless it is known to be
	// large. Its size is the estimate that is most often too low and that does the most harm then.
	fullScanRiskFactor = 3
	// minScannedFraction is the share of a table that an index must select before a scan is considered.
	minScannedFraction = 0.2
	// guessRiskFactor is how far too low a guessed row count may be.
	guessRiskFactor = 20
	// limitRiskFactor inflates the share of its input that a LIMIT reads, since the rows that pass
	// a filter are rarely spread evenly.
	limitRiskFactor = 2
	// productRiskFactor inflates the cost of a page with a Cartesian product, in which the errors of two estimates multiply.
	productRiskFactor = 8
	// blockingExportFactor inflates the cost of a large export that sorts, and so returns no row until it has read all of them.
	blockingExportFactor = 2
)

// cost is the work to produce a stream of rows.
type cost struct {
	// once is paid once per statement, however often the stream is produced.
	once float64
	// startup is the part of total that is paid before the first row.
	startup, total float64
}

// estimate is the cost and the size of a stream.
type estimate struct {
	cost
	rowCount float64
	// matchCount is the mean of rowCount, which is itself at least 1, so that no later step looks free.
	matchCount float64
	// isFullScan reports that an index is read without a condition, and hasRepeatedScan that this happens for each of many rows.
	isFullScan, hasRepeatedScan bool
	// isGuessed reports that rowCount rests on the selectivity of a filter over a whole table.
	isGuessed bool
	// growthRisk, unless 0, is the factor by which a table that is read whole may have outgrown its estimates.
	growthRisk float64
}

func (e estimate) getGrowthRisk() float64 { return max(e.growthRisk, 1) }

// join returns the estimate after producing inner for each row.
func (e estimate) join(inner estimate) estimate {
	return estimate{
		cost: cost{
			once:    e.once + inner.once,
			startup: e.startup + inner.startup*min(e.rowCount, 1),
			total:   e.total + e.rowCount*inner.total,
		},
		rowCount:        e.rowCount * inner.rowCount,
		isGuessed:       e.isGuessed || inner.isGuessed,
		isFullScan:      e.isFullScan || inner.isFullScan,
		hasRepeatedScan: e.hasRepeatedScan || inner.hasRepeatedScan,
		growthRisk:      max(e.growthRisk, inner.growthRisk),
	}
}

// add returns the estimate after producing other once more.
func (e estimate) add(other estimate) estimate {
	e.once += other.once
	e.total += other.total
	e.rowCount += other.rowCount
	return e
}

// limit returns the estimate when no more than demand rows are read.
func (e estimate) limit(demand float64) estimate {
	if demand < e.rowCount {
		e.total = e.startup + (e.total-e.startup)*min(limitRiskFactor*demand/e.rowCount, 1)
		e.rowCount = demand
	}
	return e
}

// block returns the estimate when runs of runLength rows are read before the first of them is passed on.
func (e estimate) block(runLength float64) estimate {
	e.startup += (e.total - e.startup) * min(runLength/e.rowCount, 1)
	return e
}

// addSort returns the estimate after sorting runs of runLength rows, of which at most demand are kept.
func (e estimate) addSort(runLength, demand float64) estimate {
	bufferedCount := min(runLength, demand)
	e.total += e.rowCount * (rowCost + comparisonCost*math.Log2(bufferedCount+1))
	if e.isGuessed {
		bufferedCount = min(runLength*guessRiskFactor, demand)
	}
	if runLength >= e.rowCount {
		bufferedCount = min(bufferedCount*e.getGrowthRisk(), demand)
	}
	e.total += max(e.rowCount, bufferedCount) * getSpilledShare(bufferedCount, maxSortedRowCount) * spilledRowCost
	return e.block(runLength)
}

// getSpilledShare returns the share of rowCount rows that goes to the temporary file if memory holds maxRowCount.
func getSpilledShare(rowCount, maxRowCount float64) float64 {
	return 1 - maxRowCount/max(rowCount, maxRowCount)
}

// addHashTableCost adds the cost of building a hash table from the rows of child, and of the probes that read the temporary file.
func (c *joinChoice) addHashTableCost() {
	maxRowCount := c.child.rowCount * c.child.getGrowthRisk()
	c.once += c.child.rowCount*hashInsertCost + maxRowCount*getSpilledShare(maxRowCount, maxHashedRowCount)*spilledRowCost
	c.total += getSpilledShare(maxRowCount, maxSortedRowCount) * spilledProbeCost
}

// getDeviceCost returns the mean cost of the device reads for one page of index.
func getDeviceCost(table *logical.Table, index *catalog.Index) float64 {
	return deviceReadCost * max(1-cachedBytes/(estimateRowCount(table)*estimateEntryBytes(index.Layout)), 0)
}

// getPointCost returns the cost of reading one key of index. Those of a small table are found in the gateway's cache.
func getPointCost(table *logical.Table, index *catalog.Index) float64 {
	switch {
	case !hasStatistics(table):
		return pointCost
	case isKnownLarge(table):
		return largePointCost + getDeviceCost(table, index)
	}
	return smallPointCost
}

// getEntryCost returns the cost of one entry in a span of index.
func getEntryCost(table *logical.Table, index *catalog.Index) float64 {
	return entryCost + estimateEntryBytes(index.Layout)*(byteCost+getDeviceCost(table, index)/pageBytes)
}

func getFetchCost(table *logical.Table) float64 {
	return getPointCost(table, table.GetPrimaryIndex()) + transferCost
}
