package fleet

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

const (
	// A record file is gzip-compressed JSON. Concatenated files are a valid file.
	recordExtension = ".record.gz"
	recordVersion   = 1
)

// Record is the outcome of one job on one host.
type Record struct {
	Version       int       `json:"version"`
	Job           string    `json:"job"`
	HostIndex     int       `json:"host_index"`
	StartTime     time.Time `json:"start_time"`
	EndTime       time.Time `json:"end_time"`
	Error         string    `json:"error,omitempty"`
	EarlierErrors []string  `json:"earlier_errors,omitempty"`

	// The parts of a run.
	Driver *workload.Result `json:"driver,omitempty"`
	// Reference holds the figures of the reference program, which has run in place of the driver.
	Reference map[string]float64 `json:"reference,omitempty"`
	Processes []ProcessMetrics   `json:"processes,omitempty"`
	Machine   MachineUsage       `json:"machine,omitzero"`
	Faults    []FaultEvent       `json:"faults,omitempty"`

	// Totals are the named counts of another job. The report sums them over the hosts.
	Totals map[string]int64 `json:"totals,omitempty"`
}

func (r *Record) writeFile(path string) error {
	r.Version = recordVersion
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	if err := errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close(), os.MkdirAll(filepath.Dir(path), 0o755)); err != nil {
		return err
	}
	return renameio.WriteFile(path, content.Bytes(), 0o644)
}

// ReadRecords returns the records in the files and directory trees at paths, oldest first. Of several
// records of one job and host it keeps the newest.
func ReadRecords(paths []string) ([]*Record, error) {
	newest := map[string]*Record{}
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, recordExtension) {
				return err
			}
			if err := readRecordFile(path, newest); err != nil {
				return fmt.Errorf("read %s: %w", path, err)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if len(newest) == 0 {
		return nil, fmt.Errorf("there is no %s file in %s", recordExtension, strings.Join(paths, ", "))
	}
	return slices.SortedFunc(maps.Values(newest), func(a, b *Record) int { return a.StartTime.Compare(b.StartTime) }), nil
}

func readRecordFile(path string, newest map[string]*Record) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err != nil {
		return err
	}
	for decoder := json.NewDecoder(decompressor); ; {
		record := &Record{}
		if err := decoder.Decode(record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if record.Version != recordVersion {
			return fmt.Errorf("the format version is %d; this binary reads version %d", record.Version, recordVersion)
		}
		if key := fmt.Sprintf("%s.%d", record.Job, record.HostIndex); newest[key] == nil || record.StartTime.After(newest[key].StartTime) {
			newest[key] = record
		}
	}
}
