package cluster

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	"ordex.invalid/ordex.git/internal/base/machine"
)

const (
	layoutFileName   = "layout.json"
	layoutVersion    = 1
	passwordFileName = "password"
	zoneCount        = 3
)

// layout is what a data directory remembers between runs: its processes and their addresses.
type layout struct {
	Version int `json:"version"`
	// InitialStoreCount is the store count of the first run. Later stores join a formed cluster.
	InitialStoreCount int                  `json:"initial_store_count"`
	Endpoints         map[Role][]endpoints `json:"endpoints"`
}

type endpoints struct {
	Address     string `json:"address"`
	HTTPAddress string `json:"http_address"`
}

// loadLayout reads or creates the layout, extends it to options' process counts, reserves its
// addresses and saves it.
func loadLayout(options Options, ports *Ports) (layout, error) {
	path := filepath.Join(options.DataDirectory, layoutFileName)
	result, err := readLayout(path)
	if err != nil {
		return result, err
	}
	for role, count := range map[Role]int{RoleMeta: options.MetaCount, RoleStore: options.StoreCount, RoleGateway: options.GatewayCount} {
		if err := result.resize(role, count); err != nil {
			return result, fmt.Errorf("data directory %s: %w", options.DataDirectory, err)
		}
	}
	if result.InitialStoreCount == 0 {
		result.InitialStoreCount = len(result.Endpoints[RoleStore])
	}
	if err := result.reserveAddresses(options.Port, ports); err != nil {
		return result, err
	}
	return result, writeJSONFile(path, result)
}

func readLayout(path string) (layout, error) {
	result := layout{Version: layoutVersion, Endpoints: map[Role][]endpoints{}}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return result, nil
	} else if err != nil {
		return result, err
	}
	if err := json.Unmarshal(content, &result); err != nil {
		return result, fmt.Errorf("parse %s: %w", path, err)
	}
	if result.Version != layoutVersion {
		return result, fmt.Errorf("%s has format version %d; this binary reads version %d", path, result.Version, layoutVersion)
	}
	return result, nil
}

// resize sets the process count of a role. Zero keeps the stored count, or takes the default.
func (l *layout) resize(role Role, count int) error {
	stored := l.Endpoints[role]
	switch {
	case count == 0 && len(stored) > 0:
		return nil
	case count == 0:
		count = map[Role]int{RoleMeta: 5, RoleStore: 3, RoleGateway: 1}[role]
	case role == RoleStore && count < len(stored), role == RoleMeta && len(stored) > 0 && count != len(stored):
		return fmt.Errorf("it holds %d %s processes and cannot be opened with %d", len(stored), role, count)
	}
	l.Endpoints[role] = make([]endpoints, count)
	copy(l.Endpoints[role], stored)
	return nil
}

// reserveAddresses keeps each stored address if it is free, and otherwise picks another. A meta
// member's address is its identity, and an explicit gateway port is the user's choice, so for
// those a conflict is an error.
func (l *layout) reserveAddresses(gatewayPort int, ports *Ports) error {
	var unassigned []*string
	for role, list := range l.Endpoints {
		for index := range list {
			entry := &list[index]
			isFixed := role == RoleMeta && entry.Address != ""
			if role == RoleGateway && gatewayPort != 0 {
				entry.Address, isFixed = formatLoopbackAddress(gatewayPort+index), true
			}
			if isFixed {
				if err := machine.Acquire(func() error { return ports.ReserveAddress(entry.Address) }); err != nil {
					return fmt.Errorf("%s: %w", formatProcessName(role, index), err)
				}
			} else if entry.Address == "" || ports.ReserveAddress(entry.Address) != nil {
				unassigned = append(unassigned, &entry.Address)
			}
			if entry.HTTPAddress == "" || ports.ReserveAddress(entry.HTTPAddress) != nil {
				unassigned = append(unassigned, &entry.HTTPAddress)
			}
		}
	}
	for _, address := range unassigned {
		var err error
		*address, err = ports.ReserveFreeAddress()
		if err != nil {
			return err
		}
	}
	return nil
}

func formatProcessName(role Role, index int) string {
	return string(role) + "-" + strconv.Itoa(index+1)
}

// loadPassword reads the cluster's password, generating it on the first run.
func loadPassword(path string) (string, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte(rand.Text() + "\n")
		err = renameio.WriteFile(path, content, 0o600)
	}
	return strings.TrimSpace(string(content)), err
}
