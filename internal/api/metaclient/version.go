package metaclient

import (
	"context"
	"fmt"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/base/version"
	"ordex.invalid/ordex.git/internal/base/wait"
)

const (
	// versionCheckTimeout leaves time for an election, since the caller may just have stopped meta's leader.
	versionCheckTimeout  = 10 * time.Second
	versionCheckInterval = 100 * time.Millisecond
)

// CheckClusterVersion fails if meta runs at a version that this build no longer supports. A server calls it before it opens
// its directory. If no member can tell, it succeeds, and the handshake refuses old peers later.
func CheckClusterVersion(ctx context.Context, config transport.Config) error {
	config.Versions = version.Range{Oldest: 1, Newest: version.Supported.Newest}
	node, err := transport.NewNode(config)
	if err != nil {
		return err
	}
	var probes sync.WaitGroup
	// A member logs a warning for an interrupted handshake, so the remaining probes finish in the background.
	defer func() {
		go func() {
			probes.Wait()
			node.Close()
		}()
	}()
	for deadline := time.Now().Add(versionCheckTimeout); ; {
		reports := make(chan versionReport, len(config.MetaAddresses))
		for _, address := range config.MetaAddresses {
			probes.Go(func() { reports <- probeMember(ctx, node, address) })
		}
		var refusal error
		needsRetry := false
		for range config.MetaAddresses {
			switch report := <-reports; {
			case report.Oldest >= version.Supported.Oldest:
				return nil
			case report.isLowerBound:
				needsRetry = true
			case report.Oldest != version.Unknown:
				refusal = fmt.Errorf("meta %s: %w", report.address,
					&transport.VersionError{Local: version.Range{Newest: version.Supported.Newest}, Remote: report.Range})
			}
		}
		if refusal != nil || !needsRetry || time.Now().After(deadline) || wait.Sleep(ctx, versionCheckInterval) != nil {
			return refusal
		}
	}
}

// versionReport has the active version as Oldest, which is version.Unknown if the member does not know it or does not answer.
type versionReport struct {
	version.Range
	address string
	// isLowerBound means that the member may have just started, and reports the oldest version of its build.
	isLowerBound bool
}

func probeMember(ctx context.Context, node *transport.Node, address string) versionReport {
	ctx, cancel := context.WithTimeout(ctx, versionCheckTimeout)
	defer cancel()
	versions, _ := node.ProbeVersions(ctx, address)
	report := versionReport{Range: versions, address: address}
	if versions.Oldest == version.Unknown || versions.Oldest >= min(versions.Newest, version.Supported.Oldest) {
		return report
	}
	// Only the leader answers.
	listing := &metapb.NodesReply{}
	reply, err := node.GetPeer(address, transport.ClassControl).Call(ctx, metapb.MethodListNodes, nil)
	report.isLowerBound = err != nil || metapb.DecodeReply(reply, listing) != nil
	report.Oldest = max(report.Oldest, version.Cluster(listing.ClusterVersion))
	return report
}
