package httpapi

import (
	"context"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// tableFilterKey selects the result of newTableFilter in a request's context.
type tableFilterKey struct{}

// newMetricsHandler serves everyone, but omits each series whose label "table" names a table that the client may not read.
func newMetricsHandler(registry prometheus.Gatherer, clients *service.Service) http.Handler {
	limited := LimitReports(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		hidesTable := request.Context().Value(tableFilterKey{}).(func(string) bool)
		isHidden := func(label *dto.LabelPair) bool { return label.GetName() == "table" && hidesTable(label.GetValue()) }
		promhttp.HandlerFor(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
			families, err := registry.Gather()
			for _, family := range families {
				family.Metric = slices.DeleteFunc(family.Metric, func(series *dto.Metric) bool {
					return slices.ContainsFunc(series.GetLabel(), isHidden)
				})
			}
			return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool { return len(family.Metric) == 0 }), err
		}), promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	}))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A slow login must not hold a turn of limited.
		ctx := context.WithValue(request.Context(), tableFilterKey{}, newTableFilter(clients, request))
		limited.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// newTableFilter treats a client whose login fails as anonymous, so that monitoring survives a changed password.
func newTableFilter(clients *service.Service, request *http.Request) (hidesTable func(name string) bool) {
	if clients == nil || clients.GetState() == nil {
		return func(string) bool { return true }
	}
	userName := ""
	if name, password, hasLogin := request.BasicAuth(); hasLogin && len(clients.GetState().Users) > 0 {
		if identity, err := clients.Authenticate(request.Context(), name, password); err == nil {
			userName = identity.Name
		}
	}
	return auth.NewVisibility(clients.GetState(), userName).HidesTable
}
