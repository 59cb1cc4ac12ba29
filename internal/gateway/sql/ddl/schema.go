package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

func checkSchemaName(name string) error {
	if strings.HasPrefix(name, "pg_") {
		return sqlerror.Newf(pgerrcode.ReservedName, `unacceptable schema name "%s"`, name).WithDetail(`The prefix "pg_" is reserved for system schemas.`)
	}
	if catalog.IsSystemSchema(name) {
		return catalog.KindSchema.NewDuplicateError(name)
	}
	return nil
}

func (s *statement) createSchema(node *pg.CreateSchemaStmt) error {
	if len(node.SchemaElts) > 0 {
		return sqlerror.NewUnsupported("CREATE SCHEMA with statements inside it")
	}
	owner := s.schema.GetObject(s.host.GetPrincipal().ID)
	if node.Authrole != nil {
		var err error
		owner, err = s.getRoles().ResolveOwner(node.Authrole)
		if err != nil {
			return err
		}
	}
	name := cmp.Or(node.Schemaname, owner.Name)
	if err := checkSchemaName(name); err != nil {
		return s.skipIfDuplicate(err, node.IfNotExists)
	}
	schema, err := s.newObject(catalog.KindSchema, &pg.RangeVar{Relname: name})
	if err != nil {
		return s.skipIfDuplicate(err, node.IfNotExists)
	}
	schema.SetOwnerID(owner.ID)
	s.replaceObject(nil, schema)
	return nil
}

// listMembers returns the entries of the schema with the given name.
func (s *statement) listMembers(schemaName string) []catalog.Entry {
	return slices.DeleteFunc(s.schema.ListEntries(), func(entry catalog.Entry) bool {
		return !entry.GetKind().IsInSchema() || entry.GetProperties().GetSchemaName() != schemaName
	})
}

// changeSchema runs ALTER ... SET SCHEMA.
func (s *statement) changeSchema(node *pg.AlterObjectSchemaStmt) error {
	entry, err := s.resolveAlteredEntry(node.ObjectType, wrapName(node.Relation, node.Object))
	if err != nil {
		return s.skipIfUndefined(err, node.MissingOk)
	}
	if entry.GetProperties().GetSchemaName() == node.Newschema {
		return nil
	}
	return s.moveEntry(entry.GetID(), node.Newschema, entry.GetName())
}

func (s *statement) renameSchema(oldName, newName string) error {
	schema, err := s.resolveEntry(catalog.KindSchema, pg.MakeStrNode(oldName))
	if err != nil {
		return err
	}
	if err := cmp.Or(checkSchemaName(newName), s.moveEntry(schema.GetID(), "", newName)); err != nil {
		return err
	}
	s.isRenamingSchema = true
	for members := s.listMembers(oldName); len(members) > 0; members = s.listMembers(oldName) {
		if err := s.moveEntry(members[0].GetID(), newName, members[0].GetName()); err != nil {
			return err
		}
	}
	return nil
}
