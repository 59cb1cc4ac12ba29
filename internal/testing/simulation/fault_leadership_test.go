package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

func init() {
	// A server that shuts down hands its leaderships over, and gets them back after its restart.
	faults["transfer_leadership"] = func(r *run, random *rand.Rand, duration time.Duration) {
		restartGracefully(r.drawLeader(random), duration)
	}
}

func restartGracefully(target *node, downtime time.Duration) {
	stopped := target.getProcess()
	stopped.terminate()
	<-stopped.exited
	killNode(target, downtime)
}

// drawLeader returns the leader of meta or of a group, or any server if meta does not answer.
func (r *run) drawLeader(random *rand.Rand) *node {
	ctx, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
	defer cancel()
	status, err := r.admin.GetStatus(ctx)
	if err != nil {
		return drawTarget(random, r.servers...)
	}
	addresses := []string{status.MetaLeader, status.MetaLeader}
	for _, store := range status.Stores {
		if store.LeaderCount > 0 {
			addresses = append(addresses, store.Address)
		}
	}
	address := draw(random, addresses...)
	return drawTarget(random, r.servers[slices.IndexFunc(r.servers, func(server *node) bool { return server.address == address })])
}
