package mvcc

import (
	"fmt"
	"slices"
	"sync"

	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

// maxGroupID bounds the table of groups.
const maxGroupID = 1 << 22

// Engine holds the groups of one store. It is safe for concurrent use.
type Engine struct {
	db     *disk.DB
	limits intents.Limits
	load   loadSampler
	warmer *warmer

	mutex sync.RWMutex
	// groups is indexed by ID. A removed replica stays as an empty group.
	groups []*Group
	// changeCount counts the publications of new stored data. It dates cursors.
	changeCount uint64
	// cache is nil if it is disabled. Each record equals the newest versions that are published.
	cache              *rowcache.Cache
	cacheEditor        cacheEditor
	lastCacheNamespace uint32
	// staleNamespaces and droppedIndexIDs name the records that only take room, until the warmer purges them.
	staleNamespaces, droppedIndexIDs []uint32
}

// NewEngine returns an engine without groups. cache may be nil. Close the engine before db and cache.
func NewEngine(db *disk.DB, cache *rowcache.Cache) *Engine {
	engine := &Engine{db: db, cache: cache, limits: intents.DefaultLimits}
	engine.warmer = newWarmer(engine)
	return engine
}

// GetCachedBytes returns the total size of the records in the row cache.
func (e *Engine) GetCachedBytes() int {
	if e.cache == nil {
		return 0
	}
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.cache.GetLiveBytes()
}

// OpenGroup loads a group from disk, or returns the group that is already open.
// Calls for one group must not run concurrently.
func (e *Engine) OpenGroup(id uint32) (*Group, error) {
	if id > maxGroupID {
		return nil, fmt.Errorf("group ID %d is above the limit of %d", id, maxGroupID)
	}
	if group := e.GetGroup(id); group != nil {
		return group, nil
	}
	group := newGroup(e, id)
	if err := group.load(); err != nil {
		return nil, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if missing := int(id) + 1 - len(e.groups); missing > 0 {
		e.groups = append(e.groups, make([]*Group, missing)...)
	}
	e.groups[id] = group
	return group, nil
}

// GetGroup returns an open group, or nil.
func (e *Engine) GetGroup(id uint32) *Group {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.getGroupLocked(id)
}

func (e *Engine) getGroupLocked(id uint32) *Group {
	if int(id) >= len(e.groups) {
		return nil
	}
	return e.groups[id]
}

func (e *Engine) listGroups() []*Group {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(e.groups), func(group *Group) bool { return group == nil })
}
