package ddl_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
)

func TestEnumsAcrossGateways(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	first, second := sqltest.Connect(t, c.DSNs[0]), sqltest.Connect(t, c.DSNs[1])
	first.MustRun("CREATE TYPE color AS ENUM ('red', 'blue'); CREATE TABLE shirts (id serial PRIMARY KEY, color color)")

	t.Run("prepared statements follow changes of the type", func(t *testing.T) {
		oid, err := strconv.ParseUint(first.MustRun("SELECT 'color'::regtype::oid"), 10, 32)
		require.NoError(t, err)
		statements := map[string][]uint32{"inferred": nil, "declared": {uint32(oid)}}
		for name, oids := range statements {
			_, err := first.Prepare(t.Context(), name, "INSERT INTO shirts (color) VALUES ($1) RETURNING color", oids)
			require.NoError(t, err)
		}
		insertLabel := func(label, expectedCode string) {
			for name := range statements {
				result := first.ExecPrepared(t.Context(), name, [][]byte{[]byte(label)}, nil, nil).Read()
				if expectedCode != "" {
					require.Equal(t, expectedCode, sqltest.GetCode(result.Err))
					continue
				}
				require.NoError(t, result.Err)
				require.Equal(t, label, string(result.Rows[0][0]))
			}
		}
		insertLabel("red", "")
		second.MustRun("ALTER TYPE color ADD VALUE 'green' BEFORE 'blue'")
		insertLabel("green", "")
		second.MustRun("ALTER TYPE color RENAME VALUE 'red' TO 'pink'; ALTER TYPE color RENAME VALUE 'blue' TO 'red'")
		insertLabel("red", "")
		second.MustRun("ALTER TYPE color RENAME VALUE 'green' TO 'olive'")
		insertLabel("green", "22P02")
		second.Expect("SELECT DISTINCT color FROM shirts ORDER BY 1", "pink\nolive\nred")
	})

	t.Run("a new label fails no writer", func(*testing.T) {
		first.MustRun("BEGIN; INSERT INTO shirts (color) VALUES ('red')")
		second.MustRun("ALTER TYPE color ADD VALUE 'black'; INSERT INTO shirts (color) VALUES ('black')")
		first.Expect("SELECT max(color) FROM shirts; COMMIT", "black\nCOMMIT")
	})

	t.Run("a new table and a new label cannot both commit", func(*testing.T) {
		first.MustRun("BEGIN; CREATE TABLE hats (color color)")
		second.MustRun("ALTER TYPE color ADD VALUE 'white'")
		first.Expect("COMMIT", "ERROR 40001")
		first.MustRun("BEGIN; ALTER TYPE color ADD VALUE 'gray'")
		second.MustRun("CREATE TABLE hats (color color)")
		first.Expect("COMMIT", "ERROR 40001")
	})
}

func TestEnumOfNoColumnIsUnsupportedInDefinitions(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	client.MustRun("CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TABLE names (name text)")
	client.Expect("CREATE TABLE moods (name text CHECK (name::mood <> 'a'))", "ERROR 0A000")
	client.Expect("CREATE INDEX ON names (name) WHERE 'a'::mood < 'b'", "ERROR 0A000")
	client.Expect("ALTER TABLE names ADD CHECK (name::absent <> 'a')", "ERROR 42704")
}

func TestCastsKeepTheirEnum(t *testing.T) {
	t.Parallel()
	client := sqltest.Connect(t, sqltest.StartCluster(t).DSNs[0])
	for _, change := range []string{
		"ALTER TYPE billing.status RENAME TO payment_state",
		"ALTER SCHEMA billing RENAME TO archive; CREATE SCHEMA billing",
		"ALTER TYPE billing.phase RENAME TO other; ALTER TYPE billing.status RENAME TO phase; ALTER TYPE billing.other RENAME TO status",
		"ALTER TYPE status RENAME TO text; ALTER TYPE public.text RENAME TO state",
		"ALTER TABLE orders ALTER phase TYPE billing.status USING 'due'",
		"DROP TYPE billing.status CASCADE",
	} {
		client.MustRun(`DROP SCHEMA IF EXISTS public, billing, archive CASCADE; CREATE SCHEMA public; CREATE SCHEMA billing;
			CREATE TYPE status AS ENUM ('open', 'closed'); CREATE TYPE billing.status AS ENUM ('due', 'closed'); CREATE TYPE billing.phase AS ENUM ('due');
			CREATE TABLE orders (phase billing.phase, state status DEFAULT 'open'::status CHECK (state <> 'closed'::status),
				payment billing.status, id int CHECK (id::text <> '0'))`)
		client.MustRun(change)
		client.Expect("INSERT INTO orders (id) VALUES (1)", "INSERT 0 1")
		client.Expect("INSERT INTO orders (state) VALUES ('closed')", "ERROR 23514")
	}
}
