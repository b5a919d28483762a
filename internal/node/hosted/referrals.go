package hosted

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
)

// considerAll serves the referrals among some notes, a few at a time.
func (t *term) considerAll(from uint32, notes []byte) {
	space := &t.referrals
	n, addrs := 0, make([]frame.NwkAddr, 0, len(space))
	serve := func() {
		t.leader.Warm(addrs)
		for i := range n {
			t.consider(from, &space[i])
		}
		n, addrs = 0, addrs[:0]
	}
	for kind, body := range routing.EachNote(notes) {
		if kind != routing.Refer {
			continue
		}
		if space[n] = (peerpb.Stray{}); space[n].UnmarshalVT(body) == nil && t.env.Router.Map().Has(int(space[n].Shard)) {
			n, addrs = n+1, append(addrs, frame.NwkAddr(space[n].Sender))
		}
		if n == len(space) {
			serve()
		}
	}
	serve()
}

// consider serves a referral. The leader knows its frame, or mends it, or leaves it to the search.
func (t *term) consider(from uint32, stray *peerpb.Stray) {
	for report := range record.Reports(stray.Report) {
		addr, found := t.leader.Referred(stray, report)
		if !found {
			continue
		}
		finding, senders := t.leader.Consider(addr, report)
		if finding != nil {
			t.vouch(int(stray.Shard), stray.Held, report, finding)
		} else if len(senders) > 0 {
			t.mend(search.CopyOf(from, stray, report, senders))
		}
	}
}

// mend leaves a second pass to the search, which keeps count of those that get nowhere.
func (t *term) mend(c *search.Copy) {
	t.lastID++
	if c.Number < held.Again && len(t.unsent)+t.leader.Full() <= maxUnsent && t.leader.Mend(t.env.Process.Now(), t.lastID, c.Report, c.Age, c.Referred) {
		t.mending[t.lastID], t.delivering = c, true
		t.env.rebuilt.Add(1)
	} else {
		t.env.Pool.Add(c)
	}
}

// mended follows the entry with a copy's frame, which may have delivered nothing.
func (t *term) mended(c *search.Copy, moved bool) {
	if !moved && !t.sealed() {
		if finding, _ := t.leader.Consider(c.Referred[0].Addr.NwkAddr(), c.Report); finding != nil {
			t.vouch(c.Shard, c.Number, c.Report, finding)
			return
		}
	}
	t.env.Pool.Add(c)
}

// vouch tells a shard what one of its copies is of.
func (t *term) vouch(shard int, number uint64, report record.Report, finding *record.Finding) {
	t.told.Held, t.told.Finding = append(t.told.Held[:0], number), finding.Append(t.told.Finding[:0])
	t.told.Vouched = report.Frame()
	t.env.Router.Resolve(shard, &t.told)
}
