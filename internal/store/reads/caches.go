package reads

import (
	"errors"

	"ordex.invalid/ordex.git/internal/store/pagecache"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

// Caches hold the contents of segment files.
type Caches struct {
	PageCache *pagecache.Cache
	// RowCache may be nil.
	RowCache *rowcache.Cache
}

// OpenCaches returns caches of about the given sizes. There is no row cache if rowBytes is 0.
func OpenCaches(pageBytes, rowBytes int64) (caches Caches, err error) {
	caches.PageCache, err = pagecache.New(pageBytes)
	if err != nil || rowBytes == 0 {
		return caches, err
	}
	caches.RowCache, err = rowcache.New(rowBytes)
	if err != nil {
		return Caches{}, errors.Join(err, caches.Close())
	}
	return caches, nil
}

// Close releases the memory. The caches must not be in use.
func (c Caches) Close() error {
	if c.RowCache == nil {
		return c.PageCache.Close()
	}
	return errors.Join(c.PageCache.Close(), c.RowCache.Close())
}
