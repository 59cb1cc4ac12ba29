package ddl

import (
	"cmp"
	"sync"

	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

const maxPastCatalogCount = 4

// pastCatalogCache lets the reads of the past share catalogs, and so plans.
type pastCatalogCache struct {
	mutex      sync.Mutex
	byVersions map[pastCatalogKey]*catalog.Catalog
}

type pastCatalogKey struct{ pastVersion, presentVersion uint64 }

// loadPastCatalog returns the tables of snapshot with the present roles and privileges.
func (m *Manager) loadPastCatalog(snapshot *kv.Snapshot) (*catalog.Catalog, error) {
	key := pastCatalogKey{snapshot.Catalog.Version, snapshot.PresentCatalog.Version}
	present, presentError := m.DecodeCatalog(snapshot.PresentCatalog)
	if key.pastVersion == key.presentVersion {
		return present, presentError
	}
	cache := &m.pastCatalogs
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cached := cache.byVersions[key]; cached != nil {
		return cached, nil
	}
	past, err := DecodeArchivedCatalog(snapshot.Catalog)
	if err := cmp.Or(err, presentError); err != nil {
		return nil, err
	}
	if cache.byVersions == nil || len(cache.byVersions) == maxPastCatalogCount {
		cache.byVersions = map[pastCatalogKey]*catalog.Catalog{}
	}
	cache.byVersions[key] = past.AdoptPrivileges(present, m.newPrivateVersion())
	return cache.byVersions[key], nil
}
