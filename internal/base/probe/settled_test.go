package probe

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

type rebuilding struct{}

func (rebuilding) Metrics() prometheus.Gatherer { return nil }
func (rebuilding) Problem() error               { return nil }
func (rebuilding) Unsettled() error             { return errors.New("replicas are moving") }

func TestOnlyThoseWhoAskWaitForAMemberToSettle(t *testing.T) {
	for path, want := range map[string]int{"/readyz": http.StatusOK, "/readyz?settled": http.StatusServiceUnavailable} {
		answer := httptest.NewRecorder()
		pages(rebuilding{}).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
		if answer.Code != want {
			t.Errorf("%s gave %d, and not %d", path, answer.Code, want)
		}
	}
}
