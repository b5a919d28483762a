package retry

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/verify"
)

// The frames of a suspended session, or of twins, wait for an operator's decision, and the cluster has their keys all along. So
// their wait begins afresh each day. All at the address are renewed, since a meter's counter soon runs beyond what a cheap trial finds.
const (
	renewAfter = 24 * time.Hour
	// renewalsPart is the part of the room, as one in so many, within which frames are renewed. They must leave room for every other kind.
	renewalsPart = 8
)

// So does that of a frame whose search the savings have yet to pay for, while they are short and a meter there is silent or unheard. Each gets its
// turn in the end. It does not matter whether the frame would match, so those that fail pay too. But its shallower searches begin again
// once it has moved, so this comes as late as it safely can. Strangers' frames are renewed too, so it leaves the others half of their room.
// A plain frame that the budget has yet to judge as a meter's first is renewed alike. So is a frame whose time is a guess, at a disabled
// device's address. It may be from before the disabling, and only enabling the device can deliver it.
// The backlog of a cold session that awaits a decision has the same part, so that it takes no room from a live one's.
const renewUnsearchedAfter, unsearchedPart = 60 * time.Hour, 2 * renewalsPart

// renewals goes round the sessions, and makes due the addresses of those that wait for a decision, or whose frames may linger.
type renewals struct {
	next  table.Row
	lapAt time.Duration // when the next lap may begin
	// left is what may have been left since this lap began, and sought what may have been before.
	left, sought lingering
	begun        bool
}

// lingering says which kinds of frame may wait. Their sessions can be many, so a lap passes over those unless there is cause.
type lingering struct{ firstFrames, guesses bool }

func (n *renewals) seeks(s Shard, r table.Row) bool {
	m := s.Sessions.At(r)
	return sessions.AwaitsDecision(s.Sessions, r) || sessions.BacklogAwaitsDecision(s.Sessions, r) || n.sought.guesses && s.Dormant(r) ||
		n.sought.firstFrames && m.Live() && m.SendsOnlyPlain() && !s.Counters.IsProven(r)
}

func (n *renewals) seek(s *savings) {
	const rowsPerCall, lapEvery = 1 << 14, 6 * time.Hour
	if !n.begun {
		n.begun = true
		s.seekUndecided()
	}
	n.left.firstFrames = n.left.firstFrames || s.leader.Budget().FirstFramesMayWait()
	// The oldest frame is past renewAfter if it would expire in the rest of its time.
	if s.now < n.lapAt || !s.mayRenew() || !s.shard.Kept.ExpiresBy(s.clock()+kept.AtMost-renewAfter) {
		return
	}
	if n.next == 0 && s.mayRenewUnsearched() {
		n.sought, n.left = n.left, lingering{}
	}
	all := s.shard.Sessions
	for end := min(int(n.next)+rowsPerCall, all.Rows()); int(n.next) < end; n.next++ {
		if n.seeks(s.shard, n.next) {
			s.markDue(all.At(n.next).Addr(), 0)
		}
	}
	if int(n.next) >= all.Rows() {
		n.next, n.lapAt, n.sought = 0, s.now+lapEvery, lingering{}
		s.seekUnsearched()
	}
}

// seekUndecided has a new leader try the frames that may wait for a word on their AppSKey, so that
// the status names their meters. Nothing else would before the next renewal, since their later frames are delivered.
func (s *jobs) seekUndecided() {
	all := s.shard.Sessions
	if s.shard.Kept.Counts().Waiting == 0 {
		return
	}
	for _, r := range slices.Sorted(maps.Keys(all.FormerKeys())) {
		if _, undecided := all.UndecidedKey(r); undecided {
			s.markDue(all.At(r).Addr(), 0)
		}
	}
}

func (s *savings) seekUnsearched() {
	if !s.shard.Kept.ExpiresBy(s.clock() + kept.AtMost - renewUnsearchedAfter) {
		return
	}
	for _, addr := range slices.Sorted(maps.Keys(s.byAddr)) {
		if s.awaitsSearch(s.byAddr[addr]) {
			s.markDue(addr, 0)
		}
	}
}

func (s *savings) awaitsSearch(j *job) bool {
	return s.shortFor >= patience && j.paid != nil && j.paid.pressing && s.mayRenewUnsearched()
}

func (s *jobs) mayRenewUnsearched() bool {
	return s.shard.Kept.Bytes() < s.leader.Room()/unsearchedPart
}

func (s *jobs) mayRenew() bool {
	return s.shard.Kept.Bytes() < s.leader.Room()/renewalsPart
}

// awaitsExpiry reports whether the next due address should wait, briefly, for the renewals after a leap of the clock. Those hold all
// of the shard's frames, and what becomes of one whose time is up should not depend on which other meters share its shard.
func (k *rounds) awaitsExpiry() bool {
	const atMost = 3 * time.Second
	if !kept.AwaitsRenewal(k.shard.Kept, k.taken) {
		return k.now < k.expiryBy && kept.AwaitsRenewal(k.shard.Kept, k.taken-1)
	}
	k.expiryBy = k.now + atMost
	return false
}

// renew must follow an attempt's deliveries. The shard passes over the frames that those have taken.
func (k *rounds) renew(a *attempt, firstOwed bool) {
	var undecided, dormant bool
	var backlogs []sessions.Lapse
	for r := range k.shard.Sessions.Find(a.addr) {
		undecided, dormant = undecided || sessions.AwaitsDecision(k.shard.Sessions, r), dormant || k.shard.Dormant(r)
		if sessions.BacklogAwaitsDecision(k.shard.Sessions, r) && k.mayRenewUnsearched() {
			backlogs = append(backlogs, k.shard.Sessions.Lapses()[r])
		}
	}
	guessed := dormant && slices.ContainsFunc(a.frames, func(f keptFrame) bool { return f.report.TimeUncertain() })
	left, unsearched := &k.renewals.left, k.savings.awaitsSearch(a.job)
	if *left = (lingering{left.firstFrames || firstOwed, left.guesses || guessed}); !k.mayRenew() || !undecided && !unsearched && !firstOwed && !guessed && backlogs == nil {
		return
	}
	isOwed := func(f keptFrame) bool {
		switch {
		case !k.mayRenewUnsearched():
			return false
		case dormant && f.report.TimeUncertain():
			return true
		case len(f.sources) > 0:
			return false
		case k.layoutOf(f.report).HasOnlyMIC():
			return firstOwed
		}
		return unsearched && f.offset >= a.paid.finished()
	}
	for _, f := range a.frames {
		inBacklog := slices.ContainsFunc(backlogs, func(l sessions.Lapse) bool { return f.report.TimeUncertain() || l.Covers(f.reports()) })
		switch age := k.clock() - k.shard.Kept.AddedAt(f.offset); {
		case (undecided || inBacklog) && age >= renewAfter, age >= renewUnsearchedAfter && isOwed(f) && !k.mayBeErased(f):
			k.leader.Write(k.renewalOf(f))
		}
	}
}

// renewalOf says whose a frame is, if the shard would otherwise let it expire as one that may be an erased meter's.
// That includes an heir's from before the erasure, though the former holder's mark bears the earlier time of the handover.
func (k *rounds) renewalOf(f keptFrame) entry.Step {
	step := entry.Step{Code: entry.RenewFrame, Number: f.offset, Report: f.report, Data: f.sources}
	if !k.mayBeErased(f) && !k.leader.FollowsMarks(f.addr, f.reports()) {
		return step
	}
	all, layout := k.shard.Sessions, k.layoutOf(f.report)
	for r := range all.Find(f.addr) {
		if !sessions.AwaitsDecision(all, r) && !sessions.BacklogAwaitsDecision(all, r) {
			continue
		}
		var space [sessions.MostWays]sessions.Way
		for _, w := range all.Ways().Append(space[:0], all.At(r), layout) {
			if fcnt, own := verify.FindMIC(layout, f.report.Frame(), verify.Meter{Session: new(all.At(r).Keys(w.Usual)), Next: all.At(r).Next(), Odds: w.Odds}); own {
				step.Code, step.Proof = entry.RenewOwnFrame, entry.Proof{Session: r, FCnt: fcnt, Usual: w.Usual}
				return step
			}
		}
	}
	return step
}

// mayBeErased reports whether a frame may be from before an erasure at its address. Its bytes then have a deadline.
func (k *rounds) mayBeErased(f keptFrame) bool {
	since := k.shard.Kept.AddedAt(f.offset)
	if f.report.MayPrecedeErasure() {
		since = 0
	}
	return k.leader.HasHadErasure(f.addr, since)
}
