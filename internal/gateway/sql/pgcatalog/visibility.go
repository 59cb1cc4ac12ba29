package pgcatalog

import "ordex.invalid/ordex.git/internal/gateway/sql/catalog"

const (
	columnPrivileges = catalog.Select | catalog.Insert | catalog.Update | catalog.References
	// standardTablePrivileges lacks MAINTAIN, which is not in the SQL standard.
	standardTablePrivileges = columnPrivileges | catalog.Delete | catalog.Truncate | catalog.Trigger
)

// listingPrivileges has PostgreSQL's rule for each view of information_schema: it lists an object only for its owner, and
// for a role with one of these privileges on it. The other views decide for each row.
var listingPrivileges = map[string]catalog.Privileges{
	"schemata":                catalog.KindSchema.GetAllPrivileges(),
	"sequences":               catalog.KindSequence.GetAllPrivileges(),
	"tables":                  standardTablePrivileges,
	"views":                   standardTablePrivileges,
	"columns":                 columnPrivileges,
	"key_column_usage":        columnPrivileges,
	"table_constraints":       standardTablePrivileges &^ catalog.Select,
	"referential_constraints": standardTablePrivileges &^ catalog.Select,
}

func (r *Relation) isListed(principal *catalog.Principal, entry catalog.Entry) bool {
	return r.listingPrivileges == 0 || principal.HasAny(entry, r.listingPrivileges)
}

func isOwner(principal *catalog.Principal, entry catalog.Entry) bool {
	return principal.CanActAs(entry.GetProperties().GetOwnerID())
}
