// Package score measures repair on a reception log, with no network and all the CPU that it needs.
//
// The log's reports go to the real shards and search, on a virtual clock. These see
// what a node would: each copy's bytes, the station's marks and the signal quality.
// The truth is used only to count.
package score

import (
	"bytes"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/repair"
)

// Log scores the product's repair. All of the result but the times depends only
// on the fleet and the log.
func Log(fleet sim.Fleet, log []sim.Transmission) Result { return With(fleet, log, nil) }

// Timed is Log with better times. It plays the log twice side by side, and keeps the lesser time
// of each line, or the longest would only show a pause of the scheduler or the collector.
// A long log is played once, to spare memory.
func Timed(fleet sim.Fleet, log []sim.Transmission) Result {
	const long = 600_000
	if len(log) > long {
		return Log(fleet, log)
	}
	// A node builds these once in its life, so no reading's time should include that.
	for sf := frame.MinSF; sf <= frame.MaxSF && fleet.Profile == frame.Full; sf++ {
		repair.Prepare(fleet.Format.Filled(sf))
	}
	repair.Prepare(fleet.Format.Layout(frame.Lean))
	again := make(chan []subject)
	go func() { again <- play(fleet, log, nil).subjects }()
	r := play(fleet, log, nil)
	for i, s := range <-again {
		r.subjects[i].took = min(r.subjects[i].took, s.took)
	}
	return r.result()
}

// Deliveries runs a log as Log does. For each reading that was delivered right, it
// gives the time in the log at which the last copy before that was offered. It calls proceed
// now and then with the share of the log that is done, and stops if that returns false.
// A plain fleet is played as InSteadyState does, with that income, and so several times.
func Deliveries(fleet sim.Fleet, log []sim.Transmission, income float64, proceed func(done float64) bool) map[sim.ReadingID]time.Duration {
	var r *run
	if fleet.Profile.IsStandard() {
		r, _ = settle(fleet, log, income, proceed)
	} else {
		r = playWhile(fleet, log, options{proceed: proceed})
	}
	all := map[sim.ReadingID]time.Duration{}
	for id, s := range r.byID {
		if s.delivered {
			all[id] = s.offered
		}
	}
	return all
}

// Rival proposes frames in place of the search. It is told which damaged copies belong
// together, and is asked when a transmission's last has come.
type Rival func(*frame.Layout, []repair.Copy) []repair.Candidate

// With scores a rival.
func With(fleet sim.Fleet, log []sim.Transmission, rival Rival) Result {
	return play(fleet, log, rival).result()
}

func (r *run) result() Result {
	for i := range r.subjects {
		r.tally.count(r.fleet, &r.subjects[i])
	}
	for _, s := range r.node.shards {
		r.tally.addTrials(s.leader.Budget.Totals())
	}
	return r.tally.result(r.fleet.Layout())
}

// subject is a reading, or a line of noise, and what became of it.
type subject struct {
	sim.Reading
	delivered bool
	late      bool          // Quick did not find it
	offered   time.Duration // in the log, when its last copy before then was
	took      time.Duration // to search and verify
	stake     stake
	heard     []uint64 // for a rival: its damaged copies, by their place among the offers
}

// run is one playing of a log.
type run struct {
	fleet    sim.Fleet
	subjects []subject
	byID     map[sim.ReadingID]*subject
	offers   []offer
	node     *node
	tally    tally
}

func play(fleet sim.Fleet, log []sim.Transmission, rival Rival) *run {
	return playWhile(fleet, log, options{rival: rival})
}

type options struct {
	rival   Rival
	proceed func(done float64) bool // only if a person is waiting
	price   float64                 // if set, that of every trial in the repair of plain frames
}

func playWhile(fleet sim.Fleet, log []sim.Transmission, o options) *run {
	const offersAtOnce = 1024
	rival, proceed := o.rival, o.proceed
	r := &run{fleet: fleet, subjects: subjectsOf(log), byID: map[sim.ReadingID]*subject{}}
	for i := range r.subjects {
		if s := &r.subjects[i]; !s.Sent[0].Noise {
			r.byID[s.ReadingID] = s
		}
	}
	var pace float64
	r.offers, pace = schedule(r.subjects, len(r.byID))
	ms := newMeters(fleet, log)
	ms.fitOnce = proceed != nil
	r.node = newNode(ms, pace, len(r.offers), r)
	if r.node.searches = rival == nil; rival != nil {
		for _, s := range r.node.shards {
			s.leader.Models = nil // or it would glimpse
		}
	}
	for i := 0; i < len(r.node.shards) && o.price > 0; i++ {
		r.node.shards[i].leader.Budget.HoldRepairPrice(o.price)
	}
	for id := range r.offers {
		if proceed != nil && id%offersAtOnce == 0 && !proceed(float64(id)/float64(len(r.offers))) {
			break
		}
		o := &r.offers[id]
		if o.of.delivered && o.copy.Clean() { // it would only get its verdict
			continue
		}
		r.node.waitUntil(o.at)
		if !o.of.delivered {
			o.of.offered = o.line.At + o.copy.Lag
		}
		report := r.report(uint64(id))
		if !o.line.Noise && !o.copy.Clean() {
			r.tally.countMarks(fleet.LayoutOf(o.line), frame.Marks(report.Marks), o.copy.Flip)
		}
		r.node.offer(report, stationEUI(&o.copy.Station))
		if rival != nil && !o.of.delivered && !fleet.Profile.IsStandard() {
			r.ask(rival, uint64(id))
		}
	}
	r.node.waitUntil(math.MaxInt64)
	return r
}

// report does a station's part.
func (r *run) report(id uint64) *api.Report {
	t, c := r.offers[id].line, r.offers[id].copy
	sent := r.fleet.AppendFrame(nil, t)
	heard := c.AppendHeard(nil, sent)
	layout := r.fleet.LayoutOf(t)
	if layout.HasChecks() {
		layout = r.node.meters.layoutOf(heard)
	}
	return r.fleet.AddCRC(&api.Report{
		Id: id, Frame: heard, Marks: uint32(layout.Marks(heard)), Crc: c.RadioCRC(layout.Profile()), FrequencyHz: t.FreqHz, DataRate: uint32(t.SF),
		RssiDbm: int32(math.Round(float64(c.RSSI))), SnrQuarterDb: int32(math.Round(4 * float64(c.SNR))),
	}, *c, sent)
}

func (r *run) ask(rival Rival, id uint64) {
	o := &r.offers[id]
	o.of.heard = append(o.of.heard, id)
	if !o.lastOfLine {
		return
	}
	var copies []repair.Copy
	for _, id := range o.of.heard {
		c := r.report(id)
		if !slices.ContainsFunc(copies, func(other repair.Copy) bool { return bytes.Equal(other.Frame, c.Frame) }) {
			copies = append(copies, repair.Copy{Frame: c.Frame, Marks: frame.Marks(c.Marks), SF: uint8(c.DataRate), RSSI: float32(c.RssiDbm), SNR: float32(c.SnrQuarterDb) / 4})
		}
	}
	began := time.Now()
	candidates := rival(r.node.meters.layoutOf(copies[0].Frame), copies)
	r.worked(id, time.Since(began))
	r.node.propose(r.report(id), stationEUI(&o.copy.Station), candidates)
}

func (r *run) worked(report uint64, took time.Duration) { r.offers[report].of.took += took }

// delivered compares a reading with the truth.
func (r *run) delivered(id sim.ReadingID, payload, phy []byte, late bool) {
	s := r.byID[id]
	if s == nil || s.delivered || !bytes.Equal(payload, r.fleet.AppendPayload(nil, s.Sent[0])) || !r.isStandardFrame(phy, payload, s) {
		r.tally.wrong++
		return
	}
	s.delivered, s.late = true, late
}

func (r *run) isStandardFrame(phy, reading []byte, of *subject) bool {
	session := r.fleet.Session(of.Meter)
	return slices.ContainsFunc(of.Sent, func(t *sim.Transmission) bool {
		sent, _ := frame.AppendPHYPayload(nil, &session, r.fleet.Uplink(t, &session, reading)) // a log has only valid uplinks
		return bytes.Equal(phy, sent)
	})
}
