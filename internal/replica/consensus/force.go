package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// A term's high half is its lineage: 12 bits for eraPledge and a count of the Forces, and 20
// random ones that keep apart two made on either side of a partition.
const (
	lineageShift = 32
	lineageSalt  = 20
)

// Lineage returns the history that a term belongs to. It is 0 until a Force.
func Lineage(term uint64) uint64 { return term >> lineageShift }

// forceDelay gives the survivors time to compare logs.
const forceDelay = second

// survivor carries out a Force. See also convene.go and doubt.go.
type survivor struct {
	core       *Core
	forceAt    ticks // 0 unless a Force is under way
	spreadTo   ticks // until then, the others are told of it
	forceBegan ticks
	onceSaved  func()   // set between Env.Save and Saved
	forced     bool     // this start of the replica began the lineage
	convened   []NodeID // the other survivors, while this one asks for their votes instead
}

// Force lets the survivors of a group with no leader go on without the others.
// The one with the best log becomes the sole voter of a new lineage. Entries
// that only the missing replicas hold are lost. If all survivors are empty,
// every placed member must be among them.
func (c *Core) Force() {
	if c.leader == 0 && c.survivor.forceAt == 0 {
		c.survivor.beginForce()
		c.survivor.spreadTo = c.now + forceDelay/2
	}
}

func (s *survivor) beginForce() {
	c := s.core
	s.adjourn()
	s.forceBegan, s.forceAt = c.now, c.now+forceDelay
	c.fetcher.gathering = gathering{yields: s.shouldYield(), lentAt: c.now}
}

// spreadForceAgain follows a peer's restart. The survivor that this one waits for may have forgotten the Force.
func (s *survivor) spreadForceAgain() {
	c := s.core
	if s.forceAt != 0 && c.fetcher.awaitsFetch() {
		s.spreadTo, c.fetcher.lentAt = c.now+forceDelay/2, c.now
	}
}

// shouldYield says whether a sound survivor should go on in this one's place.
// A machine that has yet to replay its log would miss what was rightly trimmed.
func (s *survivor) shouldYield() bool {
	c := s.core
	replayed := !c.applier.loading && c.Urgency() == NoReplay
	return c.gap == nil && (c.skipper.damaged || replayed && c.opts.Truncated != nil && c.opts.Truncated())
}

// leavesForceTo says whether another survivor should begin the lineage, rather than this one.
func (s *survivor) leavesForceTo(id NodeID) bool {
	c := s.core
	p, last := c.peer(id), c.skipper.usefulLast()
	lends := c.fetcher.offersEntries(id)
	sound := c.gap == nil && !c.fetcher.yields && last.Index > 0
	switch {
	case c.now-p.greeted >= forceDelay && !lends:
		return last.Index == 0 // any replica that is away may be better than an empty one
	case p.led:
		return true
	case lends && sound:
		return last.Before(p.last) && slices.Contains(c.fetcher.exhausted, id)
	case last != p.last:
		return last.Before(p.last)
	case !lends && !sound && last.Index > 0:
		return true
	}
	return id < c.opts.ID && slices.Contains(c.placement().Nodes, id)
}

func (s *survivor) tickForce() {
	c := s.core
	if s.forceAt == 0 {
		return
	}
	if c.fetcher.yields && !c.fetcher.watchSoundSurvivor() { // the operator counted on it
		s.forceAt = 0
		return
	}
	// The best log may be on a node that this one knows only from its Hello.
	callers := slices.DeleteFunc(c.known(), func(id NodeID) bool {
		return c.now-c.peers[id].greeted >= forceDelay
	})
	survivors := quorum.Union(c.acquaintances(), callers)
	if c.now < s.spreadTo {
		for _, id := range survivors {
			c.hello(id, flagForce)
		}
	}
	if c.now < s.forceAt {
		return
	}
	s.forceAt = 0
	c.drain()
	last := c.skipper.usefulLast()
	better := quorum.First(survivors, s.leavesForceTo)
	if better != 0 || c.leader != 0 || c.receiving || c.skipper.filling || last.Index == 0 && !slices.Contains(c.placed.Nodes, c.opts.ID) {
		return
	}
	switch {
	case c.applier.loading, c.fetcher.awaitsFetch(): // a machine knows of no damage until it has loaded
		s.forceAt = c.now + 1
	case s.shouldYield() && !c.fetcher.yields:
		c.Force() // again, since the others have left it to this one
	case c.gap == nil:
		switch c.fetcher.gather() {
		case gatheredSome:
			s.forceAt = c.now + 1
		case gatheredAll:
			if !s.settleDoubts() || c.Urgency() != NoReplay { // it may yet have to yield
				s.forceAt = c.now + 1
			} else {
				s.goOn()
			}
		case sourceSilent:
		}
	default:
		s.giveUpGap(s.goOn)
	}
}

// giveUpGap drops all that the replica stored after its gap, once a checkpoint has made up for the log that joined the last one to its machine.
func (s *survivor) giveUpGap(then func()) {
	saving := s.onceSaved != nil
	if s.onceSaved = then; !saving {
		s.core.env.Save()
	}
}

// Saved ends what Env.Save began, with a checkpoint at p.
func (c *Core) Saved(p Point) {
	c.Flush()
	then := c.survivor.onceSaved
	if c.survivor.onceSaved = nil; then == nil || c.halted || c.leader != 0 || c.gap == nil || c.skipper.filling || p.Applied != c.skipper.stopped.Applied {
		return
	}
	c.gap = nil
	c.skipper.resume(p)
	c.committed = c.commit
	then()
	c.Flush()
}

func (s *survivor) beginLineage() {
	c := s.core
	last := c.log.last()
	count := Lineage(c.Term) >> lineageSalt &^ eraPledge
	if c.opts.TakenEra != nil {
		count = max(count, c.opts.TakenEra(last.Index == 0))
	}
	term := firstTerm(count+1, c.rand.Uint64N(1<<lineageSalt))
	kept, proposals := s.carryOver(Lineage(term))
	// The decree comes first, so that any log with an entry of the lineage has its members.
	id := EntryID{term, kept.Index + 1}
	entries := []*pb.Entry{decree(id, []NodeID{c.opts.ID}, c.acquaintances())}
	for _, data := range proposals {
		id.Index++
		entries = append(entries, newEntry(id, pb.EntryNormal, data))
	}
	c.Promises, c.commit, s.forced = Promises{Term: term}, id.Index, true
	c.pledge.roster, c.pledge.backed = quorum.Roster{From: term, Told: term}, 0
	c.write(kept, entries)
	c.restartRaft()
}

// Superseded says whether the core has halted because it met a newer lineage.
// Its data must then be set aside, and the replica started again Empty.
func (c *Core) Superseded() bool { return c.superseded != 0 }

// Empty returns what a replica that replaces this one, without its data, starts from.
func (c *Core) Empty() Stored {
	if !c.Superseded() {
		return Stored{Promises: c.Promises}
	}
	// A log that ends before the Force has a membership that the Force set aside. The replica knows
	// nothing else of the new lineage, so it is blank there, unless it has only missed the group's birth.
	floor := EntryID{Term: c.superseded}
	if missed := MissedBirth(); c.Promises == missed.Promises {
		floor.Index = missed.Floor.Index
	}
	return Stored{Promises: Promises{Term: c.superseded, Floor: floor}}
}
