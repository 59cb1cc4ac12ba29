package ddl

import (
	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// changeColumnOptions runs ALTER COLUMN ... SET (...) or RESET (...) on a clone of a table.
func (s *statement) changeColumnOptions(table *catalog.Table, command *pg.AlterTableCmd) error {
	positions, err := findColumns(table, []string{command.Name})
	if err != nil {
		return err
	}
	column := &table.Columns[positions[0]]
	for index, element := range command.Def.GetList().GetItems() {
		option, isReset := element.GetDefElem(), command.Subtype == pg.AlterTableType_AT_ResetOptions
		switch {
		case option.Defname != "escrow" || option.Defnamespace != "":
			return sqlerror.NewUnsupported("a column option other than escrow")
		case isReset && option.Arg != nil:
			return sqlerror.New(pgerrcode.SyntaxError, "RESET must not include values for parameters")
		case !isReset && index > 0:
			return sqlerror.New(pgerrcode.InvalidParameterValue, `parameter "escrow" specified more than once`)
		case option.Arg == nil:
			column.IsEscrow = !isReset
		default:
			text := FormatOptionValue(option.Arg)
			value, err := types.ParseText(types.Bool, text, &types.Environment{})
			if err != nil {
				return sqlerror.Newf(pgerrcode.InvalidParameterValue, `invalid value for boolean option "escrow": %s`, text)
			}
			column.IsEscrow = value.Bool()
		}
	}
	if column.IsEscrow && s.manager.client.Node.GetClusterVersion() < version.Sale {
		return NewUpgradeRequiredError("an escrow column")
	}
	return checkEscrowType(column)
}

func checkEscrowType(column *catalog.Column) error {
	if column.IsEscrow && !column.Type.IsExactNumber() {
		return sqlerror.Newf(pgerrcode.DatatypeMismatch, `escrow column "%s" cannot have the type %s`, column.Name, column.Type).
			WithDetail("Only additions of smallint, integer, bigint and numeric give the same result in any order.")
	}
	return nil
}
