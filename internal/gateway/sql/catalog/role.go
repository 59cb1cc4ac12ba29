package catalog

import (
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// AdministratorName is the built-in superuser. Each gateway has its password in a file, so the catalog has none.
const AdministratorName = "ordex"

// The setting and the value that turn foreign keys off.
const ReplicationRoleSetting, ReplicaValue = "session_replication_role", "replica"

// Role is a user or a group.
type Role struct {
	CanLogIn    bool `json:"login,omitempty"`
	IsSuperuser bool `json:"superuser,omitempty"`
	// CanReplicate is the attribute REPLICATION, from cluster version 4 on.
	CanReplicate bool `json:"replication,omitempty"`
	// CanCreateSchemas is the privilege CREATE on the database.
	CanCreateSchemas bool `json:"create_schemas,omitempty"`
	// Verifier is the password in PostgreSQL's SCRAM-SHA-256 format, or empty.
	Verifier string   `json:"verifier,omitempty"`
	MemberOf []uint32 `json:"member_of,omitempty"`
	// Settings are the defaults of the role's sessions, by lower-case name.
	Settings      map[string]string `json:"settings,omitempty"`
	DefaultGrants []DefaultGrants   `json:"default_grants,omitempty"`
	// IsReplicaAuthorized reports that a superuser has stored ReplicaValue in Settings. Release 0.4 lets a role store it for
	// itself, and drops this field when it changes the role.
	IsReplicaAuthorized bool `json:"replica_authorized,omitempty"`
}

// GetEffectiveSettings returns Settings without a value that needs a superuser, unless one has stored it or r is one.
func (r *Role) GetEffectiveSettings() map[string]string {
	if r.IsSuperuser || r.IsReplicaAuthorized {
		return r.Settings
	}
	effective := maps.Clone(r.Settings)
	maps.DeleteFunc(effective, func(name, value string) bool {
		return strings.EqualFold(name, ReplicationRoleSetting) && value == ReplicaValue
	})
	return effective
}

// DefaultGrants are given to each entry of a kind that a role creates.
type DefaultGrants struct {
	Kind Kind `json:"kind"`
	// SchemaID is 0 for all schemas.
	SchemaID uint32  `json:"schema,omitempty"`
	Grants   []Grant `json:"grants"`
}

func (r *Role) visitReferences(visit func(id *uint32)) {
	for i := range r.MemberOf {
		visit(&r.MemberOf[i])
	}
	for i := range r.DefaultGrants {
		visit(&r.DefaultGrants[i].SchemaID)
		visitGrants(r.DefaultGrants[i].Grants, visit)
	}
}

func (r *Role) clone() *Role {
	clone := *r
	clone.MemberOf, clone.DefaultGrants = slices.Clone(r.MemberOf), slices.Clone(r.DefaultGrants)
	return &clone
}

// RemoveReferences removes from a cloned role the memberships and default privileges that concern the selected roles or schemas.
func (r *Role) RemoveReferences(isSelected func(id uint32) bool) {
	r.MemberOf = slices.DeleteFunc(r.MemberOf, isSelected)
	r.RemoveDefaultGrants(isSelected)
}

// RemoveDefaultGrants is RemoveReferences for only the default privileges.
func (r *Role) RemoveDefaultGrants(isSelected func(id uint32) bool) {
	r.DefaultGrants = slices.DeleteFunc(r.DefaultGrants, func(defaults DefaultGrants) bool { return isSelected(defaults.SchemaID) })
	for i, defaults := range r.DefaultGrants {
		r.DefaultGrants[i].Grants = slices.DeleteFunc(slices.Clone(defaults.Grants), func(grant Grant) bool { return isSelected(grant.RoleID) })
	}
}

// CheckReplication returns SQLSTATE 42501 unless p may use replication slots.
func (c *Catalog) CheckReplication(p *Principal) error {
	if role := c.GetObject(p.ID); p.IsSuperuser || role != nil && role.Role.CanReplicate {
		return nil
	}
	return sqlerror.New(pgerrcode.InsufficientPrivilege, "permission denied to use replication slots").WithDetail("Only roles with the REPLICATION attribute may use them.")
}
