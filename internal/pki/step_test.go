package pki

import (
	"testing"
	"time"
)

func TestStepsCountOnThroughRotations(t *testing.T) {
	a, err := NewAuthority()
	for want := uint32(0); err == nil && want <= 2*RotationSteps; want++ {
		text, _ := a.MarshalText()
		if a, err = ParseAuthority(text); err != nil {
			break
		}
		c, _ := a.Issue(StationIdentity(1), nil, time.Hour)
		if a.Step() != want || StepOf(c.Certificate()) != want {
			t.Fatalf("the authority is at step %d and its credential at %d, want %d", a.Step(), StepOf(c.Certificate()), want)
		}
		a, _, err = a.Rotate()
	}
	if err != nil {
		t.Fatal(err)
	}
}
