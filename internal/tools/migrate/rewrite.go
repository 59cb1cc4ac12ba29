package migrate

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// rewrittenRowQuery takes the name of a member, and then transaction IDs. ALTER COLUMN TYPE gives every row its own.
const rewrittenRowQuery = "SELECT EXISTS (SELECT FROM (SELECT xmin AS version FROM ONLY %s LIMIT 1000) AS sample WHERE version::text = ANY (%s::text[]))"

// checkRewrite compares a member with its original state. If it has both a new file and a new version of a column, an
// ALTER COLUMN TYPE may have changed its values, which the source does not publish. VACUUM FULL and TRUNCATE can leave the
// same traces, so checkRewrite fails only if the rows have the column's version, and otherwise reports the suspicion.
func (s *session) checkRewrite(ctx context.Context, before, after member) (isSuspect bool, err error) {
	if before.Filenode == after.Filenode || before.ColumnVersions == after.ColumnVersions {
		return false, nil
	}
	earlierVersions := strings.Fields(before.ColumnVersions)
	newVersions := slices.DeleteFunc(strings.Fields(after.ColumnVersions), func(version string) bool { return slices.Contains(earlierVersions, version) })
	var isRewritten bool
	err = pgx.BeginFunc(ctx, s.source, func(pgx.Tx) (err error) {
		if err = executeStatement(ctx, s.source, setLockTimeout); err == nil {
			isRewritten, err = queryTableValue[bool](ctx, s.source, after.Name, "boolean", fmt.Sprintf(rewrittenRowQuery, after.Name, "'{"+strings.Join(newVersions, ",")+"}'"))
		}
		return err
	})
	if isRewritten {
		return true, newSchemaChangeError("a column of table %s was altered, and its rows were rewritten", after.Name)
	}
	return true, err
}

// checkSchemaAndRewrites is checkSchemaUnchanged, and also compares the rows of the tables that compareSchema suspects.
// It compares all tables if history cannot rule out a recovery.
func (s *session) checkSchemaAndRewrites(ctx context.Context, history targetHistory) error {
	suspectTables, err := s.compareSchema(ctx)
	if err != nil {
		return err
	}
	format := "the source has rewritten %s"
	if !s.state.isOfCluster(history) {
		s.reportProgress("Comparing all rows, since the migration began in another cluster, or involves release 0.4")
		suspectTables, format = s.listTables(), "Ordex differs from the source in %s"
	}
	difference, err := s.findDifference(ctx, suspectTables)
	if difference != "" {
		return newLostChangesError(format, difference)
	}
	return err
}
