package ddl

import (
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex/internal/encoding"
	"ordex/internal/sql/catalog"
	"ordex/internal/sql/types"
)

const (
	// analyzeRowCount is the number of rows after which ANALYZE reads no further range.
	analyzeRowCount = 1_000_000
	// The sample holds at most maxSampleRowCount rows and maxSampleValueCount values.
	maxSampleRowCount   = 30_000
	maxSampleValueCount = 1 << 20
	// nullHash stands for NULL in a sample.
	nullHash = 0
)

// analyzeTables runs ANALYZE, or VACUUM, which has only its ANALYZE option to do: stores collect garbage themselves.
func (s *statement) analyzeTables(node *pg.VacuumStmt) error {
	tables := s.schema.ListTables()
	if len(node.Rels) > 0 {
		tables = nil
	}
	for _, relation := range node.Rels {
		table, err := s.resolveTable(relation.GetVacuumRelation().Relation)
		if err != nil {
			return err
		}
		if !slices.Contains(tables, table) {
			tables = append(tables, table)
		}
	}
	if node.IsVacuumcmd && !slices.ContainsFunc(node.Options, func(option *pg.Node) bool { return option.GetDefElem().Defname == "analyze" }) {
		return nil
	}
	for _, table := range tables {
		if err := s.analyzeTable(table); err != nil {
			return err
		}
	}
	return nil
}

func (s *statement) analyzeTable(table *catalog.Table) error {
	if s.isUnstaged(table.GetPrimaryIndex()) {
		return nil
	}
	statistics, err := s.collectStatistics(table)
	if err != nil {
		return err
	}
	if s.isAlone {
		_, err = s.manager.editTable(s.ctx, table, tableEdit{keepsWriters: true, apply: func(_ *catalog.Catalog, current *catalog.Table) error {
			current.Statistics = statistics
			return nil
		}})
		return err
	}
	next := table.Clone()
	next.Statistics = statistics
	s.replaceTable(table, next, true)
	return nil
}

// collectStatistics reads whole ranges in random order, and extrapolates to those that it leaves out.
func (s *statement) collectStatistics(table *catalog.Table) (*catalog.Statistics, error) {
	primary, sample := table.GetPrimaryIndex(), newRowSample(table)
	bounds := append(s.manager.client.ListRangeStarts(primary.ID), nil)
	rangeCount, readRangeCount := len(bounds)-1, 0
	for _, i := range rand.Perm(rangeCount) {
		if err := s.scanRows(table, keySpan{bounds[i], bounds[i+1]}, sample.addRow); err != nil {
			return nil, err
		}
		if readRangeCount++; sample.seenRowCount >= analyzeRowCount {
			break
		}
	}
	statistics := &catalog.Statistics{RowCount: float64(sample.seenRowCount) * float64(rangeCount) / float64(max(readRangeCount, 1))}
	for _, hashes := range sample.hashes {
		statistics.Columns = append(statistics.Columns, estimateColumn(hashes, statistics.RowCount))
	}
	return statistics, nil
}

// rowSample is a uniform reservoir sample of rows, whose values it keeps as hashes.
type rowSample struct {
	table        *catalog.Table
	capacity     int
	seenRowCount int
	// hashes is indexed by column position, and then by sampled row.
	hashes [][]uint64
	key    []byte
}

func newRowSample(table *catalog.Table) *rowSample {
	columnCount := len(table.Columns)
	return &rowSample{table: table, capacity: min(maxSampleRowCount, maxSampleValueCount/columnCount), hashes: make([][]uint64, columnCount)}
}

func (r *rowSample) addRow(row []types.Datum) error {
	rowIndex := r.seenRowCount
	if r.seenRowCount++; rowIndex >= r.capacity {
		if rowIndex = rand.IntN(r.seenRowCount); rowIndex >= r.capacity {
			return nil
		}
	}
	for position, value := range row {
		hash := uint64(nullHash)
		if !value.IsNull() {
			r.key = encoding.KeyColumn{Type: r.table.Columns[position].Type}.Append(r.key[:0], value)
			hash = xxhash.Sum64(r.key)
		}
		if rowIndex == len(r.hashes[position]) {
			r.hashes[position] = append(r.hashes[position], hash)
		}
		r.hashes[position][rowIndex] = hash
	}
	return nil
}

// estimateColumn applies the Duj1 estimator of Haas and Stokes to a sample of a column of rowCount rows.
func estimateColumn(hashes []uint64, rowCount float64) (result catalog.ColumnStatistics) {
	frequencies := map[uint64]int{}
	for _, hash := range hashes {
		frequencies[hash]++
	}
	result.NullFraction = float64(frequencies[nullHash]) / float64(max(len(hashes), 1))
	sampledCount := float64(len(hashes) - frequencies[nullHash])
	if delete(frequencies, nullHash); sampledCount == 0 {
		return result
	}
	singletonCount := 0.0
	for _, frequency := range frequencies {
		if frequency == 1 {
			singletonCount++
		}
	}
	valueCount := rowCount * (1 - result.NullFraction)
	result.DistinctCount = sampledCount * float64(len(frequencies)) / (sampledCount - singletonCount + singletonCount*sampledCount/valueCount)
	return result
}
