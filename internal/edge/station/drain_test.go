package station

import (
	"testing"
	"time"
)

func TestBacklogGoesInTheClustersTurns(t *testing.T) {
	b := newBench(t, 256<<20)
	began := b.now
	b.link.turn = began
	b.pass(t, 2*time.Minute, 0)
	b.pass(t, liveFor+time.Second, time.Hour)
	if told := b.link.backlog; b.acked[0] > 0 || told.Next.Sub(b.heard[0]).Abs() > time.Millisecond || told.Apart.Round(5*time.Millisecond) != 20*time.Millisecond {
		t.Fatalf("before any turn, the first report went %d times, and the cluster is told %+v", b.acked[0], told)
	}
	b.link.turn = began.Add(time.Minute + tick/2)
	if b.pass(t, 1500*time.Millisecond, time.Hour); b.acked[2999] != 1 || b.acked[3000] != 0 {
		t.Fatalf("the last report of a turn went %d times, and the next %d", b.acked[2999], b.acked[3000])
	}
	b.link.turn = b.now
	if b.pass(t, 2*time.Second, time.Hour); len(b.acked) != len(b.heard) || b.link.backlog.Reports > 0 {
		t.Errorf("%d of %d reports went, and the cluster is told %+v", len(b.acked), len(b.heard), b.link.backlog)
	}
}
