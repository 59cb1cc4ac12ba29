package operations

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/testing/clustertest"
	"ordex.invalid/ordex.git/internal/testing/sqltest"
	"ordex.invalid/ordex.git/internal/tools/backup"
	"ordex.invalid/ordex.git/internal/tools/cluster"
)

var waitsForFiring = flag.Bool("firing-alerts", false, "outlast the durations of the alert rules, and do not accept pending alerts")

// prometheus is the address of a server that scrapes a cluster and evaluates deploy/alerts.yml.
type prometheus string

func startPrometheus(t *testing.T, targets []string, rulesPath string) prometheus {
	if _, err := exec.LookPath("prometheus"); err != nil && os.Getenv("CI") == "" {
		t.Skip("prometheus is not installed")
	}
	address := clustertest.ReserveAddress(t)
	command := exec.Command("prometheus", "--web.listen-address", address, "--log.level=warn")
	command.Dir, command.Stderr = t.TempDir(), t.Output()
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "prometheus.yml"), fmt.Appendf(nil,
		"global: {scrape_interval: 2s, evaluation_interval: 2s}\nrule_files: [%q]\nscrape_configs: [{job_name: ordex, static_configs: [{targets: ['%s']}]}]",
		rulesPath, strings.Join(targets, "', '")), 0o600))
	server, err := cluster.StartChild(command, syscall.SIGKILL)
	require.NoError(t, err)
	t.Cleanup(func() { server.Stop(syscall.SIGKILL, time.Minute) })
	return prometheus(address)
}

// listSeries returns the labels of the series that expression has now.
func (p prometheus) listSeries(t require.TestingT, expression string) []struct{ Metric map[string]string } {
	response, err := http.PostForm("http://"+string(p)+"/api/v1/query", url.Values{"query": {expression}})
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode, expression)
	var reply struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	require.NoError(t, json.NewDecoder(response.Body).Decode(&reply))
	return reply.Data.Result
}

func (p prometheus) waitForSeries(t *testing.T, expression string) {
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.NotEmpty(t, p.listSeries(t, expression), "%s, with the alerts %v", expression, p.listSeries(t, "ALERTS"))
	}, 2*sqltest.Timeout, 500*time.Millisecond)
}

func listDashboardQueries(t *testing.T, path string) (queries []string) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(text, &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

func TestPrometheusAlertsOnlyOnFaults(t *testing.T) {
	c := startCluster(t, 3, "--max-disk-size=1GiB")
	moduleDirectory, err := clustertest.GetModuleDirectory()
	require.NoError(t, err)
	location := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Symlink(t.TempDir(), location))
	_, err = backup.StartContinuous(t.Context(), backup.Options{DSN: c.DSNs[0], Location: location}, time.Hour)
	require.NoError(t, err)
	var targets []string
	for _, process := range c.GetProcesses() {
		targets = append(targets, process.HTTPAddress)
	}
	server := startPrometheus(t, targets, filepath.Join(moduleDirectory, "deploy", "alerts.yml"))

	loadContext, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() {
		for range wait.Tick(loadContext, 20*time.Millisecond) {
			c.Run("UPDATE first SET body = random()::text WHERE id % 100 = 0; SELECT * FROM first")
		}
	})
	for _, query := range listDashboardQueries(t, filepath.Join(moduleDirectory, "deploy", "dashboard.json")) {
		server.waitForSeries(t, "("+query+") >= 0") // This excludes NaN.
	}
	alertStates := "pending|firing"
	if *waitsForFiring {
		alertStates = "firing"
		time.Sleep(11 * time.Minute)
	}
	server.waitForSeries(t, "absent(ALERTS)")
	require.Empty(t, server.listSeries(t, `count_over_time(ALERTS{alertstate="firing"}[1h])`))

	filler, err := os.Create(filepath.Join(c.Stores[0].DataDirectory, "filler"))
	require.NoError(t, err)
	defer filler.Close()
	require.NoError(t, filler.Truncate(820<<20))
	brokenLink := location + ".broken"
	require.NoError(t, os.Symlink(filler.Name(), brokenLink))
	require.NoError(t, os.Rename(brokenLink, location))
	c.Stores[2].Kill()
	for _, name := range []string{"OrdexStoreIsDown", "OrdexGroupsAreUnderReplicated", "OrdexDiskIsNearlyFull", "OrdexBackupIsStale"} {
		server.waitForSeries(t, fmt.Sprintf("ALERTS{alertname=%q, alertstate=~%q}", name, alertStates))
	}
}

// faultyMetrics meets the condition of every alert rule. Its argument rises by 1,000 each second.
const faultyMetrics = `ordex_meta_leader 0
ordex_gateway_errors_total{sqlstate="58000"} %[1]d
ordex_gateway_errors_total{sqlstate="53100"} %[1]d
ordex_gateway_errors_total{sqlstate="53000"} %[1]d
ordex_kv_avoided_stores 1
ordex_meta_gc_watermark 1
ordex_meta_timestamp %[1]d
ordex_store_damaged_replicas 1
ordex_meta_store_up{store="1"} 0
ordex_meta_under_replicated_groups 1
ordex_meta_member_up{member="1"} 0
ordex_meta_store_available_bytes{store="1"} 1
ordex_meta_store_capacity_bytes{store="1"} 10
ordex_meta_slot_lag_seconds{kind="archive",slot="backups"} 61
ordex_meta_slot_lag_seconds{kind="logical",slot="search"} 61
ordex_standby_lag_seconds{location="backups"} 61
ordex_certificate_expiry_timestamp_seconds 0
`

func TestEachAlertRuleMatchesItsFault(t *testing.T) {
	exporter := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, faultyMetrics, time.Now().UnixMilli())
	}))
	t.Cleanup(exporter.Close)
	moduleDirectory, err := clustertest.GetModuleDirectory()
	require.NoError(t, err)
	rulesPath := filepath.Join(moduleDirectory, "deploy", "alerts.yml")
	rules, err := os.ReadFile(rulesPath)
	require.NoError(t, err)
	server := startPrometheus(t, []string{exporter.Listener.Addr().String()}, rulesPath)
	matches := regexp.MustCompile(`alert: (\w+)`).FindAllSubmatch(rules, -1)
	require.NotEmpty(t, matches)
	for _, match := range matches {
		server.waitForSeries(t, fmt.Sprintf("ALERTS{alertname=%q}", match[1]))
	}
}
