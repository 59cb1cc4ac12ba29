package admin

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"ordex.invalid/ordex.git/internal/api/metapb"
	"ordex.invalid/ordex.git/internal/base/version"
)

// expiryWarningPeriod is how long before its end a certificate is reported.
const expiryWarningPeriod = 30 * 24 * time.Hour

// NodeReport describes the build and the certificate of every node.
type NodeReport struct {
	ClusterVersion uint32                    `json:"cluster_version"`
	Nodes          []*metapb.NodeDescription `json:"nodes"`
}

// GetNodeReport asks every node, and so takes a second if one is silent.
func (c *Client) GetNodeReport(ctx context.Context) (*NodeReport, error) {
	ctx, cancel := context.WithTimeout(ctx, metaTimeout)
	defer cancel()
	reply, err := c.meta.ListNodes(ctx)
	return &NodeReport{ClusterVersion: reply.ClusterVersion, Nodes: reply.Nodes}, err
}

// UpgradeCluster activates the newest cluster version, if every node implements it, and returns that version.
func (c *Client) UpgradeCluster(ctx context.Context) (uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, metaTimeout)
	defer cancel()
	active, err := c.meta.UpgradeCluster(ctx)
	c.node.RaiseClusterVersion(version.Cluster(active))
	return active, err
}

// WriteWarnings names the certificates that are about to expire, and an unfinished upgrade.
func (r *NodeReport) WriteWarnings(output io.Writer) error {
	var text strings.Builder
	upgradedCount := 0
	for _, node := range r.Nodes {
		if expiry := time.Unix(node.CertificateExpiry, 0); node.CertificateExpiry != 0 && time.Until(expiry) < expiryWarningPeriod {
			fmt.Fprintf(&text, "The certificate of %s expires on %s: renew it with 'ordex certs'.\n", node.Name, expiry.UTC().Format(time.DateOnly))
		}
		if node.NewestVersion > r.ClusterVersion {
			upgradedCount++
		}
	}
	if upgradedCount > 0 {
		fmt.Fprintf(&text, "%d of %d nodes are newer than cluster version %d: when all are, run 'ordex admin upgrade'.\n",
			upgradedCount, len(r.Nodes), r.ClusterVersion)
	}
	_, err := io.WriteString(output, text.String())
	return err
}
