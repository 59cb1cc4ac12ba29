package parser

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/types"
)

// ParseTypeModifier returns the value of an element of TypeName.Typmods. Like PostgreSQL, it parses a string or an identifier as an integer.
func ParseTypeModifier(node *pg.Node) (int32, error) {
	var text string
	switch constant, names := node.GetAConst(), node.GetColumnRef().GetFields(); {
	case constant.GetIval() != nil:
		return constant.GetIval().Ival, nil
	case constant.GetFval() != nil:
		text = constant.GetFval().Fval
	case constant.GetSval() != nil:
		text = constant.GetSval().Sval
	case len(names) == 1:
		text = names[0].GetString_().GetSval()
	default:
		return 0, sqlerror.New(pgerrcode.SyntaxError, "type modifiers must be simple constants or identifiers")
	}
	value, err := types.ParseText(types.Int4, text, &types.Environment{})
	return int32(value.Int()), err
}
