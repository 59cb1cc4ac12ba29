package mvcc

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"ordex.invalid/ordex.git/internal/replication"
	"ordex.invalid/ordex.git/internal/store/files"
)

// IsHalted implements replication.HaltingStateMachine.
func (g *Group) IsHalted() bool { return g.haltError.Load() != nil }

// checkHalted returns the reason for which the group accepts no change, or nil.
func (g *Group) checkHalted() error {
	if err := g.haltError.Load(); err != nil {
		return *err
	}
	return nil
}

// halt follows a read that met damage while the group was being loaded or changed. The state in memory may be
// incomplete, so it is dropped. The stored state stays until a snapshot replaces it. The caller holds applyMutex.
func (g *Group) halt(cause error) error {
	if err := g.engine.db.Err(); err != nil {
		return err
	}
	slog.Error("a replica is damaged, and stops until it has been copied from another", "group_id", g.id, "error", cause.Error())
	g.haltedView.Store(g.AcquireView())
	g.haltError.Store(new(fmt.Errorf("%w: %w", replication.ErrHalted, cause)))
	g.clear()
	return g.checkHalted()
}

// HasUnloadedGroup reports whether some group may name files in a list that it could not read.
func (e *Engine) HasUnloadedGroup() bool {
	return slices.ContainsFunc(e.ListGroups(), func(g *Group) bool {
		view := g.haltedView.Load()
		return view != nil && view.IsCleared()
	})
}

// ListDeltaDamage returns an error for each group with a damaged file in the delta.
func (e *Engine) ListDeltaDamage() map[uint32]error { return e.db.ListDamage() }

// ListDamage returns the errors of the group's damaged files, and their checksums.
func (g *Group) ListDamage() (checksums [][]byte, damage error) {
	damage = g.checkHalted()
	if !files.HasSeenDamage() {
		return nil, damage
	}
	for _, extent := range g.view.Load().Extents() {
		if file := extent.File; file != nil && file.GetDamage() != nil {
			checksums = append(checksums, file.Checksum[:])
			damage = errors.Join(damage, file.GetDamage())
		}
	}
	return checksums, damage
}

// AdoptRepairedFiles replaces each damaged file of the list by the store's intact copy, if it now has one.
func (g *Group) AdoptRepairedFiles() {
	g.applyMutex.Lock()
	defer g.applyMutex.Unlock()
	for _, extent := range g.list.Extents() {
		if extent.File == nil || extent.File.GetDamage() == nil {
			continue
		}
		extent.File = g.engine.files.Acquire(extent.File.Checksum)
		if extent.File != nil {
			g.replaceView(g.state, g.list.Replace(extent, true).Result)
			extent.File.Release()
			slog.Info("replaced a damaged segment file by a copy", "group_id", g.id, "file", extent.File.Checksum.String())
		}
	}
}
