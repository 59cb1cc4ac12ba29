package dump

import (
	"cmp"
	"context"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// objectName identifies an object of the target. All relations have the kind relationKind, since they share their names.
type objectName struct{ kind, schema, name string }

const (
	relationKind, typeKind, schemaKind, roleKind, publicationKind = "TABLE", "TYPE", "SCHEMA", "ROLE", "PUBLICATION"

	existingObjectsQuery = `SELECT 'TABLE', nspname::text, relname::text FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
		UNION ALL SELECT 'TYPE', nspname::text, typname::text FROM pg_catalog.pg_type JOIN pg_catalog.pg_namespace n ON n.oid = typnamespace
		UNION ALL SELECT 'SCHEMA', '', nspname::text FROM pg_catalog.pg_namespace
		UNION ALL SELECT 'ROLE', '', rolname::text FROM pg_catalog.pg_roles`
)

var (
	publicSchema = objectName{kind: schemaKind, name: catalog.PublicSchemaName}
	// currentUser is how a dump names the built-in administrator.
	currentUser = objectName{kind: roleKind}
)

// listExistingObjects finds what the restore must leave as it is. That excludes the unchanged built-in objects of an empty cluster.
func (r *restorer) listExistingObjects(ctx context.Context) error {
	connection := <-r.connections
	defer func() { r.connections <- connection }()
	objects := connection.ExecParams(ctx, existingObjectsQuery, nil, nil, nil, nil).Read()
	r.existing, r.existingStatements = map[objectName]bool{}, map[string]bool{}
	isEmpty := true
	for _, row := range objects.Rows {
		object := objectName{string(row[0]), string(row[1]), string(row[2])}
		r.existing[object] = object != publicSchema
		isEmpty = isEmpty && (object.kind != relationKind || strings.HasPrefix(object.schema, "pg_") || object.schema == "information_schema")
	}
	statements := connection.ExecParams(ctx, "SELECT statement FROM pg_catalog.ordex_dump_statements", nil, nil, nil, nil).Read()
	if sqlclient.GetSQLState(statements.Err) == pgerrcode.UndefinedTable { // The target is PostgreSQL.
		statements.Err = nil
	}
	for _, row := range statements.Rows {
		tree, err := pg.Parse(string(row[0]))
		if err != nil {
			return err
		}
		r.recordDefaultGrantees(tree.Stmts[0].Stmt)
		if _, created := getCreatedObject(tree.Stmts[0].Stmt); created.kind == publicationKind {
			r.existing[created] = true
		}
		changed := getChangedObject(tree.Stmts[0].Stmt)
		r.existing[changed], r.existingStatements[string(row[0])+";"] = true, true
		isEmpty = isEmpty && (changed == publicSchema || changed == currentUser)
	}
	_, r.hasPublicSchema = r.existing[publicSchema]
	if !isEmpty {
		r.existing[publicSchema], r.existing[currentUser] = r.hasPublicSchema, true
	}
	return cmp.Or(objects.Err, statements.Err)
}

func needsPublicSchema(node *pg.Node) bool {
	for _, option := range node.GetAlterDefaultPrivilegesStmt().GetOptions() {
		if option.GetDefElem().Defname == "schemas" && option.GetDefElem().Arg.GetList().Items[0].GetString_().GetSval() == catalog.PublicSchemaName {
			return true
		}
	}
	_, created := getCreatedObject(node)
	return created.schema == catalog.PublicSchemaName || getChangedObject(node) == publicSchema
}

// createPublicSchema makes up for a target that has dropped or renamed the built-in schema, which a dump does not create.
func (r *restorer) createPublicSchema(ctx context.Context) error {
	if r.hasPublicSchema {
		return nil
	}
	defer func() { r.hasPublicSchema = true }()
	r.propertyStatements = append(r.propertyStatements, "GRANT USAGE ON SCHEMA public TO PUBLIC;")
	node := &pg.Node{Node: &pg.Node_CreateSchemaStmt{CreateSchemaStmt: &pg.CreateSchemaStmt{Schemaname: catalog.PublicSchemaName}}}
	return r.executeStatement(ctx, "CREATE SCHEMA public", node)
}

// getChangedObject returns the role or schema whose properties a statement of a dump sets, or the zero value.
func getChangedObject(node *pg.Node) objectName {
	nameRole := func(role *pg.RoleSpec) objectName { return objectName{kind: roleKind, name: role.GetRolename()} }
	nameSchema := func(name *pg.Node) objectName { return objectName{kind: schemaKind, name: name.GetString_().GetSval()} }
	switch {
	case node.GetGrantRoleStmt() != nil:
		return nameRole(node.GetGrantRoleStmt().GranteeRoles[0].GetRoleSpec())
	case node.GetAlterRoleSetStmt() != nil:
		return nameRole(node.GetAlterRoleSetStmt().Role)
	case node.GetAlterDefaultPrivilegesStmt() != nil:
		for _, option := range node.GetAlterDefaultPrivilegesStmt().Options {
			if option.GetDefElem().Defname == "roles" {
				return nameRole(option.GetDefElem().Arg.GetList().Items[0].GetRoleSpec())
			}
		}
		return currentUser
	case node.GetGrantStmt().GetObjtype() == pg.ObjectType_OBJECT_DATABASE:
		return nameRole(node.GetGrantStmt().Grantees[0].GetRoleSpec())
	case node.GetGrantStmt().GetObjtype() == pg.ObjectType_OBJECT_SCHEMA:
		return nameSchema(node.GetGrantStmt().Objects[0])
	case node.GetAlterOwnerStmt().GetObjectType() == pg.ObjectType_OBJECT_SCHEMA:
		return nameSchema(node.GetAlterOwnerStmt().Object)
	case node.GetCommentStmt().GetObjtype() == pg.ObjectType_OBJECT_SCHEMA:
		return nameSchema(node.GetCommentStmt().Object)
	}
	return objectName{}
}

// checkSequenceNames fails if a sequence of table, which may be nil, has the name of an existing relation. The server would
// choose another name, and the later statements of the dump would then change the existing relation.
func (r *restorer) checkSequenceNames(table *pg.CreateStmt) error {
	for _, element := range table.GetTableElts() {
		name := getSequenceName(table.Relation.Relname, element.GetColumnDef())
		if schema := cmp.Or(table.Relation.Schemaname, catalog.PublicSchemaName); r.existing[objectName{relationKind, schema, name}] {
			return &pgconn.PgError{Severity: "ERROR", Code: pgerrcode.DuplicateTable,
				Message: "relation " + catalog.FormatQualifiedName(schema, name) + " already exists, and the dump has a sequence of that name"}
		}
	}
	return nil
}

// getSequenceName returns the name that the sequence of a serial or identity column had in the dumped cluster, or "".
func getSequenceName(tableName string, column *pg.ColumnDef) (name string) {
	defaultName := tableName + "_" + column.GetColname() + "_seq"
	if typeName := column.GetTypeName().GetNames(); len(typeName) == 1 && serialTypeNames[typeName[0].GetString_().GetSval()] {
		return defaultName
	}
	for _, constraint := range column.GetConstraints() {
		if constraint.GetConstraint().GetContype() != pg.ConstrType_CONSTR_IDENTITY {
			continue
		}
		name = defaultName
		for _, option := range constraint.GetConstraint().Options {
			if parts := option.GetDefElem().GetArg().GetList().GetItems(); option.GetDefElem().GetDefname() == "sequence_name" {
				name = parts[len(parts)-1].GetString_().GetSval()
			}
		}
	}
	return name
}

var serialTypeNames = map[string]bool{"serial2": true, "serial4": true, "serial8": true}
