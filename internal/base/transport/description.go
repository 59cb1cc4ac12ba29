package transport

import (
	"context"
	"encoding/json"
	"fmt"

	"ordex.invalid/ordex.git/internal/base/version"
)

// methodDescribe is answered by every node: the caller's cluster version as one byte; a Description in JSON.
const methodDescribe Method = 205

// Description is what an operator needs to know of a node of any role.
type Description struct {
	Build         string          `json:"build"`
	NewestVersion version.Cluster `json:"newest_version"`
	// CertificateExpiry is a Unix time, or 0 without TLS.
	CertificateExpiry int64 `json:"certificate_expiry"`
}

// Caller is a Peer or a Conn.
type Caller interface {
	Call(ctx context.Context, method Method, request []byte) ([]byte, error)
}

// DescribePeer asks another node for its description, and tells it the active cluster version.
func (n *Node) DescribePeer(ctx context.Context, peer Caller) (description Description, err error) {
	reply, err := peer.Call(ctx, methodDescribe, []byte{byte(n.getVersions().Oldest)})
	if err == nil {
		err = json.Unmarshal(reply, &description)
	}
	return description, err
}

func (n *Node) describeSelf(_ context.Context, request []byte) ([]byte, error) {
	if len(request) != 1 {
		return nil, fmt.Errorf("the request has %d bytes, expected 1", len(request))
	}
	n.RaiseClusterVersion(version.Cluster(request[0]))
	description := Description{Build: version.GetBuild(), NewestVersion: n.config.Versions.Newest}
	if n.credentials != nil {
		description.CertificateExpiry = n.credentials.GetExpiry().Unix()
	}
	return json.Marshal(description)
}

// GetRemoteAddress returns the source of an accepted connection.
func (c *Conn) GetRemoteAddress() string { return c.link.socket.RemoteAddr().String() }
