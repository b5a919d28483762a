//go:build faults && linux

package faults

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
)

// plainStep is how far docs/risk.md lets one plain frame raise a counter.
const plainStep = 32

var (
	repairable = []frame.Profile{frame.Lean, frame.Strong, frame.Spread}
	profiles   = []frame.Profile{frame.Plain, frame.Lean, frame.Strong, frame.Spread}
	// quiet is a cluster that hears only what the test says.
	quiet = setup{rate: -1}
)

func (r *rig) handStation() *station { return r.newStation(client.StationOptions{}) }

// rebuildAll gives every shard another leader, and each node an empty disk in
// turn, so that nothing survives but what is replicated.
func (r *rig) rebuildAll() {
	for _, n := range r.shuffled() {
		rolledBack.begin(n)
		rolledBack.end(n)
		r.awaitReady(r.nodes...)
	}
}

// sendInTurn requires a clean verdict for each counter before it sends the next,
// and returns all that it sent. A plain meter's jump needs the frame after it too.
func (m *meter) sendInTurn(s *station, counters []uint32) (sent []uint32) {
	for _, fcnt := range counters {
		if slices.Contains(sent, fcnt) {
			continue
		}
		jumps := len(sent) > 0 && int64(fcnt)-int64(slices.Max(sent)) > plainStep
		reportIDs := []reportID{s.hear(m.send(fcnt))}
		sent = append(sent, fcnt)
		if jumps && m.session.Profile == frame.Plain {
			reportIDs, sent = append(reportIDs, s.hear(m.send(fcnt+1))), append(sent, fcnt+1)
		}
		m.rig.wantVerdict(clean, reportIDs...)
	}
	return sent
}

func TestCounters(t *testing.T) {
	run(t, quiet, func(r *rig) {
		s := r.handStation()
		for _, p := range profiles {
			for _, counters := range [][]uint32{
				{0, 1},
				{10, 12, 11},
				{10, 138, 11}, // the far end of the window
				{254, 255, 256, 257},
				{255, 257, 256},
				{65_534, 65_535, 65_536, 65_537},
				{65_535, 65_537, 65_536},
				{1<<32 - 3, 1<<32 - 2, 1<<32 - 1},
				{100, 400, 401},
				{100, 3000, 3001},        // a month's silence
				{65_000, 81_000, 81_001}, // LoRaWAN's largest gap, across a wrap
			} {
				m := r.newMeter(p, counters[0])
				m.wantDelivered(m.sendInTurn(s, counters)...)
			}
		}
		for _, p := range repairable {
			m := r.newMeter(p, 1)
			r.wantVerdict(clean, s.hear(m.send(500_000)))
			m.wantDelivered(500_000)
		}
	})
}

// TestDamagedCounter offers hopeless frames that show much higher counters.
func TestDamagedCounter(t *testing.T) {
	run(t, quiet, func(r *rig) {
		s := r.handStation()
		var meters []*meter
		var reportIDs []reportID
		for _, p := range profiles {
			m := r.newMeter(p, 10)
			r.wantVerdict(clean, s.hear(m.send(10)))
			// The same session, much further on, but with half of its frame lost.
			for _, fcnt := range []uint32{100, 5000, 60_000} {
				h := m.sendStale(fcnt)
				reportIDs = append(reportIDs, s.hear(h.ruined(r, 20, 48)))
			}
			meters = append(meters, m)
		}
		r.wantVerdict(unrecoverable, reportIDs...)
		for _, m := range meters {
			if info, err := r.admin.GetMeter(r.ctx, m.eui); err != nil || info.Sessions[0].NextFcnt != 11 {
				r.Errorf("the counter moved: %v, %v", info, err)
			}
			r.wantVerdict(clean, s.hear(m.send(11)))
			m.wantDelivered(10, 11)
		}
	})
}

func TestLateAndRepeatedCopies(t *testing.T) {
	run(t, quiet, func(r *rig) {
		s, other := r.handStation(), r.handStation()
		var meters []*meter
		var firsts, givenUp, halves []heard
		var hopeless []reportID
		for _, p := range profiles {
			m := r.newMeter(p, 1)
			first, lost, halved := m.send(1), m.send(2), m.send(3)
			meters, firsts, givenUp, halves = append(meters, m), append(firsts, first), append(givenUp, lost), append(halves, halved)
			hopeless = append(hopeless, s.hear(lost.ruined(r, 12, 48)), s.hear(halved.ruined(r, 10, 26)))
			r.wantVerdict(clean, s.hear(first), s.hear(first), s.hear(first, func(ghost *api.Report) { ghost.FrequencyHz += 200_000 }))
		}
		for _, wait := range []time.Duration{300 * time.Millisecond, audit.Lag} {
			time.Sleep(wait)
			for _, first := range firsts {
				r.wantVerdict(clean, other.hear(first))
			}
		}
		r.wantVerdict(unrecoverable, hopeless...)

		// A damaged retransmission joins the copy that was given up.
		for i, p := range profiles {
			if p == frame.Strong {
				r.wantVerdict(recovered, other.hear(halves[i].ruined(r, 32, 48)))
			}
		}
		r.rebuildAll()
		for i, m := range meters {
			for _, h := range []heard{firsts[i], givenUp[i], halves[i]} {
				r.wantVerdict(clean, other.offerAged(h.report(), h.origin, 3*time.Hour))
			}
			m.wantDelivered(1, 2, 3)
		}

		// A copy that comes after its counter has left the window.
		for i, m := range meters {
			want := []uint32{1, 2, 3}
			for fcnt := uint32(50); fcnt <= 1000; fcnt += 50 {
				want = append(want, fcnt)
				if m.session.Profile == frame.Plain {
					r.verdict(s.hear(m.sendEarly(fcnt))) // each is a jump, and waits for a frame that follows one
				} else {
					r.wantVerdict(clean, s.hear(m.send(fcnt)))
				}
			}
			r.wantVerdict(clean, s.hear(m.send(1001)))
			want = append(want, 1001)
			r.verdict(other.offerAged(firsts[i].report(), firsts[i].origin, 240*time.Hour))
			m.wantDelivered(want...)
		}
	})
}

// TestCopiesMeetAcrossFailover acknowledges one half of each reading, loses the
// leaders, and then offers the other half.
func TestCopiesMeetAcrossFailover(t *testing.T) {
	run(t, quiet, func(r *rig) {
		first, second := r.handStation(), r.handStation()
		var meters []*meter
		for range 40 {
			meters = append(meters, r.newMeter(frame.Strong, 1))
		}
		var want []uint32
		for i, n := range r.shuffled() {
			want = append(want, uint32(i+1))
			var sent []heard
			for _, m := range meters {
				sent = append(sent, m.send(uint32(i+1)))
				first.hear(sent[len(sent)-1].ruined(r, 12, 24))
			}
			r.must(first.client.Flush(r.ctx))
			r.kill(n)
			for _, h := range sent {
				second.hear(h.ruined(r, 36, 48))
			}
			for _, m := range meters {
				m.wantDelivered(want...)
			}
			n.start()
			r.awaitReady(r.nodes...)
		}
	})
}

func TestMeterReboots(t *testing.T) {
	run(t, quiet, func(r *rig) {
		s := r.handStation()
		for _, p := range profiles {
			for _, reached := range []uint32{3, 500, 70_000} {
				m, before := r.newMeter(p, 0), []uint32{0, 1}
				for fcnt := uint32(10_000); fcnt < reached; fcnt += 10_000 {
					before = append(before, fcnt)
				}
				before = append(before, reached)
				before = m.sendInTurn(s, before)
				r.wantVerdict(api.Reason_REASON_COUNTER_RESET, s.hear(m.sendStale(0)), s.hear(m.sendStale(1)))
				m.wantDelivered(before...)
			}
		}
		if r.unrecoverable(api.Reason_REASON_COUNTER_RESET) == 0 {
			r.Error("the status counts no counter reset")
		}
	})
}

// unrecoverable returns the status's count of reports given up for a reason.
func (r *rig) unrecoverable(reason api.Reason) (n uint64) {
	for _, replica := range r.nodes[0].in(r.status()).GetReplicas() {
		if counts := replica.Totals.GetUnrecoverable(); int(reason) < len(counts) {
			n += counts[reason]
		}
	}
	return n
}

func TestRegistryNeverReopensCounters(t *testing.T) {
	run(t, quiet, func(r *rig) {
		s := r.handStation()
		m := r.newMeter(frame.Strong, 5)
		r.wantVerdict(api.Reason_REASON_COUNTER_TOO_OLD, s.hear(m.sendStale(4)))
		old := m.send(5)
		r.wantVerdict(clean, s.hear(old))
		r.register(0, m)
		r.verdict(s.hear(old))

		_, err := r.admin.RemoveMeters(r.ctx, m.eui)
		r.must(err)
		r.wantVerdict(api.Reason_REASON_UNKNOWN_METER, s.hear(m.sendEarly(6)))
		r.rebuildAll()
		r.register(0, m)
		r.verdict(s.hear(old))
		r.wantVerdict(clean, s.hear(m.send(7)))
		m.wantDelivered(5, 6, 7)

		// A rejoin starts the counters again, while the old session's last frame is late.
		late := m.send(8)
		m.session = r.newSession(frame.Strong)
		r.register(0, m)
		r.wantVerdict(clean, s.hear(m.send(5)), s.hear(late))
		r.verdict(s.hear(old))
		m.wantDelivered(5, 5, 6, 7, 8)
	})
}

func TestSharedAddress(t *testing.T) {
	const mostAtOneAddress = 128
	run(t, quiet, func(r *rig) {
		stations := []*station{r.handStation(), r.handStation(), r.handStation()}
		for _, p := range profiles {
			meters := make([]*meter, 300)
			for i := range meters {
				meters[i] = r.unregisteredMeter(p)
				meters[i].session.Addr = meters[i-i%mostAtOneAddress].session.Addr
			}
			r.register(7, meters...)
			var reportIDs []reportID
			for i, m := range meters {
				h := m.send(7)
				stations[(i+1)%3].hear(h.ruined(r, 20, 22))
				reportIDs = append(reportIDs, stations[i%3].hear(h))
				time.Sleep(10 * time.Millisecond)
			}
			r.wantVerdict(clean, reportIDs...)
		}
		// A thousandth of a wrong reading a year, for as long as this has run.
		for _, n := range r.status().GetNodes() {
			r.note("node %d: %d failed tag trials, %.3g expected wrong, in %.0f s", n.Id, n.FailedTagTrials, n.ExpectedWrong, n.UptimeS)
			if budget := 0.001 * n.UptimeS / (365 * 24 * 3600); n.ExpectedWrong > budget {
				r.Errorf("node %d risked %.3g wrong readings, over its budget of %.3g", n.Id, n.ExpectedWrong, budget)
			}
		}
	})
}

// TestStationClocks splices two copies whose stations disagree on the time.
func TestStationClocks(t *testing.T) {
	run(t, quiet, func(r *rig) {
		first, second := r.handStation(), r.handStation()
		for _, tmst := range [][2]uint32{{0, 0}, {5, 1_000_005}, {5, 1_800_000_005}, {1<<32 - 10, 10}} {
			m := r.newMeter(frame.Strong, 1)
			h := m.send(1)
			r.wantVerdict(recovered,
				first.hear(h.ruined(r, 12, 24), func(report *api.Report) { report.Tmst = tmst[0] }),
				second.hear(h.ruined(r, 36, 48), func(report *api.Report) { report.Tmst = tmst[1] }))
			m.wantDelivered(1)
		}
	})
}

func TestNoiseAndOddReports(t *testing.T) {
	run(t, quiet, func(r *rig) {
		s := r.handStation()
		m := r.newMeter(frame.Lean, 1)
		var noise, foreign []reportID
		for length := 1; length <= api.MaxFrameBytes; length++ {
			report := &api.Report{
				Frame: r.randomBytes(length), Marks: r.rand.Uint32() & 0xffff, Crc: api.RadioCRC(length % 3),
				DataRate: []uint32{0, 5, 12, 7 + 16, 8 + 32}[length%5],
			}
			noise = append(noise, s.offerAged(report, audit.Noise, 0))
		}
		for _, p := range repairable {
			for range 200 {
				h := heard{profile: p, frame: r.randomBytes(frame.Default().Layout(p).Size())}
				noise = append(noise, s.hear(h))
			}
		}
		for _, p := range profiles {
			foreign = append(foreign, s.hear(r.unregisteredMeter(p).sendStale(1)))
		}
		impostor := r.unregisteredMeter(frame.Lean)
		impostor.session.Addr = m.session.Addr
		r.wantVerdict(api.Reason_REASON_BAD_TAG, s.hear(impostor.sendStale(1)))
		r.wantVerdict(api.Reason_REASON_UNKNOWN_METER, foreign...)
		r.wantVerdict(unrecoverable, noise...)
		var lost []int
		for _, t := range noise {
			if v := r.verdict(t); v.Reason == api.Reason_REASON_TOO_DAMAGED {
				lost = append(lost, len(v.Report.Frame))
			}
		}
		if len(lost) > len(noise)/20 {
			r.Errorf("%d of %d frames of noise were reported as lost readings; their lengths: %v", len(lost), len(noise), lost)
		}
		r.wantVerdict(clean, s.hear(m.send(1)))
	})
}

// TestRejoinsDuringFaults re-keys meters, and so moves them between shards,
// while nodes fail. Each sends counter 0 as soon as its call has returned.
func TestRejoinsDuringFaults(t *testing.T) {
	run(t, setup{}, func(r *rig) {
		s, meters := r.handStation(), make([]*meter, 50)
		for i := range meters {
			meters[i] = r.unregisteredMeter(r.fleet.Profile)
		}
		var want []uint32
		var earlier []heard
		rejoin := func() {
			for _, m := range meters {
				m.session = r.newSession(r.fleet.Profile)
			}
			r.register(0, meters...)
			for _, h := range earlier {
				s.hear(h)
			}
			earlier, want = earlier[:0], append(want, 0)
			for _, m := range meters {
				earlier = append(earlier, m.send(0))
				s.hear(earlier[len(earlier)-1])
			}
			r.must(s.client.Flush(r.ctx))
		}
		for _, o := range []outage{paused, killed, mute, rolledBack, deaf} {
			n := r.shuffled()[0]
			o.begin(n)
			rejoin()
			rejoin()
			o.end(n)
			rejoin()
			r.awaitReady(r.nodes...)
		}
		for _, m := range meters {
			m.wantDelivered(want...)
			info, err := r.admin.GetMeter(r.ctx, m.eui)
			r.must(err)
			for _, session := range info.Sessions {
				if (session.State == api.SessionState_SESSION_STATE_CURRENT) != (session.Session == m.sessionID()) {
					r.Fatalf("the last session put should be the only current one: %v", info)
				}
			}
		}
	})
}
