package storepb

import "ordex.invalid/ordex.git/internal/base/transport"

// Calls and streams that concern segment files.
const (
	MethodAttach     transport.Method = 135 // AttachRequest to a leader; Outcome
	MethodReadFiles  transport.Method = 136 // a stream of ReadFileRequest
	MethodFetchFiles transport.Method = 137 // a stream of one FetchFilesRequest; empty chunks until it is done
	MethodScrub      transport.Method = 138 // ScrubRequest; ScrubReply
	MethodErase      transport.Method = 139 // EraseRequest; EraseReply
	// MethodListCachedKeys has the checksum of a file. Its reply is empty, or has the keys of that file in the row cache.
	MethodListCachedKeys transport.Method = 134
)

// ListChecksums returns the distinct files that extents name.
func ListChecksums(extents []*Extent) (checksums [][]byte) {
	isListed := map[string]bool{"": true}
	for _, extent := range extents {
		if !isListed[string(extent.Checksum)] {
			isListed[string(extent.Checksum)] = true
			checksums = append(checksums, extent.Checksum)
		}
	}
	return checksums
}
