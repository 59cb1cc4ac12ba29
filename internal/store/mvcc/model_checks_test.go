package mvcc

import (
	"bytes"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/api/readwire"
	"ordex.invalid/ordex.git/internal/api/storepb"
	"ordex.invalid/ordex.git/internal/data/encoding"
	"ordex.invalid/ordex.git/internal/data/segment"
	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/layout"
	"ordex.invalid/ordex.git/internal/store/reads"
)

func (m *model) pickItem() readwire.Item {
	prefix := buildKey(modelIndexID, m.random.IntN(modelPrefixCount))
	item := readwire.Item{Start: prefix, End: encoding.AppendKeyEnd(bytes.Clone(prefix)), RowLimit: m.random.IntN(2) * m.random.IntN(8)}
	switch m.random.IntN(7) {
	case 0, 1:
		return readwire.Item{Start: m.pickKey()}
	case 2:
		item.Start, item.End = m.pickKey(), m.pickKey()
	case 3:
		item.Start, item.End = buildKey(modelIndexID), buildKey(modelIndexID+1)
	case 4:
		item.End = append(bytes.Clone(prefix), buildKey(0, m.random.IntN(modelKeysPerPrefix))[encoding.IndexIDLength:]...)
	}
	return item
}

// checkRead reads some items under random limits, resuming until all are complete.
func (m *model) checkRead() {
	header := readwire.Header{Timestamp: m.timestamp, RouteVersion: m.timestamp, Reverse: m.random.IntN(2) == 0}
	group := readwire.Group{ID: m.owner, RequiredIndex: m.required[m.owner]}
	x := m.pickTransaction()
	if x != nil && x.isRunning() && x.record.Snapshot >= m.watermark && m.random.IntN(2) == 0 {
		header.Timestamp, header.TransactionID, header.Sequence = x.record.Snapshot, x.record.Id, m.random.Uint32N(x.sequence+1)
		group.RequiredIndex = max(group.RequiredIndex, x.lastIndex)
	} else {
		x = nil
		if m.random.IntN(3) == 0 {
			header.Timestamp -= m.random.Uint64N(m.timestamp - m.watermark + 1)
		}
	}
	store := []*testStore{m.leader, m.follower}[m.random.IntN(2)]
	store.getGroup(m.owner)
	for range 1 + m.random.IntN(3) {
		item := m.pickItem()
		var expected []string
		for _, key := range m.listKeys(x) {
			value, exists := m.getValue(key, header.Timestamp, x, header.Sequence)
			if exists && (item.End == nil && key == string(item.Start) || key >= string(item.Start) && key < string(item.End)) {
				expected = append(expected, formatEntry([]byte(key), value))
			}
		}
		if header.Reverse {
			slices.Reverse(expected)
		}
		require.Equal(m.t, expected, m.readToEnd(store, header, group, item), "item %x, header %+v", item, header)
	}
	if m.random.IntN(2) == 0 {
		store.reader.ReleaseViews()
	}
}

// checkNewestVersions compares what a lock table reads, mostly from the cache, with the stored versions.
func (m *model) checkNewestVersions() {
	for _, group := range []*Group{m.leader.getGroup(1), m.follower.getGroup(m.owner)} {
		var delta disk.Cursor
		delta.Open(group.engine.db, disk.CheckView)
		var stored layout.Cursor
		stored.Reset(group.list, &delta, group.getSpace(spaceVersions))
		for text := range m.history {
			key := []byte(text)
			state, err := KeyReader{Group: group, MayBlock: true, ReadsValues: true}.ReadKey(key, false)
			require.NoError(m.t, err)
			// The delta's filter usually hides an outdated record.
			if cached, isFound := group.view.Load().findCachedVersion(key); isFound {
				state.Entry = cached
			}
			if state.Timestamp == 0 {
				require.Nil(m.t, delta.PeekNewest(group.getSpace(spaceVersions), key).Value)
			} else if len(group.intents.AppendHolders(nil, key, intents.LockFilter{})) == 0 {
				expected := stored.Get(key, disk.MaxTimestamp)
				require.Equal(m.t, expected.IsLive, state.IsLive)
				require.True(m.t, bytes.Equal(expected.Value, state.Value))
				require.Equal(m.t, max(expected.Timestamp, m.watermark), max(state.Timestamp, m.watermark))
			}
		}
		delta.Close()
	}
}

func (m *model) listKeys(x *modelTransaction) []string {
	keys := slices.Collect(maps.Keys(m.history))
	if x != nil {
		keys = slices.AppendSeq(keys, maps.Keys(x.writes))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (m *model) readToEnd(store *testStore, header readwire.Header, group readwire.Group, item readwire.Item) (entries []string) {
	limits := reads.Limits{KeyCount: 1 + m.random.IntN(1<<m.random.IntN(9)), DataBytes: 1 + m.random.IntN(2000)}
	header.MaxBytes = m.random.IntN(1 << m.random.IntN(14))
	for {
		result := executeRead(m.t, store.reader, limits, header, group, item)[0]
		require.LessOrEqual(m.t, len(result.Data), header.MaxBytes)
		switch {
		case result.Code == readwire.Unavailable:
			m.answerStatuses(store.reader.Conditions.Undecided)
			continue
		case result.Code == readwire.Absent:
			return nil
		case item.End == nil && result.Code == readwire.Complete:
			return []string{formatEntry(item.Start, result.Data)}
		}
		page := formatEntries(result.Data)
		require.True(m.t, item.RowLimit == 0 || len(page) <= item.RowLimit)
		entries = append(entries, page...)
		if result.Code == readwire.Complete {
			return entries
		}
		require.Equal(m.t, readwire.Resume, result.Code)
		switch {
		case len(result.ResumeKey) == 0:
			require.Greater(m.t, result.NeededBytes, header.MaxBytes, "no progress")
			header.MaxBytes = result.NeededBytes
		case header.Reverse:
			item.End = result.ResumeKey
		default:
			item.Start = result.ResumeKey
		}
	}
}

func (m *model) answerStatuses(undecided []*intents.Transaction) {
	require.NotEmpty(m.t, undecided)
	for _, transaction := range undecided {
		index := slices.IndexFunc(m.transactions, func(x *modelTransaction) bool { return x.record.Id == transaction.Record.Id })
		transaction.SetStatus(intents.Status{CommitTimestamp: m.transactions[index].commitTimestamp, InvisibleThrough: m.timestamp})
	}
}

func (m *model) checkGarbageIsCollected() {
	if m.move != nil {
		m.advanceMove()
	}
	m.resolveAll()
	m.apply(m.owner, CommandCollectGarbage, &storepb.CollectGarbageRequest{GcWatermark: m.timestamp})
	liveCount := 0
	for key := range m.history {
		if _, exists := m.getValue(key, m.timestamp, nil, 0); exists {
			liveCount++
		}
	}
	require.Positive(m.t, liveCount)
	for _, store := range []*testStore{m.leader, m.follower} {
		store.mergeAll(m.owner, 1<<20)
		var settled segment.Estimate
		for _, extent := range store.getGroup(m.owner).list.Extents() {
			settled = settled.Add(extent.EstimateSettled())
		}
		require.EqualValues(m.t, liveCount, settled.EntryCount)
		require.Zero(m.t, store.countVersions(m.owner))
		require.Empty(m.t, store.getGroup(3-m.owner).list.ListSettled(nil, nil))
		require.Zero(m.t, store.countVersions(3-m.owner))
		require.Zero(m.t, store.getGroup(m.owner).intents.GetMemoryBytes())
	}
}
