package cluster

import (
	"cmp"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"ordex.invalid/ordex.git/internal/base/machine"
)

// createProcesses builds the command of each process of a role.
func (c *Cluster) createProcesses(role Role, layout layout, options Options) []*Process {
	var processes []*Process
	for index, endpoints := range layout.Endpoints[role] {
		name := formatProcessName(role, index)
		info := ProcessInfo{
			Role: role, Name: name, Zone: "zone-" + strconv.Itoa(index%zoneCount+1),
			Address: endpoints.Address, HTTPAddress: endpoints.HTTPAddress,
			LogPath: filepath.Join(c.DataDirectory, name+".log"),
		}
		command := slices.Concat(options.CommandPrefix, []string{options.Binary, string(role)})
		if role != RoleGateway {
			info.DataDirectory = filepath.Join(c.DataDirectory, name)
			command = append(command, "--data-dir", info.DataDirectory)
		}
		command = append(command, "--listen", info.Address, "--http", info.HTTPAddress, "--zone", info.Zone,
			"--meta", strings.Join(c.ClientConfig.MetaAddresses, ","))
		if directory := c.ClientConfig.CertsDirectory; directory != "" {
			command = append(command, "--certs-dir", directory)
		}
		command = slices.Concat(command, getRoleFlags(role, layout, options), options.Flags[role])
		if options.GetProcessFlags != nil {
			command = append(command, options.GetProcessFlags(info)...)
		}
		info.Command = command
		processes = append(processes, &Process{ProcessInfo: info})
	}
	return processes
}

// minStoreMemoryBytes is the least memory limit of a store. It uses only as much as its data needs.
const minStoreMemoryBytes = 256 << 20

// getRoleFlags divides the machine among the processes. Each would otherwise size its thread
// pool and its caches as if it had the machine to itself.
func getRoleFlags(role Role, layout layout, options Options) []string {
	coreCount := cmp.Or(options.CoreCount, runtime.GOMAXPROCS(0))
	processCount := len(layout.Endpoints[role])
	flags := []string{"--gomaxprocs", strconv.Itoa(max(2, (coreCount+processCount-1)/processCount))}
	switch role {
	case RoleMeta:
		return []string{"--gomaxprocs", "2", "--initial-stores", strconv.Itoa(layout.InitialStoreCount)}
	case RoleStore:
		limitBytes := max(machine.GetMemoryBytes()/2/int64(processCount), minStoreMemoryBytes)
		return append(flags, "--memory-limit", fmt.Sprintf("%dMiB", limitBytes>>20))
	default:
		return append(flags, "--drain-delay", "0s", "--password-file", filepath.Join(options.DataDirectory, passwordFileName))
	}
}
