package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"ordex.invalid/ordex.git/internal/api/rangemap"
	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/gateway/kv"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

const (
	importJobName     = "import"
	writeLogExtension = ".writes"
)

// NewImportJob loads the host's shard of the shop. The hosts of all stores and gateways generate the rows, each through a
// gateway of its own, since the few regular gateways could not send them as fast.
func (h *Host) NewImportJob() Job {
	job := Job{Name: importJobName}
	if gateways := h.listProcesses(roleImportGateway); len(gateways) > 0 {
		job.run = func(ctx context.Context, _ *Record) error {
			err := h.importShard(ctx, gateways[0])
			return errors.Join(err, h.getDetached(gateways[0].getName()).stop(ctx, syscall.SIGTERM))
		}
	}
	return job
}

// getImportCommand returns the words that execute ordex for an import. It yields to the host's stores, for which all shards wait.
func (h *Host) getImportCommand() []string {
	if len(h.listProcesses(cluster.RoleStore)) > 0 {
		return []string{"nice", "-n", "10", h.Binary}
	}
	return []string{h.Binary}
}

func (h *Host) importShard(ctx context.Context, gateway process) error {
	password, err := os.ReadFile(h.Inventory.PasswordPath)
	if err := errors.Join(err, h.startProcesses([]process{gateway}), h.waitForProcesses(ctx, []process{gateway})); err != nil {
		return err
	}
	// Shard 0 also coordinates, so it goes to the host of a gateway, which is otherwise idle.
	importers, firstHostIndex := h.Inventory.listProcesses(roleImportGateway), h.Inventory.listProcesses(cluster.RoleGateway)[0].hostIndex
	first := slices.IndexFunc(importers, func(p process) bool { return p.hostIndex == firstHostIndex })
	shard := workload.Shard{Index: (gateway.roleIndex + len(importers) - first) % len(importers), Count: len(importers)}
	words := slices.Concat(h.getImportCommand(), []string{
		"workload", "init", "--dsn", cluster.FormatDSN(gateway.getAddress(), "", h.Inventory.CertsDirectory), "--shard", shard.String(),
	}, h.Inventory.Flags[importJobName])
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Env = append(os.Environ(), "PGPASSWORD="+strings.TrimSpace(string(password)))
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	child, err := cluster.StartChild(command, syscall.SIGKILL)
	if err != nil {
		return err
	}
	<-child.Exited()
	if !command.ProcessState.Success() {
		return errors.New(h.getDetached(jobPrefix + importJobName).readLastLogLine())
	}
	return nil
}

// NewVerifyJob checks the write logs of all runs of the host's driver. The first driver also audits the sale and counts the ranges.
func (h *Host) NewVerifyJob(name string) Job {
	job := Job{Name: "verify-" + name, isRepeatable: true}
	if drivers := h.listProcesses(roleDriver); len(drivers) > 0 {
		job.run = func(ctx context.Context, record *Record) error {
			record.Totals = map[string]int64{}
			err := h.verifyWrites(ctx, drivers[0], record.Totals)
			if err == nil && h.isFirstDriver() {
				err = h.withAdminClient(func(client *admin.Client) error { return h.inspectCluster(ctx, client, record.Totals) })
			}
			fmt.Println(formatTotals(record.Totals))
			return err
		}
	}
	return job
}

func (h *Host) verifyWrites(ctx context.Context, driver process, totals map[string]int64) error {
	gateways, _ := h.Inventory.assignGateways(driver)
	dsns, err := h.Inventory.formatDSNs(gateways)
	if err != nil {
		return err
	}
	paths := listFiles(h.DataDirectory, writeLogExtension)
	result, err := workload.VerifyWrites(ctx, dsns, paths)
	if err != nil {
		return err
	}
	totals["verified write logs"] = int64(len(paths))
	totals["acknowledged orders"] = int64(result.KnownCount)
	totals["orders of unknown outcome"] = int64(result.UnknownCount)
	if !h.isFirstDriver() {
		return nil
	}
	orderCount, err := workload.AuditSale(ctx, dsns)
	if errors.Is(err, workload.ErrNoSale) {
		return nil
	}
	totals["audited orders"] = orderCount
	return err
}

func (h *Host) inspectCluster(ctx context.Context, client *admin.Client, totals map[string]int64) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	totals["live stores"] = int64(status.LiveStoreCount)
	totals["groups"] = int64(status.GroupCount)
	for _, store := range status.Stores {
		totals["stored bytes"] += int64(store.DataBytes)
	}
	var ranges []rangemap.Range
	for _, table := range status.Tables {
		layout, err := client.GetLayout(ctx, table.Name)
		if err != nil {
			return err
		}
		ranges = append(ranges, slices.Concat(layout.Indexes...)...)
	}
	totals["ranges"] = int64(len(ranges))
	totals["non-empty ranges"], err = countNonEmptyRanges(ctx, h.Inventory.getClientConfig(), ranges)
	return err
}

// countNonEmptyRanges reads the first row of each range, because the sizes that stores report are estimates.
func countNonEmptyRanges(ctx context.Context, config transport.Config, ranges []rangemap.Range) (count int64, err error) {
	node, err := transport.NewNode(config)
	if err != nil {
		return 0, err
	}
	defer node.Close()
	client, err := kv.Open(ctx, node, kv.Config{DisableHotCache: true})
	if err != nil {
		return 0, err
	}
	defer client.Close()
	reader := client.NewReader()
	defer reader.End()
	for err = reader.Begin(ctx); err == nil && len(ranges) > 0; {
		current := ranges[:min(len(ranges), 4096)]
		ranges = ranges[len(current):]
		batch := reader.NewBatch(len(current))
		for _, span := range current {
			batch.AddSpan(span.Start, span.End, 1)
		}
		batch.Start(kv.ReadOptions{MaxBytes: 16 << 20, Bulk: true})
		err = batch.Wait(ctx)
		for index := 0; err == nil && index < len(current); index++ {
			if result := batch.GetResult(index); len(result.Data)+result.NeededBytes > 0 {
				count++
			} else if len(result.ResumeKey) > 0 {
				ranges = append(ranges, rangemap.Range{Start: slices.Clone(result.ResumeKey), End: current[index].End})
			} else if result.Status == kv.Resume {
				ranges = append(ranges, current[index])
			}
		}
		batch.Release()
	}
	return count, err
}
