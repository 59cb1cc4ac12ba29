package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

const manifestFileName = "cluster.json"

// Manifest is the content of cluster.json, which exists while a local cluster is ready for queries.
type Manifest struct {
	// Gateways holds one connection URL per gateway, password included.
	Gateways      []string `json:"gateways"`
	MetaAddresses []string `json:"meta_addresses"`
	// CertificateDirectory is empty unless the cluster uses TLS.
	CertificateDirectory string        `json:"certs_dir,omitempty"`
	Processes            []ProcessInfo `json:"processes"`
}

// ReadManifest reads the manifest of the local cluster that runs in dataDirectory.
func ReadManifest(dataDirectory string) (Manifest, error) {
	var manifest Manifest
	path := filepath.Join(dataDirectory, manifestFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return manifest, fmt.Errorf("no local cluster is running in %s: %w", dataDirectory, err)
	}
	if err := json.Unmarshal(content, &manifest); err != nil {
		return manifest, fmt.Errorf("parse %s: %w", path, err)
	}
	return manifest, nil
}

func writeJSONFile[T Manifest | layout](path string, value T) error {
	var content bytes.Buffer
	encoder := json.NewEncoder(&content)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false) // URLs stay usable without a JSON parser
	if err := encoder.Encode(value); err != nil {
		return err
	}
	return renameio.WriteFile(path, content.Bytes(), 0o600)
}

func (c *Cluster) writeManifest() error {
	manifest := Manifest{Gateways: c.DSNs, MetaAddresses: c.ClientConfig.MetaAddresses, CertificateDirectory: c.ClientConfig.CertsDirectory}
	for _, process := range c.GetProcesses() {
		info := process.ProcessInfo
		info.PID = process.GetPID()
		manifest.Processes = append(manifest.Processes, info)
	}
	return writeJSONFile(filepath.Join(c.DataDirectory, manifestFileName), manifest)
}

func (c *Cluster) removeManifest() {
	if c.lockFile != nil {
		_ = os.Remove(filepath.Join(c.DataDirectory, manifestFileName))
	}
}
