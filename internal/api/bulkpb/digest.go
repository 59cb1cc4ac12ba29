package bulkpb

import (
	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/base/transport"
)

// MethodDigest goes to any replica: DigestRequest; DigestReply.
const MethodDigest transport.Method = 140

// AddEntry adds one entry to the set.
func (d *Digest) AddEntry(key, value []byte) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	d.EntryCount++
	d.HashSum += xxhash.Sum64(key) * (xxhash.Sum64(value)*oddMultiplier | 1)
}

// Add adds a disjoint set.
func (d *Digest) Add(other *Digest) {
	d.EntryCount += other.GetEntryCount()
	d.HashSum += other.GetHashSum()
}
