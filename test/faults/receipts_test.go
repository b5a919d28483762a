//go:build faults && linux

package faults

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/shard/record"
)

// TestReceiptsTellNothingOfHistory has a station offer copies that only history can
// repair, and then fill what is left of its room in their shard. How much is taken
// must not depend on whether the readings were as expected.
func TestReceiptsTellNothingOfHistory(t *testing.T) {
	const meters, flood = 200, 6000
	// Many shards and a long format make each shard's room small, whatever the machine's memory.
	run(t, setup{rate: -1, shards: 240, unwitnessed: true, serveFlags: []string{"--station-rate", "20000"}}, func(r *rig) {
		s := r.handStation()
		long := r.newHousehold("", r.dice, nil)
		long.length, long.session.Profile = frame.MaxReadingLen, frame.Strong
		long.put(long.row())
		var fleet []*household
		for len(fleet) < meters {
			h := r.newHousehold("", r.dice, []*station{s})
			h.session.Profile, h.session.Usual.Port, h.length = frame.Spread, 2, frame.DefaultReadingLen
			if record.OfAddr(h.session.Addr.NwkAddr(), r.shards) == 0 {
				h.put(h.row())
				fleet = append(fleet, h)
			}
		}
		for range 8 {
			for _, h := range fleet {
				s.hear(h.next(1, owed)[0])
			}
			r.must(s.client.Flush(r.ctx))
			time.Sleep(time.Second)
		}
		taken := func(expected bool) (n int64, repaired int) {
			var probes []reportID
			for _, h := range fleet {
				u := h.uplink()
				if !expected {
					u.Payload = r.randomBytes(h.length)
				}
				probes = append(probes, s.hear(h.emit(frame.Default(), &h.session, u, owed).ruined(r, 20, 32)))
			}
			r.must(s.client.Flush(r.ctx))
			probed := time.Now()
			time.Sleep(audit.Hold / 8)
			before := r.history.Progress().Acked
			for i := range flood {
				filler := heard{profile: frame.Spread, frame: r.randomBytes(r.fleet.Format.Layout(frame.Spread).Size())}
				copy(filler.frame, fleet[i%meters].addressBytes())
				s.hear(filler)
				if i%500 == 0 {
					time.Sleep(100 * time.Millisecond)
				}
			}
			time.Sleep(time.Until(probed.Add(audit.Hold * 7 / 8)))
			n = r.history.Progress().Acked - before
			for _, probe := range probes {
				if r.verdict(probe).Outcome == api.Outcome_OUTCOME_RECOVERED {
					repaired++
				}
			}
			r.await("the room is empty again", patience, func() bool { return r.history.Pending().None() })
			time.Sleep(audit.Hold + time.Second)
			return n, repaired
		}
		matching, repaired := taken(true)
		surprising, repairedAnyway := taken(false)
		r.note("%d more reports were taken after %d repairs, and %d after %d", matching, repaired, surprising, repairedAnyway)
		if repaired < meters/2 || repairedAnyway > meters/10 || surprising == flood {
			r.Fatal("the two floods do not differ as they should, or fill no room")
		}
		if matching-surprising > meters/10 {
			r.Errorf("the receipts show that %d readings were as expected", matching-surprising)
		}
	})
}

// addressBytes are the first bytes of the meter's frames, which decide their shard.
func (h *household) addressBytes() []byte {
	air, _, err := frame.Default().Encode(nil, &h.session, frame.Uplink{Header: h.session.Usual, Payload: make([]byte, h.length)})
	h.rig.must(err)
	return air[:4]
}
