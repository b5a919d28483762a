package leader

import (
	"time"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/repair/earshot"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/held"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/verify"
)

// term is what a Leader's parts have in common.
type term struct {
	Settings
	shard  View
	limits Limits
	skew   time.Duration // the shard's clock less the node's
	// raisedTo is the cluster's level, which the log may have yet to say.
	raisedTo levels.Level

	log      *entry.Writer
	out      Output
	commands []RequestID // that are not applied yet, in order
	holding  []uint64    // for each copy that is not applied yet, where recent ended when it did not explain that
	// commandsWritten counts all of the term, and sealedBy those up to the one that sealed the shard, if any did.
	commandsWritten, sealedBy uint64
	// stepBytes is the size of the kept frames' steps that are not applied yet, and stepsWritten of all.
	stepBytes, stepsWritten uint64
	appealsSweptTo          time.Duration // the last erasure that dropErasedAppeals has seen, plus 1
	riskDueAt               time.Duration // when plain's buckets may next be saved whole

	// room charges a damaged copy for as long as it could be held, however soon it is explained.
	// Otherwise a station could tell from what is refused whether its copies had matched their meters' history.
	room      admit.Window
	recent    recent
	homes     homes
	sieve     sieve
	drift     drift
	restless  restless
	aftermath aftermath
	troubled  troubled
	hearings  []earshot.Hearing // of which Earshot has yet to learn

	// Scratch for one address's meters.
	proofs []entry.Proof // with no counter
	keys   []frame.Session
	meters []verify.Meter
	addrs  []uint64 // scratch
	warmed byte     // keeps the compiler from dropping the reads that only warm the cache
}

// level is the one at which what is written now is applied.
func (t *term) level() levels.Level { return max(t.raisedTo, t.shard.Level()) }

// nudge writes an operation that does nothing, so that an idle shard gets an entry, and its clock moves.
func (t *term) nudge() { t.log.GiveUp(0) }

func (t *term) answer(a Answer) {
	if a.To != Nobody {
		t.out.Answers = append(t.out.Answers, a)
	}
}

func (t *term) execute(id RequestID, command []byte) {
	for recall, rest := commandpb.CutRecall(command); recall != nil && len(rest) > 0; recall, rest = commandpb.CutRecall(command) {
		t.execute(Nobody, recall)
		command = rest
	}
	if len(command) > MaxCommand {
		t.answer(Answer{To: id, Result: commandpb.Failure(codes.InvalidArgument, "the request is too large")})
		return
	}
	t.log.Command(command)
	t.commands, t.commandsWritten = append(t.commands, id), t.commandsWritten+1
}

// hold stores a report whose verdict has the given reason if nothing explains it.
func (t *term) hold(r record.Report, reason api.Reason) {
	t.log.Hold(r, reason)
	t.holding = append(t.holding, t.recent.end)
}

// resolve gives a held copy its verdict.
func (t *term) resolve(h *held.Copy, f *record.Finding) {
	verdict := *f
	if h.Intact() {
		verdict.Frame = nil // it was not rebuilt
	}
	t.log.Resolve(h.Number, &verdict)
}

// step writes one of the kept frames.
func (t *term) step(s entry.Step) {
	size := uint64(t.log.Step(&s))
	t.stepBytes, t.stepsWritten = t.stepBytes+size, t.stepsWritten+size
}

func (t *term) layoutOf(r record.Report) *frame.Layout { return r.Layout(t.shard.Format) }

// warmMeters reads the sessions at some addresses, under every prefix in use.
func (t *term) warmMeters(count int, addr func(int) frame.NwkAddr) {
	t.addrs = t.addrs[:0]
	for _, prefix := range t.shard.Sessions.PrefixesInUse() {
		for i := range count {
			t.addrs = append(t.addrs, uint64(addr(i).WithPrefix(prefix)))
		}
	}
	t.shard.Sessions.Warm(t.addrs)
}

func anyMeter(uint32) bool { return true }

// metersAt returns the usable sessions at an address that are wanted, by their next counter: once for each
// way in which they may have sent a frame of some layout. A meter's ID is its row. They are valid until the next call.
func (t *term) metersAt(layout *frame.Layout, addr frame.DevAddr, wanted func(next uint32) bool) []verify.Meter {
	t.proofs, t.keys, t.meters = t.proofs[:0], t.keys[:0], t.meters[:0]
	for r := range t.shard.Sessions.Find(addr) {
		m := t.shard.Sessions.At(r)
		if !wanted(m.Next()) || !m.Usable() {
			continue
		}
		var space [sessions.MostWays]sessions.Way
		meter := verify.Meter{
			ID: uint32(r), Next: m.Next(), Gaps: openCounters{&t.shard},
			Unproven: !t.shard.Counters.IsProven(r), CounterUnknown: m.Is(record.CounterUnknown),
		}
		for _, w := range t.shard.Sessions.Ways().Append(space[:0], m, layout) {
			meter.Odds = w.Odds
			t.proofs, t.keys = append(t.proofs, entry.Proof{Session: r, Usual: w.Usual}), append(t.keys, m.Keys(w.Usual))
			t.meters = append(t.meters, meter)
			for _, former := range t.shard.Sessions.FormerKeys()[r] {
				if keys := m.Keys(w.Usual); sessions.ProvesAppSKey(layout, &keys) && former.AppSKey != keys.AppSKey {
					keys.AppSKey = former.AppSKey
					t.proofs, t.keys, t.meters = append(t.proofs, entry.Proof{Session: r, Usual: w.Usual}), append(t.keys, keys), append(t.meters, meter)
				}
			}
		}
	}
	for i := range t.meters {
		t.meters[i].Session = &t.keys[i]
	}
	return t.meters
}

// proof records a trial that succeeded on the meters of the last metersAt.
func (t *term) proof(result verify.Result) entry.Proof {
	p := t.proofs[result.Meter]
	p.FCnt = result.FCnt
	return p
}

// tryIntact tries a frame with the meters at its address.
func (t *term) tryIntact(now time.Duration, r record.Report, layout *frame.Layout, addr frame.DevAddr) verify.Result {
	meters := t.metersAt(layout, addr, anyMeter)
	if len(meters) == 0 {
		return verify.Result{}
	}
	if layout.HasOnlyMIC() {
		t.shard.noteSilences(meters, now+t.skew)
	}
	for i := 0; i < len(meters) && !layout.HasOnlyMIC(); i++ {
		row := table.Row(meters[i].ID)
		meters[i].Shift = int32(t.likeliestNext(row, t.shard.Sessions.At(row), verify.CounterOf(layout, r.Frame())) - meters[i].Next)
	}
	var result verify.Result
	if layout.HasOnlyMIC() {
		result = t.Budget.CleanPlain(now, verify.Frame{Layout: layout, Data: r.Frame(), Station: r.Payer(), Meters: meters, Waited: r.WaitedBy(t.nowMs())})
	} else {
		result = t.Budget.Clean(now, r.Payer(), layout, r.Frame(), meters)
	}
	t.saveRisk(now)
	return result
}

// saveRisk must follow plain's trials at once. Their price then stands in the log
// where a match's delivery would have, and no election loses the one and keeps the other.
func (t *term) saveRisk(now time.Duration) {
	const bytesEachSecond = 16 << 10 // with many marks, the whole is saved less often
	switch {
	case now >= t.riskDueAt && (t.Budget.PlainChanged() || t.Budget.PlainRefilled()):
		whole := t.Budget.AppendPlain(nil, now)
		t.step(entry.Step{Code: entry.SetPlainRisk, Data: whole})
		t.riskDueAt = now + time.Duration(1+len(whole)/bytesEachSecond)*time.Second
	case t.Budget.PlainChanged():
		t.step(entry.Step{Code: entry.AddPlainRisk, Data: t.Budget.AppendCharges(nil)})
	}
}

// openCounters tells package verify which counters a frame may have.
type openCounters struct{ shard *View }

func (o openCounters) Open(meter, fcnt uint32) bool {
	return o.shard.Counters.State(table.Row(meter), fcnt) == counters.Open
}

func (o openCounters) Matching(meter uint32, l *frame.Layout, data []byte, limit int) []uint32 {
	return o.shard.Counters.Matching(table.Row(meter), l.Counter(data), 1<<l.CounterBits(), limit, false)
}

func (o openCounters) UsedByOther(meter, fcnt uint32, data []byte) bool {
	return o.shard.Counters.UsedByOther(table.Row(meter), fcnt, data)
}

func (o openCounters) Unconfirmed(meter uint32) (uint32, bool) {
	return o.shard.Kept.Unconfirmed(table.Row(meter))
}

// openToKept is openCounters for a kept frame.
type openToKept struct{ openCounters }

func (o openToKept) Open(meter, fcnt uint32) bool {
	return o.shard.Counters.State(table.Row(meter), fcnt) <= counters.OpenToKept
}

func (o openToKept) Matching(meter uint32, l *frame.Layout, data []byte, limit int) []uint32 {
	return o.shard.Counters.Matching(table.Row(meter), l.Counter(data), 1<<l.CounterBits(), limit, true)
}
