package ddl

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

// maxSplitCount limits the initial ranges of one index.
const maxSplitCount = 1 << 20

// FormatOptionValue returns the argument of a WITH or parenthesized option as text.
func FormatOptionValue(argument *pg.Node) string {
	switch value := argument.GetNode().(type) {
	case *pg.Node_Integer:
		return strconv.Itoa(int(value.Integer.Ival))
	case *pg.Node_Float:
		return value.Float.Fval
	case *pg.Node_Boolean:
		return strconv.FormatBool(value.Boolean.Boolval)
	case *pg.Node_AStar:
		return "*"
	case *pg.Node_TypeName: // The parser takes a bare word for a type name.
		return strings.Join(syntaxtree.ListNames(value.TypeName.Names), ".")
	}
	return argument.GetString_().GetSval()
}

func parseIntegerOption(option *pg.DefElem) (int64, error) {
	text := FormatOptionValue(option.Arg)
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, sqlerror.Newf(pgerrcode.InvalidParameterValue, `invalid value for integer option "%s": %s`, option.Defname, text)
	}
	return value, nil
}

// splitOptions say where the first key column of a new index is split.
type splitOptions struct {
	points []types.Datum
	catalog.EvenSplit
}

// ignoredOptionPattern matches PostgreSQL's storage parameters, which have no meaning for an LSM tree and no effect on results.
var ignoredOptionPattern = regexp.MustCompile(`^(fillfactor|deduplicate_items|parallel_workers|toast_tuple_target|(log_auto|auto)?vacuum_\w+)$`)

// applyIndexOptions sets the bucket count of index, and returns its split keys in key order.
func (s *statement) applyIndexOptions(table *catalog.Table, index *catalog.Index, options []*pg.Node) ([][]byte, error) {
	keyType := table.GetKeyType(index.KeyColumns[0])
	var split splitOptions
	integers := map[string]int64{}
	for _, element := range options {
		var err error
		switch option := element.GetDefElem(); option.Defname {
		case "split_count", "split_min", "split_max":
			integers[option.Defname], err = parseIntegerOption(option)
		case "split_points":
			split.points, err = appendSplitPoints(split.points, FormatOptionValue(option.Arg), keyType, &s.evaluation.Environment)
		case "hash_buckets":
			index.BucketCount, err = parseBucketCount(option)
		default:
			if !ignoredOptionPattern.MatchString(option.Defname) {
				err = sqlerror.Newf(pgerrcode.InvalidParameterValue, `unrecognized parameter "%s"`, option.Defname)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	for _, point := range split.points {
		if keyBytes := len(table.NewKeyColumn(index.KeyColumns[0]).Append(encoding.AppendIndexID(nil, index.ID), point)); keyBytes > encoding.MaxKeyBytes {
			return nil, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "a key of split_points has %d bytes, but can have at most %d", keyBytes, encoding.MaxKeyBytes)
		}
	}
	split.RangeCount = integers["split_count"]
	split.Low, split.High = integers["split_min"], integers["split_max"]
	if len(integers) > 0 &&
		(len(integers) != 3 || !keyType.IsInteger() || split.RangeCount < 1 || split.RangeCount > maxSplitCount || split.Low > split.High) {
		return nil, sqlerror.Newf(pgerrcode.InvalidParameterValue,
			"split_count (1 to %d) needs split_min <= split_max and an integer as the first key column", maxSplitCount)
	}
	if len(split.points)*max(index.BucketCount, 1)+int(split.RangeCount) > maxSplitCount {
		return nil, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "an index can have at most %d split points", maxSplitCount)
	}
	if err := s.reserveSplitKeys(split, max(index.BucketCount, 1)); err != nil {
		return nil, err
	}
	if s.manager.client.Node.GetClusterVersion() >= version.Sale {
		index.EvenSplit = split.EvenSplit
	}
	return table.ListSplitKeys(index, split.EvenSplit, split.points), nil
}

// reserveSplitKeys pays for the keys of split, and for those of the other indexes that have no ranges yet.
func (s *statement) reserveSplitKeys(split splitOptions, bucketCount int) error {
	const keyOverheadBytes, integerKeyBytes = 32, 16
	byteCount := int(split.RangeCount) * (keyOverheadBytes + integerKeyBytes + types.DatumSize)
	for _, point := range split.points {
		byteCount += bucketCount * (keyOverheadBytes + integerKeyBytes + len(point.Bytes()))
	}
	if byteCount == 0 {
		return nil
	}
	for _, keys := range s.unstagedSplitKeys {
		for _, key := range keys {
			byteCount += keyOverheadBytes + len(key)
		}
	}
	return s.evaluation.Reserve(byteCount)
}

// parseBucketCount returns 0 for a single bucket, which needs no header.
func parseBucketCount(option *pg.DefElem) (int, error) {
	count, err := parseIntegerOption(option)
	switch {
	case err != nil || count == 1:
		return 0, err
	case count < 1 || count > encoding.MaxBucketCount:
		return 0, sqlerror.Newf(pgerrcode.InvalidParameterValue, "hash_buckets is %d, expected 1 to %d", count, encoding.MaxBucketCount)
	}
	return int(count), nil
}

func appendSplitPoints(values []types.Datum, list string, keyType types.Type, environment *types.Environment) ([]types.Datum, error) {
	for text := range strings.SplitSeq(list, ",") {
		value, err := types.ParseText(keyType, text, environment)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}
