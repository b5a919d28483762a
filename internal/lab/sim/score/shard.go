package score

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/infer"
	"fernmoor.example/reweave/internal/core/repair"
	"fernmoor.example/reweave/internal/core/verify"
	"fernmoor.example/reweave/internal/lab/sim"
)

// fleetRate is the readings a second at which the risk budget is earned. Scoring
// keeps its own clock at this rate, so a log's pace does not change its score.
const fleetRate = 30_000

// A shard scores the readings of some addresses in order, under one risk budget.
type shard struct {
	work      []sim.Reading // a line of noise is a Reading of that one line
	delivered []delivery    // by the last run
	registry  lookup
	method    Method
	hints     repair.Hints
	budget    *verify.Budget
	rate      float64
	now       time.Duration
	tally     tally
}

func newShard(meters *registry, shards int) *shard {
	rate := fleetRate / float64(shards)
	return &shard{
		registry: lookup{registry: meters},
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
	late      bool          // Quick did not find it
	held      int           // copies that came damaged before it was known
	offered   time.Duration // when the last report that was looked at came
}

func (s *shard) run(method Method) {
	s.method, s.delivered = method, s.delivered[:0]
	for _, r := range s.work {
		reports := s.hear(r)
		out, took := s.timed(reports)
		if out.delivered && out.held > 0 {
			s.method.Learn(&s.hints.Habits, s.registry.layoutOf(out.frame), reports[0].Copy, out.frame)
		}
		s.count(r, out, took)
	}
	s.work = s.work[:0]
}

// hear does the stations' part, and gives their reports in the order offered.
func (s *shard) hear(r sim.Reading) []report {
	sent := s.registry.fleet.AppendFrame(nil, r.Sent[0])
	l := s.registry.fleet.LayoutOf(r.Sent[0])
	var reports []report
	for _, t := range r.Sent {
		last := len(reports)
		for _, c := range t.Copies {
			heard := c.AppendHeard(nil, sent)
			marks := s.registry.layoutOf(heard).Marks(heard)
			reports = append(reports, report{
				Copy:    repair.Copy{Frame: heard, Marks: marks, SF: uint8(t.SF), RSSI: c.RSSI, SNR: c.SNR},
				offered: t.At + c.Lag,
				station: verify.Station(c.Station),
				badCRC:  l.Profile() == frame.Plain && !c.Clean(),
			})
			if t.Noise || !c.Clean() {
				reports[len(reports)-1].Counters = s.registry.countersAt(l.NwkAddr(heard))
			}
			if t.At+c.Lag >= reports[last].offered {
				last = len(reports) - 1
			}
			if !t.Noise && !c.Clean() {
				s.tally.countMarks(l, l.Marks(heard), c.Flip)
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
// transmission's last copy. Copies that all look like noise, and like no
// meter's next frame, are not searched.
func (s *shard) resolve(reports []report, budget *verify.Budget) (out outcome) {
	var match infer.Match
	var held []repair.Copy
	var offered time.Duration
	defer func() { out.held, out.offered = len(held), offered }()
	ours, news := false, false // some copy does not look like noise; Full has yet to see them all
	search := func(from verify.Station, effort repair.Effort) bool {
		var meters []verify.Meter
		var metersAddr frame.DevAddr
		for i, c := range s.method.Candidates(s.registry.layoutOf(held[0].Frame), held, &match, s.hints, effort) {
			l := s.registry.layoutOf(c.Frame)
			if addr := l.Addr(c.Frame); i == 0 || addr != metersAddr { // most share one
				meters, metersAddr = s.registry.at(addr), addr
			}
			out = s.open(l, c.Frame, budget.Candidate(s.now, from, l, c.Frame, meters, c.Likely, i))
			if out.delivered {
				return true
			}
		}
		return false
	}
	for _, r := range reports {
		offered = r.offered
		l := s.registry.layoutOf(r.Frame)
		if !r.badCRC && l.Intact(r.Frame) {
			meters := s.registry.at(l.Addr(r.Frame))
			out = s.open(l, r.Frame, budget.Clean(s.now, r.station, l, r.Frame, meters))
			if out.delivered {
				return out
			}
		}
		if !slices.ContainsFunc(held, func(c repair.Copy) bool { return bytes.Equal(c.Frame, r.Frame) }) {
			if l.Profile() == frame.Plain {
				continue
			}
			match = s.registry.pick(match, r.Copy)
			if !match.Found() && s.method.Noise(l, r.Copy, s.hints) {
				r.Counters = repair.Counters{} // a leader does not look them up
			} else {
				ours = true
			}
			held, news = append(held, r.Copy), true
			if ours && search(r.station, repair.Quick) {
				return out
			}
		}
		if ours && news && r.lastOfTry {
			effort := repair.Full
			if budget.Spare() {
				effort = repair.Deep
			}
			news = false
			if search(r.station, effort) {
				out.late = true
				return out
			}
		}
	}
	return out
}

// open decrypts a frame if it was verified against the registry's last answer.
func (s *shard) open(l *frame.Layout, data []byte, v verify.Result) outcome {
	if !v.OK {
		return outcome{}
	}
	return outcome{
		delivered: true,
		frame:     slices.Clone(data),
		id:        sim.ReadingID{Meter: s.registry.index[v.Meter], FCnt: v.FCnt},
		payload:   l.Decrypt(nil, data, &s.registry.sessions[v.Meter], v.FCnt).Payload,
	}
}

// count compares an outcome with the truth.
func (s *shard) count(r sim.Reading, out outcome, took time.Duration) {
	t, noise := &s.tally, r.Sent[0].Noise
	right := out.delivered && !noise && out.id == r.ReadingID &&
		bytes.Equal(out.payload, s.registry.fleet.AppendPayload(nil, r.Sent[0]))
	if out.delivered && !right {
		t.wrong++
	}
	if noise {
		t.noiseLines, t.noiseTime = t.noiseLines+1, t.noiseTime+took
		return
	}
	s.now += time.Duration(float64(time.Second) / s.rate)
	if right {
		s.delivered = append(s.delivered, delivery{out.id, out.payload, out.offered})
	}
	if right && out.late {
		t.late++
	}
	t.countReading(s.registry.fleet, r, right, took)
}
