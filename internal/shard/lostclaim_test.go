package shard

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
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
	names.Claim(&commandpb.Claim{Name: "c", Holder: dead, Stream: 1})
	names.Advance(&commandpb.Advance{Name: "c", Holder: dead, Stream: 1, To: 2})
	return names.Register("c").Holder
}

// standing runs a command about a consumer, and describes the answer.
func (r *rig) standing(command *commandpb.Command) string {
	result := r.state.lifecycle.executeInOffsets(command)
	text := fmt.Sprint(codes.Code(result.Code), " at ", result.Confirmed)
	for _, span := range result.InDoubt {
		text += fmt.Sprint(", doubts ", span.From, "-", span.To)
	}
	return text
}

func resumeAt(name string, holder, handled uint64) *commandpb.Command {
	return &commandpb.Command{Op: &commandpb.Command_Claim{Claim: &commandpb.Claim{Name: name, Holder: holder, Stream: 2, Handled: &handled, Keeps: true}}}
}

func TestAConfirmationAfterALostClaimCoversNoEarlierHoldersReadings(t *testing.T) {
	r, want := newRig(t), "OK at 4, doubts 0-2"
	holder := r.beforeLostClaim()
	r.applyEntry(r.leader.Fork(numbering.Base(1, 7)))
	for range 2 {
		if got := r.standing(&commandpb.Command{Op: &commandpb.Command_Confirm{Confirm: &commandpb.Position{Name: "c", Offset: 4, Began: new(uint64(2))}}}); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	if got := r.standing(resumeAt("c", holder, 4)); got != want {
		t.Errorf("the holder resumed with %q", got)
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

// releaseAt has a holder give back the readings from an offset on, and describes the answer and how the name then stands.
func (r *rig) releaseAt(holder, from uint64) string {
	result := r.state.lifecycle.executeInOffsets(&commandpb.Command{Op: &commandpb.Command_Release{Release: &commandpb.Release{Name: "c", Holder: holder, From: from}}})
	return fmt.Sprint(codes.Code(result.Code), ", sent ", r.state.consumers.Get("c").Sent, ", ", r.standing(&commandpb.Command{Op: &commandpb.Command_GetConsumer{GetConsumer: "c"}}))
}

// A holder that has finished a sealed shard never resumes there, so its release is the first that the shard hears of it.
func TestAHolderStopsCleanlyThoughASealedShardLostItsClaim(t *testing.T) {
	r, want := newRig(t), "OK, sent 5, OK at 5, doubts 0-5"
	holder := r.beforeLostClaim()
	r.state.children = []uint32{1, 2}
	for range 2 {
		if got := r.releaseAt(holder, 5); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAHolderWhoseClaimWasLostGivesBackNothingThatAnotherWasSent(t *testing.T) {
	r := newRig(t)
	holder := r.beforeLostClaim()
	expect := func(holder, from uint64, want string) {
		t.Helper()
		if got := r.releaseAt(holder, from); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	expect(holder, 3, "Aborted, sent 2, OK at 0") // no loss yet
	r.applyEntry(r.leader.Fork(numbering.Base(1, 7)))
	expect(holder, 1, "Aborted, sent 2, OK at 0")
	expect(holder, 3, "OK, sent 3, OK at 3, doubts 0-3")
	expect(holder-1, 4, "Aborted, sent 3, OK at 3, doubts 0-3")
}

func TestOtherShardsNamesAreAddedOnlyJustAfterALoss(t *testing.T) {
	r, want := newRig(t), fmt.Sprint("OK at ", numbering.Base(1, 7))
	registerWith := func(other string) string {
		r.standing(&commandpb.Command{Op: &commandpb.Command_Register{Register: "c"}, OtherConsumers: []string{other}})
		return r.standing(&commandpb.Command{Op: &commandpb.Command_GetConsumer{GetConsumer: other}})
	}
	before := registerWith("before")
	r.applyEntry(r.leader.Fork(numbering.Base(1, 7)))
	lost := registerWith("lost")
	r.beforeLostClaim()
	for _, name := range []string{"c", "lost"} {
		r.state.consumers.Confirm(&commandpb.Position{Name: name, Offset: 1})
	}
	r.endHold()
	if late := registerWith("late"); lost != want || before != "NotFound at 0" || late != before {
		t.Errorf("got %q before the loss, %q just after it, and %q later", before, lost, late)
	}
}

func TestANameThatEveryShardHasLostMissesNoLaterReadingUntold(t *testing.T) {
	r := newRig(t)
	r.applyEntry(r.leader.Fork(numbering.Base(1, 7)))
	r.beforeLostClaim()
	r.state.consumers.Confirm(&commandpb.Position{Name: "c", Offset: 5})
	r.endHold()
	if got := r.standing(&commandpb.Command{Op: &commandpb.Command_Register{Register: "lost"}, UnlessMissed: true}); got != "FailedPrecondition at 0" {
		t.Errorf("got %q, though the readings since the loss are neither owed to it nor in doubt", got)
	}
	if missed := r.state.lifecycle.executeInOffsets(&commandpb.Command{Op: &commandpb.Command_GetConsumer{GetConsumer: "lost"}}).Missed; missed != 5 {
		t.Errorf("it is told of %d readings", missed)
	}
}

func TestALossHoldsTheEarlierReadingsThatWereUnconfirmedToo(t *testing.T) {
	r := newRig(t)
	r.beforeLostClaim()
	r.applyEntry(r.leader.Fork(numbering.Base(1, 7)))
	r.state.consumers.Confirm(&commandpb.Position{Name: "c", Offset: 5})
	r.standing(&commandpb.Command{Op: &commandpb.Command_Register{Register: "lost"}, UnlessMissed: true})
	if got := r.state.consumers.Get("lost"); got.Sent != 5 || got.Confirmed != 0 {
		t.Errorf("the name stands at %v", got)
	}
}

func TestASecondLossKeepsWhatTheFirstHeld(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile     func(*rig)
		doubted, owed uint64
	}{
		"nothing":                         {func(*rig) {}, 5, 1},
		"the older readings must go":      {(*rig).endHold, 0, 1},
		"all must go":                     {func(r *rig) { r.endHold(); r.endHold() }, 0, 0},
		"a name that had them is removed": {func(r *rig) { r.state.consumers.Unregister("c") }, 0, 0},
		"a name that may have had the older ones is removed": {func(r *rig) {
			r.standing(&commandpb.Command{Op: &commandpb.Command_Register{Register: "idle"}})
			r.state.consumers.Unregister("idle")
		}, 0, 1},
	} {
		r := newRig(t)
		r.applyEntry(r.leader.Fork(numbering.Base(1, 7)))
		r.beforeLostClaim()
		first := HoldOf(r.state)
		r.applyEntry(r.leader.Fork(numbering.Base(2, 7)))
		r.offer(r.heard(newMeter(1, frame.Lean, 0), 5, 0))
		r.state.consumers.Confirm(&commandpb.Position{Name: "c", Offset: 6})
		r.execute(&commandpb.Command{Op: &commandpb.Command_EndHold{EndHold: uint64(first)}}) // it was held up
		c.meanwhile(r)
		r.standing(&commandpb.Command{Op: &commandpb.Command_Register{Register: "lost"}})
		if got := r.state.consumers.Get("lost"); got.Sent-got.Confirmed != c.doubted || got.End-got.Sent != c.owed {
			t.Errorf("%s: the name stands at %v", name, got)
		}
		if err := r.state.consumers.Check(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
