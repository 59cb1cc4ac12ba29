package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/mutation"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

func (s *statement) alterTable(node *pg.AlterTableStmt) error {
	if command := node.Cmds[0].GetAlterTableCmd(); command.Subtype == pg.AlterTableType_AT_ChangeOwner && len(node.Cmds) == 1 {
		return s.getRoles().ChangeOwner(node.Objtype, wrapName(node.Relation, nil), command.Newowner, node.MissingOk)
	}
	if action := node.Cmds[0].GetAlterTableCmd().Subtype; node.Objtype == pg.ObjectType_OBJECT_SEQUENCE && len(node.Cmds) == 1 &&
		(action == pg.AlterTableType_AT_SetRelOptions || action == pg.AlterTableType_AT_ResetRelOptions) {
		return s.changeSequenceOptions(node)
	}
	if node.Objtype != pg.ObjectType_OBJECT_TABLE {
		return sqlerror.NewUnsupported("ALTER " + syntaxtree.FormatEnumName(node.Objtype.String(), "OBJECT_"))
	}
	action := node.Cmds[0].GetAlterTableCmd().Subtype
	s.isOnlyStatement = s.isOnlyStatement && len(node.Cmds) == 1 && (action == pg.AlterTableType_AT_AddConstraint || action == pg.AlterTableType_AT_SetNotNull)
	if action == pg.AlterTableType_AT_ColumnDefault && s.schema.ResolveObject(catalog.KindView, node.Relation.Schemaname, node.Relation.Relname) != nil {
		return sqlerror.NewUnsupported("a default for a column of a view")
	}
	table, err := s.resolveTable(node.Relation)
	if err != nil {
		return s.skipIfUndefined(err, node.MissingOk)
	}
	if err := table.CheckNotMaterialized("alter"); err != nil {
		return err
	}
	// A recovery may ask for the removal of a unique constraint.
	if action != pg.AlterTableType_AT_DropConstraint || len(node.Cmds) > 1 || dropsPrimaryKey(table, node.Cmds[0].GetAlterTableCmd()) {
		if err := table.CheckVerified(); err != nil {
			return err
		}
	}
	return s.runAlterPasses(table, node.Cmds)
}

func (s *statement) runAlterCommand(table *catalog.Table, command *pg.AlterTableCmd) (err error) {
	before, next := s.schema, table.Clone()
	switch command.Subtype {
	case pg.AlterTableType_AT_DropColumn:
		err = cmp.Or(s.dropColumn(next, command.Name, command.MissingOk), checkEnumUses(table, next))
	case pg.AlterTableType_AT_ColumnDefault:
		return s.changeDefault(table, command.Name, command.Def)
	case pg.AlterTableType_AT_AddIdentity, pg.AlterTableType_AT_SetIdentity, pg.AlterTableType_AT_DropIdentity:
		err = s.alterIdentity(next, command)
	case pg.AlterTableType_AT_SetOptions, pg.AlterTableType_AT_ResetOptions:
		err = s.changeColumnOptions(next, command)
	case pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions:
		err = s.changeTableOptions(next, command)
	case pg.AlterTableType_AT_ReplicaIdentity:
		err = s.changeReplicaIdentity(next, command.Def.GetReplicaIdentityStmt())
	case pg.AlterTableType_AT_DropConstraint:
		if dropsPrimaryKey(table, command) {
			return cmp.Or(s.dropPrimaryKey(table), s.dropGroupingViews(table, command), s.dropDependents(before, command.Behavior))
		}
		if column := table.FindNotNullColumn(command.Name); column != nil && !isConstraintNameTaken(table, command.Name) {
			return s.changeNotNull(table, column.Name, false)
		}
		err = s.dropConstraint(next, command.Name, command.MissingOk)
	case pg.AlterTableType_AT_ValidateConstraint:
		if check := table.FindCheck(command.Name); check != nil && check.IsPending() {
			return newUndefinedConstraintError(table, command.Name)
		} else if check != nil && check.IsNotValid {
			return s.validateCheck(table, command.Name)
		}
		return s.validateConstraint(table, command.Name)
	case pg.AlterTableType_AT_SetNotNull, pg.AlterTableType_AT_DropNotNull:
		return s.changeNotNull(table, command.Name, command.Subtype == pg.AlterTableType_AT_SetNotNull)
	default:
		return sqlerror.NewUnsupported("the ALTER TABLE action " + strings.TrimPrefix(command.Subtype.String(), "AT_"))
	}
	if err != nil {
		return err
	}
	s.replaceTable(table, next, false)
	return s.dropDependents(before, command.Behavior)
}

// addColumnToRows adds a column without rewriting rows: those that lack it read its Missing value. It returns the
// constraints that remain to be added.
func (s *statement) addColumnToRows(table *catalog.Table, node *pg.ColumnDef, isOptional bool) ([]tableConstraint, error) {
	if _, isTaken := table.FindColumn(node.Colname); isTaken {
		return nil, s.skipOrFail(newDuplicateColumnError(table, node.Colname), isOptional)
	}
	next := table.Clone()
	constraints, err := s.addColumn(next, node)
	if err != nil {
		return nil, err
	}
	column := &next.Columns[len(next.Columns)-1]
	if column.Identity != catalog.IdentityNone {
		return nil, sqlerror.NewUnsupported("ADD COLUMN with an identity or a serial type")
	}
	if !column.Default.IsZero() {
		column.Missing, err = s.evaluateDefault(column)
		if err := cmp.Or(err, checkMissingBytes(next)); err != nil {
			return nil, err
		}
	}
	if s.replaceTable(table, next, false); column.NotNull && column.Missing.IsNull() {
		err = s.validateRows(next)
	}
	return s.mergeRepeatedKeys(constraints), err
}

// checkMissingBytes bounds what the added columns of table add to each older row, so that a dump can hold that row
// even if its text is twice as long, as that of bytea is. The last column is the new one.
func checkMissingBytes(table *catalog.Table) error {
	const maxMissingBytes = 2 * mutation.MaxRowBytes
	totalBytes := 0
	for _, column := range table.Columns {
		if !column.IsDropped {
			totalBytes += len(column.Missing.Bytes())
		}
	}
	if totalBytes <= maxMissingBytes || len(table.Columns[len(table.Columns)-1].Missing.Bytes()) == 0 {
		return nil
	}
	return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, `the defaults with which columns were added to table "%s" would have %d bytes, but can have at most %d`,
		table.Name, totalBytes, maxMissingBytes)
}

func (s *statement) evaluateDefault(column *catalog.Column) (types.Datum, error) {
	expression, err := planner.BindStoredDefault(column)
	if err != nil {
		return types.Null, err
	}
	if expr.IsVolatile(expression) {
		return types.Null, sqlerror.NewUnsupported("ADD COLUMN with a volatile DEFAULT").
			WithHint("Add the column, then use ALTER COLUMN ... SET DEFAULT and UPDATE.")
	}
	value, err := expression.Eval(s.evaluation, nil)
	if err != nil || value.IsNull() {
		return types.Null, err
	}
	// A gateway of cluster version 2 cannot load a descriptor with a value that the input function refuses.
	environment := &types.Environment{}
	encoded := types.GetOutputFunc(column.Type, types.BinaryFormat)(nil, value, environment)
	_, err = types.GetInputFunc(column.Type, types.BinaryFormat)(encoded, environment)
	return value.Clone(), err
}

// validateRows checks the existing rows against the NOT NULL and CHECK constraints of a changed table.
func (s *statement) validateRows(table *catalog.Table) error {
	if mayHaveRows, err := s.dependOnRows(table); !mayHaveRows || err != nil {
		return err
	}
	return s.checkRows(s.host.GetReader(), table)
}

func (s *statement) checkRows(reader *kv.Reader, table *catalog.Table) error {
	compiled, err := compileValidConstraints(table)
	if err != nil {
		return err
	}
	return s.scanRows(reader, table, func(row []types.Datum) error { return compiled.CheckRow(s.evaluation, row) })
}

// compileValidConstraints returns table with the constraints that its existing rows must satisfy.
func compileValidConstraints(table *catalog.Table) (*mutation.Table, error) {
	table = table.Clone()
	table.Checks = slices.DeleteFunc(table.Checks, func(check catalog.Check) bool { return check.IsNotValid })
	return mutation.Compile(table)
}

func (s *statement) changeNotNull(table *catalog.Table, name string, isNotNull bool) error {
	positions, err := findColumns(table, []string{name})
	if err != nil {
		return err
	}
	next := table.Clone()
	column := &next.Columns[positions[0]]
	isIdentity := column.Identity != catalog.IdentityNone && !column.SequenceObject.IsSerial
	if !isNotNull && (isIdentity || slices.Contains(table.GetPrimaryIndex().ListKeyPositions(), positions[0])) {
		return sqlerror.Newf(pgerrcode.InvalidTableDefinition, `column "%s" is in a primary key or is an identity column`, name)
	}
	if index := table.FindReplicaIdentityIndex(); !isNotNull && index != nil && slices.Contains(index.ListKeyPositions(), positions[0]) {
		return sqlerror.Newf(pgerrcode.InvalidTableDefinition, `column "%s" is in index used as replica identity`, name)
	}
	if !isNotNull && column.SequenceObject.IsSerial && !s.manager.storesBoundDefinitions() {
		// A gateway of cluster version 3 would dump the column as NOT NULL.
		return NewUpgradeRequiredError("DROP NOT NULL on a serial column")
	}
	needsScan := isNotNull && !column.NotNull && !hasNotNullCheck(table, name)
	if needsScan && s.isOnlyStatement {
		return s.setNotNullOnline(table, positions[0])
	}
	if column.NotNull = isNotNull; !isNotNull {
		column.NotNullName = ""
	}
	s.replaceTable(table, next, false)
	if !needsScan {
		return nil
	}
	return s.validateRows(next)
}

func (s *statement) changeDefault(table *catalog.Table, name string, node *pg.Node) error {
	positions, err := findColumns(table, []string{name})
	if err != nil {
		return err
	}
	if s.isSerialDefault(table, table.Columns[positions[0]], node) {
		return nil
	}
	if column := &table.Columns[positions[0]]; column.Identity != catalog.IdentityNone {
		if err := s.detachSequence(s.schema.GetObject(column.GetSequenceID()), pgerrcode.SyntaxError); err != nil {
			return err
		}
		table, _ = s.schema.GetTable(table.GetKey())
	}
	next := table.Clone()
	column := &next.Columns[positions[0]]
	column.Default, column.DefaultDependencies = catalog.Definition{}, nil
	if node != nil {
		err = s.setDefault(table, column, node)
	}
	s.replaceTable(table, next, false)
	return err
}

func (s *statement) addConstraintToRows(table *catalog.Table, constraint tableConstraint) error {
	if err := checkConstraintClauses(constraint.Constraint); err != nil {
		return err
	}
	switch {
	case constraint.Contype == pg.ConstrType_CONSTR_UNIQUE:
		index, err := newConstraintIndex(table, constraint)
		if err != nil {
			return err
		}
		return s.addIndex(table, index, s.chooseIndexName(table, constraint.listColumnNames(), "key"), constraint.Options)
	case constraint.Contype == pg.ConstrType_CONSTR_PRIMARY:
		return s.addPrimaryKeyToRows(table, constraint)
	case constraint.Contype == pg.ConstrType_CONSTR_FOREIGN:
		return s.addForeignKey(table.GetKey(), constraint)
	case s.isOnlyStatement && !constraint.SkipValidation:
		return s.addCheckOnline(table, constraint.Constraint)
	}
	next := table.Clone()
	check, err := s.addCheck(next, constraint.Constraint)
	if err != nil {
		return err
	}
	check.IsNotValid = constraint.SkipValidation
	s.replaceTable(table, next, false)
	if check.IsNotValid {
		return nil
	}
	return s.validateRows(next)
}

func (s *statement) dropConstraint(table *catalog.Table, name string, isOptional bool) error {
	index, previousCount := table.FindIndex(name), len(table.Checks)+len(table.ForeignKeys)
	table.ForeignKeys = slices.DeleteFunc(table.ForeignKeys, func(key catalog.ForeignKey) bool { return key.Name == name })
	table.Checks = slices.DeleteFunc(table.Checks, func(check catalog.Check) bool { return check.Name == name })
	switch {
	case index != nil && index.IsConstraint:
		removeIndex(table, index.ID)
	case len(table.Checks)+len(table.ForeignKeys) == previousCount:
		return s.skipOrFail(newUndefinedConstraintError(table, name), isOptional)
	}
	return nil
}
