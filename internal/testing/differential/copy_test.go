package differential

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// runCopy checks that both servers write the same bytes for values of every type, and that Ordex
// reads those bytes back.
func runCopy(t *testing.T, both servers) {
	c, s := newComparer(t, both), &schemaSource{source: newSource(*seedFlag, 0)}
	source, definitions := &table{name: "copied", columns: []column{{name: "id"}}}, []string{"id int PRIMARY KEY"}
	for index, dataType := range sqlTypes {
		source.columns = append(source.columns, column{dataType: dataType})
		definitions = append(definitions, fmt.Sprintf("c%d %s", index, dataType.name))
	}
	c.prepareState("SET TIME ZONE 'America/New_York'", c.ordex, c.postgres)
	c.prepareState("CREATE TABLE copied ("+strings.Join(definitions, ", ")+")", c.ordex, c.postgres)
	c.prepareState(s.generateInsert(source, 300), c.ordex, c.postgres)
	c.prepareState(`UPDATE copied SET c7 = E'tab\there\r\nnext; \\. \\N' WHERE id = 1`, c.ordex, c.postgres)

	for _, options := range []string{
		"FORMAT text", "HEADER, DELIMITER ';', NULL 'nothing'", "FORMAT binary", "FORMAT csv, HEADER",
		`FORMAT csv, DELIMITER E'\t', QUOTE '''', ESCAPE '\', NULL 'NULL'`,
	} {
		export := func(connection *pgconn.PgConn) string {
			var data bytes.Buffer
			_, err := connection.CopyTo(t.Context(), &data, "COPY (SELECT * FROM copied ORDER BY id) TO STDOUT ("+options+")")
			require.NoError(t, err, options)
			return data.String()
		}
		expected := export(c.postgres)
		require.Equal(t, expected, export(c.ordex), options)
		c.prepareState("DELETE FROM copied", c.ordex)
		_, err := c.ordex.CopyFrom(t.Context(), strings.NewReader(expected), "COPY copied FROM STDIN ("+options+")")
		require.NoError(t, err, options)
		require.Equal(t, expected, export(c.ordex), options)
	}
}
