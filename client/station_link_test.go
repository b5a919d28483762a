package client

import (
	"context"
	"crypto/x509"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/api"
)

// script is a wire whose receipts a test sends.
type script struct {
	link     *link
	receipts chan *api.Receipt
}

func (w script) send(encoded) error { return nil }

func (w script) receive(r *api.Receipt) error {
	select {
	case next := <-w.receipts:
		r.Acked, r.Refused, r.Move, r.Peers = next.Acked, next.Refused, next.Move, next.Peers
		return nil
	case <-w.link.ctx.Done():
		return w.link.ctx.Err()
	}
}

// scene is a station on a fake clock, with report 1 in flight to a node. Its
// searches find nothing, since it knows no other.
type scene struct {
	*Station
	t     *testing.T
	first script
	start time.Time
	nodes uint32
}

func onScene(t *testing.T, test func(*scene)) {
	synctest.Test(t, func(t *testing.T) {
		s := &scene{Station: newStation(nil, StationOptions{Linger: -1, Servers: []string{"first"}}), t: t, start: time.Now()}
		s.running.Go(s.send)
		defer s.Close()
		s.first = s.join("first")
		check(t, s.Offer(&api.Report{Id: 1, Frame: []byte{1}}, time.Time{}))
		test(s)
	})
}

func (s *scene) dial(server string) script {
	s.nodes++
	w := script{&link{server: server, node: s.nodes}, make(chan *api.Receipt)}
	w.link.wire = w
	w.link.ctx, w.link.hangUp = context.WithCancelCause(s.ctx)
	return w
}

func (s *scene) join(server string) script {
	w := s.dial(server)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.adopt(w.link)
	return w
}

func (s *scene) at(ms int) {
	time.Sleep(time.Until(s.start.Add(time.Duration(ms) * time.Millisecond)))
	synctest.Wait()
}

func (s *scene) inFlight(w script) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return w.link.inFlight()
}

func (s *scene) expect(ms int, want string) {
	s.t.Helper()
	s.at(ms)
	s.mu.Lock()
	defer s.mu.Unlock()
	got := "staying"
	if s.search != nil {
		got = map[bool]string{false: "dialling a spare", true: "moving"}[s.search.firm]
	}
	if got != want {
		s.t.Errorf("at %d ms it is %s, not %s", ms, got, want)
	}
}

func TestANodeThatSendsButDoesNotHearIsLeftAsSoonAsASilentOne(t *testing.T) {
	onScene(t, func(s *scene) {
		s.at(250)
		s.first.receipts <- &api.Receipt{}
		s.expect(740, "staying")
		s.expect(760, "dialling a spare")
		s.expect(910, "moving")
		second := s.join("second")
		s.at(911)
		if s.inFlight(second) != 1 {
			s.t.Error("the report still waits for the first node")
		}
	})
}

func TestANodeThatKeepsItsBeatIsNotLeftHoweverLongItsAnswerTakes(t *testing.T) {
	onScene(t, func(s *scene) {
		for ms := 400; ms < 5000; ms += 400 {
			s.expect(ms, "staying")
			s.first.receipts <- &api.Receipt{}
		}
	})
}

func TestANodeThatIsOverloadedMayBeSilentForLonger(t *testing.T) {
	onScene(t, func(s *scene) {
		check(s.t, s.Offer(&api.Report{Id: 2, Frame: []byte{2}}, time.Time{}))
		s.at(1)
		s.first.receipts <- &api.Receipt{Refused: []*api.Refusal{{Ids: []uint64{2}, Reason: api.RefusalReason_REFUSAL_REASON_OVERLOADED, RetryAfterMs: 200}}}
		s.expect(1500, "staying")
		s.expect(1700, "dialling a spare")
		s.expect(2010, "moving")
	})
}

func TestAFalseAlarmMovesNothingAndIsNotRepeated(t *testing.T) {
	onScene(t, func(s *scene) {
		s.expect(800, "dialling a spare")
		s.first.receipts <- &api.Receipt{Acked: []uint64{1}}
		s.expect(1000, "staying")
		check(s.t, s.Offer(&api.Report{Id: 2, Frame: []byte{2}}, time.Time{}))
		s.expect(1800, "staying")
	})
}

func TestALinkThatIsLeftGetsOnlyAShortTimeToAnswer(t *testing.T) {
	onScene(t, func(s *scene) {
		s.at(50)
		s.first.receipts <- &api.Receipt{Move: true}
		s.expect(100, "moving")
		second := s.join("second")
		s.at(290)
		if s.inFlight(second) != 0 {
			s.t.Error("the report was sent again too soon")
		}
		s.at(310)
		if s.inFlight(second) != 1 || !errors.Is(context.Cause(s.first.link.ctx), errRetired) {
			s.t.Error("the report still waits for the first node")
		}
	})
}

func TestALinkThatIsLeftAndAnswersPromptlyCausesNoResend(t *testing.T) {
	onScene(t, func(s *scene) {
		s.at(50)
		s.first.receipts <- &api.Receipt{Move: true}
		s.expect(100, "moving")
		second := s.join("second")
		for ms := 101; ms < 1000; ms++ {
			if s.at(ms); s.inFlight(second) != 0 {
				s.t.Fatalf("the report was sent again at %d ms", ms)
			} else if ms == 290 {
				s.first.receipts <- &api.Receipt{Acked: []uint64{1}, Move: true}
			}
		}
	})
}

func TestANodeThatSendsAStationAwayDoesNotHoldItBackAtTheNext(t *testing.T) {
	onScene(t, func(s *scene) {
		s.at(50)
		s.first.receipts <- &api.Receipt{Move: true, Refused: []*api.Refusal{
			{Ids: []uint64{1}, Reason: api.RefusalReason_REFUSAL_REASON_OVERLOADED, RetryAfterMs: 300},
		}}
		s.at(100)
		second := s.join("second")
		s.at(101)
		if s.inFlight(second) != 1 {
			s.t.Error("the report waits out the first node's retry time")
		}
	})
}

func (script) node() *x509.Certificate { return nil }

func TestRefusalsHoldBackWhatTheyName(t *testing.T) {
	const refused, live, backlog = 2, 3, 4
	for name, c := range map[string]struct {
		reason api.RefusalReason
		age    time.Duration // of the refused report
		early  []uint64
	}{
		"station limit":      {api.RefusalReason_REFUSAL_REASON_STATION_LIMIT, time.Hour, nil},
		"overloaded live":    {api.RefusalReason_REFUSAL_REASON_OVERLOADED, 0, nil},
		"overloaded backlog": {api.RefusalReason_REFUSAL_REASON_OVERLOADED, time.Hour, []uint64{live}},
		"shard unavailable":  {api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE, 0, []uint64{live, backlog}},
	} {
		t.Run(name, func(t *testing.T) {
			onScene(t, func(s *scene) {
				offer := func(id uint64, age time.Duration) {
					check(s.t, s.Offer(&api.Report{Id: id, Frame: []byte{1}}, time.Now().Add(-age)))
				}
				s.acknowledge(1, 2)
				offer(refused, c.age)
				s.at(10)
				s.first.receipts <- &api.Receipt{Refused: []*api.Refusal{{Ids: []uint64{refused}, Reason: c.reason, RetryAfterMs: 1000}}}
				s.at(11)
				offer(live, 0)
				offer(backlog, time.Hour)
				sent := s.acknowledge(12, 1010)
				if !slices.Equal(sent, c.early) {
					s.t.Errorf("sent %v before the retry time", sent)
				}
				sent = append(sent, s.acknowledge(1010, 3000)...)
				if slices.Sort(sent); !slices.Equal(sent, []uint64{refused, live, backlog}) {
					s.t.Errorf("sent %v in all", sent)
				}
			})
		})
	}
}

// acknowledge has the first node take all that it is sent between two times, and returns those ids.
func (s *scene) acknowledge(fromMs, toMs int) (all []uint64) {
	for ms := fromMs; ms < toMs; ms++ {
		s.at(ms)
		receipt := &api.Receipt{}
		s.mu.Lock()
		for id, p := range s.reports {
			if s.first.link.carries(p) {
				receipt.Acked = append(receipt.Acked, id)
			}
		}
		s.mu.Unlock()
		slices.Sort(receipt.Acked)
		all = append(all, receipt.Acked...)
		s.first.receipts <- receipt
	}
	return all
}
