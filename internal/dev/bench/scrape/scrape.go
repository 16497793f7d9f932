// Package scrape reads a node's Prometheus metrics.
package scrape

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Metrics holds one scrape by metric name.
type Metrics map[string]*dto.MetricFamily

// ReadMetrics scrapes url.
func ReadMetrics(ctx context.Context, url string) (Metrics, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("scrape %q: status %s", url, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(response.Body)
}

// SumSeries adds the series of name that have all labels, each given as "key=value".
// A histogram contributes its sample count. An unknown name gives 0.
func (m Metrics) SumSeries(name string, labels ...string) float64 {
	var sum float64
	for _, series := range m[name].GetMetric() {
		matchCount := 0
		for _, label := range series.GetLabel() {
			if slices.Contains(labels, label.GetName()+"="+label.GetValue()) {
				matchCount++
			}
		}
		if matchCount == len(labels) {
			sum += series.GetCounter().GetValue() + series.GetGauge().GetValue() + float64(series.GetHistogram().GetSampleCount())
		}
	}
	return sum
}
