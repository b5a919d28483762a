package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestMisheardCopiesStopNoNeighboursOldBacklog(t *testing.T) {
	t.Parallel()
	r, sender, neighbour := newRig(t), newMeter(1, frame.Plain, 1000), newMeter(2, frame.Plain, 5000)
	neighbour.session.Addr, neighbour.DevAddr = sender.session.Addr, sender.DevAddr
	sender.Handover, neighbour.Handover = false, false
	r.put(sender)
	r.put(neighbour)
	offer := func(station uint64, m meter, fcnt uint32, flip byte, waited time.Duration) {
		report := r.heard(m, fcnt, 0)
		report.Frame[len(report.Frame)-1] ^= flip
		r.reports++
		report.Id = r.reports
		r.leader.Admit(r.now, mustTake, record.AppendReport(nil, report, station, (r.now-waited).Milliseconds()))
		r.commit()
	}
	offer(1, neighbour, 5000, 0, 0)
	for fcnt := uint32(1000); fcnt < 1700; fcnt++ {
		offer(uint64(fcnt), sender, fcnt, 4, 0)
		offer(1, sender, fcnt, 0, 0)
	}

	lateKey := newMeter(3, frame.Plain, 5000)
	lateKey.Handover = false
	offer(1, lateKey, 4000, 0, 1000*15*time.Minute)
	r.put(lateKey)
	r.run(time.Minute)
	r.wantCounters(lateKey, 4000)

	// A new leader's looks must not take the kept copies for a backlog.
	r.elect()
	if paid := r.chargeFor(func() { r.idle(48 * time.Hour); offer(1, sender, 1702, 0, 0) }); paid > 100 {
		t.Errorf("the looks of two days cost %d trials", paid)
	}
	offer(1, neighbour, 4400, 0, 600*15*time.Minute)
	offer(1, neighbour, 1701, 0, 3300*15*time.Minute) // where the sender has just been
	offer(1, neighbour, 1710, 0, 15*time.Second)      // only that reading explains its depth
	r.wantCounters(neighbour, 5000, 4400, 1701, 1710)
}
