package jobs

import (
	"google.golang.org/protobuf/proto"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/gateway/sql/catalog"
)

// unmarkNewObjects clears IsObject for the objects in edit that need cluster version 5. A standby of release 0.4 stores an
// object without decoding it, and could then not load its catalog. It decodes any other entry first, and so stops following.
func unmarkNewObjects(edit *metapb.CatalogEdit) {
	tables := make([]*metapb.Table, len(edit.Tables))
	for index, entry := range edit.Tables {
		if catalog.HasLatestObjectFormat(entry.Definition) {
			entry = proto.CloneOf(entry)
			entry.IsObject = false
		}
		tables[index] = entry
	}
	edit.Tables = tables
}

// isArchivedObject returns the value of IsObject before unmarkNewObjects.
func isArchivedObject(entry *metapb.Table) bool {
	return entry.IsObject || catalog.HasLatestObjectFormat(entry.Definition)
}
