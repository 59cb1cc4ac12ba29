package sequence

import (
	"time"

	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/gateway/kv"
)

// leaseDuration is how long a gateway of cluster version 3 expects the others to use a sequence without refreshing their catalog.
const leaseDuration = 100 * time.Millisecond

func usesLease(client *kv.Client) bool { return client.Node.GetClusterVersion() < version.Sale }

func isLeaseExpired(client *kv.Client, catalogTime time.Time) bool {
	return usesLease(client) && time.Since(catalogTime) >= leaseDuration
}
