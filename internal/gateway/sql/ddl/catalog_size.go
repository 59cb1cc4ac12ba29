package ddl

import (
	"github.com/jackc/pgerrcode"

	"ordex.invalid/ordex.git/internal/api/bulkpb"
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

// maxRestoredBytes is the size limit of a commit, less a margin for the longer IDs that a restore may assign.
const maxRestoredBytes = 44 << 20

// checkRestoredSize refuses a backup whose entries do not fit into the one commit of a restore.
func checkRestoredSize(manifest *bulkpb.Manifest) error {
	const framingBytes = 32
	saved, err := decodeManifest(manifest)
	if err != nil {
		return err
	}
	totalBytes := 0
	for _, entry := range saved.ListEntries() {
		descriptor, err := entry.EncodeDescriptor()
		if err != nil {
			return err
		}
		totalBytes += len(descriptor) + len(entry.GetKey()) + framingBytes
	}
	if totalBytes > maxRestoredBytes {
		return sqlerror.Newf(pgerrcode.ProgramLimitExceeded, "the definitions of the tables and objects have %d bytes, but a backup can have at most %d",
			totalBytes, maxRestoredBytes).WithDetail("A restore creates them in one commit.").WithHint("Use ordex dump.")
	}
	return nil
}
