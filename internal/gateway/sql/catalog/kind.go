package catalog

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// Kind is the kind of an Entry. Its value is its name in SQL.
type Kind string

// The kinds.
const (
	KindTable            Kind = "table"
	KindView             Kind = "view"
	KindMaterializedView Kind = "materialized view"
	KindSequence         Kind = "sequence"
	KindType             Kind = "type"
	KindSchema           Kind = "schema"
	KindRole             Kind = "role"
	// KindPublication needs cluster version 4.
	KindPublication Kind = "publication"
)

// IsRelation reports whether k shares the namespace of tables and indexes.
func (k Kind) IsRelation() bool { return k.HasRowType() || k == KindSequence }

// HasRowType reports whether an entry of kind k has columns, and so also takes its name among the types.
func (k Kind) HasRowType() bool { return k == KindTable || k == KindView || k == KindMaterializedView }

// IsInSchema reports whether the entries of kind k belong to a schema.
func (k Kind) IsInSchema() bool { return k.IsRelation() || k == KindType }

// getKey separates the namespaces by a character that no name has.
func (k Kind) getKey(fullName string) string {
	if k.IsRelation() {
		return fullName
	}
	return string(k) + "\x00" + fullName
}

// NewUndefinedError says that no entry of kind k has the name.
func (k Kind) NewUndefinedError(name string) *sqlerror.Error {
	code := pgerrcode.UndefinedObject
	if k.IsRelation() {
		code = pgerrcode.UndefinedTable
	} else if k == KindSchema {
		code = pgerrcode.InvalidSchemaName
	}
	return sqlerror.Newf(code, `%s "%s" does not exist`, k, name)
}

// NewDuplicateError says that the name is taken in the namespace of k.
func (k Kind) NewDuplicateError(name string) *sqlerror.Error {
	if k.IsRelation() {
		return sqlerror.Newf(pgerrcode.DuplicateTable, `relation "%s" already exists`, name)
	}
	code := pgerrcode.DuplicateObject
	if k == KindSchema {
		code = pgerrcode.DuplicateSchema
	}
	return sqlerror.Newf(code, `%s "%s" already exists`, k, name)
}

// NewWrongKindError says that the relation with the name is not of kind k.
func (k Kind) NewWrongKindError(name string) *sqlerror.Error {
	return sqlerror.Newf(pgerrcode.WrongObjectType, `"%s" is not a %s`, name, k)
}
