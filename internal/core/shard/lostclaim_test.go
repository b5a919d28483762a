package shard

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/store/numbering"
)

// beforeLostClaim gives a shard five readings, of which a holder that then died was sent two. It returns the next holder, whose claim the shard lacks.
func (r *rig) beforeLostClaim() (holder uint64) {
	m := newMeter(1, frame.Lean, 0)
	r.put(m)
	for fcnt := range uint32(5) {
		r.offer(r.heard(m, fcnt, 0))
	}
	names := r.state.consumers
	dead := names.Register("c").Holder
	names.Claim(&control.Claim{Name: "c", Holder: dead, Stream: 1})
	names.Advance(&control.Advance{Name: "c", Holder: dead, Stream: 1, To: 2})
	return names.Register("c").Holder
}

// standing runs a command about a consumer, and describes the answer.
func (r *rig) standing(command *control.Command) string {
	result := r.state.lifecycle.executeInOffsets(command)
	text := fmt.Sprint(codes.Code(result.Code), " at ", result.Confirmed)
	for _, span := range result.InDoubt {
		text += fmt.Sprint(", doubts ", span.From, "-", span.To)
	}
	return text
}

func resumeAt(name string, holder, handled uint64) *control.Command {
	return &control.Command{Op: &control.Command_Claim{Claim: &control.Claim{Name: name, Holder: holder, Stream: 2, Handled: &handled, Keeps: true}}}
}

func TestAConfirmationAfterALostClaimCoversNoEarlierHoldersReadings(t *testing.T) {
	for thirdLevel, want := range map[bool]string{false: "OK at 4, doubts 0-2", true: "OK at 4"} {
		r := (&rig{t: t, thirdLevel: thirdLevel}).start()
		holder := r.beforeLostClaim()
		r.applyEntry(r.leader.Fork(numbering.Base(1, 7)))
		for range 2 {
			if got := r.standing(&control.Command{Op: &control.Command_Confirm{Confirm: &control.Position{Name: "c", Offset: 4, Began: new(uint64(2))}}}); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}
		if got := r.standing(resumeAt("c", holder, 4)); !thirdLevel && got != want {
			t.Errorf("the holder resumed with %q", got)
		}
	}
}

func TestASealedShardTakesBackAHolderWhoseClaimWasLost(t *testing.T) {
	r := newRig(t)
	holder := r.beforeLostClaim()
	r.state.children = []uint32{1, 2}
	if got := r.standing(resumeAt("c", holder, 2)); got != "OK at 2, doubts 0-2" {
		t.Errorf("got %q", got)
	}
}

func TestAHolderGoesOnThroughTheLossOfItsName(t *testing.T) {
	r := newRig(t)
	holder := r.beforeLostClaim()
	r.applyEntry(r.leader.Fork(numbering.Base(1, 7)))
	knownbug.Expect(t, "H7-holder-needs-restart", func() error {
		if got := r.standing(resumeAt("lost", holder, 0)); got != "OK at 0" {
			return fmt.Errorf("got %q", got)
		}
		return nil
	})
}

// A holder that has finished a sealed shard never resumes there, so its release is the first that the shard hears of it.
func TestAHolderStopsCleanlyThoughASealedShardLostItsClaim(t *testing.T) {
	r := newRig(t)
	holder := r.beforeLostClaim()
	r.state.children = []uint32{1, 2}
	knownbug.Expect(t, "H7-holder-needs-restart", func() error {
		release := &control.Command{Op: &control.Command_Release{Release: &control.Release{Name: "c", Holder: holder, From: 5}}}
		if code := codes.Code(r.state.lifecycle.executeInOffsets(release).Code); code != codes.OK {
			return fmt.Errorf("its release got %v", code)
		}
		return nil
	})
}
