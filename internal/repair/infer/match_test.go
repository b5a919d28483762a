package infer

import (
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/repair"
)

func TestPickFindsTheSenderAndCounterAmongOtherMeters(t *testing.T) {
	for _, p := range profiles {
		r := newRig(t, p, 40)
		for skipped := range uint32(8) {
			sent := r.hear(r.send(func(s *sim.Sent) { *s = waterReading(r.meters, 2+skipped, 40) }), span{0, 9})
			senders := []Sender{r.send(nil).sender, {}, sent.sender, r.send(nil).sender}
			if m := r.picker.Pick(Match{}, sent.copies, senders); !m.Certain() || m.Addr != sent.sender.Addr || m.FCnt != sent.fcnt {
				t.Errorf("%s, %d skipped: counter %d of %s, likeness %.1f", p, skipped, m.FCnt, m.Addr, m.Likeness)
			}
		}
	}
}

func TestOtherMetersAreSeldomPlausibleAndNeverCertain(t *testing.T) {
	r, found := newRig(t, frame.Lean, 40), 0
	for range 1000 {
		sent := r.hear(r.send(nil), span{0, 4})
		m := r.picker.Pick(Match{}, sent.copies, []Sender{r.send(nil).sender})
		if m.Certain() {
			t.Fatalf("likeness %.1f", m.Likeness)
		}
		if m.Found() {
			found++
		}
	}
	if found > 30 {
		t.Errorf("%d of 1,000 were plausible", found)
	}
}

func TestPickSpendsNothingOnSendersThatCannotMatch(t *testing.T) {
	r := newRig(t, frame.Lean, 40)
	sent := r.hear(r.send(nil), span{0, 4})
	unpredictable, longer := sent.sender, sent.sender
	unpredictable.Model, longer.Layout = nil, r.fleet.Format.Layout(frame.Strong)
	senders := []Sender{unpredictable, longer}
	var m Match
	if allocs := testing.AllocsPerRun(2, func() { m = r.picker.Pick(Match{}, sent.copies, senders) }); allocs != 0 || m.Found() {
		t.Errorf("%v allocations, found: %v", allocs, m.Found())
	}
}

func TestAMatchSaysWhatWasExpected(t *testing.T) {
	r := newRig(t, frame.Spread, 40)
	sent := r.hear(r.send(nil), span{20, 30})
	wrong, reading := 0, waterReading(r.meters, 2, 40).Payload
	r.recovers(sent, r.match(sent), repair.Quick)
	expected := r.searcher.Expected()
	if len(expected) != len(reading) {
		t.Fatalf("%d bytes were expected", len(expected))
	}
	for i, v := range expected {
		if v != reading[i] {
			wrong++
		}
	}
	if wrong > 6 {
		t.Errorf("%d bytes differ from what was sent", wrong)
	}
}

func TestCopiesOfOtherLengthsAreIgnored(t *testing.T) {
	r := newRig(t, frame.Lean, 40)
	sent := r.hear(r.send(nil), span{20, 30})
	m := r.match(sent)
	sent.copies = append([]repair.Copy{{}, {Frame: make([]byte, 300), SF: 200}}, sent.copies...)
	if !r.recovers(sent, r.match(sent), repair.Quick) {
		t.Error("the copy among them was not mended")
	}
	sent.copies = sent.copies[:2]
	if got := r.searcher.Candidates(r.layout, sent.copies, m, r.hints, repair.Deep); len(got) != 0 {
		t.Errorf("%d candidates from no copy", len(got))
	}
}

func TestTheSenderIsKnownByAReadingsStartOrEnd(t *testing.T) {
	const tries = 200
	r := newRig(t, frame.Spread, 40)
	for _, lost := range []span{{22, 55}, {4, 44}} {
		certain := 0
		for range tries {
			if m := r.match(r.hear(r.send(nil), lost)); m.Certain() {
				certain++
			}
		}
		if certain < tries*9/10 {
			t.Errorf("with bytes %v lost, it is certain of %d senders in %d", lost, certain, tries)
		}
	}
}
