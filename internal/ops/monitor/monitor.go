// Package monitor serves metrics and health checks for nodes and clients. It
// reads their figures when it is scraped, and adds nothing to an operation.
package monitor

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"forkguard.dev/forkguard/internal/sys/latency"
)

// Serve serves h on l in the background, until stop.
func Serve(l net.Listener, h http.Handler) (stop func() error) {
	server := &http.Server{Handler: h, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute}
	go server.Serve(l)
	return server.Close
}

// metric is one metric. It is a counter if its name ends in _total.
type metric struct {
	name  string
	value float64
	help  string
}

// A collector takes all its figures at one moment.
type collector struct {
	prefix  string
	metrics func() []metric
}

func (c collector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c collector) Collect(out chan<- prometheus.Metric) {
	for _, f := range c.metrics() {
		kind := prometheus.GaugeValue
		if strings.HasSuffix(f.name, "_total") {
			kind = prometheus.CounterValue
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(c.prefix+f.name, f.help, nil, nil), kind, f.value)
	}
}

// stages is one histogram of seconds, with a label for each stage.
type stages struct {
	name, help string
	byLabel    map[string]*latency.Histogram
}

func (s stages) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(s, out) }

func (s stages) Collect(out chan<- prometheus.Metric) {
	desc := prometheus.NewDesc(s.name, s.help, []string{"stage"}, nil)
	for label, histogram := range s.byLabel {
		count, sum, buckets := histogram.Read()
		out <- prometheus.MustNewConstHistogram(desc, count, sum, buckets, label)
	}
}

func handle(mux *http.ServeMux, c collector, alive func() bool, ready func(context.Context) error, more ...prometheus.Collector) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(more...)
	registry.MustRegister(c, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		if alive() {
			fmt.Fprintln(w, "alive")
		} else {
			http.Error(w, "stopped", http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if err := ready(r.Context()); err == nil {
			fmt.Fprintln(w, "ready")
		} else {
			http.Error(w, "not ready: "+err.Error(), http.StatusServiceUnavailable)
		}
	})
}

func boolValue(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
