package node

import (
	"io"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/server/intake"
	"fernmoor.example/reweave/internal/server/mesh"
	"fernmoor.example/reweave/internal/store/feed"
)

const stored = api.RefusalReason_REFUSAL_REASON_UNSPECIFIED

func TestALeaderWithAFullDiskRefusesReportsAndTakesCommands(t *testing.T) {
	l := newLone(t)
	l.disk.Store(new(diskState).next(100<<20, 1<<30))
	l.inTurn(l.shard.summarize)
	l.requireOutcome(l.offer(), api.RefusalReason_REFUSAL_REASON_DISK_FULL)
	l.run(&control.Command{Op: &control.Command_Register{Register: "billing"}})

	l.disk.Store(new(diskState).next(500<<20, 1<<30))
	l.inTurn(l.shard.summarize)
	l.requireOutcome(l.offer(), stored)
}

func TestALeaderWhoseCommitsAreLateRefusesReports(t *testing.T) {
	l := newLone(t)
	var first, second chan intake.Outcome
	l.inTurn(func() {
		first = l.offer()
		l.shard.turn()
		l.shard.sentAt[0] -= 2 * timing.CommitWait
		second = l.offer()
		l.shard.turn()
	})
	l.requireOutcome(first, stored)
	l.requireOutcome(second, api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE)
	l.requireOutcome(l.offer(), stored)
}

func TestALeaderWithManyUnproposedEntriesDeclines(t *testing.T) {
	l := newLone(t)
	var outcome chan intake.Outcome
	l.inTurn(func() {
		unsent := l.shard.unsent
		l.shard.unsent = make([][]byte, maxUnsent+1) // empty ones, which the group never takes
		outcome = l.offer()
		l.shard.turn()
		if !l.resent() {
			t.Error("the request was taken")
		}
		l.shard.unsent = unsent
	})
	l.requireOutcome(outcome, stored)
}

// Its resend may have been served already, and a later command after that.
func TestARequestForAnEarlierTermIsDeclined(t *testing.T) {
	l := newLone(t)
	var outcome chan intake.Outcome
	l.inTurn(func() {
		outcome = l.offer()
		l.shard.inbox[0].Term--
		l.shard.turn()
		if !l.resent() {
			t.Error("the request was served")
		}
	})
	l.requireOutcome(outcome, stored)
}

func TestOnlyConfirmedReadingsAreTrimmed(t *testing.T) {
	const records, confirmed = 400, 200 // a block each, so three segments
	l := newLone(t)
	l.disk.Store(new(diskState).next(0, 1<<30))
	l.inTurn(func() {
		for range records {
			l.shard.readings.Append(make([]byte, feed.MaxRecord))
		}
		l.shard.readings.Publish()
	})
	image := l.shard.readings.Capture()
	l.check(image.Save(io.Discard))
	l.check(image.Saved())
	l.check(l.shard.trim(1))
	if oldest := must(l.shard.readings.Oldest()); oldest != 0 {
		t.Errorf("%d readings that nobody had confirmed were deleted", oldest)
	}
	l.shard.summary.Store(&summary{needed: confirmed})
	l.check(l.shard.trim(1))
	if oldest := must(l.shard.readings.Oldest()); oldest == 0 || oldest > confirmed {
		t.Errorf("with %d confirmed, the oldest is %d", confirmed, oldest)
	}
}

// Their stations can then take them to another node, and need not wait for the timeout.
func TestANodeThatIsCutOffGivesBackItsReportsAtOnce(t *testing.T) {
	l := newLone(t)
	l.router.Hear(2, &control.Beacon{Leads: []*control.Lead{{Group: 0, Term: 99}}})
	refused := false
	l.router.Store(0, nil, func(intake.Outcome) { refused = true })
	w := &watcher{Node: l.Node}
	w.tick(t.Context()) // it has never heard a peer
	time.Sleep(timing.Resend)
	l.router.Pulse()
	if !refused {
		t.Error("the report still waits")
	}
}

func TestAFullDiskIsSparedUntilItHasRoomAgain(t *testing.T) {
	d := new(diskState)
	for _, step := range []struct {
		availableMB     uint64
		full, exhausted bool
	}{{500, false, false}, {100, true, false}, {64, true, true}, {100, true, true}, {130, false, false}, {100, true, false}} {
		d = d.next(step.availableMB<<20, 1<<30)
		if d.full != step.full || d.exhausted != step.exhausted {
			t.Errorf("%+v gave %+v", step, d)
		}
	}
}

func TestANodeStartsAGroupThatAsksForItsVote(t *testing.T) {
	l := newLone(t)
	p := &placer{Node: l.Node, top: l.layout.get(), leaders: []uint32{0, 0}}
	elsewhere := &api.Placement{Nodes: []uint32{2, 3, 4}}
	p.placeGroup(1, elsewhere, nil)
	if l.hosted[1].Load() != nil {
		t.Fatal("it started a group that is placed elsewhere")
	}
	request := consensus.Message{Kind: consensus.PreVote, Boot: 1, Term: 5}
	l.deliver(2, mesh.Replica, request.AppendTo([]byte{1, 0, 0, 0}))
	p.placeGroup(1, elsewhere, nil)
	if l.hosted[1].Load() == nil {
		t.Error("the group cannot have its vote")
	}
}
