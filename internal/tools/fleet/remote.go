package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Remote performs steps on all hosts. The binary, the inventory and the files that it names must have
// the same paths everywhere.
type Remote struct {
	// Host has the paths on the hosts. Its Index is ignored.
	Host
	InventoryPath string
	// ShellCommand, such as ssh, is executed with a host's address and a command line.
	ShellCommand []string
	// StartDelay is the time that a command needs to reach every host and open its connections.
	StartDelay time.Duration
	Progress   io.Writer
}

func quoteWords(words ...string) string {
	quoted := make([]string, len(words))
	for index, word := range words {
		quoted[index] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	return strings.Join(quoted, " ")
}

// runEverywhere returns the concatenated output of a command line on each host.
func (r *Remote) runEverywhere(ctx context.Context, getCommandLine func(hostIndex int) string) ([]byte, error) {
	outputs := make([][]byte, len(r.Inventory.addresses))
	var group errgroup.Group
	for index, address := range r.Inventory.addresses {
		group.Go(func() (err error) {
			arguments := slices.Concat(r.ShellCommand[1:], []string{address, getCommandLine(index)})
			var messages bytes.Buffer
			command := exec.CommandContext(ctx, r.ShellCommand[0], arguments...)
			command.Stderr = &messages
			outputs[index], err = command.Output()
			if err != nil {
				return fmt.Errorf("host %d (%s): %w: %s", index, address, err, bytes.TrimSpace(messages.Bytes()))
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(outputs...), err
}

func (r *Remote) runStep(ctx context.Context, step string) error {
	fmt.Fprintln(r.Progress, time.Now().Format(time.TimeOnly), step)
	words := strings.Fields(step)
	if words[0] == "run" {
		words = append(words, "--start-at", strconv.FormatInt(time.Now().Add(r.StartDelay).Unix()+1, 10))
	}
	_, err := r.runEverywhere(ctx, func(hostIndex int) string {
		return quoteWords(slices.Concat([]string{r.Binary, "fleet"}, words, []string{
			"--inventory", r.InventoryPath, "--host-index", strconv.Itoa(hostIndex), "--data-dir", r.DataDirectory, "--output-dir", r.OutputDirectory,
		})...)
	})
	return err
}

// RunAll imports the shop, performs the inventory's runs, kills and restarts every server, verifies the
// writes and stops. Also after a failure, it copies all records to the file whose path it returns.
func (r *Remote) RunAll(ctx context.Context, reportDirectory string) (recordPath string, err error) {
	steps := []string{"start", "import"}
	for _, run := range r.Inventory.Runs {
		steps = append(steps, "run "+run)
	}
	for _, step := range append(steps, "stop --kill", "start", "verify", "stop") {
		err = r.runStep(ctx, step)
		if err != nil {
			break
		}
	}
	records, collectError := r.runEverywhere(ctx, func(int) string {
		return quoteWords("mkdir", "-p", r.OutputDirectory) + " && " +
			quoteWords("find", r.OutputDirectory, "-maxdepth", "1", "-name", "*"+recordExtension, "-exec", "cat", "{}", "+")
	})
	recordPath = filepath.Join(reportDirectory, "all"+recordExtension)
	return recordPath, errors.Join(err, collectError, os.MkdirAll(reportDirectory, 0o755), os.WriteFile(recordPath, records, 0o644))
}
