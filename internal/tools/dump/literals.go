package dump

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
	"ordex.invalid/ordex.git/internal/gateway/sql/syntaxtree"
	"ordex.invalid/ordex.git/internal/tools/sqlclient"
)

// writeFinalObjects writes the statements that follow the tables, the views among them.
func writeFinalObjects(ctx context.Context, connection *pgx.Conn, output io.Writer) error {
	rows, _ := connection.Query(ctx, "SELECT statement FROM pg_catalog.ordex_dump_statements WHERE is_after_tables") // CollectRows returns the error.
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	laterViews := map[objectName]bool{}
	for i := len(statements) - 1; i >= 0 && err == nil; i-- {
		if strings.HasPrefix(statements[i], "CREATE VIEW ") {
			statements[i], err = deferLookups(ctx, connection, statements[i], laterViews)
		}
	}
	for i := 0; i < len(statements) && err == nil; i++ {
		err = writeStatement(output, statements[i])
	}
	return err
}

// deferLookups casts to text each literal of a CREATE VIEW statement that names an object which will not exist when the
// statement runs. PostgreSQL then looks the name up at each use, as Ordex does. The view is added to laterViews.
func deferLookups(ctx context.Context, connection *pgx.Conn, statement string, laterViews map[objectName]bool) (string, error) {
	tree, err := pg.Parse(statement)
	if err != nil {
		return "", err
	}
	_, view := getCreatedObject(tree.Stmts[0].Stmt)
	laterViews[view] = true
	castsByOffset := map[int32]string{}
	syntaxtree.Walk(tree.Stmts[0].Stmt, func(node *pg.Node) bool {
		literals, typeName := catalog.ListCastLiterals(node)
		elementName := strings.TrimSuffix(typeName, "[]")
		for i := 0; i < len(literals) && err == nil && slices.Contains([]string{"regclass", "regtype", "regnamespace", "regrole"}, elementName); i++ {
			textCast := "::text" + typeName[len(elementName):]
			// PostgreSQL refuses every constant of type regrole in a view.
			isDeferred := typeName == "regrole"
			if !isDeferred {
				isDeferred, err = isUnresolvedLiteral(ctx, connection, literals[i].GetSval().Sval, textCast, typeName, laterViews)
			}
			if isDeferred {
				castsByOffset[literals[i].Location] = textCast
			}
		}
		return err == nil
	})
	if err != nil || len(castsByOffset) == 0 {
		return statement, err
	}
	scanned, err := pg.Scan(statement)
	for _, token := range slices.Backward(scanned.GetTokens()) {
		if cast := castsByOffset[token.Start]; cast != "" {
			statement = statement[:token.End] + cast + statement[token.End:]
		}
	}
	return statement, err
}

func isUnresolvedLiteral(ctx context.Context, connection *pgx.Conn, literal, textCast, typeName string, laterViews map[objectName]bool) (isLater bool, err error) {
	value := "$1::text" + textCast + "::" + typeName
	err = runInSavepoint(ctx, connection, func() error {
		if typeName == "regclass" {
			value = "ARRAY[" + value + "::oid]"
		} else if typeName != "regclass[]" {
			_, err := connection.Exec(ctx, "SELECT "+value, literal)
			return err
		}
		relation := objectName{kind: relationKind}
		rows, _ := connection.Query(ctx, `SELECT nspname::text, relname::text FROM pg_catalog.pg_class c
			JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (`+value+")", literal) // ForEachRow returns the error.
		_, err := pgx.ForEachRow(rows, []any{&relation.schema, &relation.name}, func() error {
			isLater = isLater || laterViews[relation]
			return nil
		})
		return err
	})
	code := sqlclient.GetSQLState(err)
	if code == "" {
		return isLater, err
	}
	// After any other error, such as that of a gateway without the type, the literal stays as it is.
	return code == pgerrcode.UndefinedTable || code == pgerrcode.UndefinedObject || code == pgerrcode.InvalidSchemaName, nil
}
