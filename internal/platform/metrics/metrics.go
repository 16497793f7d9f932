// Package metrics defers the registration of Prometheus metrics until a node serves them.
//
// Metrics are package variables, so every command creates them. Registering one
// starts a goroutine and waits for it, which would slow the start of each client command.
package metrics

import (
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

var registerer = &deferredRegisterer{Registerer: prometheus.DefaultRegisterer}

// Factory creates metrics that Handler serves.
var Factory = promauto.With(registerer)

type deferredRegisterer struct {
	prometheus.Registerer
	mutex     sync.Mutex
	isServing bool
	pending   []prometheus.Collector
}

func (r *deferredRegisterer) MustRegister(collectors ...prometheus.Collector) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isServing {
		r.Registerer.MustRegister(collectors...)
	} else {
		r.pending = append(r.pending, collectors...)
	}
}

// Handler serves the default registry, with the metrics of Factory.
func Handler() http.Handler {
	registerer.mutex.Lock()
	defer registerer.mutex.Unlock()
	registerer.Registerer.MustRegister(registerer.pending...)
	registerer.isServing, registerer.pending = true, nil
	return promhttp.Handler()
}
