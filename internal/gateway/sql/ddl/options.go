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
	if column.IsEscrow, err = parseBooleanOption(command, "column", "escrow"); err != nil {
		return err
	}
	if column.IsEscrow && s.manager.client.Node.GetClusterVersion() < version.Sale {
		return NewUpgradeRequiredError("an escrow column")
	}
	return checkEscrowType(column)
}

// changeTableOptions runs ALTER TABLE ... SET (...) or RESET (...) on a clone of a table.
func (s *statement) changeTableOptions(table *catalog.Table, command *pg.AlterTableCmd) (err error) {
	if table.IsReadOnly, err = parseBooleanOption(command, "table", "read_only"); err != nil || !table.IsReadOnly {
		return err
	}
	return s.checkVersion5("a read-only table")
}

// changeSequenceOptions runs ALTER SEQUENCE ... SET (...) or RESET (...). A sequence that a column owns follows its table, so it is only locked.
func (s *statement) changeSequenceOptions(node *pg.AlterTableStmt) error {
	entry, err := s.resolveEntry(catalog.KindSequence, wrapName(node.Relation, nil))
	if err != nil {
		return s.skipIfUndefined(err, node.MissingOk)
	}
	original := entry.(*catalog.Object)
	isReadOnly, err := parseBooleanOption(node.Cmds[0].GetAlterTableCmd(), "sequence", "read_only")
	if err != nil || isReadOnly == original.IsReadOnly {
		return err
	}
	if table, _ := s.schema.FindOwningColumn(original); table != nil && isReadOnly {
		if table.IsReadOnly {
			return nil
		}
		return sqlerror.Newf(pgerrcode.WrongObjectType, `sequence "%s" follows the option read_only of table "%s"`, original.Name, table.Name)
	}
	next := original.Clone()
	next.IsReadOnly = isReadOnly
	s.replaceEntry(original, next)
	return s.checkVersion5("a read-only sequence")
}

// CheckEntryFormat refuses an entry of another cluster whose descriptor a gateway of release 0.4 in this one could not load.
func (m *Manager) CheckEntryFormat(entry catalog.Entry) error {
	if entry.NeedsClusterVersion5() && m.client.Node.GetClusterVersion() < version.Correctness {
		return newVersionError("the definition of "+catalog.DescribeEntry(entry), version.Correctness)
	}
	return nil
}

func (s *statement) checkVersion5(feature string) error {
	if s.manager.client.Node.GetClusterVersion() < version.Correctness {
		return newVersionError(feature, version.Correctness)
	}
	return nil
}

// parseBooleanOption returns the value that command gives to name, which is the only option of objectKind.
func parseBooleanOption(command *pg.AlterTableCmd, objectKind, name string) (isSet bool, err error) {
	isReset := command.Subtype == pg.AlterTableType_AT_ResetOptions || command.Subtype == pg.AlterTableType_AT_ResetRelOptions
	for index, element := range command.Def.GetList().GetItems() {
		switch option := element.GetDefElem(); {
		case option.Defname != name || option.Defnamespace != "":
			return false, sqlerror.NewUnsupported("a " + objectKind + " option other than " + name)
		case isReset && option.Arg != nil:
			return false, sqlerror.New(pgerrcode.SyntaxError, "RESET must not include values for parameters")
		case !isReset && index > 0:
			return false, sqlerror.Newf(pgerrcode.InvalidParameterValue, `parameter "%s" specified more than once`, name)
		case option.Arg == nil:
			isSet = !isReset
		default:
			text := FormatOptionValue(option.Arg)
			value, err := types.ParseText(types.Bool, text, &types.Environment{})
			if err != nil {
				return false, sqlerror.Newf(pgerrcode.InvalidParameterValue, `invalid value for boolean option "%s": %s`, name, text)
			}
			isSet = value.Bool()
		}
	}
	return isSet, nil
}

func checkEscrowType(column *catalog.Column) error {
	if column.IsEscrow && !column.Type.IsExactNumber() {
		return sqlerror.Newf(pgerrcode.DatatypeMismatch, `escrow column "%s" cannot have the type %s`, column.Name, column.Type).
			WithDetail("Only additions of smallint, integer, bigint and numeric give the same result in any order.")
	}
	return nil
}
