package bulkpb

import (
	"github.com/cespare/xxhash/v2"

	"ordex.invalid/ordex.git/internal/base/transport"
)

// Calls that go to any replica.
const (
	MethodDigest       transport.Method = 140 // DigestRequest; DigestReply
	MethodDigestLayout transport.Method = 141 // Source; Digest
)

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
