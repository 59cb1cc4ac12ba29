package node

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
)

// Availability serves /available, which tells whether the cluster can run this node's queries.
type Availability struct {
	check atomic.Pointer[func(context.Context) error]
}

// SetCheck supplies the test once the node has reached the cluster.
func (a *Availability) SetCheck(check func(context.Context) error) { a.check.Store(&check) }

func (a *Availability) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	err := errors.New("the node has not reached the cluster yet")
	if check := a.check.Load(); check != nil {
		err = (*check)(request.Context())
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(writer, "available\n")
}
