package postgres

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"ordex.invalid/ordex.git/internal/base/wait"
)

const standbyCount = 2

// StartReplicated is Start with two standbys. A commit waits until one of them has synced it, and so survives the
// loss of any one server. The usage of the returned primary includes theirs, and they stop with it.
func StartReplicated(ctx context.Context, options Options) (*Server, error) {
	options.Settings = slices.Concat([]string{"synchronous_standby_names=ANY 1 (*)", "wal_keep_size=256MB"}, options.Settings)
	primary, err := Start(ctx, options)
	if err != nil {
		return nil, err
	}
	options.Directory, options.primary = "", primary
	if err := primary.startStandbys(ctx, options); err != nil {
		primary.Stop()
		return nil, fmt.Errorf("start %d standbys: %w", standbyCount, err)
	}
	return primary, nil
}

func (s *Server) startStandbys(ctx context.Context, options Options) error {
	for range standbyCount {
		standby, err := Start(ctx, options)
		if err != nil {
			return err
		}
		s.standbys = append(s.standbys, standby)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	connection, err := pgconn.Connect(ctx, s.DSN)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	for range wait.Tick(ctx, wait.Alignment) {
		results, err := connection.Exec(ctx, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'").ReadAll()
		if err != nil || string(results[0].Rows[0][0]) == strconv.Itoa(standbyCount) {
			return err
		}
	}
	return ctx.Err()
}
