package score

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/verify"
	"fernmoor.example/reweave/internal/lab/sim"
)

// fleetRate is the readings a second at which the risk budget is earned. Scoring
// keeps its own clock at this rate, so a log's pace does not change its score.
const fleetRate = 30_000

// A shard scores the readings of some addresses in order, under one risk budget.
type shard struct {
	work     []sim.Reading // a line of noise is a Reading of that one line
	layout   *frame.Layout
	registry registry
	method   Method
	hints    repair.Hints
	budget   *verify.Budget
	rate     float64
	now      time.Duration
	tally    tally
}

func newShard(fleet sim.Fleet, lowest map[uint32]uint32, highest uint32, shards int) *shard {
	rate := fleetRate / float64(shards)
	return &shard{
		layout:   fleet.Layout(),
		registry: registry{fleet: fleet, lowest: lowest, highest: highest, next: map[uint32]uint32{}},
		budget:   verify.NewBudget(0, rate),
		rate:     rate,
		hints:    repair.Hints{AddrMask: sim.AddrPrefixMask, AddrBits: sim.AddrPrefix},
	}
}

// A report is a copy as it reaches a node.
type report struct {
	repair.Copy
	offered   time.Duration
	station   verify.Station
	badCRC    bool // the radio's, which only plain frames have
	lastOfTry bool // no more copies of this transmission will come
}

// outcome is what became of one reading's reports.
type outcome struct {
	delivered bool
	id        sim.ReadingID
	payload   []byte
	frame     []byte
	late      bool // Quick did not find it
	held      int  // copies that came damaged before it was known
}

func (s *shard) run(method Method) {
	s.method = method
	for _, r := range s.work {
		reports := s.hear(r)
		out, took := s.timed(reports)
		if out.delivered && out.held > 0 {
			s.method.Learn(&s.hints.Habits, s.layout.Profile(), reports[0].Copy, out.frame)
		}
		s.count(r, out, took)
	}
	s.tally.Totals = s.budget.Totals()
}

// hear does the stations' part, and gives their reports in the order offered.
func (s *shard) hear(r sim.Reading) []report {
	sent := s.registry.fleet.AppendFrame(nil, r.Sent[0])
	var reports []report
	for _, t := range r.Sent {
		last := len(reports)
		for _, c := range t.Copies {
			heard := c.AppendHeard(nil, sent)
			marks := s.layout.Marks(heard)
			reports = append(reports, report{
				Copy:    repair.Copy{Frame: heard, Marks: marks, SF: uint8(t.SF), RSSI: c.RSSI, SNR: c.SNR},
				offered: t.At + c.Lag,
				station: verify.Station(c.Station),
				badCRC:  s.layout.Profile() == frame.Plain && !c.Clean(),
			})
			if t.Noise || !c.Clean() {
				reports[len(reports)-1].Counters = s.registry.countersAt(s.layout.NwkAddr(heard))
			}
			if t.At+c.Lag >= reports[last].offered {
				last = len(reports) - 1
			}
			if !t.Noise && !c.Clean() {
				s.tally.countMarks(s.layout, marks, c.Flip)
			}
		}
		reports[last].lastOfTry = true
	}
	slices.SortStableFunc(reports, func(a, b report) int { return cmp.Compare(a.offered, b.offered) })
	return reports
}

// timed resolves the reports and says how long that took. A time that would be a
// new maximum is taken again and the lower one kept, or the maximum would only
// show the longest that the scheduler kept this goroutine waiting.
func (s *shard) timed(reports []report) (outcome, time.Duration) {
	start := time.Now()
	out := s.resolve(reports, s.budget)
	took := time.Since(start)
	for again := 0; again < 2 && took > s.tally.slowest; again++ {
		spare := verify.NewBudget(s.now, s.rate)
		start = time.Now()
		s.resolve(reports, spare)
		took = min(took, time.Since(start))
	}
	s.tally.slowest = max(s.tally.slowest, took)
	return out, took
}

// resolve takes reports as a node does: an intact copy is verified at once, each
// new damaged one sets off a quick search, and the full search waits for a
// transmission's last copy. Copies that all look like noise are not searched.
func (s *shard) resolve(reports []report, budget *verify.Budget) (out outcome) {
	l, p := s.layout, s.layout.Profile()
	var held []repair.Copy
	defer func() { out.held = len(held) }()
	ours, news := false, false // some copy does not look like noise; Full has yet to see them all
	search := func(from verify.Station, effort repair.Effort) bool {
		var meters []verify.Meter
		var metersAddr frame.DevAddr
		for i, c := range s.method.Candidates(p, held, s.hints, effort) {
			if addr := l.Addr(c.Frame); i == 0 || addr != metersAddr { // most share one
				meters, metersAddr = s.registry.at(addr), addr
			}
			if out = s.open(c.Frame, budget.Candidate(s.now, from, l, c.Frame, meters, c.Likely, i)); out.delivered {
				return true
			}
		}
		return false
	}
	for _, r := range reports {
		if !r.badCRC && l.Intact(r.Frame) {
			meters := s.registry.at(l.Addr(r.Frame))
			if out = s.open(r.Frame, budget.Clean(s.now, r.station, l, r.Frame, meters)); out.delivered {
				return out
			}
		}
		if !slices.ContainsFunc(held, func(c repair.Copy) bool { return bytes.Equal(c.Frame, r.Frame) }) {
			if p == frame.Plain || s.method.Noise(p, r.Copy, s.hints) {
				r.Counters = repair.Counters{} // a leader does not look them up
			} else {
				ours = true
			}
			if held, news = append(held, r.Copy), true; ours && search(r.station, repair.Quick) {
				return out
			}
		}
		if ours && news && r.lastOfTry {
			effort := repair.Full
			if budget.Spare() {
				effort = repair.Deep
			}
			if news = false; search(r.station, effort) {
				out.late = true
				return out
			}
		}
	}
	return out
}

// open decrypts a frame if it was verified against the registry's last answer.
func (s *shard) open(data []byte, v verify.Result) outcome {
	if !v.OK {
		return outcome{}
	}
	return outcome{
		delivered: true,
		frame:     slices.Clone(data),
		id:        sim.ReadingID{Meter: s.registry.index[v.Meter], FCnt: v.FCnt},
		payload:   s.layout.Decrypt(nil, data, &s.registry.sessions[v.Meter], v.FCnt).Payload,
	}
}

// count compares an outcome with the truth.
func (s *shard) count(r sim.Reading, out outcome, took time.Duration) {
	t, noise := &s.tally, r.Sent[0].Noise
	right := out.delivered && !noise && out.id == r.ReadingID &&
		bytes.Equal(out.payload, s.registry.fleet.AppendReading(nil, r.Meter, r.FCnt))
	if out.delivered && !right {
		t.wrong++
	}
	if noise {
		t.noiseLines, t.noiseTime = t.noiseLines+1, t.noiseTime+took
		return
	}
	s.now += time.Duration(float64(time.Second) / s.rate)
	if right {
		s.registry.delivered(out.id)
	}
	if right && out.late {
		t.late++
	}
	t.countReading(s.registry.fleet, r, right, took)
}
