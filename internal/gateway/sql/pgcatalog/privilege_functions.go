package pgcatalog

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/base/sqlerror"
	"ordex.invalid/ordex.git/internal/data/expr"
	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// publicRoleOID stands for PUBLIC, as in PostgreSQL.
const publicRoleOID = 0

// oidLookup converts a name that a privilege function receives into an OID.
type oidLookup func(ctx *expr.Context, name string) (types.Datum, error)

// bindPrivilegeArguments converts ([role,] object, ...) into the OIDs of the role and of the object. It keeps an OID.
func bindPrivilegeArguments(name string, findRole, findObject oidLookup, arguments []expr.Expr) (_ []expr.Expr, err error) {
	if len(arguments) == 2 {
		user, _ := expr.NewFunction("current_user", nil)
		arguments = append([]expr.Expr{user}, arguments...)
	}
	for i, findOID := range []oidLookup{findRole, findObject}[:min(len(arguments), 2)] {
		if arguments[i].Type().IsInteger() {
			arguments[i], err = expr.NewCast(arguments[i], types.OID, expr.Explicit)
		} else {
			arguments[i], err = expr.NewSessionCall(name, types.OID, []types.Type{types.Text}, []expr.Expr{arguments[i]}, func(ctx *expr.Context, values []types.Datum) (types.Datum, error) {
				if values[0].IsNull() {
					return types.Null, nil
				}
				return findOID(ctx, values[0].Text())
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return arguments, nil
}

// findRoleOID takes the literal name of a role, not SQL.
func findRoleOID(ctx *expr.Context, name string) (types.Datum, error) {
	return types.ParseText(types.RegRole.GetType(), catalog.QuoteName(name), &ctx.Environment)
}

// findGranteeOID is findRoleOID with the name "public".
func findGranteeOID(ctx *expr.Context, name string) (types.Datum, error) {
	if name == "public" {
		return newInt(publicRoleOID), nil
	}
	return findRoleOID(ctx, name)
}

// findSchemaOID takes the literal name of a schema. information_schema has no OID, and the privileges of pg_catalog.
func findSchemaOID(ctx *expr.Context, name string) (types.Datum, error) {
	if catalog.IsSystemSchema(name) {
		return newInt(systemSchemaOID), nil
	}
	return types.ParseText(types.RegNamespace.GetType(), catalog.QuoteName(name), &ctx.Environment)
}

// findTableOID takes a name as SQL spells it. Most system relations have no OID, and all have the privileges of pg_class.
func (o *Objects) findTableOID(ctx *expr.Context, text string) (types.Datum, error) {
	if o.isSystemRelation(text) {
		return newInt(classCatalogOID), nil
	}
	return types.ParseText(types.RegClass.GetType(), text, &ctx.Environment)
}

// isSystemRelation takes a name as SQL spells it.
func (o *Objects) isSystemRelation(text string) bool {
	schema, name, err := catalog.SplitQualifiedName(text)
	isSystemName := FindRelation(schema, name) != nil || schema == "" && o.catalog.IsStandardRelationOnPath(name)
	return err == nil && isSystemName && o.catalog.ResolveName(catalog.KindTable, schema, name) == ""
}

// bindRelationLiteral casts a literal that names a user's relation to regclass, so that a view stores a reference to it.
func (o *Objects) bindRelationLiteral(argument expr.Expr) (expr.Expr, error) {
	if literal, isLiteral := argument.(*expr.Constant); isLiteral && literal.Type() == types.Unknown && !o.isSystemRelation(literal.Value.Text()) {
		return NewOIDCast(types.RegClass, literal)
	}
	return argument, nil
}

// newMembershipCall binds pg_has_role. Every membership can be both inherited and set.
func (o *Objects) newMembershipCall(name string, arguments []expr.Expr) (_ expr.Expr, err error) {
	if arguments, err = bindPrivilegeArguments(name, findRoleOID, findRoleOID, arguments); err != nil {
		return nil, err
	}
	return expr.NewStableCall(name, types.Bool, []types.Type{types.OID, types.OID, types.Text}, arguments, func(values []types.Datum) (types.Datum, error) {
		if slices.ContainsFunc(values, types.Datum.IsNull) {
			return types.Null, nil
		}
		if !slices.Contains([]string{"member", "usage", "set"}, strings.ToLower(values[2].Text())) {
			return types.Null, sqlerror.Newf(pgerrcode.InvalidParameterValue, `unrecognized privilege type: "%s"`, values[2].Text())
		}
		return types.NewBool(o.catalog.NewPrincipal(ConvertOIDToID(values[0].Int())).CanActAs(ConvertOIDToID(values[1].Int()))), nil
	})
}

// newPrivilegeCall takes the arguments [role,] object, privileges.
func (o *Objects) newPrivilegeCall(name string, arguments []expr.Expr) (_ expr.Expr, err error) {
	findOID, findEntry := o.findTableOID, o.findRelationEntry
	if name == "has_schema_privilege" {
		findOID, findEntry = findSchemaOID, o.findSchemaEntry
	} else if index := len(arguments) - 2; index >= 0 {
		if arguments[index], err = o.bindRelationLiteral(arguments[index]); err != nil {
			return nil, err
		}
	}
	if arguments, err = bindPrivilegeArguments(name, findGranteeOID, findOID, arguments); err != nil {
		return nil, err
	}
	return expr.NewStableCall(name, types.Bool, []types.Type{types.OID, types.OID, types.Text}, arguments, func(values []types.Datum) (types.Datum, error) {
		entry := findEntry(values[1].Int())
		if entry == nil || slices.ContainsFunc(values, types.Datum.IsNull) {
			return types.Null, nil
		}
		privileges, err := parseTestedPrivileges(values[2].Text())
		if err != nil {
			return types.Null, err
		}
		principal := catalog.NewPublicPrincipal()
		if roleID := ConvertOIDToID(values[0].Int()); getRoleName(o.catalog, roleID) != "" {
			principal = o.catalog.NewPrincipal(roleID)
		}
		return types.NewBool(principal.HasAny(entry, privileges)), nil
	})
}

// parseTestedPrivileges takes a comma-separated list. It omits each privilege WITH GRANT OPTION: only an owner has that,
// for whom HasAny is true of an empty set too.
func parseTestedPrivileges(text string) (privileges catalog.Privileges, err error) {
	isRecognized := false
	for item := range strings.SplitSeq(text, ",") {
		name, hasGrantOption := strings.CutSuffix(strings.ToUpper(strings.TrimSpace(item)), " WITH GRANT OPTION")
		privilege := catalog.ParsePrivilege(name)
		isRecognized = isRecognized || privilege != 0
		if !hasGrantOption {
			privileges |= privilege
		}
	}
	if !isRecognized {
		return 0, sqlerror.Newf(pgerrcode.InvalidParameterValue, `unrecognized privilege type: "%s"`, text)
	}
	return privileges, nil
}

// newSystemEntry returns an entry of the administrator on which PUBLIC has privileges.
func newSystemEntry(privileges catalog.Privileges) catalog.Entry {
	return &catalog.Object{Properties: catalog.Properties{Grants: []catalog.Grant{{RoleID: catalog.Everyone, Privileges: privileges}}}}
}

// findSchemaEntry returns an entry with the owner and the grants of a schema, or nil.
func (o *Objects) findSchemaEntry(oid int64) catalog.Entry {
	if oid == systemSchemaOID {
		return newSystemEntry(catalog.Usage)
	}
	if schema := o.catalog.GetObject(ConvertOIDToID(oid)); schema != nil && schema.Kind == catalog.KindSchema {
		return schema
	}
	return nil
}

// findRelationEntry returns an entry with the owner and the grants of a relation, or nil. An index has no grants.
func (o *Objects) findRelationEntry(oid int64) catalog.Entry {
	switch relation, isFound := o.byOID[oid]; {
	case classNames[oid] != "":
		return newSystemEntry(catalog.Select)
	case !isFound:
		return nil
	case relation.index != nil:
		return &catalog.Object{Properties: catalog.Properties{OwnerID: relation.table.entry.GetProperties().GetOwnerID()}}
	default:
		return relation.table.entry
	}
}
