package infer

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/repair"
)

var profiles = []frame.Profile{frame.Lean, frame.Spread, frame.Strong}

func TestDamageFarBeyondTheChecksIsMendedAtOnce(t *testing.T) {
	for _, p := range profiles {
		r := newRig(t, p, 40)
		got := r.share(100, func() *transmission { return r.hear(r.send(nil), span{0, 3}, span{22, 31}) }, repair.Quick)
		if got < 95 {
			t.Errorf("%s: recovered %d%%", p, got)
		}
	}
}

func TestSpreadSurvivesALostTail(t *testing.T) {
	r := newRig(t, frame.Spread, 40)
	if got := r.share(100, func() *transmission { return r.hear(r.send(nil), span{43, 55}) }, repair.Quick); got < 90 {
		t.Errorf("recovered %d%%", got)
	}
}

func TestABurstThatNothingShowsIsFoundBesideOneThatShows(t *testing.T) {
	r := newRig(t, frame.Lean, 40)
	got := r.share(100, func() *transmission {
		at := 44 + r.IntN(8)
		return r.hear(r.send(nil), span{24, 32}, span{at, at + 3})
	}, repair.Quick, repair.Full)
	if got < 90 {
		t.Errorf("recovered %d%%", got)
	}
}

func TestAFlippedParityBitIsFoundBesideABurst(t *testing.T) {
	const checkOfSecondChunk = 8*27 - 1
	r := newRig(t, frame.Lean, 40)
	got := r.share(100, func() *transmission {
		sent := r.hear(r.send(nil), span{15, 24})
		c := &sent.copies[0]
		c.Frame[checkOfSecondChunk/8] ^= 1 << (checkOfSecondChunk % 8)
		c.Marks = r.layout.Marks(c.Frame)
		return sent
	}, repair.Quick, repair.Full)
	if got < 90 {
		t.Errorf("recovered %d%%", got)
	}
}

func TestAnAlarmIsNotTakenForDamage(t *testing.T) {
	alarm := func(s *sim.Sent) { copy(s.Payload[30:], "\xde\xad\xbe\xef") }
	for _, p := range profiles {
		r := newRig(t, p, 40)
		apart := r.share(50, func() *transmission { return r.hear(r.send(alarm), span{16, 24}) }, repair.Quick, repair.Full)
		twice := r.share(50, func() *transmission {
			return r.hear(r.hear(r.send(alarm), span{10, 22}), span{16, 26})
		}, repair.Quick, repair.Full)
		if apart < 90 || twice < 90 {
			t.Errorf("%s: recovered %d%% of lone copies and %d%% of pairs", p, apart, twice)
		}
	}
}

func TestCopiesHelpOneAnother(t *testing.T) {
	r := newRig(t, frame.Lean, 40)
	got := r.share(100, func() *transmission {
		return r.hear(r.hear(r.send(nil), span{20, 34}, span{48, 55}), span{22, 44})
	}, repair.Quick, repair.Full)
	if got < 90 {
		t.Errorf("recovered %d%%", got)
	}
}

func TestCopiesThatShowTheFrameBetweenThemNeedNoPrediction(t *testing.T) {
	r, plain := newRig(t, frame.Lean, 40), 0
	for range 100 {
		sent := r.hear(r.hear(r.send(nil), span{10, 14}), span{30, 35})
		m := r.match(sent)
		if r.searcher.decoder.work = 0; !r.recovers(sent, m, repair.Quick) {
			t.Fatalf("%x was not recovered", sent.frame)
		}
		if r.searcher.decoder.work == 0 {
			plain++
			// Had the glance been wrong, history's own first guess would still be tried.
			if !r.recovers(sent, m, repair.Full) {
				t.Fatalf("Full leaves out %x", sent.frame)
			}
		}
	}
	if plain < 90 {
		t.Errorf("%d%% needed no prediction", plain)
	}
}

func TestScatteredBitsAreFoundWhereNothingShowsThem(t *testing.T) {
	r := newRig(t, frame.Lean, 40)
	got := r.share(100, func() *transmission {
		sent := r.hear(r.send(nil))
		for _, at := range append(r.Perm(11)[:3], -10, -15, -20, -25) {
			sent.copies[0].Frame[44+at] ^= 1 << r.IntN(8)
		}
		return sent
	}, repair.Quick, repair.Full)
	if got < 95 {
		t.Errorf("recovered %d%%", got)
	}
}

func TestHistoryBeatsTheBlindSearchOnEveryDamage(t *testing.T) {
	for _, p := range profiles {
		for _, model := range damage.Names() {
			r, with, without := newRig(t, p, 40), 0, 0
			for i := range 60 {
				sent := r.suffer(r.send(nil), model, 1+i%4/3)
				if r.recovers(sent, r.match(sent), repair.Quick, repair.Deep) {
					with++
				}
				if r.recovers(sent, &Match{}, repair.Quick, repair.Deep) {
					without++
				}
			}
			if with < without {
				t.Errorf("%s, %s: %d with history, %d without", p, model, with, without)
			}
		}
	}
}

func TestCandidatesAreTheSendersIntactFramesAndNoneComesTwice(t *testing.T) {
	for _, n := range []int{12, 40, 51, frame.MaxReadingLen} {
		for _, p := range profiles {
			r, recovered := newRig(t, p, n), 0
			for i := range 40 {
				sent := r.suffer(r.send(nil), []string{"mixed", "long-bursts"}[i%2], 1+i%5/3*(i%7))
				m := r.match(sent)
				if !m.Certain() {
					continue
				}
				var all [][]byte
				for _, effort := range []repair.Effort{repair.Quick, repair.Deep} {
					for _, c := range r.searcher.decoder.candidates(sent.copies, m, &r.hints, effort, true) {
						l := r.layout
						if !l.Intact(c.Frame) || l.Addr(c.Frame) != m.Addr || l.Counter(c.Frame) != m.FCnt&0xff {
							t.Fatalf("%s, %d bytes: %x is not a frame of the sender's", p, n, c.Frame)
						}
						if slices.ContainsFunc(all, func(f []byte) bool { return bytes.Equal(f, c.Frame) }) {
							t.Fatalf("%s, %d bytes: %x came twice", p, n, c.Frame)
						}
						all = append(all, slices.Clone(c.Frame))
					}
				}
				if slices.ContainsFunc(all, func(f []byte) bool { return bytes.Equal(f, sent.frame) }) {
					recovered++
				}
			}
			if recovered < 16 {
				t.Errorf("%s, %d bytes: recovered %d of 40", p, n, recovered)
			}
		}
	}
}

func TestASearchDependsOnNothingBeforeIt(t *testing.T) {
	r := newRig(t, frame.Lean, 40)
	for i := range 60 {
		sent := r.suffer(r.send(nil), "long-bursts", 1+i%3)
		fresh := NewSearcher(repair.NewSolver(r.fleet.Format))
		got, want := r.searcher.Candidates(r.layout, sent.copies, r.match(sent), r.hints, repair.Deep), fresh.Candidates(r.layout, sent.copies, r.match(sent), r.hints, repair.Deep)
		if len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
			t.Fatalf("transmission %d: %d candidates, but %d from a new searcher", i, len(got), len(want))
		}
	}
}

func TestSearchesDoNotAllocate(t *testing.T) {
	r := newRig(t, frame.Lean, 40)
	var sent []*transmission
	var matches []*Match
	for i := range 30 {
		sent = append(sent, r.suffer(r.send(nil), "long-bursts", 1+i%3))
		matches = append(matches, r.match(sent[i]))
	}
	allocs := testing.AllocsPerRun(2, func() {
		for i := range sent {
			r.searcher.Candidates(r.layout, sent[i].copies, matches[i], r.hints, repair.Deep)
		}
	})
	if allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}

// FuzzCandidates gives a real match copies that may be anything.
func FuzzCandidates(f *testing.F) {
	for i := range uint8(12) {
		f.Add(i, i/2+5, bytes.Repeat([]byte{0, 0xff, i}, int(i)*60), bytes.Repeat([]byte{0xff}, int(i%3)*130))
	}
	f.Fuzz(func(t *testing.T, kind, sf uint8, flips, otherFlips []byte) {
		r := newRig(t, profiles[kind%3], []int{12, 40, frame.MaxReadingLen}[kind/3%3])
		sent := r.hear(r.hear(r.send(nil)))
		m := r.match(sent)
		for i, flips := range [][]byte{flips, otherFlips} {
			c := &sent.copies[i]
			c.SF = sf
			subtle.XORBytes(c.Frame, c.Frame, flips)
		}
		for n := 1; n <= 2; n++ {
			for _, c := range r.searcher.Candidates(r.layout, sent.copies[:n], m, r.hints, repair.Deep) {
				if !r.layout.Intact(c.Frame) {
					t.Fatalf("%x is not intact", c.Frame)
				}
			}
			if d := &r.searcher.decoder; d.work > 2*plans[repair.Deep].work {
				t.Fatalf("the search took %d units of work", d.work)
			}
		}
	})
}

func BenchmarkLostTransmission(b *testing.B) {
	for _, p := range profiles {
		for _, model := range []string{"bytes", "symbols"} {
			b.Run(fmt.Sprint(p, "/", model), func(b *testing.B) {
				r := newRig(b, p, 40)
				sent := make([]*transmission, 2000)
				for i := range sent {
					sent[i] = r.suffer(r.send(nil), model, 1)
				}
				n, recovered := 0, 0
				for ; b.Loop(); n++ {
					if t := sent[n%len(sent)]; r.recovers(t, r.match(t), repair.Quick, repair.Deep) {
						recovered++
					}
				}
				b.ReportMetric(100*float64(recovered)/float64(n), "%recovered")
			})
		}
	}
}

func TestAHurriedSearchFindsMostOfWhatFullAddsForUnderHalfItsWork(t *testing.T) {
	r := newRig(t, frame.Lean, 40)
	var found, work [2]int
	for range 1500 {
		sent := r.suffer(r.send(nil), "bytes", 1)
		m := r.match(sent)
		if !m.Certain() || r.recovers(sent, m, repair.Quick) {
			continue
		}
		for i, hurried := range []bool{false, true} {
			if r.hints.Hurried = hurried; r.recovers(sent, m, repair.Full) {
				found[i]++
			}
			work[i] += r.searcher.decoder.work
		}
	}
	if found[0] < 20 || 2*found[1] < found[0] || 2*work[1] > work[0] {
		t.Errorf("at leisure and hurried, it finds %v with work of %v", found, work)
	}
}

func TestAMatchOfAReadingsStartHidesNothingThatTwoCopiesShow(t *testing.T) {
	r, matches, hidden := newRig(t, frame.Lean, 40), 0, 0
	for range 2000 {
		sent := r.hear(r.hear(r.send(func(s *sim.Sent) {
			for i := 4 + r.IntN(8); i < len(s.Payload); i++ { // the model is sure of most of these
				s.Payload[i] = byte(r.Uint32())
			}
		}), span{29, 41}), span{12, 24})
		if m := r.match(sent); m.Found() && r.recovers(sent, new(Match), repair.Quick) {
			if matches++; !r.recovers(sent, m, repair.Quick, repair.Deep) {
				hidden++
			}
		}
	}
	if matches < 100 || hidden > 0 {
		t.Errorf("%d of %d matches hid a frame that blind repair finds", hidden, matches)
	}
}
