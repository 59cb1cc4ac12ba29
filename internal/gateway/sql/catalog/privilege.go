package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// Privileges is a set of the privileges on one entry.
type Privileges uint16

// The privileges, in the order of privilegeLetters.
const (
	Insert Privileges = 1 << iota
	Select
	Update
	Delete
	Truncate
	References
	Trigger
	Usage
	Create
	Maintain
)

// privilegeLetters has the letters of PostgreSQL's access control lists.
const privilegeLetters = "arwdDxtUCm"

var privilegeNames = []string{"INSERT", "SELECT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "TRIGGER", "USAGE", "CREATE", "MAINTAIN"}

// ParsePrivilege returns the privilege with the name, or 0.
func ParsePrivilege(name string) Privileges {
	if index := slices.Index(privilegeNames, strings.ToUpper(strings.TrimSpace(name))); index >= 0 {
		return 1 << index
	}
	return 0
}

// ListNames returns the SQL names of the privileges.
func (p Privileges) ListNames() (names []string) {
	for index, name := range privilegeNames {
		if p&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// FormatLetters returns the privileges as an access control list has them.
func (p Privileges) FormatLetters() string {
	var letters []byte
	for _, name := range p.ListNames() {
		letters = append(letters, privilegeLetters[slices.Index(privilegeNames, name)])
	}
	return string(letters)
}

// GetAllPrivileges returns what ALL PRIVILEGES means for an entry of kind k.
func (k Kind) GetAllPrivileges() Privileges {
	switch k {
	case KindTable, KindView, KindMaterializedView:
		return Insert | Select | Update | Delete | Truncate | References | Trigger | Maintain
	case KindSequence:
		return Select | Update | Usage
	case KindSchema:
		return Usage | Create
	}
	return Usage
}

// Everyone is the role ID that stands for PUBLIC.
const Everyone = 0

// Grant has the privileges of one role.
type Grant struct {
	RoleID     uint32     `json:"role"`
	Privileges Privileges `json:"privileges"`
}

// ChangeGrants returns a copy of grants with the privileges of change added or, if isRevoked is set, removed.
func ChangeGrants(grants []Grant, change Grant, isRevoked bool) []Grant {
	grants = slices.Clone(grants)
	index := slices.IndexFunc(grants, func(grant Grant) bool { return grant.RoleID == change.RoleID })
	if index < 0 {
		index, grants = len(grants), append(grants, Grant{RoleID: change.RoleID})
	}
	grants[index].Privileges |= change.Privileges
	if isRevoked {
		grants[index].Privileges &^= change.Privileges
	}
	return slices.DeleteFunc(grants, func(grant Grant) bool { return grant.Privileges == 0 })
}

func visitGrants(grants []Grant, visit func(id *uint32)) {
	for i := range grants {
		visit(&grants[i].RoleID)
	}
}

// Principal is a role with the roles whose privileges it has, at one catalog version.
type Principal struct {
	ID          uint32
	Name        string
	IsSuperuser bool
	roleIDs     []uint32
}

// NewPrincipal returns the principal of a role. If that has been dropped, it has no name and no privilege.
func (c *Catalog) NewPrincipal(roleID uint32) *Principal {
	role := c.GetObject(roleID)
	if role == nil || role.Role == nil {
		return &Principal{ID: roleID}
	}
	p := &Principal{ID: roleID, Name: role.Name, IsSuperuser: role.Role.IsSuperuser, roleIDs: []uint32{Everyone, roleID}}
	for i := 1; i < len(p.roleIDs); i++ {
		for _, groupID := range c.GetObject(p.roleIDs[i]).Role.MemberOf {
			if !slices.Contains(p.roleIDs, groupID) && c.GetObject(groupID) != nil {
				p.roleIDs = append(p.roleIDs, groupID)
			}
		}
	}
	return p
}

// NewPublicPrincipal returns a principal with only the privileges of PUBLIC.
func NewPublicPrincipal() *Principal { return &Principal{ID: Everyone, roleIDs: []uint32{Everyone}} }

// IsMemberOf reports whether p is the role, or was granted it, directly or not.
func (p *Principal) IsMemberOf(roleID uint32) bool { return slices.Contains(p.roleIDs, roleID) }

// ListRoleIDs returns Everyone and the roles of which p is a member.
func (p *Principal) ListRoleIDs() []uint32 { return append([]uint32{Everyone}, p.roleIDs...) }

// CanActAs reports whether p has the privileges of the role.
func (p *Principal) CanActAs(roleID uint32) bool { return p.IsSuperuser || p.IsMemberOf(roleID) }

// HasAny reports whether p has one of the privileges on entry.
func (p *Principal) HasAny(entry Entry, privileges Privileges) bool {
	properties := entry.GetProperties()
	for _, grant := range properties.Grants {
		if grant.Privileges&privileges != 0 && p.IsMemberOf(grant.RoleID) {
			return true
		}
	}
	return p.CanActAs(properties.GetOwnerID())
}

// CheckAny returns SQLSTATE 42501 unless p has one of the privileges on entry.
func (p *Principal) CheckAny(entry Entry, privileges Privileges) error {
	if p.HasAny(entry, privileges) {
		return nil
	}
	return sqlerror.Newf(pgerrcode.InsufficientPrivilege, "permission denied for %s %s", entry.GetKind(), entry.GetName())
}

// CheckOwner returns SQLSTATE 42501 unless p may alter and drop entry.
func (p *Principal) CheckOwner(entry Entry) error {
	if p.CanActAs(entry.GetProperties().GetOwnerID()) {
		return nil
	}
	return sqlerror.Newf(pgerrcode.InsufficientPrivilege, "must be owner of %s %s", entry.GetKind(), entry.GetName())
}

// CheckSuperuser returns SQLSTATE 42501 unless p is one. action completes the message.
func (p *Principal) CheckSuperuser(action string) error {
	if p.IsSuperuser {
		return nil
	}
	return sqlerror.Newf(pgerrcode.InsufficientPrivilege, "permission denied to %s", action).WithDetail("Only roles with the SUPERUSER attribute may do this.")
}

// GetSchemaOf returns the schema of entry, or nil.
func (c *Catalog) GetSchemaOf(entry Entry) *Object {
	if !entry.GetKind().IsInSchema() {
		return nil
	}
	return c.FindObject(KindSchema, entry.GetProperties().GetSchemaName())
}

// CheckAccess is CheckAny for an entry that p names, which also needs USAGE on its schema.
func (c *Catalog) CheckAccess(p *Principal, entry Entry, privileges Privileges) error {
	return cmp.Or(c.CheckSchemaUsage(p, entry), p.CheckAny(entry, privileges))
}

// CheckSchemaUsage returns SQLSTATE 42501 unless p may name entry.
func (c *Catalog) CheckSchemaUsage(p *Principal, entry Entry) error {
	// The entry may have moved to another schema since.
	if c.present != nil && c.present.GetEntry(entry.GetID()) != nil {
		return c.present.CheckSchemaUsage(p, c.present.GetEntry(entry.GetID()))
	}
	if schema := c.GetSchemaOf(entry); schema != nil {
		return p.CheckAny(schema, Usage)
	}
	return nil
}

// CheckNameUse is CheckSchemaUsage for the user of the search path.
func (c *Catalog) CheckNameUse(entry Entry) error {
	if c.user == nil {
		return nil
	}
	return c.CheckSchemaUsage(c.user, entry)
}
