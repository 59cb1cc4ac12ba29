package ddl

import (
	"cmp"
	"context"
	"maps"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Savepoint is the state of a Transaction between two statements.
type Savepoint struct {
	schema              *catalog.Catalog
	changes             map[uint32]*pendingChange
	objectChanges       map[uint32]objectChange
	baseVersion         uint64
	retiredCounters     map[string]uint64
	droppedCounterCount int
	alteredCounterCount int
	settings            *metapb.DatabaseSettings
}

// TakeSavepoint stages the new indexes, so that a rollback never has to unstage one, and returns the state.
func (t *Transaction) TakeSavepoint(ctx context.Context) (*Savepoint, error) {
	if err := t.StageIndexes(ctx); err != nil {
		return nil, err
	}
	return t.captureState(), nil
}

func (t *Transaction) captureState() *Savepoint {
	return &Savepoint{
		schema: t.schema, baseVersion: t.baseVersion, changes: cloneChanges(t.changes), objectChanges: maps.Clone(t.objectChanges),
		droppedCounterCount: len(t.droppedCounters), settings: t.settings,
		retiredCounters: maps.Clone(t.retiredCounters), alteredCounterCount: len(t.alteredCounterIDs),
	}
}

// RollBackTo undoes the changes after savepoint. It is legal after an error. The indexes that were
// staged since then end with their staging tables.
func (t *Transaction) RollBackTo(savepoint *Savepoint) {
	clear(t.unstagedSplitKeys)
	t.restoreState(savepoint)
}

func (t *Transaction) restoreState(savepoint *Savepoint) {
	t.settings, t.baseVersion = savepoint.settings, savepoint.baseVersion
	t.retiredCounters = maps.Clone(savepoint.retiredCounters)
	t.objectChanges = maps.Clone(savepoint.objectChanges)
	t.schema, t.changes = savepoint.schema, cloneChanges(savepoint.changes)
	t.droppedCounters = t.droppedCounters[:savepoint.droppedCounterCount]
	t.alteredCounterIDs = t.alteredCounterIDs[:savepoint.alteredCounterCount]
	t.adoptEarlierAssignments()
}

func cloneChanges(changes map[uint32]*pendingChange) map[uint32]*pendingChange {
	result := make(map[uint32]*pendingChange, len(changes))
	for tableID, change := range changes {
		result[tableID] = new(*change)
	}
	return result
}

// EstimateAddedBytes returns the memory that s keeps beyond previous, which may be nil.
func (s *Savepoint) EstimateAddedBytes(previous *Savepoint) int {
	const changeBytes = 96
	previous = cmp.Or(previous, &Savepoint{})
	sizeBytes := changeBytes * (len(s.changes) + len(s.objectChanges) + len(s.retiredCounters))
	if previous.schema == nil || !s.schema.HasSameContents(previous.schema) {
		sizeBytes += s.schema.EstimateOwnBytes()
	}
	for tableID, change := range s.changes {
		if earlier := previous.changes[tableID]; change.working != nil && (earlier == nil || earlier.working != change.working) {
			sizeBytes += change.working.EstimateOwnBytes()
		}
	}
	for objectID, change := range s.objectChanges {
		if change.working != nil && change.working != previous.objectChanges[objectID].working {
			sizeBytes += change.working.EstimateOwnBytes()
		}
	}
	return sizeBytes
}
