package pushdown

import "ordex.invalid/ordex.git/internal/data/types"

// typeVersions keeps the types that release 0.3 lacks from its stores. A column of such a type proves cluster version 4.
type typeVersions struct{ needsVersion4, hasVersion4Column bool }

// encodeType returns the OID of dataType for a node.
func (v *typeVersions) encodeType(dataType types.Type, isColumn bool) int {
	if dataType.NeedsVersion4() {
		v.needsVersion4, v.hasVersion4Column = true, v.hasVersion4Column || isColumn
	}
	return int(dataType.GetPhysicalType().OID())
}

func (v *typeVersions) areKnownToStores() bool { return !v.needsVersion4 || v.hasVersion4Column }
