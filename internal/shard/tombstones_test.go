package shard

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/sessions"
)

func TestRowsAreUsedAgainAndTheirCountersStayClosed(t *testing.T) {
	const meters, rounds = 10, 20
	r := newRig(t)
	for round := range uint64(rounds) {
		for eui := round * meters; eui < (round+1)*meters; eui++ {
			m := newMeter(eui+1, frame.Lean, 0)
			r.put(m)
			r.offer(r.heard(m, 0, 0))
			r.offer(r.heard(m, 100, 0))
			r.offer(r.heard(m, 200, 0))
			r.remove(m)
		}
		r.wait(counters.OpenFor)
		r.elect()
	}
	if s := r.state; len(r.readings) != 3*meters*rounds || s.sessions.Rows() != meters || s.sessions.Used()+s.counters.Tables()[0].Used() > 0 {
		t.Fatalf("%d readings, %d of %d rows in use, and %d gaps", len(r.readings), s.sessions.Used(), s.sessions.Rows(), s.counters.Tables()[0].Used())
	}
	for eui := range uint64(meters * rounds / 10) {
		m := newMeter(10*eui+1, frame.Lean, 0)
		r.put(m)
		if got := r.send(m, 100, 200, 201); !slices.Equal(got, [][2]uint64{{m.DevEui, 201}}) {
			t.Fatalf("meter %d delivered %v", m.DevEui, got)
		}
	}
	var readings, verdicts memoryFeed
	follower := New(frame.Default(), &readings, &verdicts)
	for _, entry := range r.log {
		r.must(applyAsFollower(follower, entry))
	}
	if !bytes.Equal(imageBytes(t, follower), imageBytes(t, r.state)) {
		t.Fatal("a follower that applied the same log differs")
	}
}

func TestATombstoneKeepsTheHighestCounterClosed(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, math.MaxUint32)
	for range 2 {
		r.put(m)
		r.offer(r.heard(m, math.MaxUint32, 0))
		r.remove(m)
		r.wait(sessions.KeepEnded)
	}
	if len(r.readings) != 1 || r.state.tombstones.Count() != 1 {
		t.Fatalf("%d readings, and %d tombstones", len(r.readings), r.state.tombstones.Count())
	}
}

func TestASessionThatIsAddedAgainOnItsLastDayIsNotBuried(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.remove(m)
	r.now += sessions.KeepEnded
	r.put(m) // in the entry that would bury it
	if got := r.send(m, 0); len(got) != 1 {
		t.Fatalf("delivered %v", got)
	}
}
