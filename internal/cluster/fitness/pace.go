package fitness

import (
	"cmp"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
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
	// A disk or a link is late while its wait is over timing.Late, and lateFactor times that of most peers.
	lateFactor = 4
	// roomUnder is the wait for a core of a node that has time to spare.
	roomUnder = timing.Late / lateFactor
	// It gives up more for each stepAfter by which its late looks outweigh the others. No look
	// counts for over half of that, so one pause of any length moves nothing.
	stepAfter = time.Second
	// It takes a step back once it has looked well for leastProbation. Having shed the work may be why it does, so a
	// step that makes it late again within provenAfter takes twice as long the next time.
	leastProbation, mostProbation, provenAfter = 5 * time.Second, 160 * time.Second, time.Minute
)

// pace decides a node's Relief from its waits and its speed, beside its peers'.
type pace struct {
	Relief
	late, well time.Duration // what counts towards the next step, each way
	byCPU      bool          // the last late look was for want of a core
	troubled   time.Duration // since this trouble began
	atStep     time.Duration // the wait at the last step of this trouble
	// onTrial is what is left of provenAfter, since the node last took work back.
	onTrial time.Duration
	// probation is how long it must look well to come back to failedAt steps.
	failedAt  uint32
	probation time.Duration
}

// judge takes the wait at one look, and its mean.
func (p *pace) judge(o *Observations, now, mean Wait, cpu standing, started bool) {
	elapsed := min(timing.Watch+o.Held, stepAfter/3+1)
	if p.onTrial = max(0, p.onTrial-elapsed); p.onTrial == 0 && p.Steps <= p.failedAt {
		p.probation = 0
	}
	if o.Disk.Failing && len(o.Alive) > 0 {
		p.Relief, p.well = Relief{allSteps, api.Resource_RESOURCE_DISK}, -leastProbation
		return
	}
	cause := now.cause()
	if (cpu.slower() || cpu.cramped()) && now.CPU > timing.Late && now.Disk < timing.Queue {
		cause = api.Resource_RESOURCE_CPU
	}
	if p.Steps < allSteps && foundLate(o.ID, o.Alive, 0) {
		p.giveUp(allSteps, cause)
	}
	usual, known := usualWait(o, math.MaxInt64)
	var lateness float64 // over 1 for a late look
	switch {
	case cause != api.Resource_RESOURCE_CPU && known:
		lateness = latenessOf(now, usual)
	case cause == api.Resource_RESOURCE_CPU && started: // a node that starts has its log to replay
		lateness = cpu.lateness(now.CPU)
	}
	if p.troubled += timing.Watch + o.Held; lateness > 1 {
		p.well = max(0, p.well-leastProbation*elapsed/stepAfter)
		counts := elapsed
		if cause == api.Resource_RESOURCE_CPU {
			counts = min(time.Duration(float64(elapsed)*cpu.evidence()), stepAfter/2)
		}
		if p.onTrial > 0 { // its speed is in no doubt
			counts = max(counts, elapsed)
		}
		p.late, p.byCPU = p.late+counts, cause == api.Resource_RESOURCE_CPU
		if p.late >= stepAfter && (cause == api.Resource_RESOURCE_CPU || p.stillLate(o, now)) {
			p.stepDown(o, cause, mean.Longest(), cpu, now.Disk >= timing.Queue)
		}
		return
	}
	// On a machine with no idle time, the supply is only what the node has used. One that has caught up did not want more.
	if p.byCPU && !o.Pressed() && !cpu.cramped() {
		p.late = 0
	}
	// A full node's wait swings round the limit, so a look that is nearly late makes up for little.
	limit := max(timing.Late, lateFactor*usual.Longest())
	if p.late = max(0, p.late-time.Duration((1-lateness)*float64(elapsed))); p.late == 0 && mean.Longest() <= limit {
		p.troubled, p.atStep = 0, 0
	}
	// It takes more than it can carry only while the load is light.
	carries := p.Cause != api.Resource_RESOURCE_CPU || cpu.mayTakeBack(p.Relief)
	if p.Steps > 0 && (carries || cpu.idle) && 2*now.Longest() <= limit && p.hasRoom(o, mean, usual) {
		if p.well += elapsed; carries && usual.CPU > timing.Late && mean.CPU < roomUnder { // the peers need it as much as it needed them
			p.well += (leastProbation - stepAfter) * elapsed / stepAfter
		}
		p.takeBack(o)
	} else if p.well > 0 {
		p.well = max(0, p.well-elapsed)
	}
}

func latenessOf(now, usual Wait) float64 {
	return float64(now.Longest()) / float64(max(timing.Late, lateFactor*usual.Longest()))
}

// stillLate goes only by news that was sent after the trouble began. When the whole network slows down, the peers' good news is still on its way.
func (p *pace) stillLate(o *Observations, now Wait) bool {
	usual, known := usualWait(o, p.troubled-3*timing.Watch)
	return known && latenessOf(now, usual) > 1
}

// hasRoom is strict with the CPU. The wait for a core stays short until the cores are nearly
// full, so only one as short as the peers' shows room. And a follower that has fallen behind has its queue at the leader.
func (p *pace) hasRoom(o *Observations, mean, usual Wait) bool {
	behind := slices.ContainsFunc(o.Replicas, func(r Replica) bool { return !r.Current && !r.Leaderless })
	return len(o.Alive) > 0 && (p.Cause != api.Resource_RESOURCE_CPU || mean.CPU <= usual.CPU+roomUnder/4 && !behind)
}

// usualWait returns a wait that half of the peers are within, of those that could take this node's work.
func usualWait(o *Observations, longestTrip time.Duration) (usual Wait, known bool) {
	var cpu, disk, link []time.Duration
	for id, peer := range o.Alive {
		if w := WaitOf(peer); !peer.Unfit && o.RoundTrips[id] <= longestTrip {
			cpu, disk, link = append(cpu, w.CPU), append(disk, w.Disk), append(link, w.Link)
		}
	}
	if len(cpu) == 0 {
		return Wait{}, false
	}
	return Wait{lowerMedian(cpu), lowerMedian(disk), lowerMedian(link)}, true
}

func lowerMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// stepDown gives up at once what a processor of that speed cannot carry, and then more if the wait stays.
// Less work is no cure for a disk or a link, but a disk is allowed a fit of a second.
func (p *pace) stepDown(o *Observations, cause api.Resource, wait time.Duration, cpu standing, grave bool) {
	first, draining := p.atStep == 0, wait < p.atStep/2
	p.late, p.atStep = 0, wait
	switch {
	case draining, first && cause == api.Resource_RESOURCE_DISK && !grave:
	case o.Weighed && cause == api.Resource_RESOURCE_CPU:
		weight := cpu.carries()
		if cpu.cramped() && wait >= timing.Queue { // its shards refuse reports, so there is no time for a step after another
			weight = min(weight, weightAt(cpu.room))
		}
		if p.onTrial > 0 && p.Steps > 0 { // it was well until it took that step back
			weight = FullWeight
		}
		p.giveUp(max(p.Steps+1, uint32(allSteps-weight)), cause)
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
