// Package roles runs the statements about roles, privileges and ownership.
//
// Roles are catalog objects, and owners and grants are properties of catalog entries. So these statements are
// schema changes, which package ddl makes transactional. catalog.Principal checks the privileges that they give.
package roles

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Host is the schema statement whose catalog a Statement edits.
type Host interface {
	// GetCatalog returns the catalog with the changes so far.
	GetCatalog() *catalog.Catalog
	// GetPrincipal returns the current user, and GetLoginPrincipal the session user.
	GetPrincipal() *catalog.Principal
	GetLoginPrincipal() *catalog.Principal
	// CheckUpgraded refuses feature below cluster version 4.
	CheckUpgraded(feature string) error
	IsSettingOn(name string) bool
	// GetEntryKind returns "" unless objectType is that of a relation, type or schema.
	GetEntryKind(objectType pg.ObjectType) catalog.Kind
	FindEntry(kind catalog.Kind, name *pg.Node) (catalog.Entry, error)
	// ResolveAlteredEntry is FindEntry for an entry that the user must own.
	ResolveAlteredEntry(objectType pg.ObjectType, name *pg.Node) (catalog.Entry, error)
	// SkipIfUndefined turns an error about a missing entry into a notice if hasIfExists.
	SkipIfUndefined(err error, hasIfExists bool) error
	// NewObject returns an object with an ID and name, which must be free.
	NewObject(kind catalog.Kind, name *pg.RangeVar) (*catalog.Object, error)
	// ReplaceObject creates an object if previous is nil, and drops one if next is nil.
	ReplaceObject(previous, next *catalog.Object)
	ReplaceEntry(previous, next catalog.Entry)
	MoveEntry(id uint32, schemaName, name string) error
	// DropEntry drops one entry, and DropMembers those of a dropped schema. DropDependents must follow.
	DropEntry(id uint32)
	DropMembers(entry catalog.Entry, behavior pg.DropBehavior) error
	DropDependents(before *catalog.Catalog, behavior pg.DropBehavior) error
	AlterDatabase(node *pg.AlterDatabaseSetStmt) error
	CheckDatabaseChange(name string) error
}

// Statement applies the rules of roles to the changes of one schema statement.
type Statement struct{ host Host }

// NewStatement returns a statement that edits the catalog of host.
func NewStatement(host Host) Statement { return Statement{host: host} }
