package session

import (
	"maps"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/planner"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
)

// Login is what the catalog says about a client that connects.
type Login struct {
	// role is nil unless the user may log in.
	role             *catalog.Object
	databaseSettings map[string]string
	schema           *catalog.Catalog
}

// FindLogin returns the login of the user that a startup message names.
func (e *Engine) FindLogin(userName string) (Login, error) {
	stored := e.services.Client.FetchLoginView().Catalog
	schema, err := e.services.Schemas.DecodeCatalog(stored)
	if err != nil {
		return Login{}, err
	}
	if role := schema.FindObject(catalog.KindRole, userName); role != nil && role.Role.CanLogIn {
		role = role.Clone()
		role.Role.Settings = removeUnusableRole(schema, role.ID, role.Role.Settings)
		return Login{role, removeUnusableRole(schema, role.ID, stored.GetSettings().Values), schema}, nil
	}
	return Login{}, nil
}

// removeUnusableRole returns defaults without the setting role if SET ROLE would refuse it to the login role.
func removeUnusableRole(schema *catalog.Catalog, loginRoleID uint32, defaults map[string]string) map[string]string {
	const settingName = "role"
	name, isSet := defaults[settingName]
	if role := schema.FindObject(catalog.KindRole, name); !isSet || name == settings.NoRole || role != nil && schema.NewPrincipal(loginRoleID).CanActAs(role.ID) {
		return defaults
	}
	defaults = maps.Clone(defaults)
	delete(defaults, settingName)
	return defaults
}

// IsAllowed reports whether the user is a role with LOGIN.
func (l Login) IsAllowed() bool { return l.role != nil }

// GetVerifier returns the stored password of an allowed login, or "".
func (l Login) GetVerifier() string {
	if l.role == nil {
		return ""
	}
	return l.role.Role.Verifier
}

// authorize precedes each use of a plan, cached or not, and COPY FROM. The entries of accesses belong to schema.
func (c *components) authorize(schema *catalog.Catalog, accesses ...planner.Access) error {
	principal := c.transaction.GetPrincipal()
	for i := 0; i < len(accesses) && !principal.IsSuperuser; i++ {
		if err := schema.CheckAccess(principal, accesses[i].Entry, accesses[i].Privileges); err != nil {
			return err
		}
	}
	return nil
}

// hideRowValues removes the detail of a constraint violation, unless the user may read every table of that name.
func (c *components) hideRowValues(violation *sqlerror.Error) *sqlerror.Error {
	if violation.TableName == "" || c.transaction.GetPrincipal().IsSuperuser {
		return violation
	}
	for _, table := range c.engine.services.Schemas.GetLatestCatalog().ListTables() {
		if table.Name == violation.TableName && !c.transaction.GetPrincipal().HasAny(table, catalog.Select) {
			violation = new(*violation)
			violation.Detail = ""
		}
	}
	return violation
}

// hideForeignSessions leaves only the process IDs and users of the sessions that the user could not open itself.
func (c *components) hideForeignSessions(sessions []*metapb.Session) {
	for i, other := range sessions {
		if !c.transaction.GetPrincipal().CanActAs(other.RoleId) {
			sessions[i] = &metapb.Session{
				ProcessId: other.ProcessId, RoleId: other.RoleId, RoleName: other.RoleName, ApplicationName: other.ApplicationName, Query: "<insufficient privilege>",
			}
		}
	}
}
