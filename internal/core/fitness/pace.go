package fitness

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/timing"
)

// Relief is the work that a slow node leaves to its peers. The zero value is none.
// The first step is its stations, its part of the search and its readers. Each further one is a quarter of its leaders.
type Relief struct {
	Steps uint32
	Cause api.Resource
}

// FullWeight is the weight of a node that leads its whole share, and allSteps the relief of one that leads nothing.
const (
	FullWeight = 4
	allSteps   = FullWeight + 1
)

// ReliefOf reads one from a beacon or a status.
func ReliefOf(r *api.Relief) Relief { return Relief{min(r.GetSteps(), allSteps), r.GetCause()} }

// Proto returns nil for none.
func (r Relief) Proto() *api.Relief {
	if r.Steps == 0 {
		return nil
	}
	return &api.Relief{Steps: r.Steps, Cause: r.Cause}
}

// Weight is the node's claim to leaders, up to FullWeight.
func (r Relief) Weight() int { return min(allSteps-int(r.Steps), FullWeight) }

// Aside reports whether the node leaves stations and searches to the others. A slow disk is not in their way.
func (r Relief) Aside() bool { return r.Steps > 0 && r.Cause != api.Resource_RESOURCE_DISK }

// Starved reports whether the node may lack the CPU even to hand its groups over.
func (r Relief) Starved() bool { return r.Weight() == 0 && r.Cause == api.Resource_RESOURCE_CPU }

const (
	// A node is late while its wait is over timing.Late, and lateFactor times that of most peers. So nothing moves when all are busy.
	lateFactor = 4
	// In an overload, the queue gathers at whichever node is a little slower, and the others' stay short on full cores.
	// So work that is short of CPU moves only to nodes whose own hardly waits, unless the processor itself is slow.
	roomUnder = timing.Late / lateFactor
	// It gives up more for each stepAfter by which its late looks outweigh the others. No look
	// counts for over a third of that, so one pause of any length moves nothing.
	stepAfter = time.Second
	// It takes a step back once it has looked well for leastProbation. Having shed the work may be why it does, so a
	// step that makes it late again within provenAfter takes twice as long the next time.
	leastProbation, mostProbation, provenAfter = 5 * time.Second, 160 * time.Second, time.Minute
)

// pace decides a node's Relief from its waits and its peers'.
type pace struct {
	Relief
	late, well time.Duration // what counts towards the next step, each way
	troubled   time.Duration // since this trouble began
	atStep     time.Duration // the wait at the last step of this trouble
	// onTrial is what is left of provenAfter, since the node last took work back.
	onTrial time.Duration
	// probation is how long it must look well to come back to failedAt steps.
	failedAt  uint32
	probation time.Duration
}

// judge takes the wait at one look.
func (p *pace) judge(o *Observations, now Wait, m *meter, started bool) {
	elapsed := min(timing.Watch+o.Held, stepAfter/3+1)
	if p.onTrial = max(0, p.onTrial-elapsed); p.onTrial == 0 && p.Steps <= p.failedAt {
		p.probation = 0
	}
	if o.Disk.Failing && len(o.Alive) > 0 {
		p.Relief, p.well = Relief{allSteps, api.Resource_RESOURCE_DISK}, -leastProbation
		return
	}
	cause := now.cause()
	if p.Steps < allSteps && foundLate(o.ID, o.Alive, 0) {
		p.giveUp(allSteps, cause)
	}
	usual, known := p.usualWait(o, cause, math.MaxInt64)
	limit := max(timing.Late, lateFactor*usual.Longest())
	var lateness float64
	// A node that starts has its log to replay, which says nothing of its pace.
	if known && (started || cause != api.Resource_RESOURCE_CPU) {
		lateness = latenessOf(now, m.mean, usual)
		// The peers are busy for a second with the work that it has just left them, which says nothing of its own pace.
		if p.atStep > 0 && now.Longest() > timing.Late {
			lateness = max(lateness, 1)
		}
	}
	if p.troubled += timing.Watch + o.Held; lateness > 1 {
		p.late, p.well = p.late+elapsed, max(0, p.well-leastProbation*elapsed/stepAfter)
		if p.late >= stepAfter && p.stillLate(o, now, m.mean) {
			p.stepDown(o, cause, m.mean.Longest(), m.held >= timing.Late || now.Disk >= timing.Queue)
		}
		return
	}
	// A full node's wait swings round the limit, so a look that is nearly late makes up for little.
	if p.late = max(0, p.late-time.Duration((1-lateness)*float64(elapsed))); p.late == 0 && m.mean.Longest() <= limit {
		p.troubled, p.atStep = 0, 0
	}
	if p.Steps > 0 && 2*now.Longest() <= limit && p.hasRoom(o, m.mean, usual) {
		if p.well += elapsed; usual.CPU > timing.Late && m.mean.CPU < roomUnder { // the peers need it as much as it needed them
			p.well += (leastProbation - stepAfter) * elapsed / stepAfter
		}
		p.takeBack(o)
	} else if p.well > 0 {
		p.well = max(0, p.well-elapsed)
	}
}

// latenessOf is over 1 for a late look.
func latenessOf(now, mean, usual Wait) float64 {
	limit := max(timing.Late, lateFactor*usual.Longest())
	switch {
	case now.cause() != api.Resource_RESOURCE_CPU:
	case mean.Held > max(roomUnder, lateFactor*usual.Held): // however busy the peers are, they are quicker
		limit = timing.Late
	case usual.CPU >= roomUnder:
		return 0
	}
	return float64(now.Longest()) / float64(limit)
}

// stillLate goes only by news that was sent after the trouble began. When the whole network slows down, the peers' good news is still on its way.
func (p *pace) stillLate(o *Observations, now, mean Wait) bool {
	usual, known := p.usualWait(o, now.cause(), p.troubled-3*timing.Watch)
	return known && latenessOf(now, mean, usual) > 1
}

// hasRoom is strict with the CPU. The wait for a core stays short until the cores are nearly
// full, so only one as short as the peers' shows room. And a follower that has fallen behind has its queue at the leader.
func (p *pace) hasRoom(o *Observations, mean, usual Wait) bool {
	behind := slices.ContainsFunc(o.Replicas, func(r Replica) bool { return !r.Current && !r.Leaderless })
	return len(o.Alive) > 0 && (p.Cause != api.Resource_RESOURCE_CPU || mean.CPU <= usual.CPU+roomUnder/4 && !behind)
}

// usualWait returns a wait that most of the peers are within, if they could take this node's work.
// Work that is short of CPU needs two that have given up no more than this node. Otherwise one busy shard
// would drive out each node in turn, or the last of them would be left with everything.
func (p *pace) usualWait(o *Observations, cause api.Resource, longestTrip time.Duration) (usual Wait, known bool) {
	var waits []Wait
	for id, peer := range o.Alive {
		if !peer.Unfit && o.RoundTrips[id] <= longestTrip && (cause != api.Resource_RESOURCE_CPU || peer.Relief.GetSteps() <= p.Steps) {
			waits = append(waits, WaitOf(peer))
		}
	}
	if len(waits) == 0 {
		return Wait{}, false
	}
	most := (len(waits) - 1) / 2
	if cause == api.Resource_RESOURCE_CPU {
		most = max(len(o.Alive)/2, 1)
	}
	within := func(part func(Wait) time.Duration) time.Duration {
		slices.SortFunc(waits, func(a, b Wait) int { return cmp.Compare(part(a), part(b)) })
		return part(waits[min(most, len(waits)-1)])
	}
	return Wait{
		CPU: within(func(w Wait) time.Duration { return w.CPU }), Disk: within(func(w Wait) time.Duration { return w.Disk }),
		Link: within(func(w Wait) time.Duration { return w.Link }), Held: within(func(w Wait) time.Duration { return w.Held }),
	}, most < len(waits)
}

// stepDown first gives up all but the leaders, which a fit of a second should not move. Then it halves those.
// Less work is no cure for a disk or a link, and a node in grave trouble has no time for steps.
func (p *pace) stepDown(o *Observations, cause api.Resource, wait time.Duration, grave bool) {
	first, draining := p.atStep == 0, wait < p.atStep/2
	p.late, p.atStep = 0, wait
	switch gradual := o.Weighed && cause == api.Resource_RESOURCE_CPU; {
	case draining:
	case grave || cause == api.Resource_RESOURCE_LINK, !first && wait >= timing.Queue: // its shards refuse reports by then
		p.giveUp(allSteps, cause)
	case gradual && p.onTrial > 0: // it was well until it took that step back
		p.giveUp(p.Steps+1, cause)
	case first && cause == api.Resource_RESOURCE_CPU && p.Steps == 0:
		p.giveUp(1, cause)
	case first:
	case gradual:
		p.giveUp(p.Steps+FullWeight/2, cause)
	default:
		p.giveUp(allSteps, cause)
	}
}

func (p *pace) giveUp(steps uint32, cause api.Resource) {
	if p.onTrial > 0 {
		p.failedAt, p.probation, p.onTrial = p.Steps, min(2*max(p.probation, leastProbation), mostProbation), 0
	}
	p.Relief, p.well = Relief{min(steps, allSteps), cause}, 0
}

func (p *pace) takeBack(o *Observations) {
	steps, probation := uint32(0), leastProbation
	if o.Weighed && p.Cause == api.Resource_RESOURCE_CPU {
		steps = p.Steps - 1
	}
	if steps <= p.failedAt {
		probation = max(probation, p.probation)
	}
	if p.well < probation {
		return
	}
	if p.Steps, p.well, p.onTrial = steps, 0, provenAfter; steps == 0 {
		p.Relief = Relief{}
	}
}
