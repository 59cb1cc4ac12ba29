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
	changeRoundCount = flag.Int("change-rounds", 120, "rounds of TestConcurrentSchemaChangesAreSerial")
)

// In a template, each @ is a random schema or name, each ? a random qualified name, each # a new number, and $ one name for the
// whole template. A round uses at most two groups, so that its transactions meet.
var changeTemplates = [][]string{
	{
		"CREATE SCHEMA @", "CREATE SCHEMA $; CREATE TABLE $.@ (id int)", "DROP SCHEMA @ CASCADE", "DROP SCHEMA @ CASCADE", "ALTER SCHEMA @ RENAME TO @",
		"ALTER TABLE ? SET SCHEMA @",
	},
	{
		"CREATE TABLE $ (id int CONSTRAINT key# PRIMARY KEY); CREATE TABLE ? (id int CONSTRAINT key# REFERENCES $)",
		"CREATE TABLE ? (note text, id int CONSTRAINT key# PRIMARY KEY)", "DROP TABLE ? CASCADE", "DROP TABLE ? CASCADE", "ALTER TABLE ? RENAME TO @",
	},
	{
		"CREATE TABLE ? (id int CONSTRAINT key# PRIMARY KEY)", "INSERT INTO ? (id) VALUES (#)", "INSERT INTO ? (id) VALUES (#)", "TRUNCATE ? CASCADE",
		"ALTER TABLE ? ADD CONSTRAINT key# FOREIGN KEY (id) REFERENCES ?", "DROP TABLE ? CASCADE",
	},
	{"CREATE TABLE ? (id int CONSTRAINT @ PRIMARY KEY)", "CREATE INDEX @ ON ? (id)", "DROP INDEX ? CASCADE", "ALTER INDEX ? RENAME TO @", "DROP TABLE ? CASCADE"},
	{
		"CREATE VIEW ? AS SELECT # AS id", "CREATE OR REPLACE VIEW ? AS SELECT id + # AS id FROM ?", "DROP VIEW ? CASCADE", "ALTER VIEW ? RENAME TO @",
		"CREATE MATERIALIZED VIEW ? AS SELECT id FROM ? WITH NO DATA", "DROP MATERIALIZED VIEW ? CASCADE",
	},
	{
		"CREATE SEQUENCE ?", "ALTER SEQUENCE ? OWNED BY ?.id", "ALTER TABLE ? ALTER id SET DEFAULT nextval('?')", "ALTER SEQUENCE ? RENAME TO @",
		"DROP SEQUENCE ? CASCADE",
	},
	{
		"CREATE TYPE ? AS ENUM ('label#')", "ALTER TYPE ? ADD VALUE 'label#'", "ALTER TABLE ? ADD column# ?", "ALTER TYPE ? RENAME TO @",
		"ALTER TYPE ? SET SCHEMA @", "DROP TYPE ? CASCADE",
	},
	{"CREATE ROLE @", "ALTER ROLE @ RENAME TO @", "DROP ROLE @", "GRANT @ TO @", "GRANT SELECT ON ? TO @", "ALTER TABLE ? OWNER TO @"},
	{"CREATE PUBLICATION @ FOR TABLE ?", "ALTER PUBLICATION @ RENAME TO @", "DROP PUBLICATION @"},
}

const dropEverything = `DROP SCHEMA IF EXISTS public, a, b, c CASCADE; DROP PUBLICATION IF EXISTS a, b, c; DROP ROLE IF EXISTS a, b, c;
	CREATE SCHEMA public`

var (
	placeholderPattern = regexp.MustCompile(`[@?#$]`)
	// The number in a generated name depends on the tables that its transaction sees.
	generatedNamePattern = regexp.MustCompile(`CONSTRAINT \w+_not_null\d* `)
	duplicateNamePattern = regexp.MustCompile(`ERROR (42P06|42P07|42710)$`)
)

// changeGenerator gives random statements over so few names that they often collide.
type changeGenerator struct {
	*rand.Rand
	lastNumber int
}

func (g *changeGenerator) chooseName() string { return []string{"a", "b", "c"}[g.IntN(3)] }

func (g *changeGenerator) generateStatement(templates []string) string {
	sharedName := g.chooseName()
	return placeholderPattern.ReplaceAllStringFunc(templates[g.IntN(len(templates))], func(placeholder string) string {
		name := g.chooseName()
		switch placeholder {
		case "$":
			return sharedName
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
	definitions := client.MustRun("SELECT statement FROM ordex_dump_statements; SELECT replace(definition, E'\\n', ' ') FROM ordex_tables")
	lines := strings.Split(generatedNamePattern.ReplaceAllString(definitions, ""), "\n")
	for name := range strings.FieldsSeq(client.MustRun("SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname IN ('public', 'a', 'b', 'c')")) {
		lines = append(lines, name+": "+client.MustRun("SELECT array_agg(id ORDER BY id) FROM "+name))
	}
	slices.Sort(lines)
	return lines
}

// interleaveTransactions runs one transaction in each of two clients. It returns the successful statements of those that commit, in
// each order that may explain the result: one transaction after the other or, as READ COMMITTED allows, the first inside the second.
func interleaveTransactions(t *testing.T, g *changeGenerator, clients []*sqltest.Client) (orders, history []string) {
	templates := changeTemplates[g.IntN(len(changeTemplates))]
	if g.IntN(2) == 0 {
		templates = slices.Concat(templates, changeTemplates[g.IntN(len(changeTemplates))])
	}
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
	for slices.Contains(isOpen, true) {
		index, statement := g.IntN(len(clients)), g.generateStatement(templates)
		switch {
		case !isOpen[index]:
		case scripts[index] != "" && g.IntN(8) == 0 || g.IntN(30) == 0:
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
	const roundsPerDatabase = 5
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
		// replay that, so such a round only has its dump checked.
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
		if isNameShared || round%roundsPerDatabase == 0 {
			var script strings.Builder
			_, err := dump.Write(t.Context(), dsns[0], &script)
			require.NoError(t, err)
			reference.MustRun(dropEverything)
			_, err = dump.Restore(t.Context(), referenceDSN, strings.NewReader(script.String()), 1)
			require.NoError(t, err, script.String())
			require.Equal(t, actual, describeDatabase(reference))
			// Only a free name can be taken twice.
			observer.MustRun(dropEverything)
			reference.MustRun(dropEverything)
		}
	}
	require.Greater(t, changedRoundCount, *changeRoundCount/4)
}
