package simulation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
)

// toleratedFaults cause no error if they are short and do not overlap.
const toleratedFaults = "isolate,lost_requests,restart,split_and_scatter,merge"

// toleratedCrashes stop one store or meta member, and cause no error but 40001.
const toleratedCrashes = "kill,kill_leader,server_power_loss,power_loss_in_write"

// requiresAvailability makes a seed fail at any error of a statement, other than a conflict, or of an admin command.
var requiresAvailability = os.Getenv("REQUIRES_AVAILABILITY") != ""

func init() {
	if requiresAvailability {
		faultSQLStates = []string{pgerrcode.SerializationFailure, pgerrcode.DeadlockDetected}
		faults["restart"] = func(r *run, random *rand.Rand, duration time.Duration) {
			restartGracefully(drawTarget(random, r.servers...), duration)
		}
		faults["server_power_loss"] = func(r *run, random *rand.Rand, duration time.Duration) {
			r.cutPower(random, duration, drawTarget(random, r.servers...))
		}
	}
}

// limitToSingleFaults keeps each fault well below the default timeouts.
func (s *runSettings) limitToSingleFaults() {
	s.metaCount, s.storeCount, s.injectorCount = 5, 6, 1
	s.maxFaultDuration, s.loadDuration = 5*time.Second, 30*time.Second
	s.gatewayFlags = append(s.gatewayFlags, "--unavailable-timeout=15s")
}

func TestSingleShortFaultsCauseNoError(t *testing.T) {
	runSeedsWithoutErrors(t, "transfers", toleratedFaults)
}

func TestSingleShortFaultsAndCrashesCauseNoErrorInAnyWorkload(t *testing.T) {
	runSeedsWithoutErrors(t, *workloadFilter, toleratedFaults+","+toleratedCrashes)
}

func runSeedsWithoutErrors(t *testing.T, workloadNames, faultNames string) {
	binary, err := os.Executable()
	require.NoError(t, err)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if trace, err := runSeedProcess(t, binary, seed, workloadNames, faultNames, "REQUIRES_AVAILABILITY=1"); err != nil {
				t.Fatalf("%v; the trace is in %s\n%s", err, saveTrace(t, seed, trace), summarizeFailure(trace))
			}
		})
	}
}
