// Package roundtrip builds random schemas through random migrations, and compares them with their restored backups and dumps.
package roundtrip

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/postgres"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "the seed of the first schema")
	seedCount  = flag.Uint64("seeds", 3, "the number of schemas")
	binaryPath = flag.String("binary", "", "an ordex binary to test in place of a fresh build")
)

var hashBucketsPattern = regexp.MustCompile(` WITH \(hash_buckets='\d+'\)`)

func getBinary(t *testing.T) string {
	if *binaryPath != "" {
		return *binaryPath
	}
	return clustertest.BuildBinary(t)
}

func startCluster(t *testing.T) (dsn string) { return startClusterOf(t, getBinary(t)) }

func startClusterOf(t *testing.T, binary string) (dsn string) {
	flags := []string{"--memory-limit=512MiB"}
	return clustertest.Start(t, cluster.Options{
		Binary: binary, MetaCount: 1, Flags: map[cluster.Role][]string{cluster.RoleGateway: flags, cluster.RoleStore: flags},
	}).DSNs[0]
}

func runCommand(t *testing.T, input, program string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", arguments[0], output[max(0, len(output)-1500):])
	return string(output)
}

func loadWithPsql(t *testing.T, dsn, dump string) {
	binaryDirectory, err := postgres.FindBinaryDirectory()
	if errors.Is(err, postgres.ErrNotInstalled) && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	require.NoError(t, err)
	runCommand(t, dump, filepath.Join(binaryDirectory, "psql"), "-Xq", "-v", "ON_ERROR_STOP=1", dsn)
}

// writeDump also reports whether the command has named an object that PostgreSQL refuses.
func writeDump(t *testing.T, dsn, path string) (dump string, isPortable bool) {
	output := runCommand(t, "", getBinary(t), "dump", "--dsn", dsn, "--file", path)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content), !strings.Contains(output, "PostgreSQL will refuse")
}

// portabilityQueries give the statements that change the objects which PostgreSQL refuses.
var portabilityQueries = []string{
	"SELECT 'ALTER TABLE ' || " + relationName + " || ' RENAME xmin TO x_min' FROM" + columnJoins + " WHERE attname = 'xmin' AND relkind = 'r'",
	"SELECT 'ALTER TYPE ' || " + relationName + " || ' RENAME TO enum_' || t.oid::text FROM" + relations +
		" JOIN pg_type t ON typnamespace = n.oid AND typname = relname WHERE typtype = 'e' AND relkind <> 'i'",
	"SELECT 'ALTER SEQUENCE ' || " + relationName + " || ' OWNED BY NONE' FROM" + relations + ` JOIN pg_depend ON objid = c.oid WHERE relkind = 'S'
		AND EXISTS (SELECT FROM pg_class t WHERE t.oid = refobjid AND (t.relowner <> c.relowner OR t.relnamespace <> c.relnamespace))`,
}

// buildSchema runs setupStatements and then random ones. All are logged if the test fails.
func buildSchema(t *testing.T, dsn string, seed uint64, namePrefix string, roundCount int, setupStatements ...string) {
	g := &generator{Client: sqltest.Connect(t, dsn), t: t, random: rand.New(rand.NewPCG(seed, 0)), namePrefix: namePrefix}
	g.runTemplates(setupStatements, 2*len(setupStatements))
	for range roundCount {
		g.runTemplates(creations, 10)
		g.runTemplates(insertions, 15)
		g.runTemplates(migrations, 60)
	}
	require.Greater(t, len(g.history), 10*roundCount, "too few statements have succeeded")
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("statements: %q", g.history)
		}
	})
}

// snapshot describes the source of a backup and a dump.
type snapshot struct {
	seed                                   uint64
	facts, portableFacts, insertPrivileges []fact
	unrestrictedResults, defaultValues     []fact
	nextValues                             []nextValue
	// viewsOfSharedRole may have other privileges in a target with sharedStatements.
	viewsOfSharedRole map[string]bool
	// sharedStatements create a role and a schema with names that the source has.
	sharedStatements []string
}

func TestRandomSchemasAreRestored(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			dsn := startCluster(t)
			buildSchema(t, dsn, seed, "", 5)
			testSource(t, dsn, seed)
		})
	}
}

// The definitions of a release keep their results when they are migrated, and can then be dumped.
func TestRandomSchemasOfReleasesAreMigrated(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			release := clustertest.BuildRelease(t, []string{clustertest.Version2Commit, clustertest.Version3Commit}[seed%2])
			releaseDSN, backupPath := startClusterOf(t, release), t.TempDir()
			buildSchema(t, releaseDSN, seed, "", 5)
			runCommand(t, "", release, "backup", "--dsn", releaseDSN, "--to", backupPath)
			restoreBackup := func() (dsn string) {
				dsn = startCluster(t)
				runCommand(t, "", getBinary(t), "restore", "--dsn", dsn, "--from", backupPath)
				return dsn
			}
			source, target := sqltest.Connect(t, releaseDSN), sqltest.Connect(t, restoreBackup())
			expected, actual := listUnrestrictedResults(t, source), listUnrestrictedResults(t, target)
			for _, result := range slices.Clone(expected) {
				// An internal error of the release is no result to keep.
				if strings.HasSuffix(result.text, `: "XX000"`) {
					require.NotContains(t, actual, result)
					isOfRelation := func(item fact) bool { return item.relation == result.relation }
					expected, actual = slices.DeleteFunc(expected, isOfRelation), slices.DeleteFunc(actual, isOfRelation)
				}
			}
			assertSameFacts(t, expected, actual)
			testSource(t, restoreBackup(), seed)
		})
	}
}

func testSource(t *testing.T, dsn string, seed uint64) {
	dumpPath, backupPath := filepath.Join(t.TempDir(), "dump.sql"), t.TempDir()
	dump, isPortable := writeDump(t, dsn, dumpPath)
	runCommand(t, "", getBinary(t), "backup", "--dsn", dsn, "--to", backupPath)
	client := sqltest.Connect(t, dsn)
	source := &snapshot{
		seed: seed, facts: listFacts(t, client, portableQueries, ordexQueries), portableFacts: listFacts(t, client, portableQueries, effectivePrivilegeQueries),
		insertPrivileges: listInsertPrivileges(t, client), nextValues: takeNextValues(t, client),
	}
	for _, kind := range []string{"role", "schema"} {
		if names := mustQueryRows(t, client, objectQueries[kind]+" ORDER BY 1"); len(names) > 0 {
			source.sharedStatements = append(source.sharedStatements, "CREATE "+kind+" "+names[0][0])
		}
	}
	if roles := mustQueryRows(t, client, "SELECT rolname FROM pg_roles WHERE rolname <> 'ordex' ORDER BY quote_ident(rolname) LIMIT 1"); len(roles) > 0 {
		source.viewsOfSharedRole = listViewsOfRole(t, client, roles[0][0])
	}
	source.unrestrictedResults, source.defaultValues = listUnrestrictedResults(t, client), listDefaultValues(t, client)
	for kind, arguments := range map[string][]string{"dump": {"--file", dumpPath}, "backup": {"--from", backupPath}} {
		restore := func(t *testing.T, dsn string) {
			runCommand(t, "", getBinary(t), append([]string{"restore", "--dsn", dsn}, arguments...)...)
		}
		t.Run(kind+" into empty cluster", func(t *testing.T) { source.testEmptyTarget(t, restore) })
		t.Run(kind+" into non-empty cluster", func(t *testing.T) { source.testNonEmptyTarget(t, restore) })
	}
	t.Run("dump through psql", func(t *testing.T) {
		source.testEmptyTarget(t, func(t *testing.T, dsn string) { loadWithPsql(t, dsn, dump) })
	})
	t.Run("dump into PostgreSQL", func(t *testing.T) {
		if !isPortable {
			source, dump = describePortableCopy(t, backupPath)
		}
		source.testPostgresTarget(t, dump)
	})
}

// describePortableCopy restores a backup, changes the objects that PostgreSQL refuses, and dumps the result.
func describePortableCopy(t *testing.T, backupPath string) (source *snapshot, dump string) {
	dsn := startCluster(t)
	runCommand(t, "", getBinary(t), "restore", "--dsn", dsn, "--from", backupPath)
	client := sqltest.Connect(t, dsn)
	runGeneratedStatements(t, client, portabilityQueries...)
	dump, isPortable := writeDump(t, dsn, filepath.Join(t.TempDir(), "dump.sql"))
	require.True(t, isPortable)
	return &snapshot{
		portableFacts: listFacts(t, client, portableQueries, effectivePrivilegeQueries), nextValues: takeNextValues(t, client), defaultValues: listDefaultValues(t, client),
	}, dump
}

func (s *snapshot) testEmptyTarget(t *testing.T, restore func(*testing.T, string)) {
	dsn := startCluster(t)
	restore(t, dsn)
	client := sqltest.Connect(t, dsn)
	facts := listFacts(t, client, portableQueries, ordexQueries)
	if !hasSubject(s.facts, publicSubject) { // A dump drops nothing.
		facts = removeSubject(facts, publicSubject)
	}
	assertSameFacts(t, s.facts, facts)
	assertSameFacts(t, s.insertPrivileges, listInsertPrivileges(t, client))
	assertNextValues(t, client, s.nextValues)
	assertSameFacts(t, s.unrestrictedResults, listUnrestrictedResults(t, client))
	assertSameFacts(t, s.defaultValues, listDefaultValues(t, client))
}

func (s *snapshot) testNonEmptyTarget(t *testing.T, restore func(*testing.T, string)) {
	dsn := startCluster(t)
	buildSchema(t, dsn, ^s.seed, "_", 2, s.sharedStatements...)
	client := sqltest.Connect(t, dsn)
	existingFacts, sequences := listFacts(t, client, portableQueries, ordexQueries), mustQueryRows(t, client, selectRelations("'S'"))
	sequenceStates := listSequenceStates(t, client, sequences)
	restore(t, dsn)
	facts := listFacts(t, client, portableQueries, ordexQueries)
	restoredFacts := slices.DeleteFunc(slices.Clone(s.facts), func(restored fact) bool {
		return restored.subject != "" && hasSubject(existingFacts, restored.subject)
	})
	if !hasSubject(facts, publicSubject) { // A dump does not show the built-in schema if that is empty and unchanged.
		restoredFacts = removeSubject(restoredFacts, publicSubject)
	}
	// A view has the privileges of its owner, which differ if that is, or is a member of, an existing role. Its rows are compared last.
	for _, denied := range slices.Concat(restoredFacts, facts) {
		if denied.isDenied && s.viewsOfSharedRole[denied.relation] {
			isResult := func(item fact) bool { return item.relation == denied.relation }
			restoredFacts, facts = slices.DeleteFunc(restoredFacts, isResult), slices.DeleteFunc(facts, isResult)
		}
	}
	assertSameFacts(t, append(restoredFacts, existingFacts...), facts)
	assert.Equal(t, sequenceStates, listSequenceStates(t, client, sequences))
	assertNextValues(t, client, s.nextValues)
	assertSameFacts(t, s.unrestrictedResults, slices.DeleteFunc(listUnrestrictedResults(t, client), func(result fact) bool {
		return slices.ContainsFunc(existingFacts, func(existing fact) bool { return existing.relation == result.relation })
	}))
}

func (s *snapshot) testPostgresTarget(t *testing.T, dump string) {
	dsn := clustertest.StartPostgres(t, "timezone=UTC", "statement_timeout=5min", "temp_file_limit=256MB").DSN
	loadWithPsql(t, dsn, hashBucketsPattern.ReplaceAllString(dump, ""))
	client := sqltest.Connect(t, dsn)
	facts := listFacts(t, client, portableQueries, effectivePrivilegeQueries)
	for i := range facts {
		// The administrator has another name.
		facts[i].text = strings.ReplaceAll(facts[i].text, `postgres"`, `ordex"`)
	}
	assertSameFacts(t, s.portableFacts, facts)
	assertNextValues(t, client, s.nextValues)
	assertSameFacts(t, s.defaultValues, listDefaultValues(t, client))
}
