package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"ordex.invalid/ordex.git/internal/base/reload"
)

// Credentials are the node certificate and the authority in a directory. New connections use the current files.
type Credentials struct {
	nodeConfig *reload.Value[*tls.Config]
}

// Load returns the credentials in directory, or nil if directory is empty.
func Load(directory string) (*Credentials, error) {
	if directory == "" {
		return nil, nil
	}
	nodeConfig, err := reload.New(func() (*tls.Config, error) { return loadNodeConfig(directory) })
	if err != nil {
		return nil, err
	}
	return &Credentials{nodeConfig}, nil
}

// GetNodeConfig returns the settings for either side of one connection between nodes. The caller must not change them.
func (c *Credentials) GetNodeConfig() *tls.Config { return c.nodeConfig.Get() }

// GetExpiry returns the end of the node certificate's validity.
func (c *Credentials) GetExpiry() time.Time { return c.GetNodeConfig().Certificates[0].Leaf.NotAfter }

// NewServerConfig returns the settings of a listener whose clients need not be nodes.
func (c *Credentials) NewServerConfig(clientAuth tls.ClientAuthType) *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		node := c.GetNodeConfig()
		return &tls.Config{Certificates: node.Certificates, ClientCAs: node.ClientCAs, ClientAuth: clientAuth}, nil
	}}
}

// CheckNodePeer returns an error unless the peer of a connection has presented a node certificate.
func CheckNodePeer(state tls.ConnectionState) error {
	if len(state.VerifiedChains) == 0 || state.PeerCertificates[0].VerifyHostname(nodeServerName) != nil {
		return errors.New("a node certificate is required")
	}
	return nil
}

func loadNodeConfig(directory string) (*tls.Config, error) {
	certificate, err := loadKeyPair(directory, nodeName)
	if err != nil {
		return nil, err
	}
	if time.Now().After(certificate.Leaf.NotAfter) {
		return nil, fmt.Errorf("%s.crt in %q expired on %s: renew it with 'ordex certs'",
			nodeName, directory, certificate.Leaf.NotAfter.Format(time.DateOnly))
	}
	path := filepath.Join(directory, authorityName+".crt")
	authority, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("loading the certificate authority: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%q contains no PEM certificate", path)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, RootCAs: pool, ClientCAs: pool,
		ServerName: nodeServerName, ClientAuth: tls.RequireAndVerifyClientCert, VerifyConnection: CheckNodePeer,
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, nil
}

func loadKeyPair(directory, name string) (tls.Certificate, error) {
	base := filepath.Join(directory, name)
	pair, err := tls.LoadX509KeyPair(base+".crt", base+".key")
	if err != nil {
		return pair, fmt.Errorf("loading %s.crt and %s.key from %q: %w", name, name, directory, err)
	}
	return pair, nil
}
