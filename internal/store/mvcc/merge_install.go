package mvcc

import (
	"bytes"
	"errors"

	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/layout"
)

// installLimits bound the work that one part of a merge does under applyMutex.
type installLimits struct {
	// survivorBytes bounds the newer versions that a part writes again.
	survivorBytes int
	// pointDeletionCount is the number of versions up to which a part deletes them one by one. Each range
	// deletion in the memtable slows the reads after the next one.
	pointDeletionCount int
	// The rest of an extent keeps its summary if it has over surveyedCount versions, and otherwise gets an exact one.
	surveyedCount int64
}

var defaultInstallLimits = installLimits{survivorBytes: 64 << 10, pointDeletionCount: 512, surveyedCount: layout.MaxSurveyedVersionCount}

// mergePart describes the delta of the next part of a merge. Its versions at or below the horizon are
// merged, and the others survive.
type mergePart struct {
	end []byte
	// The merged versions have keys in [firstKey, lastKey], or hotKey. merged has the first few, without their values.
	firstKey, lastKey []byte
	// hotKey, unless it is nil, is the last key, and has too many survivors to write them again.
	hotKey      []byte
	merged      []mergedVersion
	mergedCount int
	// survivors is packed, and those of the last key begin at keyOffset.
	survivors []byte
	keyOffset int
	// lastExtent is the one that the part has reached, and scanned counts the part's versions in it.
	lastExtent *layout.Extent
	scanned    layout.Statistics
}

type mergedVersion struct {
	key        []byte
	timestamp  uint64
	valueBytes int
}

// install lists the merge's result and removes the merged versions, atomically for each part of its
// interval (I21). The parts are read without a lock, so that the group keeps applying its log (I17).
func (m *merge) install(result layout.Extent) error {
	for {
		part, err := m.readPart(result)
		if err == nil {
			err = m.installPart(result, part)
		}
		if err != nil || bytes.Equal(part.end, result.End) {
			return err
		}
	}
}

func (m *merge) readPart(result layout.Extent) (*mergePart, error) {
	g, limits := m.group, m.group.engine.installLimits
	var delta disk.Cursor
	defer delta.Close()
	g.applyMutex.Lock()
	m.end = result.End
	m.isCapturing, m.captured = true, nil
	m.hotKey, m.resultDelta = nil, result.Delta
	delta.Open(g.engine.db, disk.CheckView)
	list := g.list
	g.applyMutex.Unlock()

	part := &mergePart{end: result.End, lastExtent: list.Find(m.partStart)}
	var previousKey []byte
	var err error
	delta.ScanVersions(g.getSpace(spaceVersions), m.partStart, m.end, func(stored disk.Version) bool {
		isNewKey := !bytes.Equal(stored.Key, previousKey)
		if isNewKey && (len(part.survivors) >= limits.survivorBytes || part.hotKey != nil) {
			part.end = bytes.Clone(stored.Key)
			return false
		}
		version := layout.DecodeVersion(stored)
		if !layout.IsBelow(stored.Key, part.lastExtent.End) {
			part.lastExtent, part.scanned = list.Find(stored.Key), layout.Statistics{}
		}
		part.scanned.Add(version)
		if isNewKey && part.mergedCount == 0 {
			// No deletion will cover the earlier keys.
			part.survivors = part.survivors[:0]
		}
		if isNewKey {
			part.keyOffset = len(part.survivors)
		}
		previousKey = append(previousKey[:0], stored.Key...)
		if version.Timestamp > m.horizon {
			m.addSurvivor(part, version)
			result.Delta.Add(version)
		} else {
			part.addMerged(stored, limits)
		}
		err = m.pace(version.Size())
		return err == nil
	})
	for index := 0; index < len(part.merged) && delta.HasSkippedChunks(); index++ {
		version := &part.merged[index]
		version.valueBytes = max(version.valueBytes, delta.MeasureChunks(g.getSpace(spaceVersions), version.key, version.timestamp))
	}
	return part, errors.Join(err, delta.Err())
}

// addSurvivor precedes the merged versions of the same key, which are older.
func (m *merge) addSurvivor(part *mergePart, version layout.Entry) {
	switch {
	case part.hotKey != nil:
	case len(part.survivors)-part.keyOffset < m.group.engine.installLimits.survivorBytes:
		part.survivors = appendVersion(part.survivors, version)
	default:
		part.hotKey, part.survivors = bytes.Clone(version.Key), part.survivors[:part.keyOffset]
		m.group.applyMutex.Lock()
		defer m.group.applyMutex.Unlock()
		m.hotKey = part.hotKey
	}
}

func (p *mergePart) addMerged(stored disk.Version, limits installLimits) {
	if p.hotKey == nil {
		if p.mergedCount == 0 {
			p.firstKey = bytes.Clone(stored.Key)
		}
		p.lastKey = append(p.lastKey[:0], stored.Key...)
	}
	p.mergedCount++
	if p.mergedCount <= limits.pointDeletionCount {
		p.merged = append(p.merged, mergedVersion{bytes.Clone(stored.Key), stored.Timestamp, len(stored.Value)})
	}
}

func (m *merge) installPart(result layout.Extent, part *mergePart) error {
	g := m.group
	batch, space := g.command.batch, g.getSpace(spaceVersions)
	survivors, _ := decodeVersions(part.survivors)
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	if m.isCancelled.Load() {
		return ErrMergeCancelled
	}
	m.hotKey = nil
	captured, _ := decodeVersions(m.captured)
	for _, version := range captured {
		if layout.IsBelow(version.Key, part.end) {
			result.Delta.Add(version)
			survivors = append(survivors, version)
		}
	}
	if part.mergedCount == len(part.merged) {
		for _, version := range part.merged {
			batch.DeleteVersion(space, version.key, version.timestamp, version.valueBytes)
		}
	} else {
		if part.firstKey != nil {
			batch.DeleteVersionsThrough(space, part.firstKey, part.lastKey)
		}
		if part.hotKey != nil {
			batch.DeleteVersionsUpTo(space, part.hotKey, m.horizon)
		}
		for _, version := range survivors {
			if bytes.Compare(part.firstKey, version.Key) <= 0 && bytes.Compare(version.Key, part.lastKey) <= 0 {
				batch.PutVersion(space, version.Key, version.Timestamp, version.GetHeader(), version.Value)
			}
		}
	}
	isRestLarge := part.lastExtent.Delta.IsComplete() && part.lastExtent.Delta.Subtract(part.scanned) > g.engine.installLimits.surveyedCount
	keepsSummary := isRestLarge || !bytes.Equal(part.end, result.End)
	m.partStart, result.End = part.end, part.end
	g.settledIndex = max(g.settledIndex, m.appliedIndex)
	return g.commitEdit(g.list.Replace(result, keepsSummary))
}
