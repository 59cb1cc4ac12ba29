package dump

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestDumpNamesExactlyTheIndexesThatPostgresRefuses(t *testing.T) {
	t.Parallel()
	dsn := sqltest.StartCluster(t).DSNs[0]
	client, reference := sqltest.Connect(t, dsn), sqltest.Connect(t, clustertest.StartPostgres(t).DSN)
	const table = "CREATE TABLE items (id int, name text, code char(5), tags text[], numbers int[], duration interval, document jsonb)"
	client.MustRun(table)
	reference.MustRun(table)
	definitions := []string{
		"((tags::text))", "((numbers::varchar(9)))", "(lower(tags::text))", "((name::int[]))", "((name::text[]))", "((name::interval))",
		"((code::interval))", "((tags::interval[]))", "(id) WHERE tags::text <> ''", "(((document->>'delay')::interval))",
		"((id::text))", "((tags::int[]))", "((numbers::text[]))", "((name::int))", "((document::text))",
		"(id) WHERE duration > interval '1' day", "(id) WHERE duration > '1 day'", "(id) WHERE tags <> '{a}'", "(id) WHERE name = ANY ('{a,b}')",
		"(id) WHERE duration > '1 day'::text::interval", "(id) WHERE tags <> '{a}'::text::text[]", "(id) WHERE name <> '{a}'::text[]::text",
		"(id) WHERE duration > ('1' || ' day')::interval", "((duration + '1 day'::varchar::interval))", "(id) WHERE name <> ARRAY['a']::text",
		"(id) WHERE duration > '1 day'::interval", "(id) WHERE tags <> '{a}'::varchar[]::text[]", "(id) WHERE tags <> ARRAY['a']::text[]", "(id) WHERE tags <> NULL::text[]",
	}
	for index, definition := range definitions {
		client.MustRun(fmt.Sprintf("CREATE INDEX index_%02d ON items %s", index, definition))
	}
	var warnings strings.Builder
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "dump", "--dsn", dsn)
	command.Stderr = &warnings
	require.NoError(t, command.Run())
	for index, definition := range definitions {
		name := fmt.Sprintf("index_%02d", index)
		outcome := reference.Run(client.MustRun(fmt.Sprintf("SELECT pg_get_indexdef('%s'::regclass)", name)))
		assert.Equal(t, outcome != "CREATE INDEX", strings.Contains(warnings.String(), name), "%s: %s", definition, outcome)
	}
}
