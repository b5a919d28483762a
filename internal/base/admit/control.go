package admit

import (
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// Level is how hard a node is driven. Each level includes the measures of those below it.
type Level uint8

const (
	// Calm spends CPU on being prompt.
	Calm Level = iota
	// Batch lengthens the pulse, and lets damaged copies wait for their siblings.
	Batch
	// Defer puts off whatever can wait: history's upkeep, and unlikely searches.
	Defer
	// Refuse means that reports are near their limit or have lately been refused. Receipts are then sent less often.
	Refuse
)

func (l Level) String() string { return [...]string{"calm", "batch", "defer", "refuse"}[l] }

// Signals are what a node sees of its load at one pulse.
type Signals struct {
	Now time.Duration
	// InFlight counts the reports that are admitted and not answered, and Waiting those of them that
	// an earlier pulse sent. A slow shard adds no more than its Credit.
	InFlight, Waiting int
	// Lines has the backlog that waits besides.
	Lines Lines
	// Acked is all that was ever acknowledged, and Heard all that its stations have heard, but for a few greedy ones.
	Acked, Heard uint64
	// LotsClosed says that the cluster has closed some lots.
	LotsClosed bool
	// Refused says that a live report has been refused for the node's limit since the last pulse.
	Refused bool
	// RoundTrip is the time to the other nodes and back, when nothing is queued.
	RoundTrip time.Duration
	// CPUWait is how long the groups' work has lately waited for a core.
	CPUWait time.Duration
	// IOWait is how long a report has lately waited for the disk and the links.
	IOWait time.Duration
	// SearchWait is how long the next of the cheapest searches has waited.
	SearchWait time.Duration
	// Searched is all the time for which a usual worker of the search has ever wanted a core.
	Searched time.Duration
	// CPU is all the processor time that the node has ever had.
	CPU time.Duration
	// Cores is how many it may use, or 0 if CPU is only a guess.
	Cores int
}

// Decision is what the whole node acts on until the next pulse.
type Decision struct {
	Level Level
	// Limit is the reports in flight at which live ones begin to be refused, and BacklogLimit that at which backlog is.
	Limit, BacklogLimit int
	// Allowed is how long reports may wait for their shards, and Granted how much of its pace a shard's Credit is.
	Allowed, Granted time.Duration
	// BacklogWindow is the part of that which backlog may fill, and Lines is as in the Signals.
	BacklogWindow time.Duration
	Lines         Lines
	// ShortOfCPU is true from Defer on, and before that if the cores are full. Putting off the packing of feeds can then spare reports a queue.
	ShortOfCPU bool
	// Crowding is how long live work waits, against what is usual. Over 1, work that can wait gives way.
	Crowding float64
	// SpareShare is the part of the cores that work which can wait may have: see Spare.
	SpareShare float64
	// CloseLots is how many lots the node would have the cluster close.
	CloseLots uint32
	// SearchShare is the CPU, in cores, that the search gets even if reports want it.
	SearchShare float64
	// SearchSpare says that no reports queue, so that it may use any time that they leave. It does so on half of
	// the cores, because Go polls the network only on a core with nothing to run, but on all while SearchLate.
	SearchSpare, SearchLate bool
}

// Reports in flight measure overload, whatever its cause: they pile up when the CPU, a disk or a
// peer cannot keep pace. The limit is what the node has lately acknowledged in queueFor, so the wait stays
// short on a machine of any speed, and no report is stored after its station has given up on it. Below
// capacity the wait is shorter than queueFor, and the limit grows by itself.
const (
	queueFor                  = timing.Queue
	lowestLimit, highestLimit = 2_048, 262_144
	// Answers come in lumps, so the rate is sampled over rateEvery and averaged over about rateLasts. The limit follows
	// its best of about bestLasts: a limit that fell with each dip would shrink the batches, and so deepen the dip.
	rateEvery, rateLasts, bestLasts = 100 * time.Millisecond, 500 * time.Millisecond, 10 * time.Second
)

// An acknowledgement takes two round trips between nodes even with no queue, and backlog is refused at half
// the limit. So what a round trip takes beyond nearTrip is allowed for tripsAllowed times over. A node that is
// short of CPU sees long round trips too, and a longer queue would lengthen them further.
// So the lateness of its own pulses is taken off, once for each end of the trip.
const (
	nearTrip     = 50 * time.Millisecond
	tripsAllowed = 8
	longestPulse = 100 * time.Millisecond
)

// A failover, a pause or a rush after a calm leaves a queue that drains by itself, and a refusal would only
// delay those reports more. So a node has credit, with which its limit is burstQueue at that rate.
// A queue that stands near the usual limit uses up the credit in burstFor. A short one earns it
// back, burstsApart times as slowly. A calm node has not shown what it can do, so it begins a burst at burstLimit
// for each core, which may be seconds of work for a slow one, and so falls away as soon as the rate is known.
const (
	burstQueue  = 1500 * time.Millisecond
	burstLimit  = 32_768
	burstFor    = 4 * time.Second
	burstsApart = 2
)

// The level is the whole part of a pressure, which rises at once and falls by one in levelLasts.
// Reports add one for each quarter of queueFor that they have queued, and the search one for each
// searchStep that it is late. The search alone never reaches Refuse: its lateness is no reason to refuse a clean report.
//
// A station that is refused holds its reports back for seconds, so the node's own queue then understates the load.
// A refusal therefore keeps the level at Refuse for two seconds.
const (
	levelLasts           = time.Second
	mostPressureOfQueue  = float64(Refuse) + 0.5
	pressureOfRefusal    = float64(Refuse) + 2
	mostPressureOfSearch = float64(Defer) + 0.9
	searchStep           = 150 * time.Millisecond
	// The shares of its workers' time at which the search asks for Batch, and keeps asking.
	// Batch saves it a third at most, so one change seldom brings on the other.
	batchAbove, calmBelow = 0.85, 0.55
)

// Reports go first: while they queue, the search has only its share. A cheap search yields more readings
// for its CPU than further reports do, and it is worthless once past its deadline. So that share grows with
// its wait, up to mostShare at shareBy. In lasting overload that settles where the search just keeps up, with no swing.
// With leastShare it still sees how late it is. At Refuse it gets mostShare at once, or it would owe seconds of work by the time it did.
// The share is of the CPU that the node really gets, which on a shared or throttled machine is far less than its cores.
const (
	leastShare, mostShare = 0.02, 0.2
	shareBy               = 750 * time.Millisecond
)

// A node is full once it has used fullAbove of its cores, and until it uses under roomBelow.
// Packing the feeds, which then waits, is a little less than the difference.
const fullAbove, roomBelow = 0.88, 0.72

// Controller is a node's one judge of overload, and has all the timers for it.
// The zero value is that of a node which has been calm.
type Controller struct {
	at, sampledAt time.Duration
	acked, heard  uint64
	searched, cpu time.Duration

	rate, mean, best float64       // acknowledgements a second
	offered          float64       // reports that its stations hear in a second
	queue            float64       // the reports in flight of late
	searchUse        float64       // the share of its time for which a worker has lately wanted a core
	cores            float64       // that the node has lately used
	quickIO          time.Duration // the shortest IOWait of late
	late             time.Duration // how late the last few pulses have been
	spent            time.Duration // of burstFor
	pressure         float64
	full             bool
}

// Next is a pure function from a pulse's signals to its decision, and to the controller for the next pulse.
func (c Controller) Next(s Signals) (Controller, Decision) {
	elapsed := min(s.Now-c.at, timing.Paused) // a pause of this node is no standing queue
	if c.at > 0 {
		c.late += (max(0, elapsed-longestPulse) - c.late) / 4
	}
	c.at = s.Now
	c.sample(s)

	allowed := min(queueFor+tripsAllowed*max(0, s.RoundTrip-nearTrip-2*c.late), timing.Store)
	usual := max(c.best*allowed.Seconds(), lowestLimit)
	queued := allowed.Seconds()*float64(s.Waiting)/usual - (allowed - queueFor).Seconds()
	ofReports := min(4*queued/queueFor.Seconds(), mostPressureOfQueue)
	if s.Refused || s.LotsClosed {
		ofReports = pressureOfRefusal
	}
	c.pressure = max(c.pressure-elapsed.Seconds()/levelLasts.Seconds(), ofReports, c.pressureOfSearch(s), 0)
	if s.Lines.Wait >= longestPulse { // nobody waits for backlog, and a report costs less in a batch
		c.pressure = max(c.pressure, float64(Batch)+0.9)
	}
	refusing := c.pressure > mostPressureOfQueue

	if load := float64(s.InFlight); load >= usual*3/4 || refusing && c.offered > c.best { // then the queue stands at the stations
		c.spent = min(c.spent+elapsed, burstFor)
	} else if load < usual/2 {
		c.spent = max(c.spent-elapsed/burstsApart, 0)
	}
	known := c.spent.Seconds() / rateLasts.Seconds() // the rate is, slowly at first, since answers come a pulse or two late
	burst := max(c.best*burstQueue.Seconds(), burstLimit*float64(max(s.Cores, 1))*(1-known*known), usual)
	limit := burst - (burst-usual)*c.spent.Seconds()/burstFor.Seconds()
	if s.LotsClosed {
		limit = max(limit, headroom*usual)
	}

	d := Decision{Level: min(Level(c.pressure), Refuse), Limit: int(min(limit, highestLimit)), BacklogLimit: int(min(usual, highestLimit) / 2)}
	d.Allowed, d.ShortOfCPU = allowed, d.Level >= Defer || c.full
	d.Crowding = c.crowding(s, elapsed, queued, d.Level)
	d.BacklogWindow, d.Lines = c.window(d.Crowding), s.Lines
	// While all shards are late, the limit and the lots must refuse first, since a credit would part a transmission's copies.
	d.Granted = time.Duration(headroom * float64(allowed))
	if refusing {
		d.Granted = max(d.Granted, timing.Store)
	}
	if s.LotsClosed || refusing && c.spent > burstFor*3/4 { // a passing peak closes no lot
		d.CloseLots = c.lotsToClose(usual)
	}
	d.SearchShare = c.cores * min(max(leastShare, mostShare*float64(s.SearchWait)/float64(shareBy)), mostShare)
	if d.Level == Refuse {
		d.SearchShare = c.cores * mostShare
	}
	d.SearchSpare, d.SearchLate = ofReports < float64(Batch) && !refusing, s.SearchWait >= searchStep
	return c, d
}

func (c *Controller) sample(s Signals) {
	span := (s.Now - c.sampledAt).Seconds()
	if span < rateEvery.Seconds() {
		return
	}
	weight := min(span/rateLasts.Seconds(), 1)
	c.rate += (float64(s.Acked-c.acked)/span - c.rate) * weight
	c.offered += (float64(s.Heard-c.heard)/span - c.offered) * weight
	c.queue += (float64(s.InFlight) - c.queue) * weight
	c.mean += (c.rate - c.mean) * min(span/meanLasts.Seconds(), 1)
	c.best = max(c.rate, c.best*(1-min(span, timing.Paused.Seconds())/bestLasts.Seconds()))
	c.searchUse = (c.searchUse + (s.Searched-c.searched).Seconds()/span) / 2
	c.cores += ((s.CPU-c.cpu).Seconds()/span - c.cores) * weight
	c.full = s.Cores > 0 && (c.cores > fullAbove*float64(s.Cores) || c.full && c.cores >= roomBelow*float64(s.Cores))
	c.sampledAt, c.acked, c.heard, c.searched, c.cpu = s.Now, s.Acked, s.Heard, s.Searched, s.CPU
}

func (c *Controller) pressureOfSearch(s Signals) float64 {
	pressure := float64(s.SearchWait) / float64(searchStep)
	// With its cores full, a node that waited for a queue before it spared the needless searches would never be rid of one.
	if c.full || c.searchUse > batchAbove || c.searchUse > calmBelow && Level(c.pressure) >= Batch {
		pressure = max(pressure, float64(Batch)+0.9)
	}
	return min(pressure, mostPressureOfSearch)
}

// crowding is the largest of live work's waits, each against its usual. A disk or a link may be slow by nature, so
// only what exceeds their best of the last ioLasts or so counts. A queue of reports shows a shortage of any kind.
func (c *Controller) crowding(s Signals, elapsed time.Duration, queued float64, level Level) float64 {
	const ioLasts = 20 * time.Second
	c.quickIO = min(s.IOWait, c.quickIO+time.Duration(float64(s.IOWait-c.quickIO)*elapsed.Seconds()/ioLasts.Seconds()))
	ofIO := (s.IOWait - c.quickIO).Seconds() / (2*usualWait + c.quickIO).Seconds()
	ofQueue := 4 * (queued - c.quickIO.Seconds()) / queueFor.Seconds() // 1 at Batch
	crowding := max(s.CPUWait.Seconds()/usualWait.Seconds(), s.SearchWait.Seconds()/searchStep.Seconds(), ofIO, ofQueue)
	if level >= Defer {
		return max(crowding, c.pressure)
	}
	return crowding
}
