package cluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"ordex.invalid/ordex.git/internal/base/certs"
)

// Fetch gets a path, such as /metrics or /debug/pprof/heap, from a process's HTTP endpoint.
func (c *Cluster) Fetch(ctx context.Context, process *Process, path string) ([]byte, error) {
	return Fetch(ctx, process.HTTPAddress, path, c.ClientConfig.CertsDirectory)
}

// Fetch gets a path from the HTTP endpoint at address. certsDirectory is empty without TLS.
func Fetch(ctx context.Context, address, path, certsDirectory string) ([]byte, error) {
	credentials, err := certs.Load(certsDirectory)
	if err != nil {
		return nil, err
	}
	scheme, httpTransport := "http", &http.Transport{DisableKeepAlives: true}
	if credentials != nil {
		scheme, httpTransport.TLSClientConfig = "https", credentials.GetNodeConfig().Clone()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := httpTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s on %s: %s: %s", path, address, response.Status, bytes.TrimSpace(body))
	}
	return body, err
}

// FetchMetrics returns a process's metrics by sample name, each summed over its labels.
func (c *Cluster) FetchMetrics(ctx context.Context, process *Process) (map[string]float64, error) {
	body, err := c.Fetch(ctx, process, "/metrics")
	if err != nil {
		return nil, err
	}
	samples, err := ParseSamples(body)
	return samples.SumLabels(), err
}

// Samples maps the name of each sample, with its labels, to its value.
type Samples map[string]float64

// ParseSamples parses the body of /metrics.
func ParseSamples(body []byte) (Samples, error) {
	samples := Samples{}
	for line := range strings.Lines(string(body)) {
		nameEnd := strings.LastIndexByte(line, ' ')
		if nameEnd <= 0 || line[0] == '#' {
			continue
		}
		value, err := strconv.ParseFloat(strings.TrimSpace(line[nameEnd:]), 64)
		if err != nil {
			return nil, fmt.Errorf("parse the metric %s: %w", line[:nameEnd], err)
		}
		samples[line[:nameEnd]] = value
	}
	return samples, nil
}

// SumLabels returns the samples without their labels.
func (s Samples) SumLabels() Samples {
	sums := Samples{}
	for sample, value := range s {
		name, _, _ := strings.Cut(sample, "{")
		sums[name] += value
	}
	return sums
}
