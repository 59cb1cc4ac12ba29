package fleet

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

// Reference is another program that runs on the same machines, such as a model of the transport alone. It shows
// which part of a latency belongs to the machines.
type Reference struct {
	// ServerCommand runs beside each store, and listens on {address}.
	ServerCommand []string `json:"server"`
	// LoadCommand replaces a driver. It takes {servers}, {rate}, {start} and {duration}, and prints figures as NAME=NUMBER.
	LoadCommand []string `json:"load"`
}

func expandPlaceholders(command []string, placeholdersAndValues ...string) (words []string) {
	replacer := strings.NewReplacer(placeholdersAndValues...)
	for _, word := range command {
		words = append(words, replacer.Replace(word))
	}
	return words
}

// driveReference loads the reference servers in the zone of the driver's gateway.
func (h *Host) driveReference(ctx context.Context, driver process, options workload.RunOptions) (map[string]float64, error) {
	gateways, _ := h.Inventory.assignGateways(driver)
	var addresses []string
	for _, server := range h.Inventory.listProcesses(roleReference) {
		if server.zone == gateways[0].zone {
			addresses = append(addresses, server.getAddress())
		}
	}
	words := expandPlaceholders(h.Inventory.Reference.LoadCommand,
		"{servers}", strings.Join(addresses, ","), "{rate}", fmt.Sprint(options.Rate/float64(len(h.Inventory.listProcesses(roleDriver)))),
		"{start}", fmt.Sprint(options.StartTime.Unix()), "{duration}", (options.Warmup + options.Duration).String())
	output, err := exec.CommandContext(ctx, words[0], words[1:]...).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", words[0], err, output)
	}
	fmt.Print(string(output))
	figures := map[string]float64{}
	for field := range strings.FieldsSeq(string(output)) {
		name, text, _ := strings.Cut(field, "=")
		if value, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(value) && !math.IsInf(value, 0) {
			figures[name] = value
		}
	}
	return figures, nil
}

// summarizeReference returns the median and the maximum of a figure over the drivers.
func summarizeReference(records []*Record, name string) (median, maximum float64) {
	return summarize(records, func(record *Record) float64 {
		if value, exists := record.Reference[name]; exists {
			return value
		}
		return math.NaN()
	})
}

func writeReferenceTable(output io.Writer, records []*Record) {
	figures := map[string]float64{}
	for _, record := range records {
		maps.Copy(figures, record.Reference)
	}
	if len(figures) == 0 {
		return
	}
	writeTableHeader(output, "Reference program", "Median driver", "Maximum")
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		median, maximum := summarizeReference(records, name)
		fmt.Fprintf(output, "| %s | %.6g | %.6g |\n", name, median, maximum)
	}
}
