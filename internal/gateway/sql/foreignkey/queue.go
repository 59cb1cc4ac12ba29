package foreignkey

import (
	"slices"

	"ordex.invalid/ordex.git/internal/data/types"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// Queue holds the deferred checks of a transaction. A copy is a savepoint, since nothing is changed in place.
type Queue struct {
	deferred          []*batch
	sizeBytes         int
	ownParents        []ownParent
	unvalidatedWrites []unvalidatedWrite
	// modes has the effects of SET CONSTRAINTS, oldest first.
	modes []constraintMode
}

// GetSizeBytes returns the memory of the keys that await a check or an action.
func (q *Queue) GetSizeBytes() int { return q.sizeBytes }

func (b *batch) getAction() catalog.Action {
	return [changeCount]catalog.Action{parentDeleted: b.OnDelete, parentUpdated: b.OnUpdate}[b.change]
}

// Enforce follows a statement whose writes are prepared. It runs the actions of its changes, and theirs in turn,
// and then makes or defers the checks.
func (q *Queue) Enforce(host Host, changes *Recorder) error {
	q.sizeBytes += changes.sizeBytes
	q.ownParents = append(q.ownParents, changes.ownParents...)
	q.ownParents = q.ownParents[max(len(q.ownParents)-maxOwnParentCount, 0):]
	q.unvalidatedWrites = append(q.unvalidatedWrites, changes.unvalidatedWrites...)
	run := actionRun{host: host, queue: q, changes: changes}
	if err := run.runActions(); err != nil {
		return err
	}
	return q.checkOrDefer(host, run.checks, len(run.sourceNumbers) > 0)
}

// checkOrDefer makes the checks that are due. mayBeOutdated reports that rows may have changed again since their batch.
func (q *Queue) checkOrDefer(host Host, checks []*batch, mayBeOutdated bool) error {
	for _, b := range checks {
		if q.isDeferred(b) {
			q.deferred = append(q.deferred, b)
			continue
		}
		if !q.hasOwnParents(b) {
			if err := q.checkBatch(host, b, mayBeOutdated); err != nil {
				return err
			}
		}
		q.sizeBytes -= b.sizeBytes
	}
	return nil
}

func (q *Queue) checkBatch(host Host, b *batch, mayBeOutdated bool) error {
	if b.change != childWritten {
		return b.checkNoChild(host)
	}
	orphans, err := b.listOrphans(host)
	if err == nil && len(orphans) > 0 && b.IsNotValid && b.IsDeferrable {
		orphans = q.removeUndoneKeys(b, orphans)
	}
	switch {
	case err != nil || len(orphans) == 0:
		return err
	case !mayBeOutdated:
		return b.newViolation(orphans[0])
	}
	return b.selectKeys(orphans).checkChildrenAreGone(host)
}

// DiscardChecks follows the end of all writes. The effects of SET CONSTRAINTS stay, for a retry.
func (q *Queue) DiscardChecks() { *q = Queue{modes: q.modes} }

// discardDroppedChecks removes the checks of the keys that a statement has dropped. A later key with the same columns could
// otherwise inherit values of their former types.
func (q *Queue) discardDroppedChecks(schema *catalog.Catalog, isNew func(*catalog.Reference) bool) {
	q.deferred = slices.DeleteFunc(slices.Clone(q.deferred), func(b *batch) bool {
		current := schema.FindReference(b.Reference)
		isDropped := current == nil || isNew(current) && !hasSameTypes(b.Reference, current)
		if isDropped {
			q.sizeBytes -= b.sizeBytes
		}
		return isDropped
	})
}

// hasSameTypes compares the key columns of two versions of a foreign key.
func hasSameTypes(left, right *catalog.Reference) bool {
	for i, position := range left.Columns {
		parentPosition := left.ParentColumns[i]
		if !left.Child.Columns[position].Type.IsVersionOf(right.Child.Columns[position].Type) ||
			!left.Parent.Columns[parentPosition].Type.IsVersionOf(right.Parent.Columns[parentPosition].Type) {
			return false
		}
	}
	return true
}

// HasDeferredChecks reports whether a commit must be preceded by SetConstraints.
func (q *Queue) HasDeferredChecks() bool { return len(q.deferred) > 0 }

// SetConstraints runs SET CONSTRAINTS. No names means ALL.
func (q *Queue) SetConstraints(host Host, schema *catalog.Catalog, names []string, isDeferred bool) error {
	if err := q.setModes(schema, names, isDeferred); err != nil {
		return err
	}
	checks := mergeBatches(schema, q.deferred)
	q.deferred = nil
	if len(checks) == 0 {
		return nil
	}
	checks, err := q.lockParents(host.BeginParentLocks(), checks, &q.sizeBytes)
	if err != nil {
		return err
	}
	return q.checkOrDefer(host, checks, true)
}

// mergeBatches combines the small batches of many statements, and omits those of dropped constraints.
func mergeBatches(schema *catalog.Catalog, batches []*batch) (merged []*batch) {
	type batchKind struct {
		key    *catalog.ForeignKey
		change change
	}
	openBatches := map[batchKind]*batch{}
	for _, b := range batches {
		reference := schema.FindReference(b.Reference)
		if reference == nil {
			continue
		}
		kind := batchKind{reference.ForeignKey, b.change}
		target := openBatches[kind]
		if target == nil || len(target.columns[0])+len(b.columns[0]) > maxBatchKeyCount || target.sizeBytes >= maxBatchBytes {
			target = &batch{Reference: reference, change: b.change, columns: make([][]types.Datum, len(b.columns))}
			openBatches[kind] = target
			merged = append(merged, target)
		}
		for i, values := range b.columns {
			if target.columns[i] == nil {
				target.columns[i] = slices.Clip(values)
			} else {
				target.columns[i] = append(target.columns[i], values...)
			}
		}
		target.sizeBytes += b.sizeBytes
	}
	return merged
}
