package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	openConnections = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ordex_transport_connections", Help: "Open connections to and from other nodes, streams excluded.",
	})
	writeCount   = newCounter("writes_total", "Buffers written to node connections.")
	sentBytes    = newCounter("sent_bytes_total", "Bytes written to node connections.")
	dialFailures = newCounter("dial_failures_total", "Failed dials and handshakes.")
	silentPeers  = newCounter("silent_peers_total", "Connections closed because the peer was silent.")
	fullBuffers  = newCounter("buffer_full_total", "Frames refused because a write buffer was full.")
)

func newCounter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "ordex_transport_" + name, Help: help})
}
