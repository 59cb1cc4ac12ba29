// Package gateway runs the process that serves SQL clients. It holds no durable state.
package gateway

import "context"

// Run serves clients until ctx ends, and then drains.
func Run(ctx context.Context, config Config) error { panic("unimplemented") }
