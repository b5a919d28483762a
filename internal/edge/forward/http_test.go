//go:build integration

package forward_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/lab/await"
)

// receiver is a billing system, 20 ms away.
type receiver struct {
	*httptest.Server
	// trouble, if set, answers for a batch, and calls store if that is kept all the same.
	trouble atomic.Pointer[func(w http.ResponseWriter, store func())]

	mu       sync.Mutex
	arrivals map[meterCounter]int
	place    map[meterCounter]int // among the first arrivals, from 1
}

type meterCounter struct {
	meter frame.EUI64
	fcnt  uint32
}

func startReceiver(t testing.TB) *receiver {
	verifier := must(standardwebhooks.NewWebhook(os.Getenv("REWEAVE_HTTP_SECRET")))
	r := &receiver{arrivals: map[meterCounter]int{}, place: map[meterCounter]int{}}
	r.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || verifier.Verify(body, request.Header) != nil {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		if trouble := r.trouble.Load(); trouble != nil && string(body) != "[]" {
			(*trouble)(w, func() { r.store(body) })
			return
		}
		r.store(body)
		time.Sleep(20 * time.Millisecond)
	}))
	t.Cleanup(r.Close)
	return r
}

func (r *receiver) store(body []byte) {
	var events []struct {
		DeviceInfo struct{ DevEui frame.EUI64 }
		FCnt       uint32
	}
	check(json.Unmarshal(body, &events))
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range events {
		name := meterCounter{e.DeviceInfo.DevEui, e.FCnt}
		if r.arrivals[name]++; r.arrivals[name] == 1 {
			r.place[name] = len(r.arrivals)
		}
	}
}

// outOfOrder goes by the cluster's order, which is not that of the counters if stations have sent some reports again.
func (r *receiver) outOfOrder(delivered []*api.Reading) (count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := map[frame.EUI64]int{}
	for _, reading := range delivered {
		meter := frame.EUI64(reading.DevEui)
		place, arrived := r.place[meterCounter{meter, reading.Fcnt}]
		if arrived && place < last[meter] {
			count++
		}
		last[meter] = max(last[meter], place)
	}
	return count
}

func (r *receiver) distinct() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.arrivals)
}

// suffer is a fault that lasts until it has hit some batches.
func (r *receiver) suffer(t *testing.T, batches int32, trouble func(w http.ResponseWriter, store func())) func() {
	return func() {
		var hit atomic.Int32
		r.trouble.Store(new(func(w http.ResponseWriter, store func()) { hit.Add(1); trouble(w, store) }))
		await.Until(t, "the fault to hit", func() bool { return hit.Load() >= batches })
		r.trouble.Store(nil)
	}
}

// runThroughFaults returns the number of readings, once all are confirmed.
func (r *receiver) runThroughFaults(t *testing.T, c *cluster, flags ...string) int {
	forwarder := c.forward(append([]string{"http", r.URL}, flags...)...)
	stop := c.load(500, faultRate)
	inTurn(t, r.distinct,
		r.suffer(t, 3, func(w http.ResponseWriter, _ func()) { w.WriteHeader(http.StatusTooManyRequests) }),
		r.suffer(t, 3, func(_ http.ResponseWriter, store func()) { time.Sleep(time.Second); store() }),
		func() { c.nodes[0].Kill() },
		func() {
			check(c.nodes[0].Start())
			check(forwarder.Stop(t.Context()))
			check(forwarder.Start())
		},
		func() {
			await.Until(t, "none of those to leave any doubt", func() bool { return len(c.inDoubt("http")) == 0 })
			r.suffer(t, 1, func(_ http.ResponseWriter, store func()) { store(); panic(http.ErrAbortHandler) })()
		},
		r.suffer(t, 1, func(w http.ResponseWriter, _ func()) { w.WriteHeader(http.StatusBadGateway) }),
		func() {
			r.suffer(t, 1, func(http.ResponseWriter, func()) { time.Sleep(time.Second); panic(http.ErrAbortHandler) })()
			restart(forwarder)
		})
	sent := stop()
	await.Until(t, "every reading", func() bool { return len(c.readings(sent)) == sent && c.unconfirmed("http") == 0 })
	return sent
}

func TestHTTPHasEachReadingOnceOrInDoubt(t *testing.T) {
	t.Parallel()
	c, r := startCluster(t), startReceiver(t)
	sent := r.runThroughFaults(t, c)
	doubtful, outOfOrder := c.inDoubt("http"), r.outOfOrder(c.readings(sent))
	if len(doubtful) == 0 || r.distinct() == sent || outOfOrder > 0 {
		t.Fatalf("of %d readings, %d arrived, %d out of order, and %d are in doubt", sent, r.distinct(), outOfOrder, len(doubtful))
	}
	for name, times := range r.arrivals {
		if times > 1 {
			t.Fatalf("%v arrived %d times", name, times)
		}
	}
	run(t, c.forwardArgs("http", r.URL, "--replay")...)
	if left := len(c.inDoubt("http")); r.distinct() != sent || left > 0 {
		t.Errorf("after the replay, %d of %d have arrived, and %d are in doubt", r.distinct(), sent, left)
	}
}

func TestAReceiverThatDiscardsRepeatsGetsAllInOrderUnasked(t *testing.T) {
	t.Parallel()
	c, r := startCluster(t), startReceiver(t)
	sent := r.runThroughFaults(t, c, "--discards-repeats")
	outOfOrder := r.outOfOrder(c.readings(sent))
	if left := len(c.inDoubt("http")); r.distinct() != sent || outOfOrder > 0 || left > 0 {
		t.Errorf("of %d readings, %d arrived, %d out of order, and %d are in doubt", sent, r.distinct(), outOfOrder, left)
	}
}

func TestABatchThatWasHeldUpInItsSendIsCheckedForErasureAgain(t *testing.T) {
	t.Parallel()
	c, r := startCluster(t), startReceiver(t)
	c.backlogOfOneMeter(20)
	var requests atomic.Int32
	erased := make(chan struct{})
	r.trouble.Store(new(func(w http.ResponseWriter, store func()) {
		if requests.Add(1) != 2 { // the first with several readings
			store()
			return
		}
		select {
		case <-erased:
		case <-t.Context().Done():
		}
		w.WriteHeader(http.StatusRequestEntityTooLarge)
	}))
	c.forward("http", r.URL)
	await.Until(t, "the second batch", func() bool { return requests.Load() == 2 })
	c.reweave("meters", "erase", fleet.EUI(0).String())
	time.Sleep(forward.TrustedFor)
	close(erased)
	await.Until(t, "every reading", func() bool { return c.unconfirmed("http") == 0 })
	if doubtful := len(c.inDoubt("http")); r.distinct() != 1 || doubtful > 0 {
		t.Errorf("%d readings were posted, and %d are in doubt", r.distinct(), doubtful)
	}
}

func TestAReplayOutwaitsABusyReceiver(t *testing.T) {
	t.Parallel()
	c, r := startCluster(t), startReceiver(t)
	c.backlogOfOneMeter(5)
	r.trouble.Store(new(func(w http.ResponseWriter, _ func()) { w.WriteHeader(http.StatusInternalServerError) }))
	forwarder := c.forward("http", r.URL)
	await.Until(t, "every reading to be in doubt", func() bool { return len(c.inDoubt("http")) == 5 })
	forwarder.Kill()
	var requests atomic.Int32
	r.trouble.Store(new(func(w http.ResponseWriter, store func()) {
		if requests.Add(1) != 2 {
			store()
			return
		}
		w.Header().Set("Retry-After", "6")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	run(t, c.forwardArgs("http", r.URL, "--replay")...)
	if doubtful := len(c.inDoubt("http")); r.distinct() != 5 || doubtful > 0 {
		t.Errorf("%d readings were posted, and %d are in doubt", r.distinct(), doubtful)
	}
}

func BenchmarkHTTP(b *testing.B) {
	c, r := startCluster(b), startReceiver(b)
	keepUp(b, c, c.forward("http", r.URL), "http", r.distinct)
}
