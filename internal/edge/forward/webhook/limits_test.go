package webhook

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/internal/edge/forward"
)

type roundTripper func(*http.Request) *http.Response

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r), nil }

func TestABacklogPassesATightLimitOnRequests(t *testing.T) {
	for name, c := range map[string]struct {
		every      time.Duration
		most       int // readings in a request
		status     int
		retryAfter string
		within     time.Duration
	}{
		"nginx's limit_req":     {200 * time.Millisecond, 1000, 503, "", time.Minute},
		"a long Retry-After":    {6 * time.Second, 1000, 429, "6", 3 * time.Minute},
		"a limit on their size": {6 * time.Second, 100, 429, "6", 20 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			receiver, _ := New(Config{URL: "http://receiver.example", Secret: secret, DiscardsRepeats: c.retryAfter == ""})
			tookAt := make(chan time.Time, 1)
			tookAt <- time.Time{}
			receiver.transport = new(http.Transport)
			receiver.transport.RegisterProtocol("http", roundTripper(func(r *http.Request) *http.Response {
				var events []event
				_ = json.NewDecoder(r.Body).Decode(&events)
				w, last := httptest.NewRecorder(), <-tookAt
				if time.Since(last) < c.every || len(events) > c.most {
					w.Header().Set("Retry-After", c.retryAfter)
					w.WriteHeader(c.status)
				} else {
					last = time.Now()
				}
				tookAt <- last
				return w.Result()
			}))
			items := readings(1200)
			for i, p := range items {
				p.Family = uint32(i % 6)
			}
			for began := time.Now(); len(items) > 0; time.Sleep(5 * time.Second) { // the forwarder's longest pause
				if time.Since(began) > c.within {
					t.Fatalf("%s: %d readings are left", name, len(items))
				}
				for opened, err := receiver.Connect(t.Context()); err == nil && len(items) > 0; {
					due, _ := opened.(*conn).Portion(items)
					err = opened.Send(t.Context(), due)
					items = slices.DeleteFunc(items, func(p *forward.Item) bool { return p.Fate() == forward.Delivered })
				}
			}
		})
	}
}
