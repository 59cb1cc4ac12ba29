package benchmark

import (
	"context"
	"errors"
	"time"

	"ordex.invalid/ordex.git/internal/tools/workload"
	"ordex.invalid/ordex.git/internal/tools/workload/shop"
)

// measureExport times the export of the largest seller, and its effect on pages at half of the peak rate.
func (s *Suite) measureExport(ctx context.Context) error {
	s.stopShopServers()
	parameters := shop.Parameters{OrderCount: max(s.OrderCount, 4*s.ExportOrderCount), LargestSellerOrderCount: s.ExportOrderCount}
	server, err := s.startShop(ctx, parameters, func() (*Server, error) { return s.StartOrdex(ctx, s.StoreCount, nil) })
	if err != nil {
		return err
	}
	defer server.Stop()
	heap := Metric{"largest gateway heap MiB", func(s Sample) float64 { return s.HeapBytes / (1 << 20) }}
	trial := newExportTrial(server)
	// The first export finds few of its rows in the stores' caches.
	first, err := trial.Run(ctx)
	if err != nil {
		return err
	}
	s.Report.Add("The first export after the load", RowRate, Series{Name: server.Name, Samples: []Sample{first}})
	if err := s.Compare(ctx, "One export", []Metric{RowRate, heap}, trial); err != nil {
		return err
	}
	rate, err := s.getPeakRate(ctx, "`peak` on the export's data", server)
	if err != nil {
		return err
	}
	return s.Compare(ctx, "`newest` in `peak` at half its peak rate", []Metric{TailLatency},
		s.newMixTrial("beside exports", server, server.getOpenLoopOptions("export", rate/2)),
		s.newMixTrial("alone", server, server.getOpenLoopOptions("peak", rate/2)))
}

func newExportTrial(server *Server) Trial {
	return Trial{Name: server.Name, Run: func(ctx context.Context) (Sample, error) { return runExport(ctx, server) }}
}

func runExport(ctx context.Context, server *Server) (Sample, error) {
	var result workload.ExportResult
	meter := cpuMeter{server: server}
	finished := make(chan error, 1)
	meter.start()
	go func() {
		var err error
		result, err = workload.Export(ctx, workload.ExportOptions{DSNs: server.DSNs[:1]})
		finished <- err
	}()
	var heapBytes float64
	for {
		select {
		case err := <-finished:
			meter.stop()
			return Sample{Rate: result.RowsPerSecond, BusyCores: meter.busyCores, HeapBytes: heapBytes}, errors.Join(err, meter.err)
		case <-time.After(250 * time.Millisecond):
			if server.cluster == nil {
				continue
			}
			metrics, err := server.cluster.FetchMetrics(ctx, server.cluster.Gateways[0])
			heapBytes, meter.err = max(heapBytes, metrics["go_memstats_heap_alloc_bytes"]), errors.Join(meter.err, err)
		}
	}
}
