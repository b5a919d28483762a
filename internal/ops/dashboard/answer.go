package dashboard

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/internal/ops/report"
)

const answerTimeout = time.Minute

// question is one that the page asks. Its answer is sent as JSON, or in the format that the page names.
type question func(context.Context, url.Values) (any, error)

func (ask question) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), answerTimeout)
	defer cancel()
	var body bytes.Buffer
	var contentType string
	answer, err := ask(ctx, r.URL.Query())
	if err == nil {
		contentType, err = encode(&body, answer, r.FormValue("format"))
	}
	if err != nil {
		failureOf(err).write(w)
		return
	}
	w.Header().Set("Content-Type", contentType)
	_, _ = body.WriteTo(w) // it fails only if the browser has gone
}

func encode(w io.Writer, answer any, format string) (contentType string, err error) {
	if table, ok := answer.(interface{ WriteCSV(io.Writer) error }); ok && format == "csv" {
		return "text/csv; charset=utf-8", table.WriteCSV(w)
	}
	if r, ok := answer.(report.Report); ok && format == "html" {
		return "text/html; charset=utf-8", r.WritePage(w)
	}
	return "application/json", json.NewEncoder(w).Encode(answer)
}

// failure is an error in an operator's words, with the network's own apart.
type failure struct {
	Message string `json:"message"`
	Detail  string `json:"detail,omitempty"`
	// Refused says that the cluster no longer lets the dashboard in, which must then show nothing that it had from there.
	Refused bool `json:"refused,omitempty"`
	code    int
}

func (f *failure) Error() string { return f.Message }

func failureOf(err error) *failure {
	if known, ok := errors.AsType[*failure](err); ok {
		return known
	}
	f := &failure{Detail: status.Convert(err).Message(), code: http.StatusBadGateway}
	switch code := status.Code(err); {
	case code == codes.NotFound:
		return &failure{Message: f.Detail, code: http.StatusNotFound}
	case code == codes.FailedPrecondition:
		return &failure{Message: f.Detail, code: http.StatusConflict}
	case code == codes.Unauthenticated, code == codes.PermissionDenied:
		f.Message, f.Detail, f.Refused = "The cluster refuses the dashboard's credential: "+f.Detail+". Run `reweave dashboard` with one that is valid.", "", true
	case code == codes.Unavailable, errors.Is(err, context.DeadlineExceeded):
		f.Message = "The cluster does not answer, or a shard has no leader. Check that its nodes run, and that this machine can reach them."
	default:
		f.Message = "The cluster could not answer this."
	}
	return f
}

func (f *failure) write(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(f.code)
	_ = json.NewEncoder(w).Encode(f) // it fails only if the browser has gone
}
