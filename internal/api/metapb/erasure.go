package metapb

import (
	"time"

	"ordex.invalid/ordex.git/internal/base/transport"
)

// Methods of `ordex admin erase`, from cluster version 4 on.
const (
	// MethodPauseBalancer pauses the leader's balancer for BalancerPauseDuration.
	MethodPauseBalancer transport.Method = 150 // Empty; Empty
	// MethodEraseJobFailures is a log command. It removes the error texts of the jobs that had ended at the request's
	// timestamp, and returns its own timestamp.
	MethodEraseJobFailures transport.Method = 151 // ErasureTimestamp; ErasureTimestamp
	// MethodPurgeMember makes any member delete its copies of the states before the timestamp. The reply has no status byte.
	MethodPurgeMember transport.Method = 152 // ErasureTimestamp; Empty
)

// BalancerPauseDuration is the effect of one MethodPauseBalancer, so that an interrupted erasure leaves no state behind.
const BalancerPauseDuration = 5 * time.Second
