package pgwire

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	openConnectionCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ordex_gateway_connections", Help: "Authenticated client connections.",
	})
	refusedConnectionCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_gateway_refused_connections_total", Help: "Client connections refused by --max-connections.",
	})
	authenticationFailureCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ordex_gateway_authentication_failures_total", Help: "Client connections with a wrong user name or password.",
	})
)
