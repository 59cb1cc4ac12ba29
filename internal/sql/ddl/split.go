package ddl

import (
	"bytes"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex/internal/encoding"
	"ordex/internal/sql/catalog"
	"ordex/internal/sql/types"
	"ordex/internal/sqlerror"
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
		return strings.Join(listNames(value.TypeName.Names), ".")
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

// parseSplitKeys returns the keys at which options split the first column of index, in key order.
func parseSplitKeys(table *catalog.Table, index *catalog.Index, options []*pg.Node, environment *types.Environment) ([][]byte, error) {
	column := table.NewKeyColumn(index.KeyColumns[0])
	var values []types.Datum
	integers := map[string]int64{}
	for _, element := range options {
		var err error
		switch option := element.GetDefElem(); option.Defname {
		case "split_count", "split_min", "split_max":
			integers[option.Defname], err = parseIntegerOption(option)
		case "split_points":
			values, err = appendSplitPoints(values, FormatOptionValue(option.Arg), column.Type, environment)
		case "fillfactor":
			// It has no meaning for an LSM tree, and no effect on results.
		default:
			err = sqlerror.Newf(pgerrcode.InvalidParameterValue, `unrecognized parameter "%s"`, option.Defname)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(integers) > 0 {
		count, low, high := integers["split_count"], integers["split_min"], integers["split_max"]
		if len(integers) != 3 || !column.Type.IsInteger() || count < 1 || count > maxSplitCount || low > high {
			return nil, sqlerror.Newf(pgerrcode.InvalidParameterValue,
				"split_count (1 to %d) needs split_min <= split_max and an integer as the first key column", maxSplitCount)
		}
		values = appendEvenSplitPoints(values, uint64(count), low, high)
	}
	if len(values) > maxSplitCount {
		return nil, sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "an index can have at most %d split points", maxSplitCount)
	}
	keys := make([][]byte, len(values))
	for i, value := range values {
		keys[i] = column.Append(encoding.AppendIndexID(nil, index.ID), value)
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), nil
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

// appendEvenSplitPoints divides the interval from low to high into count parts.
func appendEvenSplitPoints(values []types.Datum, count uint64, low, high int64) []types.Datum {
	for part := uint64(1); part < count; part++ {
		productHigh, productLow := bits.Mul64(uint64(high-low), part)
		offset, _ := bits.Div64(productHigh, productLow, count)
		values = append(values, types.NewInt(low+int64(offset)))
	}
	return values
}
