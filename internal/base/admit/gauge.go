package admit

import "sync/atomic"

// Gauge holds a node's latest decision, and admits reports by it.
// One goroutine updates it, and any may ask. Update must be called before anything is asked.
type Gauge struct {
	Spare Spare

	controller Controller
	decision   atomic.Pointer[Decision]
	load       atomic.Int64 // the last Signals.InFlight, and the reports admitted since
	refused    atomic.Bool  // a live report, since the last Update
	heard      atomic.Uint64
}

// Update decides afresh. It fills in s.Refused and s.Heard.
func (g *Gauge) Update(s Signals) {
	var d Decision
	s.Refused, s.Heard = g.refused.Swap(false), g.heard.Load()
	g.controller, d = g.controller.Next(s)
	d.SpareShare = g.Spare.update(s.Now, d.Crowding > 1, s.Lines.Wait >= longestPulse, s.Cores)
	g.decision.Store(&d)
	g.load.Store(int64(s.InFlight))
}

// Decision returns the latest.
func (g *Gauge) Decision() Decision { return *g.decision.Load() }

// Add counts reports that have just been taken.
func (g *Gauge) Add(reports int64) { g.load.Add(reports) }

// Hear counts reports that one of some streams has heard, unless it has many times its part of the load in flight.
// Closing lots holds up every station, and Allows is the remedy for a greedy few.
func (g *Gauge) Hear(reports, own, streams int) {
	const greedy = 8
	if own*streams <= greedy*max(int(g.load.Load()), lowestLimit) {
		g.heard.Add(uint64(reports))
	}
}

// Allows reports whether one of some streams, which has own reports in flight, may have more.
// As load rises it refuses backlog, then the streams that have more than an equal part
// of what is left, and at twice the limit all. So the load settles at the limit.
func (g *Gauge) Allows(own, streams int, backlog bool) bool {
	load, d := int(g.load.Load()), g.decision.Load()
	if backlog {
		return load < d.BacklogLimit && d.Lines.Waiting < 3*d.BacklogLimit
	}
	allowed := Quota[int]{Limit: 2 * d.Limit, Used: load}.Allows(own * streams)
	if !allowed {
		g.refused.Store(true)
	}
	return allowed
}
