package transport

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
)

const (
	authorityName = "ca"
	nodeName      = "node"
	// nodeServerName is in every node certificate. Nodes verify it instead of each other's
	// addresses, so adding a machine needs no new certificate.
	nodeServerName = "ordex-node"
	// clockSkewAllowance backdates certificates for machines whose clocks are behind.
	clockSkewAllowance = 24 * time.Hour
	authorityValidity  = 20 * 365 * 24 * time.Hour
)

// LoadServerTLSConfig returns the TLS settings for SQL clients, which authenticate by password,
// or nil without CertsDirectory.
func (c *Config) LoadServerTLSConfig() (*tls.Config, error) {
	if c.CertsDirectory == "" {
		return nil, nil
	}
	certificate, err := loadKeyPair(c.CertsDirectory, nodeName)
	if err != nil {
		return nil, err
	}
	if now := time.Now(); now.After(certificate.Leaf.NotAfter) {
		return nil, fmt.Errorf("%s.crt in %q expired on %s: renew it with 'ordex certs'",
			nodeName, c.CertsDirectory, certificate.Leaf.NotAfter.Format(time.DateOnly))
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}

// LoadMutualTLSConfig returns TLS settings, for a server or a client, that require a certificate of
// the cluster's authority from the other side, or nil without CertsDirectory.
func (c *Config) LoadMutualTLSConfig() (*tls.Config, error) {
	config, err := c.LoadServerTLSConfig()
	if config == nil {
		return nil, err
	}
	path := filepath.Join(c.CertsDirectory, authorityName+".crt")
	authority, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("loading the certificate authority: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%q contains no PEM certificate", path)
	}
	config.RootCAs, config.ClientCAs, config.ClientAuth = pool, pool, tls.RequireAndVerifyClientCert
	config.ServerName, config.MinVersion = nodeServerName, tls.VersionTLS13
	config.SessionTicketsDisabled, config.DynamicRecordSizingDisabled = true, true
	return config, nil
}

func loadKeyPair(directory, name string) (tls.Certificate, error) {
	base := filepath.Join(directory, name)
	pair, err := tls.LoadX509KeyPair(base+".crt", base+".key")
	if err != nil {
		return pair, fmt.Errorf("loading %s.crt and %s.key from %q: %w", name, name, directory, err)
	}
	return pair, nil
}

// GenerateCertificates writes node.crt and node.key to directory, valid for validity, for loopback
// and for hosts, the names and addresses that SQL and HTTP clients verify. It signs them with ca.crt
// and ca.key, which it creates unless they exist, so running it again renews the node certificate.
func GenerateCertificates(directory string, hosts []string, validity time.Duration) error {
	if validity <= 0 {
		return fmt.Errorf("the validity must be positive, got %s", validity)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(directory, authorityName+".crt")); errors.Is(err, fs.ErrNotExist) {
		template := newCertificateTemplate("Ordex cluster authority", max(validity, authorityValidity))
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := issueCertificate(directory, authorityName, template, nil); err != nil {
			return err
		}
	}
	authority, err := loadKeyPair(directory, authorityName)
	if err != nil {
		return err
	}
	template := newCertificateTemplate(nodeServerName, validity)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range append([]string{nodeServerName, "localhost", "127.0.0.1", "::1"}, hosts...) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return issueCertificate(directory, nodeName, template, &authority)
}

func newCertificateTemplate(commonName string, validity time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, BasicConstraintsValid: true,
		NotBefore: now.Add(-clockSkewAllowance), NotAfter: now.Add(validity),
	}
}

// issueCertificate writes name.key and name.crt. A nil issuer makes the certificate self-signed.
func issueCertificate(directory, name string, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	base := filepath.Join(directory, name)
	if err := writePEM(base+".key", "PRIVATE KEY", encodedKey, 0o600); err != nil {
		return err
	}
	return writePEM(base+".crt", "CERTIFICATE", certificate, 0o644)
}

func writePEM(path, blockType string, data []byte, mode fs.FileMode) error {
	return renameio.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}), mode)
}
