package ddl

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

var postgresSystemColumnNames = []string{"tableoid", "cmax", "xmax", "cmin", "xmin", "ctid"}

// refuseReservedName returns the error for a name that would keep PostgreSQL from loading a dump, unless the session permits it.
func (s *statement) refuseReservedName(cause *sqlerror.Error) error {
	if s.isSettingOn(catalog.AllowReservedNamesSetting) {
		return nil
	}
	return cause.WithHint("PostgreSQL could not load a dump with this name. To use it anyway, set " + catalog.AllowReservedNamesSetting + " to on.")
}

func (s *statement) checkColumnName(name string) error {
	if !slices.Contains(postgresSystemColumnNames, name) {
		return nil
	}
	return s.refuseReservedName(sqlerror.Newf(pgerrcode.DuplicateColumn, `column name "%s" conflicts with a system column name`, name))
}

// checkTypeNamespace keeps an enum from sharing its name with a table, a view or a sequence, as PostgreSQL's row types do.
func (s *statement) checkTypeNamespace(kind catalog.Kind, schemaName, name string) error {
	isTaken := kind.IsInSchema() && s.schema.ResolveObject(catalog.KindType, schemaName, name) != nil
	if kind == catalog.KindType {
		_, err := s.schema.ResolveRelation(schemaName, name)
		isTaken = err == nil
	}
	if !isTaken {
		return nil
	}
	return s.refuseReservedName(catalog.KindType.NewDuplicateError(name))
}
