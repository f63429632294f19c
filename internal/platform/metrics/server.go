// Package metrics serves a process's Prometheus metrics, health check and profiles over HTTP.
package metrics

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/platform/release"
)

// requestTimeout bounds reading a request's header, and a Source call.
const requestTimeout = 3 * time.Second

// Sample is the value of one time series.
type Sample struct {
	// Name lacks the prefix picket_SUBSYSTEM_.
	Name   string
	Labels prometheus.Labels
	Value  float64
	// Distribution replaces Value in a histogram.
	Distribution *latency.Distribution
}

// Source returns the current samples, and an error if the process is not healthy.
type Source func(ctx context.Context) ([]Sample, error)

// Options configures Serve.
type Options struct {
	Address string
	// Subsystem is the part of each metric's name after "picket_".
	Subsystem string
	Source    Source
	// TLSConfig is the one with which the process serves the cluster. The expiry of its certificate is a metric.
	TLSConfig *tls.Config
}

// Serve answers /metrics, /health and /debug/pprof/ until ctx ends. It returns at once if Address is empty.
func Serve(ctx context.Context, options Options) error {
	if options.Address == "" {
		return nil
	}
	server := &http.Server{Addr: options.Address, Handler: newHandler(options), ReadHeaderTimeout: requestTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve metrics_address: %w", err)
	}
	return nil
}

func newHandler(options Options) http.Handler {
	collector := &collector{options}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	router := http.NewServeMux()
	router.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	router.HandleFunc("GET /health", func(writer http.ResponseWriter, _ *http.Request) {
		if _, err := collector.readSamples(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(writer, "ok")
	})
	router.HandleFunc("GET /debug/pprof/", pprof.Index)
	router.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	router.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return router
}

type collector struct {
	options Options
}

func (c *collector) readSamples() ([]Sample, error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	return c.options.Source(ctx)
}

// Describe implements prometheus.Collector. It is empty because the names are known only at run time.
func (*collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *collector) Collect(metrics chan<- prometheus.Metric) {
	samples, err := c.readSamples()
	samples = append(samples, Sample{Name: "healthy", Value: convertBool(err == nil)},
		Sample{Name: "build_info", Labels: prometheus.Labels{"version": release.GetVersion()}, Value: 1})
	if certificate, err := c.options.TLSConfig.GetCertificate(nil); err == nil {
		samples = append(samples, Sample{Name: "certificate_expiry_timestamp_seconds", Value: float64(certificate.Leaf.NotAfter.Unix())})
	}
	for _, sample := range samples {
		metrics <- sample.buildMetric(c.options.Subsystem)
	}
}

func (s *Sample) buildMetric(subsystem string) (metric prometheus.Metric) {
	defined := findDefinition(s.Name)
	description := prometheus.NewDesc(prometheus.BuildFQName("picket", subsystem, s.Name), defined.help, nil, s.Labels)
	var err error
	if d := s.Distribution; d != nil {
		metric, err = prometheus.NewConstHistogram(description, d.CountSamples(), d.Sum.Seconds(), maps.Collect(d.ListCumulativeCounts))
	} else {
		metric, err = prometheus.NewConstMetric(description, defined.valueType, s.Value)
	}
	if err != nil {
		return prometheus.NewInvalidMetric(description, err)
	}
	return metric
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
