package dump

import (
	"cmp"
	"context"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

func (r *restorer) listExistingRelations(ctx context.Context) error {
	connection := <-r.connections
	defer func() { r.connections <- connection }()
	result := connection.ExecParams(ctx, "SELECT nspname, relname FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace",
		nil, nil, nil, nil).Read()
	r.existingRelations = map[[2]string]bool{}
	for _, row := range result.Rows {
		r.existingRelations[[2]string{string(row[0]), string(row[1])}] = true
	}
	return result.Err
}

// checkSequenceNames fails if a sequence of table, which may be nil, has the name of an existing relation. The server would
// choose another name, and the later statements of the dump would then change the existing relation.
func (r *restorer) checkSequenceNames(table *pg.CreateStmt) error {
	for _, element := range table.GetTableElts() {
		name := getSequenceName(table.Relation.Relname, element.GetColumnDef())
		if schema := cmp.Or(table.Relation.Schemaname, catalog.PublicSchemaName); r.existingRelations[[2]string{schema, name}] {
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
