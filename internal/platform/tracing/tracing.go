// Package tracing continues a caller's W3C trace through the nodes, and exports its spans with OpenTelemetry.
// A node starts no trace, so a request without a traceparent costs one header lookup.
package tracing

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

const (
	flushTimeout = 2 * time.Second
	// maxValueLength bounds the names and attributes, of which callers choose some.
	maxValueLength = 256
)

// StartExport sends this process's spans over OTLP/HTTP to the base URL endpoint, or else to the one in OpenTelemetry's variables.
// Without either it does nothing, and the process only passes traces on. stop sends the remaining spans.
func StartExport(ctx context.Context, endpoint, serviceName, version string) (stop func(), _ error) {
	var options []otlptracehttp.Option
	if endpoint != "" {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
			return nil, fmt.Errorf("the OTLP endpoint is %q, expected an http or https URL", endpoint)
		}
		options = append(options, otlptracehttp.WithEndpointURL(parsed.JoinPath("v1/traces").String()))
	} else if os.Getenv("OTEL_EXPORTER_OTLP_ENDPOINT") == "" && os.Getenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT") == "" {
		return func() {}, nil
	}
	exporter, err := otlptracehttp.New(ctx, options...)
	if err != nil {
		return nil, err
	}
	process, err := resource.New(ctx, resource.WithAttributes(attribute.String("service.name", serviceName), attribute.String("service.version", version)),
		resource.WithHost(), resource.WithProcessPID(), resource.WithFromEnv())
	if err != nil {
		return nil, err
	}
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter), sdktrace.WithResource(process))
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { slog.Warn("cannot export spans", "error", err) }))
	otel.SetTracerProvider(provider)
	return func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), flushTimeout)
		defer cancel()
		if err := provider.Shutdown(ctx); err != nil {
			otel.Handle(err)
		}
	}, nil
}

// InjectHeader makes a request part of the trace of ctx, if that has one.
func InjectHeader(ctx context.Context, header http.Header) {
	propagation.TraceContext{}.Inject(ctx, propagation.HeaderCarrier(header))
}

// WrapHandler gives a span to each request that has a valid traceparent.
func WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx := propagation.TraceContext{}.Extract(request.Context(), propagation.HeaderCarrier(request.Header))
		if !trace.SpanContextFromContext(ctx).IsValid() {
			next.ServeHTTP(writer, request)
			return
		}
		ctx, span := otel.Tracer("snapws").Start(ctx, getSpanName(request), trace.WithSpanKind(trace.SpanKindServer))
		defer span.End()
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// getSpanName returns SERVICE/METHOD for an RPC. Of any other path it keeps the first component, since the others are IDs.
func getSpanName(request *http.Request) string {
	name := strings.TrimPrefix(request.URL.Path, "/")
	if !strings.HasPrefix(name, "snapws.") {
		component, _, _ := strings.Cut(name, "/")
		name = request.Method + " /" + component
	}
	return formatValue(name)
}

func formatValue(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxValueLength)], "")
}

// RecordResult describes the span of ctx, if that is being recorded. result is "ok" or an error code.
func RecordResult(ctx context.Context, result string, attributes ...slog.Attr) {
	span := trace.SpanFromContext(ctx)
	if !span.IsRecording() {
		return
	}
	if result != "ok" {
		span.SetStatus(codes.Error, result)
	}
	for _, described := range attributes {
		span.SetAttributes(attribute.String("snapws."+described.Key, formatValue(described.Value.String())))
	}
}

// GetTraceID returns the ID of the trace of ctx, or "".
func GetTraceID(ctx context.Context) string {
	if parent := trace.SpanContextFromContext(ctx); parent.IsValid() {
		return parent.TraceID().String()
	}
	return ""
}
