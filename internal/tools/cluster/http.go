package cluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// Fetch gets a path, such as /metrics or /debug/pprof/heap, from a process's HTTP endpoint.
func (c *Cluster) Fetch(ctx context.Context, process *Process, path string) ([]byte, error) {
	scheme := "http"
	if c.ClientConfig.CertsDirectory != "" {
		scheme = "https"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+process.HTTPAddress+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s on %s: %s: %s", path, process.Name, response.Status, bytes.TrimSpace(body))
	}
	return body, err
}

// FetchMetrics returns a process's metrics by sample name, each summed over its labels.
func (c *Cluster) FetchMetrics(ctx context.Context, process *Process) (map[string]float64, error) {
	body, err := c.Fetch(ctx, process, "/metrics")
	if err != nil {
		return nil, err
	}
	metrics := map[string]float64{}
	for line := range strings.Lines(string(body)) {
		nameEnd, valueStart := strings.IndexAny(line, "{ "), strings.LastIndexByte(line, ' ')
		if nameEnd <= 0 || line[0] == '#' {
			continue
		}
		value, err := strconv.ParseFloat(strings.TrimSpace(line[valueStart+1:]), 64)
		if err != nil {
			return nil, fmt.Errorf("parse the metrics of %s: %w", process.Name, err)
		}
		metrics[line[:nameEnd]] += value
	}
	return metrics, nil
}
