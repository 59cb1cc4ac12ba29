package benchmark

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ordex.invalid/ordex.git/internal/base/wait"
	"ordex.invalid/ordex.git/internal/tools/admin"
	"ordex.invalid/ordex.git/internal/tools/cluster"
	"ordex.invalid/ordex.git/internal/tools/workload"
)

const (
	zoneCount = 3
	// A zone is lost at lossSecond of a run, and returns at returnSecond. It has its leaderships again before endSecond.
	lossSecond, returnSecond, endSecond = 1, 9, 19
)

// zoneFault is one way to lose a zone.
type zoneFault struct {
	name   string
	inject func(c *cluster.Cluster, zone string) (heal func() error)
}

var zoneFaults = []zoneFault{
	newProcessFault("killed", (*cluster.Process).Kill, (*cluster.Process).Start),
	newProcessFault("paused", (*cluster.Process).Pause, func(process *cluster.Process) error {
		process.Resume()
		return nil
	}),
	newPartition("partitioned", true, true),
	newPartition("inbound blocked", true, false),
	newPartition("outbound blocked", false, true),
}

func newProcessFault(name string, inject func(*cluster.Process), heal func(*cluster.Process) error) zoneFault {
	return zoneFault{name, func(c *cluster.Cluster, zone string) func() error {
		processes := slices.DeleteFunc(c.GetProcesses(), func(process *cluster.Process) bool { return process.Zone != zone })
		var injections sync.WaitGroup
		for _, process := range processes {
			injections.Go(func() { inject(process) })
		}
		injections.Wait()
		return func() (err error) {
			for _, process := range processes {
				err = errors.Join(err, heal(process))
			}
			return err
		}
	}}
}

func newPartition(name string, blocksInbound, blocksOutbound bool) zoneFault {
	return zoneFault{name, func(c *cluster.Cluster, zone string) func() error {
		heal := c.IsolateZone(zone, blocksInbound, blocksOutbound)
		return func() error {
			heal()
			return nil
		}
	}}
}

func countDegradedWithWrites(timeline []workload.Second) float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(timeline), func(second workload.Second) bool { return !second.IsDegradedWithWrites() })))
}

var (
	degradedByLoss   = Metric{"degraded seconds of the loss", func(s Sample) float64 { return countDegradedWithWrites(s.Timeline[:returnSecond]) }}
	degradedByReturn = Metric{"degraded seconds of the return", func(s Sample) float64 { return countDegradedWithWrites(s.Timeline[returnSecond:]) }}
)

// formatDegradation has one character per second: R if reads are degraded, and w if only writes are.
func formatDegradation(timeline []workload.Second) string {
	text := bytes.Repeat([]byte{'.'}, len(timeline))
	for index, second := range timeline {
		if second.IsDegraded {
			text[index] = 'R'
		} else if second.IsDegradedWithWrites() {
			text[index] = 'w'
		}
	}
	return string(text)
}

// zoneLoad is the traffic during the loss of a zone.
type zoneLoad struct {
	name, mix string
	// usesLostGateway gives the lost zone's gateway a third of the traffic, so that it holds row locks.
	usesLostGateway bool
}

// measureZoneLoss counts the degraded seconds, writes included, of the clients in the zones that do not have meta's leader,
// when the zone that has it is lost and returns.
func (s *Suite) measureZoneLoss(ctx context.Context) error {
	filter, err := regexp.Compile(s.QueryFilter)
	if err != nil {
		return fmt.Errorf("query filter: %w", err)
	}
	s.stopShopServers()
	zoned := &Suite{Options: s.Options}
	// Partitions need the proxies that delay the traffic.
	zoned.GatewayCount, zoned.ZoneRoundTrip = zoneCount, max(s.ZoneRoundTrip, time.Nanosecond)
	for _, load := range []zoneLoad{{"peak", "peak", true}, {"sale", "sale", false}, {"sale with lost locks", "sale", true}} {
		faults := slices.DeleteFunc(slices.Clone(zoneFaults), func(fault zoneFault) bool { return !filter.MatchString(load.name + ", " + fault.name) })
		if len(faults) == 0 {
			continue
		}
		var series []Series
		err := zoned.runWithShop(ctx, workload.LoadOptions{BucketCount: 16, HasSale: load.mix == "sale"}, nil, func(shop administeredShop) (err error) {
			series, err = zoned.alternateZoneFaults(ctx, shop, load, faults)
			return err
		})
		if err != nil {
			return err
		}
		for _, fault := range series {
			for _, metric := range []Metric{degradedByLoss, degradedByReturn, failureCount} {
				s.Report.Add("Zone loss, "+load.name, metric, fault)
			}
		}
	}
	return nil
}

func (s *Suite) alternateZoneFaults(ctx context.Context, shop administeredShop, load zoneLoad, faults []zoneFault) ([]Series, error) {
	if s.Rate == 0 {
		peakRate, err := s.getPeakRate(ctx, "`peak`", shop.Server)
		if err != nil {
			return nil, err
		}
		s.Rate = peakRate / 2
	}
	// This fills the caches.
	if _, err := s.runMix(ctx, shop.Server, workload.RunOptions{Mix: load.mix, Rate: s.Rate}); err != nil {
		return nil, err
	}
	fmt.Fprintf(s.Progress, "%s: %.0f reads/s\n", load.name, s.Rate)
	var trials []Trial
	for _, fault := range faults {
		trials = append(trials, Trial{Name: fault.name, Run: func(ctx context.Context) (Sample, error) { return s.runZoneFault(ctx, shop, load, fault) }})
	}
	return s.Alternate(ctx, load.name, trials...)
}

// findLeaderZone returns the zone of meta's leader, once all replicas are voters.
func (a administeredShop) findLeaderZone(ctx context.Context) (string, error) {
	status, err := a.waitForStatus(ctx, func(status *admin.Status) bool {
		return status.UnderReplicatedGroupCount == 0 &&
			!slices.ContainsFunc(status.MetaMembers, func(member admin.MemberStatus) bool { return member.State != "leader" && member.State != "follower" })
	})
	if err != nil {
		return "", err
	}
	members := a.cluster.Metas
	return members[slices.IndexFunc(members, func(member *cluster.Process) bool { return member.Address == status.MetaLeader })].Zone, nil
}

func (s *Suite) runZoneFault(ctx context.Context, shop administeredShop, load zoneLoad, fault zoneFault) (Sample, error) {
	zone, err := shop.findLeaderZone(ctx)
	if err != nil {
		return Sample{}, err
	}
	lostIndex := slices.IndexFunc(shop.cluster.Gateways, func(gateway *cluster.Process) bool { return gateway.Zone == zone })
	surviving := workload.RunOptions{
		DSNs: slices.Delete(slices.Clone(shop.DSNs), lostIndex, lostIndex+1), Mix: load.mix, Rate: s.Rate, ConnectionCount: 4 * s.ConnectionCount,
		Shard: workload.Shard{Index: 0, Count: 2}, StartTime: time.Now().Add(time.Second), Warmup: s.Warmup, Duration: endSecond * time.Second,
	}
	var group errgroup.Group
	if load.usesLostGateway {
		lost := surviving
		lost.DSNs, lost.Shard.Index = shop.DSNs[lostIndex:lostIndex+1], 1
		lost.Rate, lost.ConnectionCount = s.Rate/zoneCount, surviving.ConnectionCount/2
		surviving.Rate -= lost.Rate
		group.Go(func() error {
			result, err := workload.Run(ctx, lost)
			if err != nil {
				return err
			}
			return result.GetWrongAnswerError()
		})
	}
	surviving.OnMeasurementStart = func() {
		group.Go(func() error {
			// The phase within a second decides how many seconds an outage touches. The margin keeps requests that the return delays out of the second before it.
			const margin = 100 * time.Millisecond
			if err := wait.Sleep(ctx, lossSecond*time.Second+margin+rand.N(time.Second-margin)); err != nil {
				return err
			}
			heal := fault.inject(shop.cluster, zone)
			return errors.Join(wait.Sleep(ctx, (returnSecond-lossSecond)*time.Second), heal())
		})
	}
	result, err := workload.Run(ctx, surviving)
	if err := errors.Join(err, group.Wait(), ctx.Err()); err != nil {
		return Sample{}, err
	}
	fmt.Fprintf(s.Progress, "%s, %s: loss %s return %s\n", load.name, fault.name, formatDegradation(result.Timeline[:returnSecond]), formatDegradation(result.Timeline[returnSecond:]))
	return newMixSample(result), result.GetWrongAnswerError()
}
