package search

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/admit"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/infer"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shardmap"
)

// A pool that is seconds behind can forget a copy on one worker while another identifies it.
func TestACopyMayBeForgottenDuringItsSearch(t *testing.T) {
	var now time.Duration
	p := New(Config{
		Format: frame.Default(), Shards: shardmap.Even(1).Fixed, Node: 1, Workers: 2, MaxBytes: usualBytes,
		Now: func() time.Duration { return now }, Wake: func() {}, Level: func() admit.Level { return admit.Calm }, Dropped: func() {},
	})
	data := make([]byte, frame.Default().Layout(frame.Lean).Size())
	report := record.AppendReport(nil, &api.Report{Frame: data, Crc: api.RadioCRC_RADIO_CRC_ABSENT}, 1, 0)
	p.Add(&Copy{Report: report, Referred: make([]infer.Sender, 1)})
	slow, other := p.NewWorker(), p.NewWorker()
	slow.exchange()
	if slow.hand.left() != 1 {
		t.Fatal("the copy is not searched")
	}
	g := slow.hand.next().copy.group
	now += time.Minute
	other.exchange()
	g.match = &infer.Match{Likeness: history.Certain}
	if slow.Step() || len(g.copies) > 0 {
		t.Error("a group that has no copies is searched")
	}
}
