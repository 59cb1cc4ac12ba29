package dump

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// mutableCheck is a valid CHECK constraint that depends on the session or the clock, so that a row which once passed it may
// fail it in the load. The dump adds it after the rows as NOT VALID, and validates it last. All fields are SQL.
type mutableCheck struct {
	TableName string
	// TableDefinition lacks all such constraints. Only the first of a table has it.
	TableDefinition string
	Name, Condition string
}

// runInSavepoint undoes the settings and the failure of run.
func runInSavepoint(ctx context.Context, connection *pgx.Conn, run func() error) error {
	if _, err := connection.Exec(ctx, "SAVEPOINT attempt"); err != nil {
		return err
	}
	runError := run()
	if _, err := connection.Exec(ctx, "ROLLBACK TO attempt; RELEASE attempt"); runError == nil {
		return err
	}
	return runError
}

func listMutableChecks(ctx context.Context, connection *pgx.Conn) (checks []mutableCheck, err error) {
	err = runInSavepoint(ctx, connection, func() (err error) {
		// The gateway holds the whole result, which can be as large as the catalog.
		if _, err := connection.Exec(ctx, "SET LOCAL ordex.query_memory_budget = '256MB'"); err != nil {
			return err
		}
		rows, _ := connection.Query(ctx, "CALL ordex_list_mutable_checks()") // CollectRows returns the error.
		checks, err = pgx.CollectRows(rows, pgx.RowToStructByPos[mutableCheck])
		return err
	})
	if sqlclient.GetSQLState(err) == pgerrcode.UndefinedFunction {
		return nil, errors.New("the gateway is of release 0.2 or earlier: use the binary of the cluster")
	}
	return checks, err
}

func (c mutableCheck) writeAddition(output io.Writer) error {
	return writeStatement(output, fmt.Sprintf("ALTER TABLE %s ADD CONSTRAINT %s CHECK (%s) NOT VALID", c.TableName, c.Name, c.Condition))
}

// writeValidation writes nothing if the constraint already fails after setStatements, which the load runs.
func (c mutableCheck) writeValidation(ctx context.Context, connection *pgx.Conn, output io.Writer, setStatements string) error {
	var isViolated bool
	err := runInSavepoint(ctx, connection, func() error {
		if _, err := connection.Exec(ctx, setStatements); err != nil {
			return err
		}
		return connection.QueryRow(ctx, fmt.Sprintf("SELECT EXISTS (SELECT FROM %s WHERE NOT (%s))", c.TableName, c.Condition)).Scan(&isViolated)
	})
	if isViolated || isCheckFailure(err) {
		slog.Warn("a row does not pass a CHECK at this time and in this session, so it will be restored as NOT VALID", "table", c.TableName, "constraint", c.Name)
		return nil
	} else if err != nil {
		return err
	}
	return writeStatement(output, fmt.Sprintf("ALTER TABLE %s VALIDATE CONSTRAINT %s", c.TableName, c.Name))
}

// isCheckFailure reports whether err comes from the condition of a constraint, as opposed to the state of the server.
func isCheckFailure(err error) bool {
	code := sqlclient.GetSQLState(err)
	// A function can raise almost any code, so the list has the classes of connections, transactions, resources and faults.
	serverPrefixes := []string{"08", "25", "40", "53", "57", "58", "72", "XX", pgerrcode.LockNotAvailable, pgerrcode.ObjectInUse}
	return code != "" && !slices.ContainsFunc(serverPrefixes, func(prefix string) bool { return strings.HasPrefix(code, prefix) })
}

// isUnboundCheck reports whether err, the result of node, comes from a CHECK that casts to an enum of which its table has no
// column. Release 0.2 could drop the last such column, and then refused all writes to the table. A comment on the
// constraint fails with the same code as its addition.
func isUnboundCheck(node *pg.Node, err error) bool {
	commands := node.GetAlterTableStmt().GetCmds()
	isAddition := len(commands) == 1 && commands[0].GetAlterTableCmd().GetDef().GetConstraint().GetContype() == pg.ConstrType_CONSTR_CHECK
	return sqlclient.GetSQLState(err) == pgerrcode.UndefinedObject &&
		(isAddition || node.GetCommentStmt().GetObjtype() == pg.ObjectType_OBJECT_TABCONSTRAINT)
}

func isValidation(node *pg.Node) bool {
	commands := node.GetAlterTableStmt().GetCmds()
	return len(commands) == 1 && commands[0].GetAlterTableCmd().GetSubtype() == pg.AlterTableType_AT_ValidateConstraint
}
