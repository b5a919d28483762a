package search

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/shard/record"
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
	g.match = &infer.Match{Likeness: predict.Certain}
	if slow.Step() || len(g.copies) > 0 {
		t.Error("a group that has no copies is searched")
	}
}

// A referral comes back as a new copy if the meter's leader does not know it, and that looks like the same strangers.
func TestACopyThatResemblesAStrangersFrameIsNotReferredWithoutEnd(t *testing.T) {
	var referred []*peerpb.Stray
	format := frame.Default()
	p := New(Config{
		Format: format, Shards: shardmap.Even(1).Fixed, Node: 1, Workers: 1, MaxBytes: usualBytes,
		Now: func() time.Duration { return 0 }, Wake: func() {}, Level: func() admit.Level { return admit.Calm }, Dropped: func() {},
		Refer: func(s *peerpb.Stray) { referred = append(referred, s) }, Resolve: func(int, *peerpb.Resolution) {},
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

// Look-alikes take each other's bands in the index, so that a referral may not find the earlier copy with its bytes.
func TestNoCrowdOfLookAlikesIsReferredWithoutEnd(t *testing.T) {
	format := frame.Default()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var referred []*peerpb.Stray
		p := New(Config{
			Format: format, Shards: shardmap.Even(1).Fixed, Node: 1, Workers: 1, MaxBytes: 1 << 20,
			Now: func() time.Duration { return 0 }, Wake: func() {}, Level: func() admit.Level { return admit.Calm }, Dropped: func() {},
			Refer: func(s *peerpb.Stray) { referred = append(referred, s) }, Resolve: func(int, *peerpb.Resolution) {},
		})
		bring := func(r record.Report) *Copy {
			c := &Copy{Report: r, Referred: make([]infer.Sender, 1)}
			p.Add(c)
			p.readInbox(0)
			return c
		}
		var sent [3][]byte
		for i := range sent {
			keys := frame.Session{Addr: frame.DevAddr(1 + i), NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}, Profile: frame.Lean, Usual: frame.Header{Port: 1}}
			sent[i], _, _ = format.Encode(nil, &keys, frame.Uplink{Header: keys.Usual, Payload: make([]byte, format.ReadingLen())})
		}
		for id := range uint64(12) {
			own := sent[random.IntN(len(sent))]
			heard := slices.Clone(own)
			for range random.IntN(6) {
				at := bandBytes * random.IntN(len(heard)/bandBytes)
				copy(heard[at:at+bandBytes], sent[random.IntN(len(sent))][at:])
			}
			c := bring(record.AppendReport(nil, &api.Report{Id: id, Frame: heard, Crc: api.RadioCRC_RADIO_CRC_ABSENT}, 1, 0))
			if c.group.finding == nil && random.IntN(2) == 0 {
				c.group.finding = (&record.Finding{EUI: 1, Session: 1, Frame: own}).Append(nil)
			}
		}
		for answered := 0; len(referred) > 0; answered++ {
			if answered > 1000 {
				t.Fatalf("seed %d: 12 copies refer each other without end", seed)
			}
			next := referred[0]
			referred = referred[1:]
			bring(next.Report)
		}
	}
}
