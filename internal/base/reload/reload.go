// Package reload keeps a value that comes from files, such as a certificate or a password, current.
package reload

import (
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// maxAge bounds the cost of a burst of connections.
const maxAge = time.Second

// Value is loaded again on use, so a change needs no signal and no restart. It is safe for concurrent use.
type Value[T any] struct {
	load    func() (T, error)
	reloads rate.Sometimes
	current atomic.Pointer[T]
}

// New fails if the first call of load does.
func New[T any](load func() (T, error)) (*Value[T], error) {
	value := &Value[T]{load: load, reloads: rate.Sometimes{Interval: maxAge}}
	return value, value.update()
}

// Get returns the newest value that could be loaded: files are briefly inconsistent while they are replaced.
func (v *Value[T]) Get() T {
	v.reloads.Do(func() {
		if err := v.update(); err != nil {
			slog.Warn("cannot reload a file; its previous content stays in use", "error", err)
		}
	})
	return *v.current.Load()
}

func (v *Value[T]) update() error {
	loaded, err := v.load()
	if err == nil {
		v.current.Store(&loaded)
	}
	return err
}
