package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/filesync/filesynctest"
)

func generateDirectory(t *testing.T, hosts ...string) string {
	directory := t.TempDir()
	require.NoError(t, Generate(directory, hosts, time.Hour))
	return directory
}

func readFile(t *testing.T, directory, name string) []byte {
	content, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	return content
}

func copyFile(t *testing.T, sourceDirectory, name, targetDirectory string) {
	require.NoError(t, os.WriteFile(filepath.Join(targetDirectory, name), readFile(t, sourceDirectory, name), 0o600))
}

func verifyNodeCertificate(t *testing.T, authorityDirectory, nodeDirectory, host string) error {
	config, err := loadNodeConfig(authorityDirectory)
	require.NoError(t, err)
	pair, err := loadKeyPair(nodeDirectory, nodeName)
	require.NoError(t, err)
	_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: config.RootCAs, DNSName: host})
	return err
}

func TestRenewalFromTheAuthorityKeyAlone(t *testing.T) {
	original, renewed := generateDirectory(t, "db.example"), t.TempDir()
	copyFile(t, original, "ca.key", renewed)
	require.ErrorContains(t, Generate(renewed, nil, time.Hour), "--hosts")
	require.NoError(t, Generate(renewed, []string{"db.example"}, time.Hour))
	require.Equal(t, readFile(t, original, "ca.key"), readFile(t, renewed, "ca.key"))
	require.NoError(t, verifyNodeCertificate(t, original, renewed, "db.example"))
	require.NoError(t, verifyNodeCertificate(t, renewed, original, "db.example"))
}

func TestRenewalKeepsTheHostsUnlessOthersAreGiven(t *testing.T) {
	directory := generateDirectory(t, "db.example", "192.0.2.7")
	require.NoError(t, Generate(directory, nil, time.Hour))
	require.NoError(t, verifyNodeCertificate(t, directory, directory, "db.example"))
	require.NoError(t, verifyNodeCertificate(t, directory, directory, "192.0.2.7"))
	require.NoError(t, Generate(directory, []string{"other.example"}, time.Hour))
	require.Error(t, verifyNodeCertificate(t, directory, directory, "db.example"))
}

func TestRenewalWithoutTheAuthorityKeyChangesNothing(t *testing.T) {
	original, machine := generateDirectory(t), t.TempDir()
	for _, name := range []string{"node.key", "node.crt", "ca.crt"} {
		copyFile(t, original, name, machine)
		require.ErrorContains(t, Generate(machine, nil, time.Hour), "ca.key")
		require.Equal(t, readFile(t, original, "node.key"), readFile(t, machine, "node.key"))
	}
}

func TestCredentialsFollowTheFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, renewed := generateDirectory(t), t.TempDir()
		credentials, err := Load(directory)
		require.NoError(t, err)
		expiry := credentials.GetExpiry()
		copyFile(t, directory, "ca.key", renewed)
		require.NoError(t, Generate(renewed, []string{"db.example"}, 2*time.Hour))

		copyFile(t, renewed, "node.crt", directory)
		time.Sleep(time.Second)
		require.Equal(t, expiry, credentials.GetExpiry(), "the key does not match the certificate yet")
		copyFile(t, renewed, "node.key", directory)
		time.Sleep(time.Second)
		require.Equal(t, expiry.Add(time.Hour), credentials.GetExpiry())
	})
}

func TestNodesRefuseTheMonitorCertificate(t *testing.T) {
	directory := generateDirectory(t)
	serverConfig, err := loadNodeConfig(directory)
	require.NoError(t, err)
	acceptClient := func(name string) error {
		pair, err := loadKeyPair(directory, name)
		require.NoError(t, err)
		clientConfig := serverConfig.Clone()
		clientConfig.Certificates = []tls.Certificate{pair}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer client.Close()
		go func() { _, _ = io.Copy(io.Discard, tls.Client(client, clientConfig)) }()
		server, err := listener.Accept()
		require.NoError(t, err)
		defer server.Close()
		return tls.Server(server, serverConfig).Handshake()
	}
	require.NoError(t, acceptClient(nodeName))
	require.ErrorContains(t, acceptClient(monitorName), "a node certificate is required")
}

func TestFailedRenewalKeepsTheKeyPair(t *testing.T) {
	directory := generateDirectory(t, "db.example")
	require.Error(t, Generate(directory, []string{"bücher.example"}, time.Hour))
	require.NoError(t, verifyNodeCertificate(t, directory, directory, "db.example"))
}

func TestGenerateSyncsTheDirectories(t *testing.T) {
	parent := t.TempDir()
	directory := filepath.Join(parent, "certs")
	syncedNames := filesynctest.RecordDirectorySyncs(t)
	require.NoError(t, Generate(directory, nil, time.Hour))
	require.Equal(t, []string{"certs"}, syncedNames[parent])
	require.ElementsMatch(t, []string{"ca.key", "ca.crt", "node.key", "node.crt", "monitor.key", "monitor.crt"}, syncedNames[directory])
}

func TestFailedCertificateWriteKeepsTheKeyPair(t *testing.T) {
	// The file size limit applies to a whole process, so a child renews.
	const directoryVariable = "ORDEX_TEST_CERTS_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		const maxFileBytes = 400 // A key fits, and a certificate does not.
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxFileBytes, Max: maxFileBytes}))
		fmt.Println(Generate(directory, nil, time.Hour))
		return
	}
	directory := generateDirectory(t, "db.example")
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), directoryVariable+"="+directory)
	output, err := child.CombinedOutput()
	require.Contains(t, string(output), syscall.EFBIG.Error(), err)
	require.NoError(t, verifyNodeCertificate(t, directory, directory, "db.example"))
}
