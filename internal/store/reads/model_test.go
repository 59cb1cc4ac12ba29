package reads

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/data/pushdown"
	"ordex.invalid/ordex.git/internal/store/layout"
)

const (
	modelRowCount = 6000
	// Versions of the delta have this timestamp.
	changeTimestamp = 10
	// From firstWideSeed on, the delta also has values that are stored in chunks.
	firstWideSeed = 12
)

// readModel has the value of each ID before and after changeTimestamp, or nil.
type readModel struct {
	*fixture
	random        *rand.Rand
	before, after [][]byte
	// changes has the versions of the delta by ID.
	changes    map[int][]byte
	programs   [][]byte
	cacheBytes int64
}

// timeLimits makes one time limit of long requests expire at once, or none.
var timeLimits = map[string]func(*fixture){
	"unlimited":     nil,
	"page run time": func(f *fixture) { f.service.long.page.maxRunTime = 0 },
	"bulk run time": func(f *fixture) { f.service.long.bulk.maxRunTime = 0 },
	"admitted time": func(f *fixture) { f.service.long.maxAdmittedTime = 0 },
}

func newReadModel(t *testing.T, seed uint64, configure func(*fixture)) *readModel {
	m := &readModel{
		random: rand.New(rand.NewPCG(seed, 0)), changes: map[int][]byte{},
		programs: [][]byte{nil, buildProgram(t, "a%", "1%"), buildProjectionProgram(t, 2), buildProjectionProgram(t, 3)},
	}
	options := m.drawFiles()
	options.configure, options.coreCount = configure, 1+m.random.IntN(2)
	options.pageCacheBytes, options.rowCacheBytes = int64(seed%2<<24), int64(seed%3<<17)
	m.fixture, m.cacheBytes = newFixture(t, options), options.pageCacheBytes+options.rowCacheBytes
	m.db.EnableChunks()
	for id := 900; id < len(m.before) && seed >= firstWideSeed; id += 900 {
		m.changes[id] = buildValue(id, strings.Repeat("a", 100*id))
	}
	m.changeRows()
	if seed%4 == 0 {
		m.service.deltaSlowUntil.Store(math.MaxInt64)
	}
	return m
}

// drawFiles sets before, and returns the files that hold it. Half of the rows differ between two calls.
func (m *readModel) drawFiles() fixtureOptions {
	offset := m.random.IntN(1 << 20)
	getText := func(id int) string {
		text := getShortText(id + id/128%2*offset)
		switch {
		case id%3000 == 7:
			return strings.Repeat(text, 12_000)
		case id%384 == 0:
			// A record of these rows has only some fields.
			return strings.Repeat(text, 30+id/10)
		}
		return text
	}
	m.before = make([][]byte, modelRowCount+200)
	for id := range modelRowCount {
		m.before[id] = buildValue(id, getText(id))
	}
	return fixtureOptions{rowCount: modelRowCount, rowsPerFile: 250 << m.random.IntN(6), getText: getText}
}

func (m *readModel) changeRows() {
	for range 1 + m.random.IntN(1000)>>m.random.IntN(8) {
		id := m.random.IntN(len(m.before))
		m.changes[id] = [][]byte{nil, buildValue(id, "a new text")}[m.random.IntN(2)]
	}
	m.after = slices.Clone(m.before)
	for id, value := range m.changes {
		m.after[id] = value
		m.writeDelta(layout.Entry{Key: buildKey(id), Value: value, Timestamp: changeTimestamp, IsLive: value != nil})
	}
}

// changeStorage replaces the files beneath the caches, and resizes those.
func (m *readModel) changeStorage() {
	m.replaceFiles(m.drawFiles(), m.random.IntN(2) == 0)
	m.changeRows()
	m.service.config.SetCapacity(max(m.cacheBytes>>m.random.IntN(3), minPageCacheBytes))
}

// drawItem returns a point or a span, and its expected answer. Items repeat, so that they hit the row cache.
func (m *readModel) drawItem(header *readwire.Header) (item readwire.Item, answer string) {
	values := m.before
	if header.Timestamp >= changeTimestamp {
		values = m.after
	}
	var evaluator pushdown.Evaluator
	require.NoError(m.t, evaluator.Load(header.Program))
	getValue := func(id int) ([]byte, readwire.Code) {
		if values[id] == nil {
			return nil, readwire.Absent
		}
		if value, isMatch, _ := evaluator.Apply(buildKey(id), values[id]); isMatch {
			return value, readwire.Complete
		}
		return nil, readwire.Filtered
	}
	firstID := m.random.IntN(len(values)) &^ []int{0, 127}[m.random.IntN(2)]
	if m.random.IntN(2) == 0 {
		if value, code := getValue(firstID); code == readwire.Complete {
			answer = string(value)
		} else {
			answer = code.String()
		}
		return buildPoint(firstID), answer
	}
	endID := min(firstID+[]int{0, 10, 10, 10, 10, 10, 90, 1200}[m.random.IntN(8)], len(values))
	isWholePrefix := m.random.IntN(4) == 0
	if isWholePrefix {
		firstID -= firstID % rowsPerParent
		endID = firstID + rowsPerParent
	}
	var entries []string
	for id := firstID; id < endID; id++ {
		if value, code := getValue(id); code == readwire.Complete {
			entries = append(entries, string(readwire.AppendEntry(nil, buildKey(id), value)))
		}
	}
	if header.Reverse {
		slices.Reverse(entries)
	}
	item = buildSpan(firstID, endID)
	if isWholePrefix {
		item = buildPrefixSpan(firstID, 0)
	}
	item.RowLimit = m.random.IntN(3) * (endID - firstID) / 3
	return item, strings.Join(entries, "")
}

func TestAnswersDependOnNoCacheLimitOrLayout(t *testing.T) {
	for name, configure := range timeLimits {
		t.Run(name, func(t *testing.T) { checkAnswers(t, configure) })
	}
}

func checkAnswers(t *testing.T, configure func(*fixture)) {
	getRowCacheHits := trackMetric(t, "row_cache_hits_total", "")
	getRequestCounts := map[string]func() int{}
	for _, path := range []string{"memory", "device", "delta", "long", "bulk"} {
		getRequestCounts[path] = trackMetric(t, "read_seconds", path)
	}
	for seed := range uint64(firstWideSeed + 4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			m := newReadModel(t, seed, configure)
			for step := range 50 {
				if step == 30 {
					m.changeStorage()
				}
				header := readwire.Header{
					Timestamp: changeTimestamp - m.random.Uint64N(2), MaxBytes: 600_000, SpanKeyLimit: m.random.IntN(2) * 500,
					Reverse: m.random.IntN(2) == 0, Bulk: m.random.IntN(4) == 0, Program: m.programs[m.random.IntN(len(m.programs))],
				}
				items := make([]readwire.Item, 1+m.random.IntN(60)>>m.random.IntN(5))
				expected := make([]string, len(items))
				for index := range items {
					items[index], expected[index] = m.drawItem(&header)
				}
				for index, answer := range m.readToEnd(header, items...) {
					if answer != expected[index] {
						t.Fatalf("item %x of request %+v has the answer %.80q, expected %.80q", items[index], header, answer, expected[index])
					}
				}
			}
		})
	}
	require.Positive(t, getRowCacheHits())
	for path, getRequestCount := range getRequestCounts {
		require.Positive(t, getRequestCount(), "no request took the path %s", path)
	}
}
