package predict

import (
	"slices"
	"testing"
)

// foreseen scores readings by the traces as they are, and then teaches them without moving those.
func (n *testNode) foreseen(all []sent) (bits float64, matched, found int) {
	for _, s := range all {
		t := n.traces[s.meter]
		m, p := n.models.For(s.kind(), t), new(Prediction)
		m.At(t, s.fcnt).Predict(p, t, s.fcnt)
		bits += p.Surprise(s.reading) / float64(len(all))
		addr, key := s.session()
		if fcnt, likeness := m.Match(t, keyStream(addr, key), s.fcnt-20, 40, [][]byte{s.cipher()}); fcnt == s.fcnt && likeness >= Certain {
			matched++
		}
		if slices.Contains(n.lookUp(nil, s.cipher()), addr.NwkAddr()) {
			found++
		}
		n.models.Learn(s.kind(), uint64(s.meter), t, s.fcnt, s.reading)
	}
	return bits, matched, found
}

func TestReadingsBehindATraceAreLearned(t *testing.T) {
	t.Parallel()
	f := newFleet(5, 300, shiftedLog)
	n := trained(f, 900)
	overtaken := f.send(900)
	n.play(f.send(300))
	before, _, _ := n.foreseen(slices.DeleteFunc(slices.Clone(overtaken), func(s sent) bool { return s.meter%3 == 0 }))
	n.models.Fit()
	rest := slices.DeleteFunc(overtaken, func(s sent) bool { return s.meter%3 != 0 })
	if after, matched, _ := n.foreseen(rest); after > 0.8*before || matched < len(rest)*99/100 {
		t.Errorf("%.0f bits were unforeseen, and then %.0f; %d of %d counters were found", before, after, matched, len(rest))
	}
}

func TestTheFirstMetersAfterAnOutageShowWhereTheOthersAre(t *testing.T) {
	t.Parallel()
	const meters = 400
	f := newFleet(6, meters, shiftedLog)
	n := trained(f, 3*meters)
	f.send(100 * meters)
	back := f.send(meters)
	before, _, foundBefore := n.foreseen(back[:meters/2])
	if !n.models.Fit() || !n.models.Leaping() {
		t.Fatal("the index was not to be refilled")
	}
	for _, s := range back[meters/2:] {
		addr, key := s.session()
		n.scribe.Enter(s.kind(), addr, keyStream(addr, key), s.fcnt, nil, n.traces[s.meter])
	}
	n.scribe.Flush()
	after, matched, found := n.foreseen(back[meters/2:])
	if after > 0.8*before || matched < meters/2*99/100 || foundBefore > 0 || found < meters/2/2 {
		t.Errorf("%.0f bits were unforeseen, and then %.0f; %d counters were found; %d senders were, and then %d", before, after, matched, foundBefore, found)
	}
	for range leapFits + 2 {
		n.models.Fit()
	}
	if n.models.Leaping() {
		t.Error("a leap lasts for good")
	}
}

func TestAnAnnexHoldsAsManyAgainAndIsGivenBack(t *testing.T) {
	t.Parallel()
	const meters = 100_000
	f := newFleet(3, 100, shiftedLog)
	n := trained(f, 1000)
	n.index.Reserve(meters)
	usual, next := n.index.Bytes(), f.send(90)
	if n.index.Lodge(meters/100, false); n.index.Bytes() != usual {
		t.Fatal("a few bookmarks took more memory")
	}
	n.index.Lodge(meters, false)
	fill(n, next, 2*meters)
	if found, _ := hitRates(n, next, 2*meters); found < 0.97 {
		t.Errorf("%.3f of senders were found", found)
	}
	if !n.index.Lodge(0, false) || n.index.Bytes() != usual || n.index.Lodge(0, false) {
		t.Error("the room was not given back, with one refill")
	}
}
