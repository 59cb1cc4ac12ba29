package importer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/gateway/sql/copyformat"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// fixture is a table of its own in a shared cluster.
type fixture struct {
	*sqltest.Client
	t       *testing.T
	cluster *cluster.Cluster
	options Options
}

// newFixture replaces @ in definition by the table's name.
func newFixture(t *testing.T, c *cluster.Cluster, definition string) *fixture {
	table := strings.ToLower(filepath.Base(t.Name()))
	f := &fixture{sqltest.Connect(t, c.DSNs[0]), t, c, Options{DSNs: c.DSNs, Table: table, ConnectionCount: 3}}
	f.setCopyOptions("format", "csv")
	f.MustRun(f.expand(definition))
	return f
}

func (f *fixture) expand(text string) string { return strings.ReplaceAll(text, "@", f.options.Table) }

func (f *fixture) expect(text, expected string) {
	f.t.Helper()
	f.Expect(f.expand(text), expected)
}

func (f *fixture) setCopyOptions(namesAndValues ...string) {
	f.options.CopyOptions = nil
	for i := 0; i < len(namesAndValues); i += 2 {
		f.options.CopyOptions = append(f.options.CopyOptions, copyformat.Option{Name: namesAndValues[i], Value: namesAndValues[i+1], HasValue: true})
	}
}

func (f *fixture) writeFile(name, content string) string {
	path := filepath.Join(f.t.TempDir(), name)
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (f *fixture) scanContents(contents ...string) (Input, error) {
	var paths []string
	for i, content := range contents {
		paths = append(paths, f.writeFile(fmt.Sprintf("%c.csv", 'a'+i), content))
	}
	return ScanFiles(f.t.Context(), f.options, paths)
}

func (f *fixture) importContents(contents ...string) error {
	input, err := f.scanContents(contents...)
	if err == nil {
		_, err = Run(f.t.Context(), f.options, input)
	}
	return err
}

// formatRows returns the IDs from first up to end in random order, each with a note of two lines and a category.
func formatRows(first, end int) string {
	var text strings.Builder
	for _, offset := range rand.New(rand.NewPCG(1, 1)).Perm(end - first) {
		fmt.Fprintf(&text, "%d,\"note, \"\"quoted\"\" and long enough to fill several parts\n%[1]d\",%d\n", first+offset, (first+offset)%7)
	}
	return text.String()
}

const notesDefinition = `CREATE TABLE @ (id bigserial PRIMARY KEY, note text UNIQUE, category int NOT NULL CHECK (category >= 0)) WITH (hash_buckets = 4);
	CREATE INDEX ON @ (category DESC, id)`

// expectRows checks every index against formatRows(0, count).
func (f *fixture) expectRows(count int) {
	f.t.Helper()
	expected := fmt.Sprintf("%d|%d", count, count*(count-1)/2)
	f.expect(`SELECT count(*), sum(id) FROM @ WHERE note LIKE E'%parts\n' || id AND category = id % 7`, expected)
	f.expect("SELECT count(*), sum(id) FROM (SELECT id FROM @ ORDER BY note LIMIT 10000000) AS ordered", expected)
	f.expect("SELECT count(*), sum(id) FROM (SELECT id FROM @ ORDER BY category DESC, id LIMIT 10000000) AS ordered", expected)
}

// interceptPart calls action before each attempt at a part.
func interceptPart(input Input, index int, action func() error) {
	open := input.Parts[index].Open
	input.Parts[index].Open = func(ctx context.Context) (io.ReadCloser, error) {
		if err := action(); err != nil {
			return nil, err
		}
		return open(ctx)
	}
}

func listRunFiles(t *testing.T, c *cluster.Cluster) []string {
	paths, err := filepath.Glob(filepath.Join(c.DataDirectory, "*", "runs", "*", "*"))
	require.NoError(t, err)
	return paths
}

func TestImport(t *testing.T) {
	t.Parallel()
	c := sqltest.StartCluster(t)
	for name, test := range map[string]func(*testing.T, *cluster.Cluster){
		"files": testFiles, "formats": testFormats, "defaults": testDefaults, "bad_input": testBadInput,
		"shards": testShards, "resume": testResumeAndCancel, "concurrent_change": testConcurrentChange,
		"foreign_keys": testForeignKeys, "removed_parent": testRemovedParent, "empty_files": testEmptyFiles, "schemas": testSchemas,
		"standalone_sequences": testStandaloneSequences, "concurrent_grant": testConcurrentGrantAndComment, "only_nulls": testOnlyNulls,
		"byte_order_marks": testByteOrderMarks, "current_values": testDefaultWithCurrentValue, "unused_sequence": testDefaultOfUnusedSequence,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
	require.Eventually(t, func() bool { return len(listRunFiles(t, c)) == 0 }, sqltest.Timeout, 50*time.Millisecond)
}

func testByteOrderMarks(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, "CREATE TABLE @ (note text)")
	f.setCopyOptions("format", "text")
	const rowCount = 100
	row := copyformat.ByteOrderMark + strings.Repeat("x", 2*minPartBytes/rowCount) + "\n"
	input, err := f.scanContents(row)
	require.NoError(t, err)
	_, err = Run(t.Context(), f.options, input)
	require.ErrorContains(t, err, `may be a byte order mark or a character of column "note"`)
	input, err = f.scanContents(`\` + strings.Repeat(row, rowCount))
	require.NoError(t, err)
	require.Greater(t, len(input.Parts), 1)
	_, err = Run(t.Context(), f.options, input)
	require.NoError(t, err)
	f.expect("SELECT ascii(note), count(*) FROM @ GROUP BY 1", "65279|100")
}

func testFiles(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, notesDefinition)
	f.setCopyOptions("format", "csv", "header", "true")
	const header = "\ufeffid,note,category\n"
	var gzipped bytes.Buffer
	compressor := gzip.NewWriter(&gzipped)
	_, err := io.WriteString(compressor, header+formatRows(150_000, 155_000))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	input, err := f.scanContents(header+formatRows(0, 150_000)+"\n\n", gzipped.String(), "", header,
		string(zstd.EncodeTo(nil, []byte(header+formatRows(155_000, 160_000)))))
	require.NoError(t, err)
	require.Len(t, input.Parts, 7)
	interceptPart(input, 6, func() error {
		f.expect("SELECT count(*) FROM @", "0")
		return nil
	})
	result, err := Run(t.Context(), f.options, input)
	require.NoError(t, err)
	require.EqualValues(t, 160_000, result.RowCount)
	f.expectRows(160_000)
	f.expect("INSERT INTO @ (category) VALUES (1) RETURNING id", "160000\nINSERT 0 1")
	f.expect("INSERT INTO @ VALUES (77, 'new', 1)", "ERROR 23505")
	require.ErrorContains(t, f.importContents(header+formatRows(0, 1)), "not empty")
}

func testFormats(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, notesDefinition)
	require.NoError(t, f.importContents(formatRows(0, 70_000)))
	for _, format := range []string{"text", "binary"} {
		var content strings.Builder
		_, err := f.CopyTo(t.Context(), &content, f.expand("COPY @ TO STDOUT (FORMAT "+format+")"))
		require.NoError(t, err)
		require.Greater(t, content.Len(), minPartBytes)
		f.MustRun(f.expand("TRUNCATE @"))
		f.setCopyOptions("format", format)
		require.NoError(t, f.importContents(content.String()))
		f.expectRows(70_000)
	}
}

func testDefaults(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, "CREATE TABLE @ (number serial, name text, amount numeric DEFAULT 1.50, day date)")
	f.options.Columns = []string{"day", "name"}
	f.setCopyOptions("format", "csv", "delimiter", ";", "encoding", "win1252", "date_order", "dmy")
	require.NoError(t, f.importContents("01.02.2024;caf\xe9\r\n;\r\n;"))
	f.expect("INSERT INTO @ (name) VALUES ('new'); SELECT name, amount, day FROM @ ORDER BY number",
		"INSERT 0 1\ncafé|1.50|2024-02-01\nNULL|1.50|NULL\nNULL|1.50|NULL\nnew|1.50|NULL")
}

func testSchemas(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, `CREATE SCHEMA audit; CREATE SEQUENCE audit.ids; CREATE TABLE audit.kinds (name text PRIMARY KEY); INSERT INTO audit.kinds VALUES ('a');
		CREATE TABLE @ (kind text); CREATE TABLE audit.@ (id bigint PRIMARY KEY DEFAULT nextval('audit.ids'), kind text REFERENCES audit.kinds)`)
	f.options.Table, f.options.Columns = "audit."+f.options.Table, []string{"kind"}
	require.Equal(t, "23503", sqltest.GetCode(f.importContents("a\nb\n")))
	require.NoError(t, f.importContents("a\na\n"))
	f.expect("SELECT count(DISTINCT id) FROM @; TABLE schemas", "2")
}

func testBadInput(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, notesDefinition)
	f.options.Columns = []string{"id", "id"}
	require.Equal(t, "42701", sqltest.GetCode(f.importContents("1,1\n")))
	f.options.Columns = nil
	for expected, contents := range map[string][]string{
		`a.csv, line 160001, column id: "x": .*22P02`:             {formatRows(0, 80_000) + "x,,1\n"},
		`b.csv, line 2: .*23514`:                                  {"1,,1\n", "2,,1\n3,,-1\n"},
		`a.csv, line 1: .*23502`:                                  {"1,,\n"},
		`a.csv, line 2: .*missing data`:                           {"1,,1\n3\n2,,1\n"},
		`a.csv, line 1: .*DELIMITER`:                              {strings.Repeat("1;;1\n", 500)},
		`a.csv, line 1: .*index row size`:                         {"1," + strings.Repeat("x", 5000) + ",1\n"},
		`a.csv, line 1: .*UTF-16`:                                 {"\xff\xfe1\x00"},
		`a.csv.*unexpected EOF`:                                   {string(zstd.EncodeTo(nil, []byte(formatRows(0, 100)))[:100])},
		`\.csv, line [23]: .*23505.*\(id\)=\(5\).*csv, line [23]`: {"1,,1\n5,,1\n", "2,,1\n3,,1\n5,,2\n"},
		`a.csv, line 3: .*23505.*\(note\)=\(x\).*a.csv, line 1`:   {"1,x,1\n2,y,1\n3,x,1\n"},
	} {
		require.Regexp(t, "(?s)"+expected, f.importContents(contents...))
		f.expect("SELECT count(*) FROM @", "0")
	}
}

func testShards(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, notesDefinition)
	f.options.ShardCount = 3
	var shards errgroup.Group
	for index, content := range []string{formatRows(0, 100), "", formatRows(100, 5000)} {
		input, err := f.scanContents(content)
		require.NoError(t, err)
		options := f.options
		options.ShardIndex = index
		shards.Go(func() error {
			_, err := Run(t.Context(), options, input)
			return err
		})
	}
	require.NoError(t, shards.Wait())
	f.expectRows(5000)
}

func testResumeAndCancel(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, notesDefinition)
	f.options.ConnectionCount = 1
	input, err := f.scanContents(formatRows(0, 100), formatRows(100, 300))
	require.NoError(t, err)
	readErr := io.ErrClosedPipe
	interceptPart(input, 1, func() error { return readErr })
	for _, cancels := range []bool{true, false} {
		_, err = Run(t.Context(), f.options, input)
		require.ErrorIs(t, err, readErr)
		require.NotEmpty(t, listRunFiles(t, c))
		require.ErrorContains(t, f.importContents(formatRows(0, 100), formatRows(100, 301)), "--cancel")
		if cancels {
			jobID, err := Cancel(t.Context(), f.options)
			require.NoError(t, err)
			require.NotZero(t, jobID)
		}
	}
	readErr = nil
	result, err := Run(t.Context(), f.options, input)
	require.NoError(t, err)
	require.EqualValues(t, 200, result.SentRowCount)
	f.expectRows(300)
}

func testConcurrentChange(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, notesDefinition)
	for _, change := range []struct{ statement, expectedError string }{
		{"CREATE INDEX ON @ (category)", "altered"}, {"INSERT INTO @ VALUES (-1, 'kept', 0)", "not empty"},
	} {
		input, err := f.scanContents(formatRows(0, 100))
		require.NoError(t, err)
		interceptPart(input, 0, func() error { return f.Exec(t.Context(), f.expand(change.statement)).Close() })
		_, err = Run(t.Context(), f.options, input)
		require.ErrorContains(t, err, change.expectedError)
	}
	f.expect("SELECT note FROM @", "kept")
}

func TestClientFinishesSharedInputOfLostClient(t *testing.T) {
	t.Parallel()
	f := newFixture(t, sqltest.StartCluster(t), notesDefinition)
	f.options.ShardCount, f.options.ConnectionCount = 2, 1
	isLost := make(chan struct{})
	var clients [2]errgroup.Group
	for index := range clients {
		var shards [2]Input
		for shard := range shards {
			var err error
			shards[shard], err = f.scanContents(formatRows(200*shard, 200*shard+100), formatRows(200*shard+100, 200*shard+200))
			require.NoError(t, err)
			for part := range shards[shard].Parts {
				interceptPart(shards[shard], part, func() error {
					if index == 1 {
						close(isLost)
						return io.ErrClosedPipe
					}
					<-isLost
					return nil
				})
			}
		}
		options, input := f.options, shards[index]
		options.ShardIndex = index
		input.GetShard = func(shard int) Input { return shards[shard] }
		clients[index].Go(func() error {
			_, err := Run(t.Context(), options, input)
			return err
		})
	}
	require.ErrorIs(t, clients[1].Wait(), io.ErrClosedPipe)
	require.NoError(t, clients[0].Wait())
	f.expectRows(400)
}

func testEmptyFiles(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, notesDefinition)
	f.setCopyOptions("format", "csv", "header", "true")
	const header = "id,note,category\n"
	require.ErrorContains(t, f.importContents("", header, header+"\n\n"), "there are no rows in")
	input, err := f.scanContents("", header+formatRows(0, 10))
	require.NoError(t, err)
	require.Equal(t, []string{input.Parts[0].FileName}, input.EmptyFileNames)
	_, err = Run(t.Context(), f.options, input)
	require.NoError(t, err)
	f.expectRows(10)
}

func testDefaultWithCurrentValue(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, "CREATE TABLE @ (id serial PRIMARY KEY, number bigint DEFAULT currval('@_id_seq'), amount int)")
	f.MustRun(f.expand("SELECT nextval('@_id_seq')"))
	_, err := f.CopyFrom(t.Context(), strings.NewReader("1\n2\n"), f.expand("COPY @ (amount) FROM stdin"))
	require.NoError(t, err)
	f.expect("SELECT count(*) FROM @ WHERE number = id", "2")
	f.MustRun(f.expand("TRUNCATE @"))
	f.options.Columns = []string{"amount"}
	require.NoError(t, f.importContents("1\n2\n3\n"))
	f.expect("SELECT count(*) FROM @ WHERE number = id", "3")
}

func testDefaultOfUnusedSequence(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, "CREATE SEQUENCE @_batches; CREATE TABLE @ (id int, batch bigint DEFAULT currval('@_batches'))")
	f.options.Columns = []string{"id"}
	input, err := f.scanContents("1\n")
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = Run(ctx, f.options, input)
	require.ErrorContains(t, err, "currval")
	_, err = Cancel(t.Context(), f.options)
	require.NoError(t, err)
}

func testOnlyNulls(t *testing.T, c *cluster.Cluster) {
	f := newFixture(t, c, "CREATE TABLE @ (amount int)")
	require.NoError(t, CheckTable(t.Context(), &f.options))
	require.NoError(t, f.importContents("\n\n\n", "\r\n"))
	f.expect("SELECT count(*), count(amount) FROM @", "4|0")
}
