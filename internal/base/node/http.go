package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// startHTTPServer serves the endpoints under the same rule as node traffic: loopback only, unless
// clients must present a certificate of the cluster or --insecure is set.
func startHTTPServer(config Config, network *transport.Config, isReady func() bool) (*http.Server, error) {
	address := config.HTTPAddress
	if err := network.CheckListenAddress(address); err != nil {
		return nil, fmt.Errorf("--http: %w", err)
	}
	tlsConfig, err := network.LoadMutualTLSConfig()
	if err != nil {
		return nil, err
	}
	listener, err := machine.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("--http: %w", err)
	}
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	server := &http.Server{Handler: newHandler(config.ForeignComponents, isReady), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("HTTP server failed", "address", address, "error", err)
		}
	}()
	return server, nil
}

func newHandler(foreignComponents []string, isReady func() bool) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(newGatherer(foreignComponents), promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /health", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "healthy\n")
	})
	mux.HandleFunc("GET /ready", func(writer http.ResponseWriter, _ *http.Request) {
		if !isReady() {
			http.Error(writer, "starting or draining", http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(writer, "ready\n")
	})
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

func newGatherer(foreignComponents []string) prometheus.GathererFunc {
	isForeign := func(family *dto.MetricFamily) bool {
		return slices.ContainsFunc(foreignComponents, func(component string) bool {
			return strings.HasPrefix(family.GetName(), "ordex_"+component+"_")
		})
	}
	return func() ([]*dto.MetricFamily, error) {
		families, err := prometheus.DefaultGatherer.Gather()
		return slices.DeleteFunc(families, isForeign), err
	}
}
