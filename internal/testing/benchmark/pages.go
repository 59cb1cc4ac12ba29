package benchmark

import (
	"context"
	"fmt"

	"ordex.invalid/ordex.git/internal/tools/workload"
)

var pageMixes = []string{"newest", "history"}

// measurePages saturates both servers with each page query alone, and also gives Ordex only as many
// clients as PostgreSQL.
func (s *Suite) measurePages(ctx context.Context) error {
	if err := s.startShopServers(ctx, true); err != nil {
		return err
	}
	for _, mix := range pageMixes {
		title := "`" + mix + "`"
		series, err := s.Alternate(ctx, title, s.newSaturatingTrial(s.ordex.Name, s.ordex, mix), s.newSaturatingTrial(s.postgres.Name, s.postgres, mix),
			s.newMixTrial(s.ordex.Name, s.ordex, s.postgres.getSaturatingOptions(mix)))
		if err != nil {
			return err
		}
		for _, metric := range []Metric{CPUPerQuery, QueryRate} {
			s.Report.Add(title+" at saturation", metric, series[0], series[1])
		}
		for _, metric := range []Metric{CPUPerQuery, QueryRate, MedianLatency, TailLatency} {
			s.Report.Add(fmt.Sprintf("%s, %d clients", title, s.ConnectionCount), metric, series[2], series[1])
		}
	}
	return nil
}

func (s *Suite) newSaturatingTrial(name string, server *Server, mix string) Trial {
	return s.newMixTrial(name, server, server.getSaturatingOptions(mix))
}

func (s *Suite) measureIdleClient(ctx context.Context) error {
	if err := s.startShopServers(ctx, true); err != nil {
		return err
	}
	options := workload.RunOptions{Mix: "newest", ConnectionCount: 1}
	return s.Compare(ctx, "`newest`, one client", []Metric{MedianLatency, CPUPerQuery},
		s.newMixTrial(s.ordex.Name, s.ordex, options), s.newMixTrial(s.postgres.Name, s.postgres, options))
}

func (s *Suite) measureLiteralSQL(ctx context.Context) error {
	if err := s.startShopServers(ctx, false); err != nil {
		return err
	}
	for _, mix := range pageMixes {
		literal := s.ordex.getSaturatingOptions(mix)
		literal.Literal = true
		err := s.Compare(ctx, "`"+mix+"`", []Metric{CPUPerQuery}, s.newMixTrial("literal", s.ordex, literal), s.newSaturatingTrial("prepared", s.ordex, mix))
		if err != nil {
			return err
		}
	}
	return nil
}
