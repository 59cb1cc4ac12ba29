package fleet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"ordex.invalid/ordex.git/internal/base/transport"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// The roles beside those of the servers.
const (
	roleDriver cluster.Role = "driver"
	// roleImportGateway is the temporary gateway through which the host of a store or a gateway imports its shard.
	roleImportGateway cluster.Role = "import-gateway"
	// roleReference is the server of the reference program, of which there is one beside each store.
	roleReference cluster.Role = "reference"
)

var serverRoles = []cluster.Role{cluster.RoleMeta, cluster.RoleStore, cluster.RoleGateway}

// Inventory describes the machines, the data and the runs. docs/workload.md has an example.
type Inventory struct {
	HostGroups []HostGroup `json:"hosts"`
	// FirstPort, 7100 by default, begins the ports of each address. A process takes two.
	FirstPort    int    `json:"first_port"`
	PasswordPath string `json:"password_file"`
	// Without CertsDirectory, listening beyond loopback needs Insecure.
	CertsDirectory string `json:"certs_dir"`
	Insecure       bool   `json:"insecure"`
	// Flags holds additional flags by role, and those of `workload init` under "import".
	Flags map[cluster.Role][]string `json:"flags"`
	// Runs holds the arguments of each `fleet run` that RunAll or a series performs.
	Runs      []string  `json:"runs"`
	Reference Reference `json:"reference"`

	addresses []string
	processes []process
}

// HostGroup is a run of hosts with the same roles. Hosts are numbered from 0 over all groups.
type HostGroup struct {
	// Address is a name or an IP address, in which {index} stands for the number of the host.
	Address string `json:"address"`
	Count   int    `json:"count"`
	// Roles counts the processes of each role on one host.
	Roles map[cluster.Role]int `json:"roles"`
	// Zones are assigned to the hosts in turn. The default is a, b and c.
	Zones []string `json:"zones"`
	// IsSpare hosts take no part until the fault add-stores starts their stores, so they need not exist before that run.
	IsSpare bool `json:"spare"`
}

// process is one server or driver.
type process struct {
	role cluster.Role
	// roleIndex numbers the processes of a role over all hosts.
	roleIndex, hostIndex int
	host, zone           string
	port                 int
	isSpare              bool
}

func (p process) getName() string    { return fmt.Sprintf("%s-%d", p.role, p.roleIndex) }
func (p process) getAddress() string { return net.JoinHostPort(p.host, strconv.Itoa(p.port)) }

// ReadInventory reads and checks an inventory file.
func ReadInventory(path string) (*Inventory, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	v := &Inventory{FirstPort: 7100}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(v)
	if err == nil {
		err = v.expandGroups()
	}
	if err != nil {
		return nil, fmt.Errorf("inventory %s: %w", path, err)
	}
	return v, nil
}

func (v *Inventory) expandGroups() error {
	roles := append(slices.Clone(serverRoles), roleDriver)
	roleCounts, portCounts := map[cluster.Role]int{}, map[string]int{}
	for _, group := range v.HostGroups {
		for role, count := range group.Roles {
			if !slices.Contains(roles, role) || count < 0 || role == roleDriver && count > 1 {
				return fmt.Errorf("a host has %d of role %q; expected any number of meta, store and gateway, and at most one driver", count, role)
			}
			if group.IsSpare && role != cluster.RoleStore {
				return fmt.Errorf("a spare host has the role %q; expected only store", role)
			}
		}
		if len(group.Zones) == 0 {
			group.Zones = []string{"a", "b", "c"}
		}
		for index := range cmp.Or(group.Count, 1) {
			host := strings.ReplaceAll(group.Address, "{index}", strconv.Itoa(len(v.addresses)))
			addProcesses := func(role cluster.Role, count int) {
				for range count {
					v.processes = append(v.processes, process{
						role: role, roleIndex: roleCounts[role], hostIndex: len(v.addresses),
						host: host, zone: group.Zones[index%len(group.Zones)], port: v.FirstPort + portCounts[host], isSpare: group.IsSpare,
					})
					roleCounts[role]++
					portCounts[host] += 2
				}
			}
			for _, role := range roles {
				addProcesses(role, group.Roles[role])
			}
			if !group.IsSpare {
				addProcesses(roleImportGateway, min(group.Roles[cluster.RoleStore]+group.Roles[cluster.RoleGateway], 1))
			}
			if !group.IsSpare && len(v.Reference.ServerCommand) > 0 {
				addProcesses(roleReference, group.Roles[cluster.RoleStore])
			}
			v.addresses = append(v.addresses, host)
		}
	}
	for _, role := range roles {
		if roleCounts[role] == 0 {
			return fmt.Errorf("no host has the role %s", role)
		}
	}
	for key := range v.Flags {
		if !slices.Contains(serverRoles, key) && key != roleImportGateway && key != importJobName {
			return fmt.Errorf("flags has the key %q; expected meta, store, gateway, import or import-gateway", key)
		}
	}
	if (len(v.Reference.ServerCommand) == 0) != (len(v.Reference.LoadCommand) == 0) {
		return errors.New("reference needs both server and load")
	}
	if v.PasswordPath == "" || slices.Contains(v.addresses, "") {
		return errors.New("password_file and the address of each host are required")
	}
	return nil
}

// listProcesses returns the processes of a role in the order of their roleIndex.
func (v *Inventory) listProcesses(role cluster.Role) []process {
	return slices.DeleteFunc(slices.Clone(v.processes), func(p process) bool { return p.role != role })
}

func (v *Inventory) countInitialStores() int {
	return len(slices.DeleteFunc(v.listProcesses(cluster.RoleStore), func(p process) bool { return p.isSpare }))
}

func (v *Inventory) getClientConfig() transport.Config {
	config := transport.Config{CertsDirectory: v.CertsDirectory}
	for _, member := range v.listProcesses(cluster.RoleMeta) {
		config.MetaAddresses = append(config.MetaAddresses, member.getAddress())
	}
	return config
}

func (v *Inventory) formatDSNs(gateways []process) ([]string, error) {
	password, err := os.ReadFile(v.PasswordPath)
	var dsns []string
	for _, gateway := range gateways {
		dsns = append(dsns, cluster.FormatDSN(gateway.getAddress(), strings.TrimSpace(string(password)), v.CertsDirectory))
	}
	return dsns, err
}
