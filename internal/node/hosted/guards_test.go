package hosted

import (
	"io"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/node/intake"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/feed"
)

const stored = api.RefusalReason_REFUSAL_REASON_UNSPECIFIED

func TestALeaderWithAFullDiskRefusesReportsAndTakesCommands(t *testing.T) {
	l := newLone(t)
	l.env.disk.Store(new(space.Disk).Next(100<<20, 1<<30))
	l.inTurn(l.shard.summarize)
	l.requireOutcome(l.offer(), api.RefusalReason_REFUSAL_REASON_DISK_FULL)
	l.run(&commandpb.Command{Op: &commandpb.Command_Register{Register: "billing"}})

	l.env.disk.Store(new(space.Disk).Next(500<<20, 1<<30))
	l.inTurn(l.shard.summarize)
	l.requireOutcome(l.offer(), stored)
}

func TestALeaderWhoseCommitsAreLateRefusesReports(t *testing.T) {
	l := newLone(t)
	var first, second chan intake.Outcome
	l.inTurn(func() {
		first = l.offer()
		l.shard.turn()
		l.shard.term.sentAt[0] -= 2 * timing.CommitWait
		second = l.offer()
		l.shard.turn()
	})
	l.requireOutcome(first, stored)
	l.requireOutcome(second, api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE)
	l.requireOutcome(l.offer(), stored)
}

func TestALeaderStoresNothingForASenderThatWillHaveGivenUp(t *testing.T) {
	l := newLone(t)
	for _, c := range []struct {
		onTheWay, commitTook time.Duration
		want                 api.RefusalReason
	}{
		{timing.Store, 0, api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE},
		{timing.Store * 3 / 4, timing.Store / 4, api.RefusalReason_REFUSAL_REASON_SHARD_UNAVAILABLE},
		{0, time.Minute, stored}, // or it would never learn that commits are quick again
	} {
		var outcome chan intake.Outcome
		l.inTurn(func() {
			outcome = l.offer()
			l.shard.inbox[0].DatedAt -= c.onTheWay
			l.shard.term.commitTook = c.commitTook
			l.shard.turn()
		})
		l.requireOutcome(outcome, c.want)
	}
}

func TestALeaderWithManyUnproposedEntriesDeclines(t *testing.T) {
	l := newLone(t)
	var outcome chan intake.Outcome
	l.inTurn(func() {
		unsent := l.shard.term.unsent
		l.shard.term.unsent = make([][]byte, maxUnsent+1) // empty ones, which the group never takes
		outcome = l.offer()
		l.shard.turn()
		if !l.resent() {
			t.Error("the request was taken")
		}
		l.shard.term.unsent = unsent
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
	l.env.disk.Store(new(space.Disk).Next(0, 1<<30))
	l.inTurn(func() {
		for range records {
			l.shard.Readings.Append(make([]byte, feed.MaxRecord))
		}
		l.shard.Readings.Publish()
	})
	image := l.shard.Readings.Capture()
	l.check(image.Save(io.Discard))
	l.check(image.Saved())
	l.check(l.trim())
	if oldest := must(l.shard.Readings.Oldest()); oldest != 0 {
		t.Errorf("%d readings that nobody had confirmed were deleted", oldest)
	}
	l.shard.summary.Store(&summary{needed: confirmed})
	l.check(l.trim())
	if oldest := must(l.shard.Readings.Oldest()); oldest == 0 || oldest > confirmed {
		t.Errorf("with %d confirmed, the oldest is %d", confirmed, oldest)
	}
}
