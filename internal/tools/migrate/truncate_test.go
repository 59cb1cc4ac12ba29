package migrate

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTruncationSurvivesLostCommitsAndVerify(t *testing.T) {
	f := newFixture(t, smallSchema+"; CREATE TABLE queue (order_id int REFERENCES orders); INSERT INTO queue VALUES (1), (1)")
	proxy, options := startCommitProxy(t, f.options.TargetDSNs[0]), f.options
	options.TargetDSNs = []string{proxy.dsn}
	require.ErrorIs(t, f.startUntil(options, "The copy is complete").stop(), context.Canceled)
	f.source.MustRun("TRUNCATE queue; INSERT INTO queue VALUES (2), (2); INSERT INTO log VALUES ('once')")
	proxy.faultCount.Store(4)
	f.startUntil(options, "Following")
	f.target.WaitUntil("SELECT sum(order_id) FROM queue", "4")

	// The tables are compared in order, so this TRUNCATE lies between the snapshot and the scan.
	f.options.ConnectionCount = 1
	f.options = withHook(f.options, "Compared public.log", func() {
		assert.NotContains(t, f.source.Run("TRUNCATE queue; INSERT INTO queue VALUES (3)"), "ERROR")
	})
	assert.Empty(t, f.listDifferences())
	f.target.Expect("TABLE queue", "3")
}

func TestPartitionsAreDetachedAndTruncated(t *testing.T) {
	f := newFixture(t, `CREATE TABLE names (name text COLLATE "C" PRIMARY KEY) PARTITION BY RANGE (name);
		CREATE TABLE names_low PARTITION OF names FOR VALUES FROM (MINVALUE) TO ('m'); CREATE TABLE names_other PARTITION OF names DEFAULT;
		CREATE TABLE words (word text) PARTITION BY RANGE (word COLLATE "en-x-icu");
		CREATE TABLE words_low PARTITION OF words FOR VALUES FROM (MINVALUE) TO ('m'); CREATE TABLE words_other PARTITION OF words DEFAULT;
		INSERT INTO names VALUES ('a'), ('Z'), ('z'); INSERT INTO words TABLE names`)
	require.ErrorIs(t, f.startUntil(f.options, "The copy is complete").stop(), context.Canceled)
	f.source.MustRun("ALTER TABLE names DETACH PARTITION names_other")
	f.source.MustRun("DELETE FROM names_other; INSERT INTO names_other VALUES ('y')")
	f.source.MustRun("ALTER TABLE names ATTACH PARTITION names_other DEFAULT; TRUNCATE names_low")
	start := f.startFollowing()
	assert.Empty(t, f.listDifferences())
	f.target.Expect("TABLE names", "y")

	f.source.MustRun("TRUNCATE words_low")
	assert.ErrorContains(t, start.wait(), "public.words_low, whose bounds need a collation")
	f.target.Expect("SELECT count(*) FROM words", "3")
}
