package thingsstack

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/ops/metersync"
)

func TestARefusedApplicationEndsNoOthersEvents(t *testing.T) {
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if request, _ := io.ReadAll(r.Body); strings.Contains(string(request), `"gas"`) {
			http.Error(w, `{"code":7,"message":"no rights"}`, http.StatusForbidden)
			return
		}
		fmt.Fprint(w, `{"result":{"identifiers":[{"device_ids":{"device_id":"m1","application_ids":{"application_id":"water"}}}]}}`)
	}))
	defer mock.Close()
	s, err := New(Config{URL: mock.URL})
	if err != nil {
		t.Fatal(err)
	}
	var leftOut error
	var changed metersync.Device
	err = s.Watch(t.Context(), []string{"gas", "water"}, func(err error) { leftOut = err }, func(d metersync.Device) { changed = d })
	if changed.String() != "water/m1" || !strings.Contains(fmt.Sprint(leftOut), `"gas"`) {
		t.Errorf("it heard of %q, left out %v, and ended with %v", changed, leftOut, err)
	}
}
