package simulation

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
)

// cohort is some meters and their operator, who take one random step after another. No step is
// written for a fault: sessions_test.go works out what is owed after any series of them.
type cohort struct {
	*cluster
	residents []*resident
	// addrs, if any, are shared by those that are not plain. A plain frame's risk budget would run out there.
	addrs []frame.DevAddr
	// spool has frames that stations will hear much later.
	spool []*transmission
	// frames is how many more it may send, and pace the longest rest between steps.
	frames int
	pace   time.Duration
	// readingLen is that of all its meters.
	readingLen int
}

// resident is a meter of a cohort.
type resident struct {
	*session
	replaced []*session
}

// step is something that some of a cohort's meters do, or that is done to them.
type step struct {
	name   string
	weight float64
	take   func(k *cohort, some []*resident)
}

var steps = []step{
	{"send", 4, func(k *cohort, some []*resident) { k.send(some, 0) }},
	{"send through a station that is offline", 1, func(k *cohort, some []*resident) { k.send(some, pick(k.cluster, 0.3, 1)) }},
	{"send for days, with radio loss and a station offline", 0.7, (*cohort).sendForDays},
	{"are unheard for long", 1, (*cohort).jump},
	{"have their backlog sent", 1, func(k *cohort, _ []*resident) { k.emptySpool(k.IntN(len(k.spool) + 1)) }},
	{"are heard again", 1.5, (*cohort).repeat},
	{"count again", 0.3, (*cohort).restart},
	{"join again", 0.7, (*cohort).rekey},
	{"are imported", 2, (*cohort).importRightly},
	{"are imported with mistakes", 0.7, (*cohort).importWrongly},
	{"are imported twice under two EUIs", 0.2, (*cohort).importTwins},
	{"get a new AppSKey before their new address", 0.3, (*cohort).mixKeys},
	{"get new firmware", 0.3, (*cohort).changeProfile},
	{"go back to their old keys", 0.3, (*cohort).goBack},
	{"are removed", 1, (*cohort).remove},
	{"are erased", 0.3, (*cohort).erase},
	{"are looked up", 0.5, (*cohort).lookUp},
}

// newCohort draws one that sends at most so many frames.
func (c *cluster) newCohort(frames int) *cohort {
	k := &cohort{cluster: c, frames: frames, pace: 300*ms + c.spell(6*time.Second), readingLen: pick(c, frame.DefaultReadingLen, c.otherLen)}
	size := c.about(1, max(1, frames/6))
	if c.chance(0.4) {
		for range max(1, size/pick(c, 1, 2, 4)) {
			k.addrs = append(k.addrs, c.newAddr())
		}
	}
	for range size {
		c.lastEUI++
		k.residents = append(k.residents, &resident{session: k.join(c.lastEUI)})
	}
	return k
}

func (k *cohort) join(eui uint64) *session {
	keys := k.newSession()
	if len(k.addrs) > 0 && keys.Profile != frame.Plain {
		keys.Addr = pick(k.cluster, k.addrs...)
	}
	return k.beginSession(eui, keys, k.readingLen, pick(k.cluster, 0, 0, 0, k.Uint64N(300), 1<<16-k.Uint64N(200), k.Uint64N(1<<31), math.MaxUint32-3-k.Uint64N(500)))
}

// live takes steps until ctx ends. The operator then puts nearly everything right, so that the frames are owed.
func (k *cohort) live(ctx context.Context) {
	next := drawFrom(k.cluster, steps, func(s step) float64 { return s.weight })
	if k.chance(0.4) {
		k.importRightly(k.residents)
	}
	for loop.Sleep(ctx, k.clients, k.spell(k.pace)) {
		s, some := next(), k.residents
		if k.chance(0.3) {
			some = slices.DeleteFunc(slices.Clone(some), func(*resident) bool { return k.chance(0.5) })
		}
		k.note("%d meters from %x %s", len(some), k.residents[0].eui, s.name)
		k.see("meters: " + s.name)
		for _, r := range some {
			k.tell(r.session, "at counter %d, meters %s", r.next, s.name)
		}
		s.take(k, some)
		if k.chance(0.4) { // most things happen while frames are on their way
			k.send(some, 0)
		}
	}
	if k.chance(0.9) {
		k.importRightly(k.residents)
	}
	for _, r := range k.residents {
		if !r.listedRightly() {
			k.abandon("its keys never came", r.session)
		}
	}
	k.emptySpool(len(k.spool))
	k.lookUp(k.residents)
}

// send has each meter send some frames, of which a share go into the spool.
func (k *cohort) send(some []*resident, spooled float64) {
	each, within := k.about(1, min(300, max(1, k.frames/3/max(1, len(some))))), k.spell(2*time.Second)
	for range each {
		for _, r := range some {
			k.sendOne(r.session, k.chance(spooled), within)
		}
	}
}

func (k *cohort) sendOne(s *session, spooled bool, within time.Duration) {
	if k.frames <= 0 || s.next >= lastCounter {
		return
	}
	k.frames--
	if tx := k.newFrame(s); spooled {
		k.spool, tx.spooledOn = append(k.spool, tx), k.calendar()
	} else {
		k.broadcast(tx, k.damaged/2, within)
	}
}

// mostCounters keeps a session within reach of the search for its counter, whichever it was imported with.
const mostCounters = 20_000

// jump passes many counters. A station that is offline hears a few of them, in pairs.
func (k *cohort) jump(some []*resident) {
	for _, r := range some[:min(len(some), 8)] {
		for parts := 1 + k.IntN(4); parts > 0 && r.top-r.first < mostCounters; parts-- {
			r.next = min(r.next+uint64(k.about(10, 600)), lastCounter)
			r.top = max(r.top, r.next)
			k.sendOne(r.session, parts > 1, time.Second)
			k.sendOne(r.session, parts > 1, time.Second)
		}
	}
}

// sendForDays leaves a few holes in each stretch of counters. Nothing tells those that a backlog will fill from those that are lost.
func (k *cohort) sendForDays(some []*resident) {
	for _, r := range some[:min(len(some), 2)] {
		for left := k.about(150, 800); left > 0 && k.frames > 0 && r.next < lastCounter; left-- {
			if k.chance(0.03) {
				r.next++
				r.top = max(r.top, r.next)
			}
			k.sendOne(r.session, k.chance(0.03), time.Second)
		}
	}
}

// emptySpool sends so many of its frames: the oldest, the newest, or any.
func (k *cohort) emptySpool(n int) {
	switch k.IntN(3) {
	case 0:
		slices.Reverse(k.spool)
	case 1:
		k.Shuffle(len(k.spool), func(i, j int) { k.spool[i], k.spool[j] = k.spool[j], k.spool[i] })
	}
	within := k.spell(time.Second)
	for _, tx := range k.spool[:n] {
		k.broadcast(tx, k.damaged/2, within)
	}
	k.spool = k.spool[n:]
}

// repeat has stations offer old frames again, as after the loss of their acknowledgements.
func (k *cohort) repeat(some []*resident) {
	for range min(len(some), 1) * k.about(1, 40) {
		r := pick(k.cluster, some...)
		if s := pick(k.cluster, append(r.replaced, r.session, r.session)...); len(s.inOrder) > 0 {
			k.broadcast(pick(k.cluster, s.inOrder...), k.damaged/2, time.Second)
		}
	}
}

// restart is a reboot, after which a meter counts from 0 or from the counter that it had saved.
func (k *cohort) restart(some []*resident) {
	for _, r := range some[:min(len(some), 4)] {
		if r.lastEUI != 0 {
			r.next = pick(k.cluster, 0, r.next-min(r.next, uint64(k.about(1, 300))))
			r.disturbed = true
			k.history.Restarted(r.eui)
		}
	}
}

// rekey gives meters new keys, which a later import brings. The old ones are in the cluster by then.
func (k *cohort) rekey(some []*resident) {
	k.importRightly(slices.DeleteFunc(slices.Clone(some), func(r *resident) bool { return r.listedRightly() }))
	for _, r := range some {
		k.beforeReplacement(r.session)
		r.replaced, r.session = append(r.replaced, r.session), k.join(r.eui)
	}
	if k.chance(0.3) {
		k.put(some, func(row *api.Meter) { row.Pending = true })
	}
	if k.chance(0.5) {
		k.importRightly(some)
	}
}

// goBack undoes a join that was a mistake, as docs/meters.md says: the meter is removed, and imported with its old session.
func (k *cohort) goBack(some []*resident) {
	some = slices.DeleteFunc(slices.Clone(some), func(r *resident) bool { return len(r.replaced) == 0 || r.row == nil })
	k.remove(some)
	for _, r := range some {
		k.abandon("its session has ended", r.session)
		last := len(r.replaced) - 1
		r.session, r.replaced = r.replaced[last], r.replaced[:last]
		r.ended, r.replacedAt, r.supersededAt = false, 0, 0
	}
	k.importRightly(some)
}

// importRightly also corrects mistakes, as docs/meters.md says.
func (k *cohort) importRightly(some []*resident) {
	k.remove(slices.DeleteFunc(slices.Clone(some), func(r *resident) bool { return r.row == nil || r.row.DevEui == r.eui }))
	k.put(some, func(*api.Meter) {})
	k.correct(some)
}

const mistyped = 1 << 48

func (k *cohort) importWrongly(some []*resident) {
	wrongEUI, wrongPort, wrongKey, wrongLen := k.chance(0.6), k.chance(0.5), k.chance(0.3), k.chance(0.3)
	k.put(slices.DeleteFunc(slices.Clone(some), func(r *resident) bool { return r.row != nil || len(r.replaced) > 0 }), func(row *api.Meter) {
		if wrongEUI {
			row.DevEui |= mistyped
		}
		if wrongPort {
			row.Fport++
		}
		if wrongKey {
			row.AppSKey = append([]byte{^row.AppSKey[0]}, row.AppSKey[1:]...)
		}
		if wrongLen {
			row.ReadingBytes = frame.DefaultReadingLen + uint32(k.otherLen) - row.ReadingBytes
		}
	})
}

func (k *cohort) importTwins(some []*resident) {
	for _, r := range some[:min(len(some), 2)] {
		if r.row == nil {
			continue
		}
		k.insistInOrder("PutMeters", func(ctx context.Context, admin api.AdminClient, ticket []byte) error {
			_, err := admin.PutMeters(ctx, &api.PutMetersRequest{Meters: []*api.Meter{listing(r.eui|2*mistyped, r.Session)}, Ticket: ticket})
			if err == nil {
				k.fail("a second meter was given the address and network key of %x", r.row.DevEui)
			} else if status.Code(err) == codes.AlreadyExists {
				return nil
			}
			return err
		})
	}
}

// mixKeys is what sync may read while an operator changes the keys in turn. No frame may be decrypted with the new one.
func (k *cohort) mixKeys(some []*resident) {
	some = slices.DeleteFunc(slices.Clone(some), func(r *resident) bool { return !r.listedRightly() || r.row.Pending }) // only a current session is compared
	request := &api.PutMetersRequest{}
	for _, r := range some {
		row := listing(r.eui, r.Session)
		row.AppSKey, row.NextFcnt, row.KeysChangeTogether = k.randomBytes(16), r.row.NextFcnt, true
		request.Meters, r.suspended = append(request.Meters, row), true
		k.beforeSuspension(r.session)
	}
	if len(some) > 0 {
		k.putMeters(request)
	}
	for _, r := range some {
		r.suspendedAt = k.calendar()
	}
}

// changeProfile needs no import. The version may change with it.
func (k *cohort) changeProfile(some []*resident) {
	for _, r := range some {
		if r.Profile != frame.Plain {
			r.Profile, r.reflashed = k.anyProfile(1), true
			r.Version = 1 + (r.Version+uint8(r.Profile))%k.frameVersions()
			k.postpone(r.session)
		}
	}
}

// put imports a list in batches, which overlap. Its counters are the present ones, or some that are out of date.
func (k *cohort) put(some []*resident, edit func(*api.Meter)) {
	behind, unknown := pick(k.cluster, 0, 0, 0, 3, uint64(math.MaxUint64)), k.chance(0.1)
	calls := loop.NewGroup(k.clients)
	for batch := range slices.Chunk(some, max(1, len(some)/k.about(1, 16))) {
		request := &api.PutMetersRequest{}
		for _, r := range batch {
			row := listing(r.eui, r.Session)
			row.ReadingBytes = uint32(r.readingLen)
			row.NextFcnt = uint32(r.top - min(r.top-r.first, behind))
			if row.CounterUnknown = unknown && r.first == 0; row.CounterUnknown {
				row.NextFcnt = 0
			}
			if k.chance(0.3) {
				row.IntervalS = new(pick(k.cluster, 60, 900, uint32(86400)))
			}
			row.Handover = r.eui%2 == 0
			edit(row)
			k.beforePut(r.session, row, len(r.replaced) > 0)
			request.Meters = append(request.Meters, row)
		}
		calls.Go(func() {
			k.putMeters(request)
			for _, r := range batch {
				k.excuseIfForgotten(r.session, r.replaced)
				k.afterPut(r.session)
				for _, old := range r.replaced {
					if r.row.DevEui == r.eui && !r.row.Pending && !old.row.GetPending() { // a pending one stays beside the current
						old.supersededAt = cmp.Or(old.supersededAt, k.calendar())
					}
				}
			}
		})
		loop.Sleep(k.ctx, k.clients, k.spell(200*ms))
	}
	k.check(calls.Wait())
}

func (k *cohort) remove(some []*resident) {
	request := &api.RemoveMetersRequest{}
	for _, r := range some {
		if r.row != nil {
			request.DevEuis = append(request.DevEuis, r.row.DevEui)
		}
	}
	if len(request.DevEuis) > 0 {
		k.removeBy(some, func() { k.removeMeters(request) })
	}
}

// removeBy goes round a call that removes those of some meters that are listed. It ends their replaced sessions too, for good.
func (k *cohort) removeBy(some []*resident, call func()) {
	some = slices.DeleteFunc(slices.Clone(some), func(r *resident) bool { return r.row == nil })
	for _, r := range some {
		k.beforeRemoval(r.session)
		for _, old := range r.replaced {
			k.abandon("its session has ended", old)
			if old.row != nil {
				k.beforeRemoval(old)
				old.removedAt = min(old.removedAt, old.replacedAt+old.grace)
			}
		}
	}
	call()
	for _, r := range some {
		for _, s := range append(r.replaced, r.session) {
			if s.row != nil {
				k.afterRemoval(s)
			}
		}
	}
}
