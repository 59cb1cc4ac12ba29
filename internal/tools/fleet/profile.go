package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ordex.invalid/ordex.git/internal/base/wait"
)

// profileServers writes a CPU profile of the host's first server of each role to the output directory.
func (h *Host) profileServers(ctx context.Context, runName string, start time.Time, duration time.Duration) {
	if wait.Sleep(ctx, time.Until(start)) != nil {
		return
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, role := range serverRoles {
		if servers := slices.DeleteFunc(h.listActiveServers(), func(p process) bool { return p.role != role }); len(servers) > 0 {
			tasks.Go(func() {
				if err := h.profileServer(ctx, servers[0], runName, duration); err != nil {
					slog.Warn("cannot profile a server", "server", servers[0].getName(), "error", err)
				}
			})
		}
	}
}

func (h *Host) profileServer(ctx context.Context, server process, runName string, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, duration+scrapeTimeout)
	defer cancel()
	profile, err := h.fetch(ctx, server, fmt.Sprintf("/debug/pprof/profile?seconds=%d", max(duration/time.Second, 1)))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(h.OutputDirectory, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(h.OutputDirectory, fmt.Sprintf("%s.%s.prof", runName, server.getName())), profile, 0o644)
}
