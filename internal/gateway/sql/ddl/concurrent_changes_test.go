package ddl_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/dump"
)

var (
	changeSeed       = flag.Uint64("change-seed", 1, "seed of TestConcurrentSchemaChangesAreSerial")
	changeRoundCount = flag.Int("change-rounds", 60, "rounds of TestConcurrentSchemaChangesAreSerial")
)

// In a template, each @ is a random schema or name, each ? a random qualified name, and each # a new number.
var changeTemplates = []string{
	"CREATE SCHEMA @", "CREATE SCHEMA @", "DROP SCHEMA @ CASCADE", "ALTER SCHEMA @ RENAME TO @",
	"CREATE TABLE ? (id int CONSTRAINT key# PRIMARY KEY)", "CREATE TABLE ? (note text, id int CONSTRAINT key# PRIMARY KEY)",
	"CREATE TABLE ? (id int CONSTRAINT @ PRIMARY KEY)", "CREATE TABLE ? (id int CONSTRAINT key# REFERENCES ?)",
	"ALTER TABLE ? ADD CONSTRAINT key# FOREIGN KEY (id) REFERENCES ?", "ALTER TABLE ? ADD column# ?", "ALTER TABLE ? ALTER id SET DEFAULT nextval('?')",
	"DROP TABLE ? CASCADE", "ALTER TABLE ? RENAME TO @", "ALTER TABLE ? SET SCHEMA @", "TRUNCATE ? CASCADE",
	"INSERT INTO ? (id) VALUES (#)", "INSERT INTO ? (id) VALUES (#)", "INSERT INTO ? (id) VALUES (#)",
	"CREATE INDEX @ ON ? (id)", "DROP INDEX ? CASCADE",
	"CREATE VIEW ? AS SELECT id FROM ?", "CREATE OR REPLACE VIEW ? AS SELECT id + # AS id FROM ?", "DROP VIEW ? CASCADE",
	"CREATE MATERIALIZED VIEW ? AS SELECT id FROM ? WITH NO DATA", "DROP MATERIALIZED VIEW ? CASCADE",
	"CREATE SEQUENCE ?", "ALTER SEQUENCE ? OWNED BY ?.id", "DROP SEQUENCE ? CASCADE",
	"CREATE TYPE ? AS ENUM ('label#')", "ALTER TYPE ? ADD VALUE 'label#'", "ALTER TYPE ? RENAME TO @", "ALTER TYPE ? SET SCHEMA @", "DROP TYPE ? CASCADE",
	"CREATE ROLE @", "ALTER ROLE @ RENAME TO @", "DROP ROLE @", "GRANT @ TO @", "GRANT SELECT ON ? TO @", "ALTER TABLE ? OWNER TO @",
	"CREATE PUBLICATION @ FOR TABLE ?", "ALTER PUBLICATION @ RENAME TO @", "DROP PUBLICATION @",
}

const dropEverything = `DROP SCHEMA IF EXISTS public, a, b, c CASCADE; DROP PUBLICATION IF EXISTS a, b, c; DROP ROLE IF EXISTS a, b, c;
	CREATE SCHEMA public`

var (
	placeholderPattern   = regexp.MustCompile(`[@?#]`)
	duplicateNamePattern = regexp.MustCompile(`ERROR (42P06|42P07|42710)$`)
)

// changeGenerator gives random statements over so few names that they often collide.
type changeGenerator struct {
	*rand.Rand
	lastNumber int
}

func (g *changeGenerator) generateStatement() string {
	return placeholderPattern.ReplaceAllStringFunc(changeTemplates[g.IntN(len(changeTemplates))], func(placeholder string) string {
		name := []string{"a", "b", "c"}[g.IntN(3)]
		switch placeholder {
		case "?":
			return []string{"public.", "public.", "public.", "a."}[g.IntN(4)] + name
		case "#":
			g.lastNumber++
			return fmt.Sprint(g.lastNumber)
		}
		return name
	})
}

// describeDatabase returns the definitions and the rows, without the order in which they were created.
func describeDatabase(client *sqltest.Client) []string {
	lines := strings.Split(client.MustRun("SELECT statement FROM ordex_dump_statements; SELECT replace(definition, E'\\n', ' ') FROM ordex_tables"), "\n")
	for name := range strings.FieldsSeq(client.MustRun("SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname IN ('public', 'a', 'b', 'c')")) {
		lines = append(lines, name+": "+client.MustRun("SELECT array_agg(id ORDER BY id) FROM "+name))
	}
	slices.Sort(lines)
	return lines
}

// interleaveTransactions runs one transaction in each of two clients. It returns the successful statements of those that commit, in
// each order that may explain the result: one transaction after the other or, as READ COMMITTED allows, the first inside the second.
func interleaveTransactions(t *testing.T, g *changeGenerator, clients []*sqltest.Client) (orders, history []string) {
	const stepCount = 30
	var scripts [2]string
	// The other script had splitOffset bytes at the first commit.
	var committed []string
	splitOffset := 0
	run := func(index int, text string) (isSuccessful bool) {
		output := clients[index].Run(text)
		history = append(history, fmt.Sprintf("%d: %s: %q", index, text, output))
		require.NotRegexp(t, `ERROR (XX000|[^0-9])`, output, strings.Join(history, "\n"))
		return !strings.Contains(output, "ERROR")
	}
	isOpen := make([]bool, len(clients))
	for index := range clients {
		isOpen[index] = run(index, "BEGIN ISOLATION LEVEL "+[]string{"READ COMMITTED", "READ COMMITTED", "REPEATABLE READ"}[g.IntN(3)])
	}
	for step := 0; slices.Contains(isOpen, true); step++ {
		index, statement := g.IntN(len(clients)), g.generateStatement()
		switch {
		case !isOpen[index]:
		case step > stepCount/2 && g.IntN(stepCount/4) == 0:
			if isOpen[index] = false; !run(index, "COMMIT") {
				continue
			}
			if committed = append(committed, scripts[index]); len(committed) == 1 {
				splitOffset = len(scripts[1-index])
			}
		case run(index, "SAVEPOINT s; "+statement):
			scripts[index] += statement + "; "
		case !run(index, "ROLLBACK TO s"):
			isOpen[index] = !run(index, "ROLLBACK")
		}
	}
	if len(committed) < 2 {
		return []string{strings.Join(committed, "")}, history
	}
	first, second := committed[0], committed[1]
	return []string{second + first, second[:splitOffset] + first + second[splitOffset:], first + second}, history
}

// The test drives both transactions, so a lock wait ends with its timeout. Any statement may fail. The reference cluster runs only
// those that have committed, in one session.
func TestConcurrentSchemaChangesAreSerial(t *testing.T) {
	t.Parallel()
	const roundsPerRestore = 20
	dsns, referenceDSN := sqltest.StartCluster(t).DSNs, sqltest.StartCluster(t).DSNs[0]
	observer, reference := sqltest.Connect(t, dsns[0]), sqltest.Connect(t, referenceDSN)
	clients := []*sqltest.Client{sqltest.Connect(t, dsns[0]+"&lock_timeout=20ms"), sqltest.Connect(t, dsns[1]+"&lock_timeout=20ms")}
	observer.MustRun(dropEverything)
	reference.MustRun(dropEverything)
	g, changedRoundCount := &changeGenerator{Rand: rand.New(rand.NewPCG(*changeSeed, 0))}, 0
	for round := 1; round <= *changeRoundCount; round++ {
		before := describeDatabase(observer)
		orders, history := interleaveTransactions(t, g, clients)
		actual := describeDatabase(observer)
		// Unlike PostgreSQL, Ordex lets two transactions use a name if one gives it up without having seen the other. No order can
		// replay that, so the reference then continues from a dump.
		var expected []string
		isNameShared := len(orders) > 1
		for i := 0; i < len(orders) && !slices.Equal(expected, actual); i++ {
			expected = []string{reference.Run("ROLLBACK; BEGIN; " + orders[i])}
			if !strings.Contains(expected[0], "ERROR") {
				expected, isNameShared = describeDatabase(reference), false
			}
		}
		if isNameShared = isNameShared && duplicateNamePattern.MatchString(expected[0]); !isNameShared {
			require.Equal(t, expected, actual, "round %d began with\n%s\n%s", round, strings.Join(before, "\n"), strings.Join(history, "\n"))
		}
		reference.MustRun("COMMIT")
		if !slices.Equal(before, actual) {
			changedRoundCount++
		}
		if isNameShared || round%roundsPerRestore == 0 {
			var script strings.Builder
			_, err := dump.Write(t.Context(), dsns[0], &script)
			require.NoError(t, err)
			reference.MustRun(dropEverything)
			_, err = dump.Restore(t.Context(), referenceDSN, strings.NewReader(script.String()), 1)
			require.NoError(t, err, script.String())
			require.Equal(t, actual, describeDatabase(reference))
		}
	}
	require.Greater(t, changedRoundCount, *changeRoundCount/4)
}
