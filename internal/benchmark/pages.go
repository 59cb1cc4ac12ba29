package benchmark

import (
	"context"

	"ordex/internal/workload"
)

var pageMixes = []string{"newest", "history"}

// measurePages saturates both servers with each page query alone.
func (s *Suite) measurePages(ctx context.Context) error {
	if err := s.startShopServers(ctx, true); err != nil {
		return err
	}
	for _, mix := range pageMixes {
		metrics := []Metric{CPUPerQuery, QueryRate, MedianLatency, TailLatency}
		if err := s.compareWithPostgres(ctx, "`"+mix+"`", metrics, workload.RunOptions{Mix: mix}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Suite) measureIdleClient(ctx context.Context) error {
	if err := s.startShopServers(ctx, true); err != nil {
		return err
	}
	return s.compareWithPostgres(ctx, "`newest`, one client", []Metric{MedianLatency}, workload.RunOptions{Mix: "newest", ConnectionCount: 1})
}

func (s *Suite) compareWithPostgres(ctx context.Context, title string, metrics []Metric, options workload.RunOptions) error {
	return s.Compare(ctx, title, metrics, s.newMixTrial(s.ordex.Name, s.ordex, options), s.newMixTrial(s.postgres.Name, s.postgres, options))
}

func (s *Suite) measureLiteralSQL(ctx context.Context) error {
	if err := s.startShopServers(ctx, false); err != nil {
		return err
	}
	for _, mix := range pageMixes {
		err := s.Compare(ctx, "`"+mix+"`", []Metric{CPUPerQuery},
			s.newMixTrial("literal", s.ordex, workload.RunOptions{Mix: mix, Literal: true}),
			s.newMixTrial("prepared", s.ordex, workload.RunOptions{Mix: mix}))
		if err != nil {
			return err
		}
	}
	return nil
}
