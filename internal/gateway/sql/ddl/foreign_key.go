package ddl

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
)

func isConstraintNameTaken(table *catalog.Table, name string) bool {
	return table.HasConstraintName(name)
}

// listColumnConstraints returns the constraints of a column, with DEFERRABLE and INITIALLY DEFERRED merged
// into the foreign key that they follow.
func listColumnConstraints(node *pg.ColumnDef) (constraints []*pg.Constraint) {
	var foreignKey *pg.Constraint
	for _, element := range node.Constraints {
		switch constraint := element.GetConstraint(); {
		case foreignKey != nil && constraint.Contype == pg.ConstrType_CONSTR_ATTR_DEFERRABLE:
			foreignKey.Deferrable = true
		case foreignKey != nil && constraint.Contype == pg.ConstrType_CONSTR_ATTR_DEFERRED:
			foreignKey.Deferrable, foreignKey.Initdeferred = true, true
		case constraint.Contype == pg.ConstrType_CONSTR_FOREIGN:
			foreignKey = proto.CloneOf(constraint)
			constraints = append(constraints, foreignKey)
		case constraint.Contype != pg.ConstrType_CONSTR_ATTR_IMMEDIATE:
			foreignKey = nil
			constraints = append(constraints, constraint)
		}
	}
	return constraints
}

// addForeignKey adds a constraint to the current version of the named table.
func (s *statement) addForeignKey(tableName string, constraint tableConstraint) error {
	child, _ := s.schema.GetTable(tableName)
	parent, err := s.findTable(s.qualifyHiddenTable(constraint.Pktable), catalog.References)
	if err == nil {
		err = cmp.Or(parent.CheckNotMaterialized("refer to"), parent.CheckVerified())
	}
	if err != nil {
		return err
	}
	key, err := s.newForeignKey(child, parent, constraint)
	if err != nil {
		return err
	}
	next := child.Clone()
	next.ForeignKeys = append(next.ForeignKeys, key)
	s.addedForeignKeys = append(s.addedForeignKeys, foreignKeyName{child.ID, key.Name})
	s.replaceTable(child, next, false)
	// A new version of the parent ends the transactions that write it without knowing of the constraint.
	parent, _ = s.schema.GetTable(key.ParentName)
	s.replaceParent(parent)
	if key.IsNotValid {
		return nil
	}
	return s.validateForeignKey(tableName, key.Name, false)
}

type foreignKeyName struct {
	childID uint32
	name    string
}

// IsForeignKeyNew reports whether the latest statement has added reference.
func (t *Transaction) IsForeignKeyNew(reference *catalog.Reference) bool {
	return slices.Contains(t.addedForeignKeys, foreignKeyName{reference.Child.ID, reference.Name})
}

func (s *statement) newForeignKey(child, parent *catalog.Table, constraint tableConstraint) (key catalog.ForeignKey, err error) {
	const matchFull = "f"
	key = catalog.ForeignKey{
		Name: constraint.Conname, ParentName: parent.GetKey(), IsMatchFull: constraint.FkMatchtype == matchFull,
		IsDeferrable: constraint.Deferrable, IsInitiallyDeferred: constraint.Initdeferred, IsNotValid: constraint.SkipValidation,
	}
	for action, code := range catalog.ActionCodes {
		if code == constraint.FkDelAction {
			key.OnDelete = action
		}
		if code == constraint.FkUpdAction {
			key.OnUpdate = action
		}
	}
	names := append(syntaxtree.ListNames(constraint.FkAttrs), constraint.keyNames...)
	switch {
	case len(constraint.FkDelSetCols) > 0:
		return key, sqlerror.NewUnsupported("ON DELETE SET with a list of columns")
	case key.Name == "":
		key.Name = s.chooseConstraintName(child, names, "fkey")
	case isConstraintNameTaken(child, key.Name):
		return key, newDuplicateConstraintError(child, key.Name)
	}
	key.Columns, err = findColumns(child, names)
	if err != nil {
		return key, err
	}
	key.ParentColumns, err = findParentColumns(parent, syntaxtree.ListNames(constraint.PkAttrs))
	if err != nil {
		return key, err
	}
	if err := checkKeyTypes(child, parent, &key); err != nil {
		return key, err
	}
	return key, s.checkKeyIsConvertible(child, parent, &key)
}

func newDuplicateConstraintError(table *catalog.Table, name string) error {
	return sqlerror.Newf(pgerrcode.DuplicateObject, `constraint "%s" for relation "%s" already exists`, name, table.Name)
}

func findParentColumns(parent *catalog.Table, names []string) ([]int, error) {
	if primary := parent.GetPrimaryIndex(); len(names) == 0 && primary.IsConstraint {
		return primary.ListKeyPositions(), nil
	} else if len(names) == 0 {
		return nil, sqlerror.Newf(pgerrcode.UndefinedObject, `there is no primary key for referenced table "%s"`, parent.Name)
	}
	positions, err := findColumns(parent, names)
	if err == nil && parent.FindUniqueIndex(positions) == nil {
		err = sqlerror.Newf(pgerrcode.InvalidForeignKey, `there is no unique constraint matching given keys for referenced table "%s"`, parent.Name)
	}
	return positions, err
}

func checkKeyTypes(child, parent *catalog.Table, key *catalog.ForeignKey) error {
	if len(key.Columns) != len(key.ParentColumns) {
		return sqlerror.New(pgerrcode.InvalidForeignKey, "number of referencing and referenced columns for foreign key disagree")
	}
	for i, position := range key.Columns {
		left, right := &child.Columns[position], &parent.Columns[key.ParentColumns[i]]
		if left.Type.IsArray && right.Type.IsArray || left.Type.IsText() && right.Type.IsText() && !types.HaveSameRepresentation(left.Type, right.Type) {
			return sqlerror.NewUnsupported("a foreign key between arrays, or between char(n) and another type,")
		}
		if _, err := expr.NewComparison(expr.Equal, expr.NewColumn(0, "", left.Type), expr.NewColumn(1, "", right.Type)); err != nil {
			return sqlerror.Newf(pgerrcode.DatatypeMismatch, `foreign key constraint "%s" cannot compare "%s" of type %s with "%s" of type %s`,
				key.Name, left.Name, left.Type, right.Name, right.Type)
		}
	}
	return nil
}

// validateForeignKey checks the existing rows. Unless other transactions already enforce the constraint,
// the commit requires that they have written neither table.
func (s *statement) validateForeignKey(tableName, keyName string, isEnforced bool) error {
	child, _ := s.schema.GetTable(tableName)
	reference := &catalog.Reference{ForeignKey: child.FindForeignKey(keyName), Child: child}
	reference.Parent, _ = s.schema.GetTable(reference.ParentName)
	if !isEnforced {
		if mayHaveRows, err := s.dependOnRows(child, reference.Parent); !mayHaveRows || err != nil {
			return err
		}
		if _, err := s.dependOnRows(reference.Parent); err != nil {
			return err
		}
	}
	return s.host.ValidateForeignKey(reference)
}

// validateConstraint runs ALTER TABLE ... VALIDATE CONSTRAINT.
func (s *statement) validateConstraint(table *catalog.Table, name string) error {
	key := table.FindForeignKey(name)
	switch {
	case !isConstraintNameTaken(table, name):
		return newUndefinedConstraintError(table, name)
	case key == nil || !key.IsNotValid:
		return nil
	}
	// Adding the constraint in this transaction would have changed both tables.
	parent, _ := s.schema.GetTable(key.ParentName)
	isEnforced := !s.HasChanged(table) || !s.HasChanged(parent)
	next := table.Clone()
	next.FindForeignKey(name).IsNotValid = false
	s.replaceTableRebasably(table, next)
	return s.validateForeignKey(table.GetKey(), name, isEnforced)
}

func newUndefinedConstraintError(table *catalog.Table, name string) error {
	return sqlerror.Newf(pgerrcode.UndefinedObject, `constraint "%s" of relation "%s" does not exist`, name, table.Name)
}

// dropDanglingForeignKeys follows the drop of tables or indexes. It refuses that unless it has CASCADE.
func (s *statement) dropDanglingForeignKeys(behavior pg.DropBehavior) error {
	isDangling := func(key catalog.ForeignKey) bool {
		parent, isFound := s.schema.GetTable(key.ParentName)
		return !isFound || parent.FindUniqueIndex(key.ParentColumns) == nil
	}
	for _, child := range s.schema.ListTables() {
		index := slices.IndexFunc(child.ForeignKeys, isDangling)
		if index < 0 {
			continue
		}
		if key := child.ForeignKeys[index]; behavior != pg.DropBehavior_DROP_CASCADE {
			return sqlerror.Newf(pgerrcode.DependentObjectsStillExist, "cannot drop table %s or its key because constraint %s on table %s depends on it",
				key.ParentName, key.Name, child.Name).WithHint("Use DROP ... CASCADE to drop the constraint too.")
		}
		next := child.Clone()
		next.ForeignKeys = slices.DeleteFunc(next.ForeignKeys, isDangling)
		s.replaceTable(child, next, false)
		for _, key := range child.ForeignKeys {
			if next.FindForeignKey(key.Name) == nil {
				s.cascades = append(s.cascades, "constraint "+key.Name+" on "+catalog.DescribeEntry(child))
			}
		}
	}
	return nil
}

// listTruncatedTables returns the tables of node and, with CASCADE, those that refer to them.
func (s *statement) listTruncatedTables(node *pg.TruncateStmt) (tables []*catalog.Table, err error) {
	for _, relation := range node.Relations {
		table, err := s.findTable(relation.GetRangeVar(), catalog.Truncate)
		if err == nil {
			err = table.CheckNotMaterialized("truncate")
		}
		if err != nil {
			return nil, err
		}
		if !slices.Contains(tables, table) {
			tables = append(tables, table)
		}
	}
	for i := 0; i < len(tables); i++ {
		if err := tables[i].CheckWritable(); err != nil {
			return nil, err
		}
		for _, reference := range s.schema.ListReferences(tables[i].GetKey()) {
			if slices.Contains(tables, reference.Child) {
				continue
			}
			if node.Behavior != pg.DropBehavior_DROP_CASCADE {
				return nil, sqlerror.New(pgerrcode.FeatureNotSupported, "cannot truncate a table referenced in a foreign key constraint").
					WithHint(`Truncate table "` + reference.Child.Name + `" at the same time, or use TRUNCATE ... CASCADE.`)
			}
			if err := s.host.GetPrincipal().CheckAny(reference.Child, catalog.Truncate); err != nil {
				return nil, err
			}
			s.host.SendNotice(sqlerror.Newf(pgerrcode.SuccessfulCompletion, `truncate cascades to table "%s"`, reference.Child.Name))
			tables = append(tables, reference.Child)
		}
	}
	return tables, nil
}

// ValidateReplacement makes next replace its table, and checks its foreign keys.
func (t *Transaction) ValidateReplacement(next *catalog.Table) error {
	current, found := t.schema.GetTable(next.GetKey())
	if !found || current.ID != next.ID {
		return NewImportTableChangedError(next.Name)
	}
	t.replaceTable(current, next.Clone(), false)
	s := &statement{Transaction: t}
	for _, key := range next.ForeignKeys {
		if _, found := t.schema.GetTable(key.ParentName); !found {
			return NewImportTableChangedError(next.Name)
		}
		if err := s.validateForeignKey(next.GetKey(), key.Name, true); err != nil {
			return err
		}
	}
	return nil
}
