package webhook

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/forward"
)

const secret = "whsec_b25seSBmb3IgdGhlc2UgdGVzdHMsIGFuZCBwdWJsaWM="

type event struct{ FCnt uint32 }

// connect gives handle each batch that is signed, and not empty.
func connect(t *testing.T, config Config, handle func(http.ResponseWriter, []event)) (*conn, *httptest.Server) {
	verifier, _ := standardwebhooks.NewWebhook(secret)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var events []event
		body, _ := io.ReadAll(r.Body)
		if err := verifier.Verify(body, r.Header); err != nil || json.Unmarshal(body, &events) != nil || r.Header.Get("Authorization") != config.Authorization {
			t.Errorf("got %q with %v: %v", body, r.Header, err)
		} else if len(events) > 0 {
			handle(w, events)
		}
	}))
	t.Cleanup(server.Close)
	config.URL, config.Secret = server.URL+"/in?token=hidden", secret
	receiver, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	c, err := receiver.Connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c.(*conn), server
}

func readings(n int) (items []*forward.Item) {
	for i := range uint32(n) {
		items = append(items, &forward.Item{Reading: &api.Reading{Fcnt: i}})
	}
	return items
}

func TestOnlyWhatWasSurelyNotTakenIsSentAgain(t *testing.T) {
	const hangUp = 0
	for _, c := range []struct {
		status     int
		retryAfter string
		want       forward.Fate
	}{
		{200, "", forward.Delivered}, {204, "", forward.Delivered},
		{400, "", forward.Unsent}, {401, "", forward.Unsent}, {413, "", forward.Unsent}, {301, "", forward.Unsent}, {307, "", forward.Unsent},
		{429, "30", forward.Unsent}, {503, "30", forward.Unsent},
		{503, "", forward.Unsure}, {500, "", forward.Unsure}, {502, "", forward.Unsure}, {504, "", forward.Unsure}, {302, "", forward.Unsure}, {303, "", forward.Unsure},
		{hangUp, "", forward.Unsure},
	} {
		for _, discards := range []bool{false, true} {
			requests, want := make(chan int, 9), c.want
			conn, _ := connect(t, Config{DiscardsRepeats: discards, Authorization: "Bearer hidden"}, func(w http.ResponseWriter, _ []event) {
				if requests <- 1; c.status == hangUp {
					panic(http.ErrAbortHandler)
				}
				w.Header().Set("Location", "/elsewhere")
				w.Header().Set("Retry-After", c.retryAfter)
				w.WriteHeader(c.status)
			})
			if discards && want == forward.Unsure {
				want = forward.Unsent
			}
			items := readings(1)
			err := conn.Send(t.Context(), items)
			if items[0].Fate() != want || len(requests) != 1 || (err == nil) != (want == forward.Delivered) || err != nil && strings.Contains(err.Error(), "hidden") {
				t.Errorf("%+v, discards %v: fate %d after %d requests: %v", c, discards, items[0].Fate(), len(requests), err)
			}
		}
	}
}

func TestAReceiverThatHasGonePutsNothingInDoubt(t *testing.T) {
	conn, server := connect(t, Config{}, nil)
	conn.Close()
	server.Close()
	items := readings(3)
	if err := conn.Send(t.Context(), items); err == nil || items[0].Fate() != forward.Unsent || strings.Contains(err.Error(), "hidden") {
		t.Errorf("fate %d: %v", items[0].Fate(), err)
	}
}

func TestBatchesGrowFromOneReadingToWhatTheReceiverTakes(t *testing.T) {
	const most, total = 100, 2000
	sizes, taken, busy := make(chan int, total), make(chan uint32, 2*total), make(chan bool, 1)
	busy <- true
	conn, _ := connect(t, Config{}, func(w http.ResponseWriter, events []event) {
		switch sizes <- len(events); {
		case len(events) > most:
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		case len(events) > 10 && len(busy) > 0 && <-busy:
			w.WriteHeader(http.StatusTooManyRequests)
		default:
			for _, e := range events {
				taken <- e.FCnt
			}
		}
	})
	items := readings(total)
	items[7].Reading = &api.Reading{Erased: true}
	for rest := items; len(rest) > 0; {
		var due []*forward.Item
		due, rest = conn.Portion(rest)
		if err := conn.Send(t.Context(), due); err != nil {
			t.Fatal(err)
		}
	}
	if requests, first := len(sizes), <-sizes; first != 1 || requests > 2*total/most+10 || len(taken) != total-1 {
		t.Fatalf("%d readings in %d requests, of which the first had %d", len(taken), requests, first)
	}
	for want := range uint32(total) {
		if want != 7 && <-taken != want {
			t.Fatalf("reading %d is out of order", want)
		}
	}
	if slices.ContainsFunc(items, func(p *forward.Item) bool { return p.Fate() != forward.Delivered }) {
		t.Error("not all count as delivered")
	}
}

func TestBadSettingsAreRefusedWithoutTheirSecrets(t *testing.T) {
	for _, config := range []Config{
		{URL: "billing.example/in?hidden", Secret: secret},
		{URL: "https://me:hidden@billing.example", Secret: secret},
		{URL: "https://billing.example:hidden", Secret: secret},
		{URL: "https://billing.example", Secret: secret, Authorization: "hidden\r\nHost: other"},
		{URL: "https://billing.example"},
		{URL: "https://billing.example", Secret: "hiddenAA"},
		{URL: "https://billing.example", Secret: strings.Repeat("hidden! ", 5)},
	} {
		if _, err := New(config); err == nil || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%+v: got %v", config, err)
		}
	}
}

func TestAReceiverThatSaysNotNowIsWithinReach(t *testing.T) {
	for _, c := range []struct {
		status     int
		retryAfter string
		reached    bool
	}{{429, "", true}, {503, "1", true}, {503, "", false}, {401, "", false}} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", c.retryAfter)
			w.WriteHeader(c.status)
		}))
		receiver, err := New(Config{URL: server.URL, Secret: secret})
		if err != nil {
			t.Fatal(err)
		}
		if err := receiver.Reach(t.Context()); (err == nil) != c.reached {
			t.Errorf("%+v: got %v", c, err)
		}
		server.Close()
	}
}
