package transaction

import (
	"cmp"
	"context"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/settings"
)

// identity caches the principals of a session for one catalog version and one value of the setting role.
type identity struct {
	loginRoleID    uint32
	catalogVersion uint64
	roleName       string
	roleID         uint32
	// current is login unless SET ROLE has chosen a role of which login is a member. err says why not.
	login, current *catalog.Principal
	err            error
}

func (i *identity) update(schema *catalog.Catalog, roleName string, roleID uint32) {
	if i.current != nil && i.catalogVersion == schema.Version && i.roleName == roleName && i.roleID == roleID {
		return
	}
	login := schema.NewPrincipal(i.loginRoleID)
	*i = identity{loginRoleID: login.ID, catalogVersion: schema.Version, roleName: roleName, roleID: roleID, login: login, current: login}
	if roleName == settings.NoRole {
		return
	}
	// A session whose role is dropped or revoked must not regain the privileges that it gave up.
	i.current = &catalog.Principal{}
	role := schema.GetObject(roleID)
	if roleID == 0 {
		role = schema.FindObject(catalog.KindRole, roleName)
	}
	switch {
	case role == nil:
		i.err = sqlerror.Newf(pgerrcode.InvalidParameterValue, `role "%s" does not exist`, roleName)
	case !login.CanActAs(role.ID):
		i.err = sqlerror.Newf(pgerrcode.InsufficientPrivilege, `permission denied to set role "%s"`, roleName)
	default:
		i.current = schema.NewPrincipal(role.ID)
	}
}

// getKnownCatalog returns the transaction's catalog or, without a snapshot, the gateway's latest.
func (t *Transaction) getKnownCatalog() *catalog.Catalog {
	if t.schema == nil {
		return t.services.Schemas.GetLatestCatalog()
	}
	return t.schema
}

func (t *Transaction) getIdentity() *identity {
	t.identity.update(t.getKnownCatalog(), t.settings.Current.RoleName, t.settings.Current.RoleID)
	return &t.identity
}

// GetPrincipal returns the current user. While a statement enforces a foreign key, that is the owner of the child.
func (t *Transaction) GetPrincipal() *catalog.Principal {
	if t.keyStatement != nil {
		return t.getKnownCatalog().NewPrincipal(t.keyStatement.GetOwnerID())
	}
	return cmp.Or(t.viewOwner, t.getIdentity().current)
}

// ActAsOwner makes the owner of the materialized view with the ID the current user, until restore is called.
func (t *Transaction) ActAsOwner(viewID uint32) (restore func()) {
	t.viewOwner = t.schema.NewPrincipal(t.schema.GetEntry(viewID).GetProperties().GetOwnerID())
	return func() { t.viewOwner = nil }
}

// GetLoginPrincipal returns the session user.
func (t *Transaction) GetLoginPrincipal() *catalog.Principal { return t.getIdentity().login }

// CheckRole follows a change of the setting role.
func (t *Transaction) CheckRole(ctx context.Context) error {
	if t.keyStatement != nil {
		return sqlerror.New(pgerrcode.InsufficientPrivilege, `cannot set parameter "role" within the action of a foreign key`)
	}
	_, err := t.GetCatalog(ctx)
	if err = cmp.Or(err, t.getIdentity().err); err == nil {
		t.settings.PinRole(t.getIdentity().current.ID)
	}
	return err
}

// CheckSuperuser precedes an action that only a superuser may take. It pins no snapshot that the transaction lacks.
func (t *Transaction) CheckSuperuser(ctx context.Context, action string) error {
	if t.GetPrincipal().ID == catalog.AdministratorID && t.identity.loginRoleID == catalog.AdministratorID {
		return nil
	}
	if !t.HasSnapshot() {
		defer t.dropSnapshot()
	}
	_, err := t.GetCatalog(ctx)
	return cmp.Or(err, t.GetPrincipal().CheckSuperuser(action))
}
