package retry

import (
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/entry"
	"fernmoor.example/reweave/internal/core/shard/kept"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/table"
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
// A plain frame that the budget has yet to judge as a meter's first is renewed alike.
const renewUnsearchedAfter, unsearchedPart = 60 * time.Hour, 2 * renewalsPart

// renewals goes round the sessions, and makes due the addresses of those that wait for a decision, or whose first plain frame may await the budget.
type renewals struct {
	next  table.Row
	lapAt time.Duration // when the next lap may begin
	// firstOwed says that such a frame may have been left since this lap began, and seeksFirst that one may have been before.
	firstOwed, seeksFirst bool
}

func (n *renewals) seek(s *savings) {
	const rowsPerCall, lapEvery = 1 << 14, 6 * time.Hour
	n.firstOwed = n.firstOwed || s.leader.Budget().FirstFramesMayWait()
	// The oldest frame is past renewAfter if it would expire in the rest of its time.
	if s.now < n.lapAt || !s.mayRenew() || !s.shard.Kept.ExpiresBy(s.clock()+kept.AtMost-renewAfter) {
		return
	}
	if n.next == 0 {
		n.seeksFirst, n.firstOwed = n.firstOwed && s.mayRenewUnsearched(), false
	}
	all := s.shard.Sessions
	for end := min(int(n.next)+rowsPerCall, all.Rows()); int(n.next) < end; n.next++ {
		if m := all.At(n.next); sessions.AwaitsDecision(all, n.next) || n.seeksFirst && m.Live() && m.SendsOnlyPlain() && !s.shard.Counters.IsProven(n.next) {
			s.markDue(m.Addr(), 0)
		}
	}
	if int(n.next) >= all.Rows() {
		n.next, n.lapAt = 0, s.now+lapEvery
		s.seekUnsearched()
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
	return s.leader.Level().Has(levels.RenewedFrames) && s.shard.Kept.Bytes() < s.leader.Room()/renewalsPart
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
	if k.renewals.firstOwed = k.renewals.firstOwed || firstOwed; !k.mayRenew() {
		return
	}
	undecided, unsearched, unjudged := false, k.savings.awaitsSearch(a.job), firstOwed && k.mayRenewUnsearched()
	for r := range k.shard.Sessions.Find(a.addr) {
		undecided = undecided || sessions.AwaitsDecision(k.shard.Sessions, r)
	}
	isOwed := func(f keptFrame) bool {
		if k.layoutOf(f.report).HasOnlyMIC() {
			return unjudged
		}
		return unsearched && f.offset >= a.paid.finished()
	}
	for i := 0; i < len(a.frames) && (undecided || unsearched || unjudged); i++ {
		f := a.frames[i]
		switch age := k.clock() - k.shard.Kept.AddedAt(f.offset); {
		case undecided && age >= renewAfter, age >= renewUnsearchedAfter && len(f.sources) == 0 && isOwed(f) && !k.mayBeErased(f):
			k.leader.Write(entry.Step{Code: entry.RenewFrame, Number: f.offset, Report: f.report, Data: f.sources})
		}
	}
}

// mayBeErased reports whether a frame may be from before an erasure at its address. Its bytes then have a deadline.
func (k *rounds) mayBeErased(f keptFrame) bool {
	since := k.shard.Kept.AddedAt(f.offset)
	if f.report.MayPrecedeErasure() {
		since = 0
	}
	return k.leader.HasHadErasure(f.addr, since)
}
