package mvcc

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"ordex.invalid/ordex.git/internal/store/disk"
	"ordex.invalid/ordex.git/internal/store/files"
	"ordex.invalid/ordex.git/internal/store/intents"
	"ordex.invalid/ordex.git/internal/store/rowcache"
	"ordex.invalid/ordex.git/internal/store/widerows"
)

// maxGroupID bounds the table of groups.
const maxGroupID = 1 << 22

// Engine holds the groups of one store. It is safe for concurrent use.
type Engine struct {
	// slowDeltaEndTime is the monotonic.Instant until which a read of the delta is expected to wait for a file.
	slowDeltaEndTime atomic.Int64

	// IntentMemory is shared by all groups.
	IntentMemory intents.Memory
	// WideRows is set before the first command.
	WideRows *widerows.Budget
	// RefreshCache, unless nil, gets each file that a merge has installed. It is set before the first merge.
	RefreshCache func(file *files.File, pace func(byteCount int) error) error
	// NewestVersions, unless nil, holds the records of each group's newestCache. It is set before the first command.
	NewestVersions      *rowcache.Cache
	lastCacheGeneration atomic.Uint64

	db            *disk.DB
	files         *files.Directory
	unlisted      unlistedFiles
	limits        intents.Limits
	installLimits installLimits
	load          loadSampler

	// groups is indexed by ID, and replaced under mutex. A removed replica stays as an empty group.
	groups atomic.Pointer[[]*Group]
	// changeCount counts the publications of new stored data. It dates cursors.
	changeCount atomic.Uint64

	mutex sync.Mutex
}

// OpenEngine loads every group in db, so that their files stay in directory.
func OpenEngine(db *disk.DB, directory *files.Directory) (*Engine, error) {
	engine := &Engine{db: db, files: directory, limits: intents.DefaultLimits, installLimits: defaultInstallLimits}
	engine.groups.Store(new([]*Group))
	for _, groupID := range db.ListGroups() {
		if _, err := engine.OpenGroup(groupID); err != nil {
			return nil, err
		}
	}
	return engine, nil
}

// GetChangeCount dates a cursor that is opened after the call.
func (e *Engine) GetChangeCount() uint64 { return e.changeCount.Load() }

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
	if err := group.load(); err != nil && !group.IsHalted() {
		return nil, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	groups := slices.Clone(*e.groups.Load())
	groups = append(groups, make([]*Group, max(int(id)+1-len(groups), 0))...)
	groups[id] = group
	e.groups.Store(&groups)
	return group, nil
}

// GetGroup returns an open group, or nil. It takes no lock.
func (e *Engine) GetGroup(id uint32) *Group {
	if groups := *e.groups.Load(); int(id) < len(groups) {
		return groups[id]
	}
	return nil
}

// ListGroups returns the open groups.
func (e *Engine) ListGroups() []*Group {
	return slices.DeleteFunc(slices.Clone(*e.groups.Load()), func(group *Group) bool { return group == nil })
}
