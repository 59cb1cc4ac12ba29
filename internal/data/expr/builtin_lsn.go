package expr

import (
	"strconv"

	"ordex.invalid/ordex.git/internal/data/types"
)

func (r registry) addLSNFunctions() {
	r.add("- pg_wal_lsn_diff", types.Numeric, func(_ *Context, values arguments) (types.Datum, error) {
		left, right := values[0].LSN(), values[1].LSN()
		text := strconv.FormatUint(max(left, right)-min(left, right), 10)
		if left < right {
			text = "-" + text
		}
		return types.ParseText(types.Numeric, text, &types.Environment{})
	}, types.LSN, types.LSN)
}
