package infer

import (
	"bytes"
	"fmt"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

func TestAGlimpseMendsMostCopiesAndIsSeldomWrong(t *testing.T) {
	const tries = 400
	for _, c := range []struct {
		profile            frame.Profile
		readingLen, copies int
		model              string
		leastPercent       int
	}{
		{frame.Spread, 40, 1, "bytes", 85}, {frame.Spread, 40, 3, "bytes", 95}, {frame.Lean, 40, 1, "bytes", 70}, {frame.Strong, 40, 1, "symbols", 65},
		{frame.Lean, 40, 1, "lost-tail", 0}, {frame.Spread, 12, 2, "mixed", 85}, {frame.Spread, frame.MaxReadingLen, 2, "bytes", 70},
	} {
		var g Glimpser
		r, right, wrong, unlikely := newRig(t, c.profile, c.readingLen), 0, 0, 0
		for range tries {
			sent := r.suffer(r.send(nil), c.model, c.copies)
			m := r.match(sent)
			if !m.Certain() {
				continue
			}
			switch got := g.Glimpse(sent.copies, m); {
			case got.Frame == nil:
			case bytes.Equal(got.Frame, sent.frame):
				right++
			case !r.layout.Intact(got.Frame) || !m.fits(got.Frame):
				t.Fatalf("%+v: %x is not a frame of the sender's", c, got.Frame)
			case got.Likely:
				wrong++
			default:
				unlikely++
			}
		}
		if 100*right < c.leastPercent*tries || 100*wrong > tries {
			t.Errorf("%+v: %d were right and %d wrong yet likely, of %d", c, right, wrong, tries)
		}
		mostPercent := 6 // each costs a trial of the risk budget
		if c.model == "lost-tail" {
			mostPercent = 50
		}
		if 100*unlikely > mostPercent*tries {
			t.Errorf("%+v: %d were wrong and unlikely, of %d", c, unlikely, tries)
		}
	}
}

func BenchmarkGlimpse(b *testing.B) {
	for copies := 1; copies <= 2; copies++ {
		b.Run(fmt.Sprint(copies), func(b *testing.B) {
			var g Glimpser
			r, sent, matches := newRig(b, frame.Spread, 40), make([]*transmission, 2000), []*Match(nil)
			for i := range sent {
				sent[i] = r.suffer(r.send(nil), "bytes", copies)
				if matches = append(matches, r.match(sent[i])); !matches[i].Certain() {
					sent[i], matches[i] = sent[0], matches[0]
				}
			}
			for n := 0; b.Loop(); n++ {
				g.Glimpse(sent[n%len(sent)].copies, matches[n%len(sent)])
			}
		})
	}
}

func TestPickAndGlimpseGivesWhatItsTwoStepsDo(t *testing.T) {
	for _, missed := range []uint32{0, 1} {
		var one, two Glimpser
		r, agreed, found := newRig(t, frame.Spread, 40), 0, 0
		for range 300 {
			sent, stranger := r.suffer(r.send(func(s *sim.Sent) { s.FCnt += missed }), "bytes", 1), r.send(nil).sender
			if m, _ := one.PickAndGlimpse(sent.copies, []Sender{stranger}); m != nil {
				t.Fatalf("%x was taken for a stranger's", sent.frame)
			}
			if m := r.match(sent); m.Certain() && bytes.Equal(two.Glimpse(sent.copies, m).Frame, sent.frame) {
				found++
				if m, got := one.PickAndGlimpse(sent.copies, []Sender{sent.sender}); m != nil && m.FCnt == sent.fcnt && bytes.Equal(got.Frame, sent.frame) {
					agreed++
				}
			}
		}
		if agreed != found || missed == 0 && found < 250 {
			t.Errorf("with %d readings missed, it gave %d of %d frames", missed, agreed, found)
		}
	}
}
