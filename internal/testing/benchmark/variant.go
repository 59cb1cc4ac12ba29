package benchmark

import (
	"context"

	"ordex.invalid/ordex.git/internal/tools/cluster"
)

// measureHotCache compares the default with gateways that read every row from a store.
func (s *Suite) measureHotCache(ctx context.Context) error {
	return s.compareVariant(ctx, "no gateway cache", func() (*Server, error) {
		return s.StartOrdex(ctx, s.StoreCount, map[cluster.Role][]string{cluster.RoleGateway: {"--disable-hot-cache"}})
	})
}

func (s *Suite) measureReferenceBinary(ctx context.Context) error {
	if s.ReferenceBinary == "" {
		return nil
	}
	return s.compareVariant(ctx, "reference binary", func() (*Server, error) { return s.startReferenceBinary(ctx) })
}

// compareVariant saturates the default cluster and another one with each mix.
func (s *Suite) compareVariant(ctx context.Context, name string, startVariant func() (*Server, error)) error {
	// The shared cluster may have had writes, which the variant has not.
	s.stopShopServers()
	if err := s.startShopServers(ctx, false); err != nil {
		return err
	}
	variant, err := s.startShop(ctx, s.getShopParameters(), startVariant)
	if err != nil {
		return err
	}
	defer variant.Stop()
	for _, mix := range []string{"newest", "history", "peak"} {
		err := s.Compare(ctx, "`"+mix+"`", []Metric{CPUPerQuery}, s.newSaturatingTrial(s.ordex.Name, s.ordex, mix), s.newSaturatingTrial(name, variant, mix))
		if err != nil {
			return err
		}
	}
	return nil
}
