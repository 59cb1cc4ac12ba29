package reads

import (
	"errors"

	"ordex.invalid/ordex.git/internal/store/pagecache"
	"ordex.invalid/ordex.git/internal/store/rowcache"
)

// Caches hold the contents of segment files.
type Caches struct {
	PageCache *pagecache.Cache
	// RowCache may be nil, and then so are balancer and recordKinds.
	RowCache    *rowcache.Cache
	balancer    *cacheBalancer
	recordKinds *recordKinds
}

// OpenCaches returns caches that share about minPageBytes + maxRowBytes. There is no row cache if maxRowBytes is 0.
func OpenCaches(minPageBytes, maxRowBytes int64) (caches Caches, err error) {
	caches.PageCache, err = pagecache.New(minPageBytes + maxRowBytes)
	if err != nil || maxRowBytes == 0 {
		return caches, err
	}
	caches.RowCache, err = rowcache.New(maxRowBytes)
	if err != nil {
		return Caches{}, errors.Join(err, caches.Close())
	}
	caches.recordKinds = new(recordKinds)
	caches.balancer = newCacheBalancer(caches, minPageBytes, maxRowBytes)
	return caches, nil
}

// SetCapacity limits both caches together to about sizeBytes, which must not exceed their initial size.
func (c Caches) SetCapacity(sizeBytes int64) {
	if c.RowCache == nil {
		c.PageCache.SetCapacity(sizeBytes)
	} else {
		c.balancer.setCapacity(sizeBytes)
	}
}

// Close releases the memory. The caches must not be in use.
func (c Caches) Close() error {
	if c.RowCache == nil {
		return c.PageCache.Close()
	}
	return errors.Join(c.PageCache.Close(), c.RowCache.Close())
}
