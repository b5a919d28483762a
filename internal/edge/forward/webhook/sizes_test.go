package webhook

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/internal/edge/forward"
)

// picky turns down the requests that are too large for it.
type picky struct {
	status     int
	retryAfter string
	mu         sync.Mutex
	most       size
	requests   int
	taken      map[uint32]int
}

func (p *picky) RoundTrip(r *http.Request) (*http.Response, error) {
	var events []event
	body, _ := io.ReadAll(r.Body)
	_ = json.Unmarshal(body, &events)
	w := httptest.NewRecorder()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.requests++; len(events) <= p.most.readings && len(body) <= p.most.bytes {
		for _, e := range events {
			p.taken[e.FCnt]++
		}
	} else if p.status == 0 {
		return nil, io.ErrUnexpectedEOF
	} else {
		w.Header().Set("Retry-After", p.retryAfter)
		w.WriteHeader(p.status)
	}
	return w.Result(), nil
}

// drain forwards readings of uneven lengths, and returns how often it had to rest and how many it left in doubt.
func drain(t *testing.T, receiver *Receiver, count int) (rests, doubts int) {
	items := readings(count)
	for i, p := range items {
		p.Family, p.Reading.Payload = uint32(i%12), make([]byte, i*i%97)
	}
	for ; rests < 20; rests++ {
		for opened, err := receiver.Connect(t.Context()); err == nil; {
			due, _ := opened.(*conn).Portion(items)
			err = opened.Send(t.Context(), due)
			if items = slices.DeleteFunc(items, func(p *forward.Item) bool {
				if p.Fate() == forward.Unsure {
					doubts++
				}
				return p.Fate() != forward.Unsent
			}); len(items) == 0 {
				return rests, doubts
			}
		}
		time.Sleep(5 * time.Second)
	}
	t.Fatalf("%d readings are left after %d rests", len(items), rests)
	return rests, doubts
}

func through(server *picky, discardsRepeats bool) *Receiver {
	receiver, _ := New(Config{URL: "http://receiver.example", Secret: secret, DiscardsRepeats: discardsRepeats})
	receiver.transport, server.taken = new(http.Transport), map[uint32]int{}
	receiver.transport.RegisterProtocol("http", server)
	return receiver
}

func TestBatchesKeepToASizeThatIsTakenHoweverLargerOnesAreTurnedDown(t *testing.T) {
	const total, hangUp = 3000, 0
	for _, most := range []size{{largestBatch, 8 << 10}, {50, 1 << 20}} {
		for _, status := range []int{400, 403, 413, 429, 500, 503, hangUp} {
			for _, discards := range []bool{false, true} {
				t.Run(fmt.Sprint(most, status, discards), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						server := &picky{status: status, most: most}
						mostRests, mostDoubts := 0, 0
						if status/100 != 4 && !discards {
							mostRests, mostDoubts = 3, total/20
						}
						rests, doubts := drain(t, through(server, discards), total)
						if rests > mostRests || doubts > mostDoubts || len(server.taken) != total-doubts || server.requests > total/3 {
							t.Errorf("%d readings were taken in %d requests, with %d rests and %d in doubt", len(server.taken), server.requests, rests, doubts)
						}
						for counter, times := range server.taken {
							if times > 1 {
								t.Fatalf("reading %d was taken %d times", counter, times)
							}
						}
					})
				})
			}
		}
	}
}

func TestASizeIsLearntFromAReceiverThatAsksForLongWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if rests, _ := drain(t, through(&picky{status: http.StatusTooManyRequests, retryAfter: "7", most: size{20, 1 << 20}}, false), 3000); rests > 2 {
			t.Errorf("it rested %d times", rests)
		}
	})
}

func TestBatchesGrowAgainOnceALimitIsLifted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &picky{status: http.StatusForbidden, most: size{4, 1 << 20}}
		receiver := through(server, false)
		drain(t, receiver, 500)
		server.most.readings, server.requests = largestBatch, 0
		if drain(t, receiver, 12_000); server.requests > 500 {
			t.Errorf("it took %d requests", server.requests)
		}
	})
}

type silence struct{}

func (silence) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestABatchThatHasTimedOutIsNotHalvedOnTheSameConnection(t *testing.T) {
	for _, discards := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			receiver := through(&picky{most: size{largestBatch, 1 << 20}}, discards)
			drain(t, receiver, 500)
			opened, err := receiver.Connect(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			receiver.transport = new(http.Transport)
			receiver.transport.RegisterProtocol("http", silence{})
			began := time.Now()
			if err := opened.Send(t.Context(), readings(16)); err == nil || time.Since(began) > answerWithin {
				t.Errorf("after %v it gave %v", time.Since(began), err)
			}
		})
	}
}
