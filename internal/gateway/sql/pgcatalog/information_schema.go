package pgcatalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const (
	standardSchemaName = catalog.StandardSchemaName

	standardTableColumns      = "table_catalog text ordex, table_schema text $schema, *table_name text $name, "
	standardConstraintColumns = "constraint_catalog text ordex, constraint_schema text $schema, constraint_name text, "
)

var standardRelations = map[string]*Relation{
	"schemata": newObjectRelation("catalog_name text ordex, schema_name text $name, schema_owner text $owner", catalog.KindSchema, describeByProperties,
		row{"schema_name": types.NewText(SchemaName), "schema_owner": types.NewText(catalog.AdministratorName)}),
	"tables": newTableRelation(standardTableColumns+"table_type text, is_insertable_into text", selectKinds(catalog.KindTable, catalog.KindView), func(o object) row {
		if o.table.entry.GetKind() == catalog.KindView {
			return row{"table_type": types.NewText("VIEW"), "is_insertable_into": newYesOrNo(false)}
		}
		return row{"table_type": types.NewText("BASE TABLE"), "is_insertable_into": newYesOrNo(true)}
	}),
	"views": newDependentTableRelation(standardTableColumns+"view_definition text, check_option text NONE, is_updatable text NO",
		selectKinds(catalog.KindView), func(o *Objects, view object) row {
			if !isOwner(o.principal, view.table.entry) {
				return row{}
			}
			return row{"view_definition": formatView(o, []types.Datum{newInt(view.getOID())})}
		}),
	"sequences":         standardSequencesRelation,
	"table_privileges":  newTablePrivilegesRelation(true),
	"role_table_grants": newTablePrivilegesRelation(false),
	"columns": newDependentTableRelation(standardTableColumns+`column_name text, ordinal_position int4, column_default text, is_nullable text, data_type text,
		character_maximum_length int4, numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, datetime_precision int4,
		collation_name text, domain_name text, udt_catalog text ordex, udt_schema text pg_catalog, udt_name text, is_identity text NO,
		identity_generation text, identity_start text, identity_increment text, identity_minimum text, identity_maximum text, identity_cycle text NO,
		is_generated text NEVER, generation_expression text,
		is_updatable text YES`, listStandardColumns, describeStandardColumn),
	"table_constraints": newTableRelation(standardConstraintColumns+standardTableColumns+
		"constraint_type text, is_deferrable text NO, initially_deferred text NO, enforced text YES, nulls_distinct text", listConstraints, describeStandardConstraint),
	"referential_constraints": newTableRelation(standardConstraintColumns+`unique_constraint_catalog text ordex, unique_constraint_schema text $schema,
		unique_constraint_name text, match_option text NONE, update_rule text, delete_rule text`,
		func(table *numberedTable) []*catalog.Reference { return table.references }, describeStandardReference),
	"key_column_usage": newTableRelation(standardConstraintColumns+standardTableColumns+
		"column_name text, ordinal_position int4, position_in_unique_constraint int4", listKeyColumns, keepRow),
	// The table of a foreign key is the referenced one here, so its name is no key.
	"constraint_column_usage": newFilteredTableRelation(strings.Replace(standardTableColumns, "*", "", 1)+standardConstraintColumns+"column_name text",
		listConstraintColumns),
}

var constraintTypes = map[string]string{"p": "PRIMARY KEY", "u": "UNIQUE", "c": "CHECK", "f": "FOREIGN KEY"}

func newYesOrNo(isYes bool) types.Datum {
	if isYes {
		return types.NewText("YES")
	}
	return types.NewText("NO")
}

// listStandardColumns omits materialized views, which the SQL standard lacks.
func listStandardColumns(table *numberedTable) []attribute {
	if table.Materialized != nil {
		return nil
	}
	return listColumns(table)
}

func describeStandardColumn(objects *Objects, a attribute) row {
	column := a.column
	result := row{
		"table_name": types.NewText(a.getName()), "column_name": types.NewText(column.Name),
		"ordinal_position": newInt(a.number), "column_default": newOptionalText(objects.formatDefault(column)),
		"is_nullable":    newYesOrNo(!column.NotNull),
		"collation_name": newOptionalText(column.Collation),
	}
	if column.Identity != catalog.IdentityNone && !column.SequenceObject.IsSerial {
		result["is_identity"], result["identity_generation"] = newYesOrNo(true), types.NewText(column.Identity.String())
		low, high := column.Sequence.GetBounds()
		result["identity_minimum"], result["identity_maximum"] = types.NewText(fmt.Sprint(low)), types.NewText(fmt.Sprint(high))
		result["identity_cycle"] = newYesOrNo(column.Sequence.Cycles)
		result["identity_start"] = types.NewText(fmt.Sprint(column.Sequence.Start))
		result["identity_increment"] = types.NewText(fmt.Sprint(column.Sequence.Increment))
	}
	maps.Copy(result, describeStandardType(column.Type))
	return result
}

func describePrecision(t types.Type) row {
	const float4Bits, float8Bits, secondsDigitCount = 24, 53, 6
	switch hasModifier := t != t.Base(); {
	case t.IsInteger():
		return row{"numeric_precision_radix": newInt(2), "numeric_precision": newInt(8 * t.Size()), "numeric_scale": newInt(0)}
	case t == types.Float4:
		return row{"numeric_precision_radix": newInt(2), "numeric_precision": newInt(float4Bits)}
	case t == types.Float8:
		return row{"numeric_precision_radix": newInt(2), "numeric_precision": newInt(float8Bits)}
	case t == types.Numeric:
		return row{"numeric_precision_radix": newInt(10)}
	case t.Kind == types.KindNumeric:
		precision, scale := t.GetPrecisionAndScale()
		return row{"numeric_precision_radix": newInt(10), "numeric_precision": newInt(precision), "numeric_scale": newInt(scale)}
	case t.IsText() && hasModifier:
		return row{"character_maximum_length": newInt(t.GetMaxLength())}
	case t == types.Date:
		return row{"datetime_precision": newInt(0)}
	case (t.IsDateTime() || t.Kind == types.KindTime) && hasModifier:
		return row{"datetime_precision": newInt(t.Modifier())}
	case t.IsDateTime() || t == types.Time || t == types.Interval:
		return row{"datetime_precision": newInt(secondsDigitCount)}
	}
	return nil
}

func describeStandardConstraint(c constraint) row {
	result := row{"constraint_name": types.NewText(c.name), "table_name": types.NewText(c.table.Name), "constraint_type": types.NewText(constraintTypes[c.kind])}
	if c.kind == "u" {
		result["nulls_distinct"] = newYesOrNo(!c.index.HasEqualNulls)
	}
	if c.kind == "f" {
		key := c.table.FindForeignKey(c.name)
		result["is_deferrable"], result["initially_deferred"] = newYesOrNo(key.IsDeferrable), newYesOrNo(key.IsInitiallyDeferred)
	}
	return result
}

func describeStandardReference(key *catalog.Reference) row {
	result := row{
		"constraint_name": types.NewText(key.Name), "unique_constraint_schema": types.NewText(key.Parent.GetSchemaName()),
		"update_rule": types.NewText(cmp.Or(string(key.OnUpdate), "NO ACTION")), "delete_rule": types.NewText(cmp.Or(string(key.OnDelete), "NO ACTION")),
	}
	if index := key.Parent.FindUniqueIndex(key.ParentColumns); index.IsConstraint {
		result["unique_constraint_name"] = types.NewText(index.Name)
	}
	if key.IsMatchFull {
		result["match_option"] = types.NewText("FULL")
	}
	return result
}

func describeColumnUsage(constraintName string, table *catalog.Table, positions []int) (rows []row) {
	for i, position := range positions {
		rows = append(rows, row{
			"constraint_name": types.NewText(constraintName), "table_schema": types.NewText(table.GetSchemaName()), "table_name": types.NewText(table.Name),
			"column_name": types.NewText(table.Columns[position].Name), "ordinal_position": newInt(i + 1),
		})
	}
	return rows
}

func listUniqueKeyColumns(table *numberedTable) (rows []row) {
	for _, index := range table.ListVisibleIndexes() {
		if index.IsConstraint {
			rows = append(rows, describeColumnUsage(index.Name, table.Table, index.ListKeyPositions())...)
		}
	}
	return rows
}

func listKeyColumns(table *numberedTable) []row {
	rows := listUniqueKeyColumns(table)
	for _, key := range table.references {
		parentKey := key.Parent.FindUniqueIndex(key.ParentColumns).ListKeyPositions()
		for i, usage := range describeColumnUsage(key.Name, key.Child, key.Columns) {
			usage["position_in_unique_constraint"] = newInt(slices.Index(parentKey, key.ParentColumns[i]) + 1)
			rows = append(rows, usage)
		}
	}
	return rows
}

// listConstraintColumns returns only the columns of tables that the role owns.
func listConstraintColumns(objects *Objects, table *numberedTable) (rows []row) {
	for _, key := range table.references {
		if isOwner(objects.principal, key.Parent) {
			rows = append(rows, describeColumnUsage(key.Name, key.Parent, key.ParentColumns)...)
		}
	}
	if !isOwner(objects.principal, table.entry) {
		return rows
	}
	rows = append(listUniqueKeyColumns(table), rows...)
	for _, check := range table.Checks {
		if !check.IsPending() {
			rows = append(rows, describeColumnUsage(check.Name, table.Table, check.Expression.ListColumns())...)
		}
	}
	return rows
}
