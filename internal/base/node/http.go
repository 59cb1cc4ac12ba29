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

	"ordex.invalid/ordex.git/internal/base/certs"
	"ordex.invalid/ordex.git/internal/base/machine"
	"ordex.invalid/ordex.git/internal/base/transport"
)

// startHTTPServer serves the endpoints under the same rule as node traffic: loopback only, unless
// TLS or --insecure is set.
func startHTTPServer(config Config, network *transport.Config, isReady func() bool) (*http.Server, error) {
	address := config.HTTPAddress
	if err := network.CheckListenAddress(address); err != nil {
		return nil, fmt.Errorf("--http: %w", err)
	}
	credentials, err := certs.Load(network.CertsDirectory)
	if err != nil {
		return nil, err
	}
	listener, err := machine.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("--http: %w", err)
	}
	if credentials != nil {
		listener = tls.NewListener(listener, credentials.NewServerConfig(tls.VerifyClientCertIfGiven))
	}
	server := &http.Server{Handler: newHandler(config, credentials, isReady), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("HTTP server failed", "address", address, "error", err)
		}
	}()
	return server, nil
}

func newHandler(config Config, credentials *certs.Credentials, isReady func() bool) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", restrictPeers(promhttp.HandlerFor(newGatherer(config.ForeignComponents, credentials), promhttp.HandlerOpts{}), checkMonitorPeer))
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
	if config.Availability != nil {
		mux.Handle("GET /available", config.Availability)
	}
	// Profiles can hold rows, so they need the credential that opens the data anyway.
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "symbol": pprof.Symbol, "trace": pprof.Trace} {
		mux.Handle("/debug/pprof/"+name, restrictPeers(handler, certs.CheckNodePeer))
	}
	return mux
}

// restrictPeers refuses the requests over TLS that checkPeer returns an error for.
func restrictPeers(handler http.Handler, checkPeer func(tls.ConnectionState) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.TLS != nil {
			if err := checkPeer(*request.TLS); err != nil {
				http.Error(writer, err.Error(), http.StatusForbidden)
				return
			}
		}
		handler.ServeHTTP(writer, request)
	}
}

func checkMonitorPeer(state tls.ConnectionState) error {
	if len(state.VerifiedChains) == 0 {
		return errors.New("the client certificate monitor.crt is required")
	}
	return nil
}

func newGatherer(foreignComponents []string, credentials *certs.Credentials) prometheus.GathererFunc {
	registry := prometheus.NewRegistry()
	if credentials != nil {
		registry.MustRegister(prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "ordex_certificate_expiry_timestamp_seconds", Help: "End of the validity of node.crt, in Unix time."},
			func() float64 { return float64(credentials.GetExpiry().Unix()) },
		))
	}
	isForeign := func(family *dto.MetricFamily) bool {
		return slices.ContainsFunc(foreignComponents, func(component string) bool {
			return strings.HasPrefix(family.GetName(), "ordex_"+component+"_")
		})
	}
	return func() ([]*dto.MetricFamily, error) {
		families, err := prometheus.Gatherers{prometheus.DefaultGatherer, registry}.Gather()
		return slices.DeleteFunc(families, isForeign), err
	}
}
