package migrate

import (
	"context"
	"slices"
)

// forcedSecurityQuery takes the OIDs of a table's members. From version 16 on, a subscription writes as the table's
// owner. Its option run_as_owner would run the owner's triggers and functions as a superuser.
const forcedSecurityQuery = `SELECT EXISTS (SELECT FROM pg_class c JOIN pg_roles r ON r.oid = relowner WHERE c.oid = ANY ($1)
		AND relrowsecurity AND relforcerowsecurity AND NOT (rolsuper OR rolbypassrls) AND current_setting('server_version_num')::int >= 160000)`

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
	if isForced, err := queryValue[bool](ctx, s.source, forcedSecurityQuery, t.listMemberOIDs()); isForced || err != nil {
		return "it has FORCE ROW LEVEL SECURITY, which stops a subscription", err
	}
	return "", nil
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
