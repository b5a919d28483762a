package search

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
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

// A referral comes back as a new copy if the meter's leader does not know it, and that looks like the same strangers.
func TestACopyThatResemblesAStrangersFrameIsNotReferredWithoutEnd(t *testing.T) {
	var referred []*control.Stray
	format := frame.Default()
	p := New(Config{
		Format: format, Shards: shardmap.Even(1).Fixed, Node: 1, Workers: 1, MaxBytes: usualBytes,
		Now: func() time.Duration { return 0 }, Wake: func() {}, Level: func() admit.Level { return admit.Calm }, Dropped: func() {},
		Refer: func(s *control.Stray) { referred = append(referred, s) }, Resolve: func(int, *control.Resolution) {},
	})
	bring := func(data []byte) *Copy {
		c := &Copy{Report: record.AppendReport(nil, &api.Report{Frame: data, Crc: api.RadioCRC_RADIO_CRC_ABSENT}, 1, 0), Referred: make([]infer.Sender, 1)}
		p.Add(c)
		p.readInbox(0)
		return c
	}
	var heard [2][]byte
	for i := range heard {
		keys := frame.Session{Addr: frame.DevAddr(1 + i), NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}, Profile: frame.Lean, Usual: frame.Header{Port: 1}}
		sent, _, _ := format.Encode(nil, &keys, frame.Uplink{Header: keys.Usual, Payload: make([]byte, format.ReadingLen())})
		heard[i] = slices.Clone(sent)
		copy(heard[i][8:], "the same damage")
		c := bring(heard[i])
		c.group.finding = (&record.Finding{EUI: 1, Session: 1, Frame: sent}).Append(nil)
	}
	if len(referred) == 0 {
		t.Fatal("the copies do not resemble each other")
	}
	bring(heard[0])
	for answered := 0; len(referred) > 0; answered++ {
		if answered > 10 {
			t.Fatal("two copies refer each other without end")
		}
		bring(record.Report(referred[0].Report).Frame())
		referred = referred[1:]
	}
}
