package audit

import (
	"strings"
	"testing"
	"time"
)

func TestLateVerdictsArePlacedInTime(t *testing.T) {
	s := newScript(Config{})
	start := s.now
	s.ackDamaged(1, 1)
	s.wait(2 * time.Second)
	s.ackDamaged(2, 2)
	s.wait(11 * time.Second)
	s.resolve(s.hopeless(2))
	s.wait(time.Second)
	s.resolve(s.hopeless(1))
	s.wait(46 * time.Second)
	s.ackDamaged(3, 3)
	s.wait(12 * time.Second)
	s.resolve(s.hopeless(3))

	result := s.Finish()
	if len(result.Violations) != 1 || len(result.Violations[0].Spells) != 2 {
		t.Fatalf("want two spells of one violation, got %v", result.Err())
	}
	seconds := func(at time.Time) int64 { return int64(at.Sub(start).Round(time.Second) / time.Second) }
	for i, want := range [][5]int64{{0, 2, 14, 2, 14_000}, {60, 60, 72, 1, 12_000}} {
		spell := result.Violations[0].Spells[i]
		if got := [5]int64{seconds(spell.FirstAck), seconds(spell.LastAck), seconds(spell.Ended), spell.Count, spell.WorstMs}; got != want {
			t.Errorf("spell %d is %v, want %v", i, got, want)
		}
		if !strings.Contains(result.Err().Error(), "acknowledged at "+spell.FirstAck.Format(timeOfDay)) {
			t.Errorf("the examples lack the time of spell %d: %v", i, result.Err())
		}
	}
}
