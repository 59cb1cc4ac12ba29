package ddl

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// refuseReservedName returns the error for a name that would keep PostgreSQL from loading a dump. Earlier releases
// accepted such names, so the load of a dump does too.
func (s *statement) refuseReservedName(cause *sqlerror.Error) error {
	if s.isInDumpMode() {
		return nil
	}
	return cause
}

func (s *statement) checkColumnName(name string) error {
	if !catalog.IsSystemColumnName(name) {
		return nil
	}
	return s.refuseReservedName(sqlerror.Newf(pgerrcode.DuplicateColumn, `column name "%s" conflicts with a system column name`, name))
}

// checkTypeNamespace keeps an enum from sharing its name with a table or a view, as PostgreSQL's row types do.
func (s *statement) checkTypeNamespace(kind catalog.Kind, schemaName, name string) error {
	isTaken := kind.HasRowType() && s.schema.ResolveObject(catalog.KindType, schemaName, name) != nil
	if kind == catalog.KindType {
		relation, err := s.schema.ResolveRelation(schemaName, name)
		isTaken = err == nil && relation.GetKind().HasRowType()
	}
	if !isTaken || s.isRenamingSchema {
		return nil
	}
	return s.refuseReservedName(catalog.KindType.NewDuplicateError(name))
}
