package benchmark

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

const (
	// ordexBytesPerOrder is a lower bound of one replica's size, with line items and indexes. PostgreSQL takes 589.
	ordexBytesPerOrder = 55
	dataToMemoryRatio  = 5
	diskStoreCount     = 3
	minStoreLimitBytes = 128 << 20
	// diskGatewayCacheMebibytes is about as small, beside the data, as the default cache is at full size.
	diskGatewayCacheMebibytes = 4
	// backendAllowanceBytes is left on a dedicated machine for PostgreSQL's backends and the driver.
	backendAllowanceBytes = 512 << 20
)

func (s *Suite) getDiskStoreLimitBytes() int64 {
	return max(s.DiskOrderCount*ordexBytesPerOrder/dataToMemoryRatio, minStoreLimitBytes)
}

// getDiskPostgresBytes returns the memory of all stores together, which PostgreSQL gets for its caches alone.
func (s *Suite) getDiskPostgresBytes() int64 { return diskStoreCount * s.getDiskStoreLimitBytes() }

// runOnDiskServers calls run with the query filter, while the shared servers have a shop that is five times the
// memory of a store. Each store holds all of it.
func (s *Suite) runOnDiskServers(ctx context.Context, needsPostgres bool, run func(context.Context, *regexp.Regexp) error) error {
	filter, err := regexp.Compile(s.QueryFilter)
	if err != nil {
		return fmt.Errorf("query filter: %w", err)
	}
	s.stopShopServers()
	directory := filepath.Join(s.DiskDataDirectory, fmt.Sprint("orders-", s.DiskOrderCount))
	if s.DiskDataDirectory == "" {
		directory, err = os.MkdirTemp("", "ordex-bench-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
	}
	// PostgreSQL may run as another user.
	err = errors.Join(os.MkdirAll(directory, 0o711), os.Chmod(directory, 0o711))
	if err != nil {
		return err
	}
	defer s.stopShopServers()
	var group errgroup.Group
	group.Go(func() error { return s.startDiskOrdex(ctx, filepath.Join(directory, "ordex")) })
	if needsPostgres {
		group.Go(func() error { return s.startDiskPostgres(ctx, filepath.Join(directory, "postgres")) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return run(ctx, filter)
}

func (s *Suite) startDiskOrdex(ctx context.Context, directory string) (err error) {
	s.ordex, err = s.startOrdexInDirectory(ctx, directory, diskStoreCount, map[cluster.Role][]string{
		cluster.RoleGateway: {fmt.Sprint("--hot-cache-mib=", diskGatewayCacheMebibytes)},
		cluster.RoleStore:   {fmt.Sprint("--memory-limit=", s.getDiskStoreLimitBytes())},
	})
	if err == nil {
		err = s.loadDiskShopOnce(ctx, s.ordex, directory)
	}
	if err == nil {
		err = s.fillCaches(ctx, s.ordex)
	}
	return err
}

func (s *Suite) startDiskPostgres(ctx context.Context, directory string) (err error) {
	// io_method=io_uring locks memory for every possible connection.
	maxConnections := fmt.Sprint("max_connections=", 4*s.ConnectionCount+32)
	s.postgres, err = s.startPostgresInDirectory(ctx, directory, s.getDiskPostgresBytes()/4, "max_wal_size=2GB", "maintenance_work_mem=1GB", maxConnections)
	if err == nil {
		err = s.loadDiskShopOnce(ctx, s.postgres, directory)
	}
	return err
}

func (s *Suite) loadDiskShopOnce(ctx context.Context, server *Server, directory string) error {
	markerPath := directory + ".loaded"
	if _, err := os.Stat(markerPath); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if _, err := s.loadShop(ctx, server, shop.Parameters{OrderCount: s.DiskOrderCount}); err != nil {
		return err
	}
	return os.WriteFile(markerPath, nil, 0o600)
}
