package ddl

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/feed"
	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/sqlerror"
)

// maxCatalogBytes bounds the descriptors, all of which every gateway and meta member holds in memory.
// Concurrent changes can together pass it.
const maxCatalogBytes = 256 << 20

// checkCatalogSize refuses a change that grows current beyond maxCatalogBytes.
func checkCatalogSize(current *feed.Catalog, change *metapb.CatalogChange) error {
	addedBytes := 0
	for _, table := range change.Tables {
		addedBytes += len(table.Table.GetDefinition()) - len(current.GetTable(table.TableId).GetDefinition())
	}
	totalBytes := addedBytes
	for _, table := range current.Tables {
		totalBytes += len(table.Definition)
	}
	if addedBytes > 0 && totalBytes > maxCatalogBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the catalog would have %d bytes, but can have at most %d", totalBytes, maxCatalogBytes)
	}
	return nil
}

// MaxRestoredBytes is the size limit of a commit, less a margin for the longer IDs that a restore may assign.
const MaxRestoredBytes = 44 << 20
