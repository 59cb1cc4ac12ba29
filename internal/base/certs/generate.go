// Package certs issues and loads the TLS certificates of a cluster.
//
// One authority signs two certificates. The node certificate opens every port. The monitor certificate
// lacks the name nodeServerName, so it opens only what accepts any certificate of the authority: /metrics.
package certs

import (
	"cmp"
	"crypto"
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

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"ordex.invalid/ordex.git/internal/base/filesync"
)

const (
	authorityName = "ca"
	nodeName      = "node"
	monitorName   = "monitor"
	// nodeServerName is in every node certificate. Nodes verify it instead of each other's
	// addresses, so adding a machine needs no new certificate.
	nodeServerName = "ordex-node"
	// clockSkewAllowance backdates certificates for machines whose clocks are behind.
	clockSkewAllowance = 24 * time.Hour
	authorityValidity  = 20 * 365 * 24 * time.Hour
)

// Generate writes the node and monitor certificates to directory, and creates the authority if there is
// none. The node certificate is valid for loopback and for hosts, the names and addresses that SQL and HTTP
// clients verify. Without hosts, a renewal keeps those of the previous certificate.
func Generate(directory string, hosts []string, validity time.Duration) error {
	if validity <= 0 {
		return fmt.Errorf("the validity must be positive, got %s", validity)
	}
	node, err := newNodeTemplate(directory, hosts, validity)
	if err != nil {
		return err
	}
	if err := filesync.CreateDirectory(directory); err != nil {
		return err
	}
	authority, err := loadOrCreateAuthority(directory, max(validity, authorityValidity))
	if err != nil {
		return err
	}
	if err := issueKeyPair(filepath.Join(directory, nodeName), node, &authority); err != nil {
		return err
	}
	return issueKeyPair(filepath.Join(directory, monitorName), newTemplate("ordex-monitor", validity, x509.ExtKeyUsageClientAuth), &authority)
}

func newNodeTemplate(directory string, hosts []string, validity time.Duration) (*x509.Certificate, error) {
	template := newTemplate(nodeServerName, validity, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
	if len(hosts) == 0 && hasFile(directory, authorityName+".key") {
		previous, err := readPEM(filepath.Join(directory, nodeName+".crt"), x509.ParseCertificate)
		if err != nil {
			return nil, fmt.Errorf("a renewal needs --hosts, or the previous node.crt to take the hosts from: %w", err)
		}
		template.DNSNames, template.IPAddresses = previous.DNSNames, previous.IPAddresses
		return template, nil
	}
	for _, host := range append([]string{nodeServerName, "localhost", "127.0.0.1", "::1"}, hosts...) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template, nil
}

// loadOrCreateAuthority never replaces ca.key. If ca.crt is absent, it issues one with the same subject and
// key, so the copies that machines and clients hold stay valid.
func loadOrCreateAuthority(directory string, validity time.Duration) (tls.Certificate, error) {
	if hasFile(directory, authorityName+".crt") {
		return loadKeyPair(directory, authorityName)
	}
	base := filepath.Join(directory, authorityName)
	key, err := readPEM(base+".key", x509.ParsePKCS8PrivateKey)
	// A node key without the authority belongs to a cluster that a new authority could not join.
	if errors.Is(err, fs.ErrNotExist) && !hasFile(directory, nodeName+".key") {
		if key, err = generateKey(); err == nil {
			err = writeKey(base+".key", key)
		}
	}
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("loading the authority's key: %w", err)
	}
	signer, canSign := key.(crypto.Signer)
	if !canSign {
		return tls.Certificate{}, fmt.Errorf("%s.key is not a signing key", base)
	}
	template := newTemplate("Ordex cluster authority", validity)
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), key)
	if err == nil {
		err = writePEM(base+".crt", "CERTIFICATE", certificate, 0o644)
	}
	if err != nil {
		return tls.Certificate{}, err
	}
	return loadKeyPair(directory, authorityName)
}

func newTemplate(commonName string, validity time.Duration, usages ...x509.ExtKeyUsage) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, BasicConstraintsValid: true,
		NotBefore: now.Add(-clockSkewAllowance), NotAfter: now.Add(validity),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: usages,
	}
}

// issueKeyPair writes base.key and base.crt. It replaces neither until both are on disk.
func issueKeyPair(base string, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := generateKey()
	if err != nil {
		return err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	pending, err := writePendingPEM(base+".crt", "CERTIFICATE", certificate, 0o644)
	if err != nil {
		return err
	}
	defer func() { _ = pending.Cleanup() }()
	if err := writeKey(base+".key", key); err != nil {
		return err
	}
	return commitFile(pending, base+".crt")
}

func generateKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func writeKey(path string, key crypto.PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writePEM(path, "PRIVATE KEY", encoded, 0o600)
}

func hasFile(directory, name string) bool {
	_, err := os.Lstat(filepath.Join(directory, name))
	return !errors.Is(err, fs.ErrNotExist)
}

func readPEM[Value any](path string, parse func([]byte) (Value, error)) (value Value, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return value, fmt.Errorf("%q is not a PEM file", path)
	}
	return parse(block.Bytes)
}

func writePEM(path, blockType string, data []byte, mode fs.FileMode) error {
	pending, err := writePendingPEM(path, blockType, data, mode)
	if err != nil {
		return err
	}
	defer func() { _ = pending.Cleanup() }()
	return commitFile(pending, path)
}

// writePendingPEM writes and syncs a temporary file, which commitFile renames to path.
func writePendingPEM(path, blockType string, data []byte, mode fs.FileMode) (*renameio.PendingFile, error) {
	pending, err := renameio.NewPendingFile(path, renameio.WithPermissions(mode), renameio.WithExistingPermissions())
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(pem.Encode(pending, &pem.Block{Type: blockType, Bytes: data}), pending.Sync()); err != nil {
		return nil, errors.Join(err, pending.Cleanup())
	}
	return pending, nil
}

func commitFile(pending *renameio.PendingFile, path string) error {
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return filesync.SyncDirectory(vfs.Default, filepath.Dir(path))
}
