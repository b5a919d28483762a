package shard

import (
	"bytes"
	"slices"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/stats"
)

type lessonList []Lesson

func (ls *lessonList) Learn(l *Lesson) {
	kept := *l
	kept.Before, kept.After = slices.Clone(l.Before), slices.Clone(l.After)
	*ls = append(*ls, kept)
}

// recalled returns each meter's last reading, a few traces at a time.
func recalled(s *State) map[uint64][]byte {
	var lessons lessonList
	s.SetLearner(&lessons)
	for at := new(stats.TracePlace); s.Recall(at, 2); { //nolint:revive // the work is in the condition
	}
	last := map[uint64][]byte{}
	for _, l := range lessons {
		last[l.Meter] = l.After.Last()
	}
	return last
}

func TestOnlyDeliveredReadingsTeach(t *testing.T) {
	r := newRig(t)
	var lessons lessonList
	r.state.SetLearner(&lessons)
	m, forger := newMeter(1, frame.Lean, 0), newMeter(1, frame.Lean, 0)
	forger.session.NwkSKey[5]++
	r.put(m)
	r.offer(r.heard(m, 5, 0))
	r.offer(r.heard(m, 5, 0))          // a further copy
	r.offer(r.heard(m, 5, 9))          // another reading with that counter
	r.offer(r.heard(m, 4, 0))          // a late one, which is delivered
	r.offer(damaged(r.heard(m, 6, 0))) // never verified
	r.offer(r.heard(forger, 7, 0))
	r.offer(r.heard(m, 8, 0))
	if len(lessons) != 2 || lessons[0].Before.Known() || !bytes.Equal(lessons[1].Before.Last(), payload(5, 0)) || !bytes.Equal(lessons[1].After.Last(), payload(8, 0)) {
		t.Errorf("the lessons are %+v", lessons)
	}
}

func TestTracesTravelInImagesAndEndWithTheirMeters(t *testing.T) {
	r := newRig(t)
	var meters []meter
	for i, profile := range []frame.Profile{frame.Lean, frame.Spread, frame.Strong, frame.Lean, frame.Plain} {
		meters = append(meters, newMeter(uint64(i+1), profile, 0))
		r.put(meters[i])
		r.offer(r.heard(meters[i], 3, byte(i)))
	}
	r.execute(&control.Command{Op: &control.Command_End{End: meters[0].refs()}})
	r.elect()
	last := recalled(r.state)
	for i, m := range meters {
		want := payload(3, byte(i))
		if i == 0 || m.session.Profile == frame.Plain {
			want = nil
		}
		if !bytes.Equal(last[m.DevEui], want) {
			t.Errorf("meter %d: the last reading is %x, want %x", i, last[m.DevEui], want)
		}
	}
	if bytes.Contains(imageBytes(t, r.state), payload(3, 0)) {
		t.Error("a removed meter's reading is still in the state")
	}
}

func TestAFirstReadingMakesNoTable(t *testing.T) {
	r := newRig(t)
	r.put(newMeter(1, frame.Plain, 0))
	if len(r.state.traces.Tables()) > 0 {
		t.Error("a fleet that cannot be repaired has room for traces")
	}
	last := newMeter(3, frame.Lean, 0)
	r.put(newMeter(2, frame.Lean, 0))
	r.put(last)
	if tables := r.state.traces.Tables(); len(tables) != 1 || tables[0].Rows() != r.state.sessions.Rows() || r.state.Traces() != 0 {
		t.Fatal("registering made no room for traces")
	}
	r.offer(r.heard(last, 5, 0))
	if len(r.state.traces.Tables()) != 1 || r.state.Traces() != 1 {
		t.Errorf("%d traces are in %d tables", r.state.Traces(), len(r.state.traces.Tables()))
	}
}
