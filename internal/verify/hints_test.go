package verify_test

import (
	"math"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/verify"
)

func TestOneLeadHidesNoOtherFromARemoteWay(t *testing.T) {
	m, format := meter(frame.Lean, 1, 0), frame.Default()
	m.Odds = verify.Remote
	var frames []verify.Frame
	var hints []verify.Hint
	for _, fcnt := range []uint32{4995, 5020} { // which are close enough for one to stand for both in a Window
		data, _, err := format.Encode(nil, m.Session, frame.Uplink{FCnt: fcnt, Header: m.Session.Usual, Payload: make([]byte, format.ReadingLen())})
		if err != nil {
			t.Fatal(err)
		}
		frames = append(frames, verify.Frame{Layout: format.Layout(frame.Lean), Data: data, Meters: []verify.Meter{m}})
		hints = append(hints, verify.Hint{Match: verify.Match{Meter: m.ID, FCnt: fcnt}})
	}
	if result, _ := verify.NewBudget(0, 0).NewResolver(frames, hints).Step(0, math.MaxInt); len(result.Proven) != 2 {
		t.Errorf("%+v", result)
	}
}
