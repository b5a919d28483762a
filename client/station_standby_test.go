package client

import (
	"io"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// onSceneWithStandby gives the station a standby link to node 2. Its own node is node 1.
func onSceneWithStandby(t *testing.T, test func(s *scene, standby script)) {
	onScene(t, func(s *scene) {
		standby := s.dial("second")
		s.mu.Lock()
		s.standBy(standby.link)
		s.mu.Unlock()
		test(s, standby)
	})
}

func (s *scene) expectInFlight(ms int, w script, want int) {
	s.t.Helper()
	s.at(ms)
	if got := s.inFlight(w); got != want {
		s.t.Errorf("at %d ms, %d reports are on their way to the %s node, not %d", ms, got, w.link.server, want)
	}
}

func lost(nodes ...uint32) *api.Receipt { return &api.Receipt{Peers: &api.Peers{Lost: nodes}} }

func TestAKilledNodeCostsNoHandshakeAndNoWindow(t *testing.T) {
	const gathered = 3 * firstWindow
	onSceneWithStandby(t, func(s *scene, standby script) {
		s.mu.Lock()
		s.liveThrottle.window = 1000
		s.mu.Unlock()
		for id := range uint64(gathered - 1) {
			check(s.t, s.Offer(&api.Report{Id: 2 + id, Frame: []byte{2}}, time.Time{}))
		}
		s.at(100)
		s.first.link.hangUp(io.EOF)
		s.expectInFlight(101, standby, gathered)
		s.expect(101, "staying")
	})
}

func TestAnOutageThatLastsNarrowsTheWindow(t *testing.T) {
	onScene(t, func(s *scene) {
		s.mu.Lock()
		s.liveThrottle.window = 1000
		s.mu.Unlock()
		s.at(100)
		s.mu.Lock()
		s.search = &search{callOff: func() {}} // and no search begins
		s.mu.Unlock()
		s.first.link.hangUp(io.EOF)
		for id := range uint64(500) {
			check(s.t, s.Offer(&api.Report{Id: 2 + id, Frame: []byte{2}}, time.Time{}))
		}
		s.at(3000)
		s.expectInFlight(3001, s.join("second"), firstWindow)
	})
}

func TestASilentNodeIsLeftOnceTheStandbysNodeHasLostItToo(t *testing.T) {
	onSceneWithStandby(t, func(s *scene, standby script) {
		s.expectInFlight(450, standby, 0)
		standby.receipts <- lost(1)
		s.expectInFlight(451, standby, 1)
	})
}

func TestASilentNodeIsLeftInTheEndWithNoSuchWord(t *testing.T) {
	onSceneWithStandby(t, func(s *scene, standby script) {
		s.expect(890, "staying")
		s.expectInFlight(890, standby, 0)
		s.expectInFlight(910, standby, 1)
	})
}

// Only the link between the two nodes is cut.
func TestANodeThatKeepsItsBeatIsNotLeftOnAnothersWord(t *testing.T) {
	onSceneWithStandby(t, func(s *scene, standby script) {
		standby.receipts <- lost(1)
		for ms := 270; ms < 3000; ms += 270 {
			s.expectInFlight(ms, s.first, 1)
			s.first.receipts <- &api.Receipt{}
		}
	})
}

func TestANodeThatIsCutOffFromItsPeersIsLeftForTheStandby(t *testing.T) {
	onSceneWithStandby(t, func(s *scene, standby script) {
		s.at(250)
		s.first.receipts <- &api.Receipt{}
		s.at(450)
		s.first.receipts <- &api.Receipt{Move: true}
		s.expectInFlight(451, standby, 1)
	})
}

func TestAStandbyOnANodeThatIsLostOrLeavingIsGivenUp(t *testing.T) {
	for name, news := range map[string]func(s *scene, standby script){
		"lost":    func(s *scene, _ script) { s.first.receipts <- lost(2) },
		"leaving": func(_ *scene, standby script) { standby.receipts <- &api.Receipt{Move: true} },
	} {
		t.Run(name, func(t *testing.T) {
			onSceneWithStandby(t, func(s *scene, standby script) {
				news(s, standby)
				s.expect(510, "dialling a spare")
				if standby.link.ctx.Err() == nil || len(s.standbyWanted) == 0 {
					s.t.Error("the standby is still open, or no other is wanted")
				}
			})
		})
	}
}

func TestAStandbyInASilentNodesZoneIsNotReliedOn(t *testing.T) {
	for neighbour, want := range map[bool]string{true: "dialling a spare", false: "staying"} {
		onSceneWithStandby(t, func(s *scene, standby script) {
			if neighbour {
				s.sameZone.Store(s.first.link.server, []string{standby.link.server})
			}
			s.expect(510, want)
		})
	}
}

func TestAStationLooksInOtherZonesFirst(t *testing.T) {
	s := &Station{options: StationOptions{Servers: []string{"a1", "a2", "b1", "b2", "c1"}}}
	s.sameZone.Store("a1", []string{"a2"})
	for range 20 {
		if order := s.candidates("a1"); order[3] != "a2" || order[4] != "a1" {
			t.Fatalf("to replace a1, it tries %v", order)
		}
	}
}

func TestAllThatGathersInAFailoverGoesAtOnce(t *testing.T) {
	const rate, outageMs = 100, 1400
	onSceneWithStandby(t, func(s *scene, standby script) {
		s.mu.Lock()
		s.liveThrottle.window = 1000
		s.mu.Unlock()
		for ms := 0; ms < outageMs; ms += 1000 / rate {
			if s.at(ms); ms%250 == 0 {
				s.first.receipts <- &api.Receipt{Acked: []uint64{1 << 40}} // the node still serves some other shard
			}
			check(s.t, s.Offer(&api.Report{Id: uint64(2 + ms), Frame: []byte{2}}, time.Time{}))
		}
		s.mu.Lock()
		s.hearing.count = rate * paceSpan.Seconds()
		s.mu.Unlock()
		s.first.link.hangUp(io.EOF)
		s.expectInFlight(outageMs, standby, 1+rate*outageMs/1000)
	})
}
