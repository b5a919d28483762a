package shard

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/view"
	"fernmoor.example/reweave/internal/store/numbering"
	"fernmoor.example/reweave/internal/verify"
)

func (f *family) of(m meter) *member { return f.owner(uint64(m.session.Addr.NwkAddr())) }

func (f *family) splitAll() {
	for _, m := range f.live() {
		for m.children == nil {
			m.askToSplit()
			f.rest()
		}
	}
}

func someMeters(count uint64) (all []meter) {
	for eui := range count {
		all = append(all, newMeter(eui+1, frame.Lean, 0))
	}
	return all
}

func (r *rig) ask(command *commandpb.Command) *commandpb.Result {
	r.serve(mustTake+1, request{command: command})
	r.commit()
	return pop(&r.answers).Result
}

func TestKeptFramesGoToOneChildEachAndExpireOnTime(t *testing.T) {
	f, meters := newFamily(t, 0, view.Limits{}), someMeters(200)
	parent := f.members[0]
	for _, m := range meters[:150] {
		parent.offer(parent.heard(m, 0, 0))
	}
	parent.wait(time.Hour)
	if parent.ask(splitOf(parent.hashes, 2, 3)) != Unready {
		t.Fatal("a shard was split before it knew its kept frames' sides")
	}
	parent.elect()
	for _, m := range meters[150:] { // these come after the leader has read the feed
		parent.offer(parent.heard(m, 0, 0))
	}
	f.splitAll()
	f.splitAll()

	for i, m := range meters {
		if i%2 == 0 {
			f.of(m).put(m)
		}
	}
	f.rest()
	for i, m := range meters {
		f.of(m).wantCounters(m, []uint32{0}[i%2:]...)
	}
	for _, step := range []struct {
		at      time.Duration
		waiting uint64
	}{{kept.For - time.Second, 100}, {kept.AtMost + time.Second, 25}, {kept.For + time.Hour - time.Second, 25}, {kept.AtMost + time.Hour + time.Minute, 0}} {
		f.advance(step.at-parent.now, everyEntry)
		for range 5 { // expiry waits for the looks at silent meters' addresses
			f.rest()
			f.advance(time.Second, everyEntry)
		}
		if got := f.totals(); got.KeptAdded != 200 || got.KeptDelivered != 100 || got.KeptWaiting != step.waiting || got.KeptExpired != 100-step.waiting {
			t.Fatalf("at %v the totals are %v", step.at, got)
		}
	}
	f.check()
}

func TestKeptFramesThatNoReplicaHasDoNotHoldUpASplit(t *testing.T) {
	f := newFamily(t, 0, view.Limits{})
	parent, index := f.members[0], new(retry.Index)
	for _, m := range someMeters(20) {
		parent.offer(parent.heard(m, 0, 0))
	}
	parent.gather = func(round *retry.Round) { parent.must(index.Gather(round, parent.kept.read, 15)) }
	if f.splitAll(); f.totals().KeptWaiting != 20 {
		t.Errorf("the totals are %v", f.totals())
	}
}

func TestJustTheRequestsAfterASplitInItsEntryAreMoved(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	var want []bool
	offer := func(fcnt uint32, moved bool) {
		heard := record.AppendReport(nil, damaged(r.heard(m, fcnt+1, 0)), 1, 0)
		for _, asked := range []request{
			{report: record.AppendReport(nil, r.heard(m, fcnt, 0), 1, 0)},
			{candidates: &peerpb.Candidates{Reports: heard, Candidates: []*peerpb.Candidate{{Frame: r.heard(m, fcnt+1, 0).Frame, Likely: true}}}},
			{command: &commandpb.Command{Op: &commandpb.Command_Describe{Describe: m.refs()}}},
		} {
			r.serve(leader.RequestID(10+len(want)), asked)
			want = append(want, moved)
		}
	}
	offer(0, false)
	r.serve(leader.Nobody, request{command: splitOf(codec.Range{Of: 1}, 2, 3)})
	offer(2, true)
	r.commit()
	offer(4, true)
	r.commit()
	for _, a := range r.answers {
		if moved := a.Moved || a.Result == Moved; moved != want[a.To-10] {
			t.Errorf("request %d has moved: %t", a.To-10, moved)
		}
	}
	if len(r.answers) != len(want) || len(r.readings) != 2 || len(r.verdicts) != 1 {
		t.Errorf("there are %d answers, %d readings and %d verdicts", len(r.answers), len(r.readings), len(r.verdicts))
	}
}

func TestASplitMayBeRepeatedButNotChanged(t *testing.T) {
	f := newFamily(t, 0, view.Limits{})
	f.splitAll()
	parent, child := f.members[0], f.members[1]
	for i, c := range []struct {
		to   *member
		ask  *commandpb.Command
		want codes.Code
	}{
		{parent, splitOf(parent.hashes, 2, 3), codes.OK},
		{parent, splitOf(parent.hashes, 4, 5), codes.FailedPrecondition},
		{child, splitOf(parent.hashes, 4, 5), codes.InvalidArgument},
		{child, splitOf(child.hashes, 4), codes.InvalidArgument},
		{parent, splitOf(codec.Range{}, 2, 3), codes.InvalidArgument},
	} {
		if got := c.to.ask(c.ask); codes.Code(got.Code) != c.want || c.to.state.TakeHalves() != nil {
			t.Errorf("case %d gives %v, or new children", i, got)
		}
	}
}

func TestConsumersFinishTheParentAndBeginEachChildInItsEra(t *testing.T) {
	f, m, base := newFamily(t, 0, view.Limits{}), newMeter(1, frame.Lean, 0), numbering.Base(3, 5)
	parent := f.members[0]
	claim := func(holder uint64) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Claim{Claim: &commandpb.Claim{Name: "billing", Holder: holder, Stream: holder}}}
	}
	parent.unapplied = append(parent.unapplied, parent.leader.Fork(base))
	parent.apply(1)
	parent.put(m)
	holder := parent.ask(&commandpb.Command{Op: &commandpb.Command_Register{Register: "billing"}}).Holder
	parent.ask(claim(holder))
	parent.offer(parent.heard(m, 0, 0))
	f.splitAll()
	parent.endHold()

	confirmed := parent.ask(&commandpb.Command{Op: &commandpb.Command_Confirm{Confirm: &commandpb.Position{Name: "billing", Offset: base + 1}}})
	if parent.state.Needed() != 1 || !slices.Equal(confirmed.Children, []uint32{2, 3}) {
		t.Errorf("the sealed shard answers %v", confirmed)
	}
	child := f.of(m)
	child.offer(child.heard(m, 1, 0))
	if got := child.ask(claim(holder - 1)); codes.Code(got.Code) != codes.Aborted {
		t.Errorf("an earlier holder gets %v from a child", got)
	}
	if got := child.ask(claim(holder)); got.Confirmed != base || got.End != base+1 || len(got.InDoubt) > 0 {
		t.Errorf("the holder gets %v from a child", got)
	}
	if got := child.ask(&commandpb.Command{Op: &commandpb.Command_Register{Register: "other"}}); got.Holder <= holder {
		t.Errorf("a child draws holder %d after %d", got.Holder, holder)
	}
}

// accounts returns the sums over all members, by day, type and station.
func (f *family) accounts() map[string]string {
	sums, all := map[string]*api.Tally{}, map[string]string{}
	add := func(name string, tally *api.Tally) {
		if sums[name] == nil {
			sums[name] = new(api.Tally)
		}
		sums[name].Add(tally)
		all[name] = sums[name].String()
	}
	for _, m := range f.members {
		accounts := m.state.Accounts(&api.AccountsRequest{})
		for _, a := range accounts.Days {
			add(fmt.Sprint("day ", a.Day), a.Tally)
		}
		for _, a := range accounts.Types {
			add("type "+a.Type, a.Tally)
		}
		for _, a := range accounts.Stations {
			add(fmt.Sprint("station ", a.Station), a.Tally)
		}
	}
	return all
}

func TestChildrenTakeBackWhatTheirParentBookedInItsOwnAccounts(t *testing.T) {
	split, whole, meters := newFamily(t, 0, view.Limits{}), newFamily(t, 0, view.Limits{}), someMeters(24)
	today := int64(api.DayOf(newYear.UnixMilli()))
	each := func(do func(r *rig, i int, m meter)) {
		for _, f := range []*family{split, whole} {
			for i, m := range meters {
				do(f.of(m).rig, i, m)
			}
			f.advance(timing.HoldAtMost, everyEntry)
			f.check()
		}
		if got, want := split.accounts(), whole.accounts(); !maps.Equal(got, want) || !proto.Equal(split.totals(), whole.totals()) {
			t.Fatalf("the accounts are\n%v, and without a split\n%v", got, want)
		}
	}
	each(func(r *rig, i int, m meter) {
		m.Type = new(fmt.Sprint("type", i%5))
		station, day := uint64(i%7), today+int64(i%4)
		switch r.putEvery(m, []time.Duration{0, 0, 24 * time.Hour}[i%3], newYear); i % 3 {
		case 0:
			r.rebuild(m, 0, station, day)
		case 1:
			r.bring(m, 0, station, day)
			r.bring(m, 4, station, day)
		case 2: // it has kept the readings of its silence
			r.bring(m, 0, station, day)
			r.bring(m, 1, station, day+3)
		}
	})
	if got := whole.totals(); got.Rescues != 8 || got.Losses != 24 || got.Unheard != 16 {
		t.Fatalf("the totals are %v", got)
	}
	split.splitAll()
	split.splitAll()
	each(func(r *rig, i int, m meter) {
		for _, fcnt := range [][]uint32{{0}, {1, 2, 3}, {2, 3}}[i%3] {
			r.bring(m, fcnt, uint64(i%7), today+int64(i%4+i%3/2*3))
		}
	})
	if got := split.totals().Tally(); got.Rescued+got.Missing() != 0 {
		t.Errorf("%v is left", got)
	}
}

func TestAChildBeginsWithHalfOfPlainsRiskAndWithItsKeys(t *testing.T) {
	f, m := newFamily(t, 0, view.Limits{}), newMeter(1, frame.Lean, 0)
	parent := f.members[0]
	parent.put(mistyped(m))
	parent.offer(parent.heard(m, 0, 0))
	f.splitAll()
	child := f.of(m)
	if risk, _ := child.state.kept.PlainRisk(); !bytes.Equal(risk, verify.HalfOfPlain(nil, child.state.Range().Of)) {
		t.Error("a child does not begin with its part of what the parent had")
	}
	child.put(m)
	readings := parent.delivered()
	if got := child.state.AppKeysFor(readings).Correct(readings, nil).Readings; len(got) != 1 || !bytes.Equal(got[0].Payload, payload(0, 0)) {
		t.Errorf("a child corrects its parent's reading to %v", got)
	}
}

func TestARestoredFamilyDeliversNothingAgain(t *testing.T) {
	f, meters := newFamily(t, 0, view.Limits{}), someMeters(8)
	for _, m := range meters {
		f.of(m).put(m)
		f.of(m).offer(f.of(m).heard(m, 0, 0))
	}
	f.splitAll()
	for _, one := range f.members {
		var backup bytes.Buffer
		image := one.state.CaptureForBackup()
		one.must(image.Write(&backup))
		image.Release()
		one.state = New(frame.Default(), &one.readings, &one.verdicts)
		one.must(one.state.Read(&backup))
		one.state.Reopen()
	}
	for _, m := range meters { // a consumer has had a later reading of each
		f.of(m).state.Close(Delivery{EUI: m.DevEui, Session: record.SessionID(m.Meter), Addr: m.DevAddr, FCnt: 1})
	}
	for _, one := range f.members {
		one.elect()
	}
	for _, m := range meters {
		for fcnt := range uint32(3) {
			f.of(m).offer(f.of(m).heard(m, fcnt, 0))
		}
		f.of(m).wantCounters(m, 2)
	}
	if parent := f.members[0]; parent.ask(&commandpb.Command{Op: &commandpb.Command_End{End: meters[0].refs()}}) != Moved {
		t.Error("the restored parent is not sealed")
	}
}

func TestAShardThatHasLostAllItsRowsIsSealedInItsCheckpointsToo(t *testing.T) {
	f, m := newFamily(t, 2, view.Limits{}), newMeter(1, frame.Lean, 0)
	parent := f.members[0]
	parent.put(m)
	parent.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
	parent.wait(sessions.KeepEnded)
	parent.execute(&commandpb.Command{Op: &commandpb.Command_Bury{Bury: &commandpb.Rows{Rows: []uint32{0}, Shrink: true, SpillAt: 1}}})
	parent.save(parent.tables)
	f.splitAll()
	restarted := new(follower).reset(view.Limits{})
	if parent.must(restarted.Load(bytes.NewReader(parent.save(parent.tables)), parent.tables)); restarted.Digest() != parent.state.Digest() {
		t.Error("the checkpoint has another state")
	}
}

func TestChildrenListTheirOwnMetersAndKeepArchivedCountersClosed(t *testing.T) {
	f, meters := newFamily(t, 1, view.Limits{}), someMeters(16)
	parent := f.members[0]
	for _, m := range meters {
		m.DevEui |= 0x70b3d5 << 40
		parent.put(m)
		parent.execute(&commandpb.Command{Op: &commandpb.Command_Enrol{Enrol: m.refs()}})
		parent.offer(parent.heard(m, 0, 0))
		parent.execute(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
	}
	if parent.wait(sessions.KeepEnded); !parent.state.HasArchived() {
		t.Fatal("nothing is archived")
	}
	f.splitAll()
	for _, m := range meters {
		child, list := f.of(m), &commandpb.Command{Op: &commandpb.Command_List{List: &commandpb.Meters{DevEuis: []uint64{m.DevEui}}}}
		child.put(m)
		child.offer(child.heard(m, 0, 0))
		child.offer(child.heard(m, 1, 0))
		if child.wantCounters(m, 1); len(f.owner(m.DevEui).ask(list).Refs) != 1 {
			t.Errorf("meter %x is not listed at its home", m.DevEui)
		}
	}
}

func TestAChildDoesTheWorkThatItsParentHadYetToDo(t *testing.T) {
	f := newFamily(t, 0, view.Limits{})
	parent, late, jumped, backlog, erased := f.members[0], newMeter(1, frame.Lean, 0), newMeter(2, frame.Plain, 0), newMeter(3, frame.Lean, 0), newMeter(4, frame.Lean, 0)
	for _, m := range []meter{jumped, backlog, erased} {
		parent.put(m)
	}
	parent.offer(parent.heard(late, 0, 0))
	parent.offer(parent.heard(jumped, 100, 0))
	parent.offer(parent.heard(backlog, 200, 0))
	parent.offer(parent.heard(backlog, 5, 0))
	parent.askToSplit()
	parent.run(3 * time.Second) // after which no address is due
	parent.offer(damaged(parent.heard(erased, 0, 0)))
	parent.erase(erased)
	parent.serve(leader.Nobody, request{command: &commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{late.Meter}}}}})
	f.splitAll()

	f.of(late).wantCounters(late, 0)
	row, _ := f.of(jumped).state.sessions.RowOf(record.OriginOfMeter(jumped.Meter))
	if fcnt, _ := f.of(jumped).state.kept.Unconfirmed(row); fcnt != 100 {
		t.Errorf("the counter that waits for a second frame is %d", fcnt)
	}
	if got := f.of(backlog).offer(f.of(backlog).heard(backlog, 5, 0)); got.GetReason() != api.Reason_REASON_UNSPECIFIED {
		t.Errorf("a further copy of an old reading gets %v", got)
	}
	f.advance(timing.HoldAtMost, everyEntry)
	if verdict, has := f.verdicts()[parent.reports]; !has || verdict != nil {
		t.Errorf("the erased meter's held copy has no verdict, or one that is served: %x", verdict)
	}
}
