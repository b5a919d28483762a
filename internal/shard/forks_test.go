package shard

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/numbering"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

func TestAForkIsStoredOnce(t *testing.T) {
	r, base := newRig(t), numbering.Base(1, 7)
	m := newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	r.offer(r.heard(m, 0, 0))
	if r.leader.Fork(0) != nil {
		t.Error("a shard that has accepted no loss forks")
	}
	r.applyEntry(r.leader.Fork(base))
	r.offer(r.heard(m, 1, 0))
	r.elect()
	if r.leader.Fork(base) != nil {
		t.Error("the next leader forks again")
	}

	var checkpoint bytes.Buffer
	tables, image, loaded := tablefile.New(vfs.System, t.TempDir()), r.state.Capture(), New(frame.Default(), nil, nil)
	r.must(image.Save(&checkpoint, tables))
	image.Release()
	r.must(loaded.Load(&checkpoint, tables))
	for _, s := range []*State{r.state, loaded} {
		if readings, verdicts := s.Forks(); readings.Offset(1) != base || verdicts.Offset(2) != base || verdicts.Offset(1) != 1 {
			t.Errorf("the forks are %v and %v", readings, verdicts)
		}
	}
}

func TestOffsetsOfLostReadingsReleaseNoNewOnes(t *testing.T) {
	s, base := New(frame.Default(), nil, nil), numbering.Base(1, 1<<19)
	*s.totals.Fields()[0] = 100 // clean readings
	holder := s.consumers.Register("c").Holder
	s.addFork(base, 100, 0)
	*s.totals.Fields()[0] = 200
	expect := func(command *commandpb.Command, code codes.Code, want string) {
		t.Helper()
		r := s.lifecycle.executeInOffsets(command)
		got := fmt.Sprint("needs ", s.Needed(), ", unconfirmed ", r.End-r.Confirmed-r.Gap)
		for _, span := range r.InDoubt {
			got += fmt.Sprint(", ", span.From, "+", span.To-span.From)
		}
		if codes.Code(r.Code) != code || got != want {
			t.Errorf("%v: %v, %q, want %q", command, r, got, want)
		}
	}
	confirm := func(offset uint64) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Confirm{Confirm: &commandpb.Position{Name: "c", Offset: offset}}}
	}
	claim := func(stream uint64, handled *uint64) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Claim{Claim: &commandpb.Claim{Name: "c", Holder: holder, Stream: stream, Handled: handled}}}
	}
	expect(confirm(numbering.Base(1, 1<<18)+5), codes.InvalidArgument, "needs 0, unconfirmed 0") // another survivor's
	expect(confirm(base+101), codes.InvalidArgument, "needs 0, unconfirmed 0")
	expect(claim(1, nil), codes.OK, "needs 0, unconfirmed 200")
	expect(claim(2, new(uint64(90))), codes.OK, "needs 90, unconfirmed 110") // the record of sending these was lost
	expect(&commandpb.Command{Op: &commandpb.Command_Advance{Advance: &commandpb.Advance{Name: "c", Holder: holder, Stream: 2, Began: 90, To: base + 20}}},
		codes.OK, "needs 90, unconfirmed 110")
	expect(claim(3, nil), codes.OK, fmt.Sprint("needs 90, unconfirmed 80, 90+10, ", base, "+20"))
	expect(&commandpb.Command{Op: &commandpb.Command_Settle{Settle: &commandpb.Settle{Name: "c", Spans: []*api.Span{{From: 0, To: 150}}}}},
		codes.OK, fmt.Sprint("needs 100, unconfirmed 80, ", base, "+20"))
	expect(confirm(150), codes.OK, fmt.Sprint("needs 100, unconfirmed 80, ", base, "+20"))
}
