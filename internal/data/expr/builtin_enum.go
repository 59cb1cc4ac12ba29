package expr

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

func hasEnumType(operand Expr) bool { return operand.Type().Kind == types.KindEnum }

// newEnumCall returns enum_range, enum_first or enum_last of enumType, and nil for another name.
// The result is a constant, because a change of the type invalidates the plan.
func newEnumCall(name string, enumType types.Type) (Expr, error) {
	var values []types.Datum
	for _, member := range enumType.GetEnum().Members {
		values = append(values, types.NewText(member.Key))
	}
	switch {
	case name == "enum_range":
		return NewConstant(types.NewArray(values), enumType.Array()), nil
	case name != "enum_first" && name != "enum_last":
		return nil, nil
	case len(values) == 0:
		return nil, sqlerror.Newf(pgerrcode.ObjectNotInPrerequisiteState, "enum %s contains no values", enumType)
	case name == "enum_first":
		return NewConstant(values[0], enumType), nil
	}
	return NewConstant(values[len(values)-1], enumType), nil
}
