// Package roundtrip builds random schemas through random migrations, and compares them with their restored backups and dumps.
package roundtrip

import (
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

func startCluster(t *testing.T) (dsn string) {
	flags := []string{"--memory-limit=512MiB"}
	return clustertest.Start(t, cluster.Options{
		Binary: getBinary(t), MetaCount: 1, Flags: map[cluster.Role][]string{cluster.RoleGateway: flags, cluster.RoleStore: flags},
	}).DSNs[0]
}

func runCommand(t *testing.T, input, program string, arguments ...string) {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", arguments[0], output[max(0, len(output)-1500):])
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
	nextValues                             []nextValue
	// sharedStatements create a role and a schema with names that the source has.
	sharedStatements []string
}

func TestRandomSchemasAreRestored(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			testSeed(t, seed)
		})
	}
}

func testSeed(t *testing.T, seed uint64) {
	dsn, dumpPath, backupPath := startCluster(t), filepath.Join(t.TempDir(), "dump.sql"), t.TempDir()
	buildSchema(t, dsn, seed, "", 5)
	runCommand(t, "", getBinary(t), "dump", "--dsn", dsn, "--file", dumpPath)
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
	for kind, arguments := range map[string][]string{"dump": {"--file", dumpPath}, "backup": {"--from", backupPath}} {
		restore := func(t *testing.T, dsn string) {
			runCommand(t, "", getBinary(t), append([]string{"restore", "--dsn", dsn}, arguments...)...)
		}
		t.Run(kind+" into empty cluster", func(t *testing.T) { source.testEmptyTarget(t, restore) })
		t.Run(kind+" into non-empty cluster", func(t *testing.T) { source.testNonEmptyTarget(t, restore) })
	}
	t.Run("dump into PostgreSQL", func(t *testing.T) { source.testPostgresTarget(t, dumpPath) })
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
	// A view has the privileges of its owner, which differ if that is, or is a member of, an existing role.
	for _, denied := range slices.Concat(restoredFacts, facts) {
		if denied.isDenied && !slices.ContainsFunc(existingFacts, func(existing fact) bool { return existing.relation == denied.relation }) {
			isResult := func(item fact) bool { return item.relation == denied.relation }
			restoredFacts, facts = slices.DeleteFunc(restoredFacts, isResult), slices.DeleteFunc(facts, isResult)
		}
	}
	assertSameFacts(t, append(restoredFacts, existingFacts...), facts)
	assert.Equal(t, sequenceStates, listSequenceStates(t, client, sequences))
	assertNextValues(t, client, s.nextValues)
}

func (s *snapshot) testPostgresTarget(t *testing.T, dumpPath string) {
	dsn := clustertest.StartPostgres(t, "timezone=UTC").DSN
	binaryDirectory, err := postgres.FindBinaryDirectory()
	require.NoError(t, err)
	dump, err := os.ReadFile(dumpPath)
	require.NoError(t, err)
	runCommand(t, hashBucketsPattern.ReplaceAllString(string(dump), ""), filepath.Join(binaryDirectory, "psql"), "-Xq", "-v", "ON_ERROR_STOP=1", dsn)
	client := sqltest.Connect(t, dsn)
	facts := listFacts(t, client, portableQueries, effectivePrivilegeQueries)
	for i := range facts {
		// The administrator has another name.
		facts[i].text = strings.ReplaceAll(facts[i].text, `postgres"`, `ordex"`)
	}
	assertSameFacts(t, s.portableFacts, facts)
	assertNextValues(t, client, s.nextValues)
}
