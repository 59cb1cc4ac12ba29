package migrate

import (
	"context"
	"slices"
)

// ownerProblemQuery takes the OIDs of a table's members. From version 16 on, a subscription writes to all as the table's
// owner. Its option run_as_owner would run the owner's triggers and functions as a superuser.
const ownerProblemQuery = `SELECT coalesce(min(CASE
		WHEN c.relrowsecurity AND NOT rolbypassrls AND (c.relforcerowsecurity OR NOT pg_has_role(r.oid, c.relowner, 'USAGE'))
			THEN format('row security applies to its owner in %s, which stops a subscription', c.oid::regclass)
		WHEN NOT has_table_privilege(r.oid, c.oid, 'INSERT') THEN format('its owner lacks the privileges to write to %s', c.oid::regclass) END), '')
	FROM pg_class c, pg_class root JOIN pg_roles r ON r.oid = root.relowner
	WHERE c.oid = ANY ($1::oid[]) AND root.oid = ($1::oid[])[1] AND NOT rolsuper AND current_setting('server_version_num')::int >= 160000`

// hasArrayQuery takes the OID of a table. It also finds arrays within domains and composite types.
const hasArrayQuery = `WITH RECURSIVE types (oid) AS (SELECT reltype FROM pg_class WHERE oid = $1
		UNION SELECT part.oid FROM types JOIN pg_type USING (oid), LATERAL (
			SELECT typbasetype UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND attgenerated = '') part (oid)
	) SELECT EXISTS (SELECT FROM types JOIN pg_type USING (oid) WHERE typcategory = 'A')`

// findArrayProblem is findFailbackProblem for array_nulls. A subscription has the defaults of its owner, and no settings of its own.
func (s *session) findArrayProblem(ctx context.Context, t *table) (problem string, err error) {
	if s.hasArrayNulls == nil {
		connection, err := s.connectWithDefaults(ctx)
		if err != nil {
			return "", err
		}
		defer connection.Close(ctx)
		if s.hasArrayNulls, err = queryValue[*bool](ctx, connection, "SELECT current_setting('array_nulls')::boolean"); err != nil {
			return "", err
		}
	}
	if *s.hasArrayNulls {
		return "", nil
	}
	if hasArray, err := queryValue[bool](ctx, s.source, hasArrayQuery, t.Members[0].OID); !hasArray {
		return "", err
	}
	return "it has an array, whose NULL elements a subscription would store as text while array_nulls is off for the role of --source (ALTER ROLE ... SET array_nulls = on)", nil
}

// findFailbackProblem returns why the source could not apply the changes of t, or "". targetNames has its columns in the target.
func (s *session) findFailbackProblem(ctx context.Context, t *table, targetNames []string) (problem string, err error) {
	for _, name := range targetNames {
		if !slices.ContainsFunc(t.SourceColumns, func(c sourceColumn) bool { return c.Name == name }) {
			return "its column " + name + " is only in Ordex", nil
		}
	}
	if t.needsAllOldValues() && t.hasGeneratedColumn(targetNames) {
		return "it has a generated column, and no primary key as its replica identity", nil
	}
	if problem, err := s.findArrayProblem(ctx, t); problem != "" || err != nil {
		return problem, err
	}
	return queryValue[string](ctx, s.source, ownerProblemQuery, t.listMemberOIDs())
}

// listFailbackFindings returns a note for each table that rules a failback out.
func (s *session) listFailbackFindings(ctx context.Context) (findings []Finding, err error) {
	targetColumns, err := s.listTargetColumns(ctx)
	if err != nil {
		return nil, err
	}
	for _, t := range s.listTables() {
		problem, err := s.findFailbackProblem(ctx, t, targetColumns[t.getTableName()])
		if err != nil {
			return nil, err
		} else if problem != "" {
			findings = append(findings, Finding{SeverityNote, "table " + t.Name, "it cannot fail back, since " + problem,
				"Change that before 'ordex migrate start', if you need 'cutover --failback'."})
		}
	}
	return findings, nil
}

// needsAllOldValues reports whether the source finds a row of t by other columns than those of its primary key.
func (t *table) needsAllOldValues() bool {
	return t.PrimaryKey == "" || t.Key == nil || slices.ContainsFunc(t.Members, member.hasIdentityIndex)
}

func (t *table) isGenerated(columnName string) bool {
	return slices.ContainsFunc(t.SourceColumns, func(c sourceColumn) bool { return c.Name == columnName && c.Generation != "" })
}

func (t *table) hasGeneratedColumn(columnNames []string) bool {
	return slices.ContainsFunc(columnNames, t.isGenerated)
}
