package retry

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/verify"
)

// thaws is the part of a Round that finds the cold sessions which may have sent its frames.
//
// A session thaws if some frame was heard before it lapsed. Its trials are then paid for as any other's.
//
// A frame that was heard later is nearly always another meter's, whose keys are late, and thawing for all of those would bring a whole
// fleet's past into memory. So it is tried here, for free. One match only names the meter. It takes two to thaw the session, as
// it does to believe any unpaid search, and even then nothing is delivered before a put has named the session, and paid trials have followed.
//
// A session whose AppSKey is in doubt also thaws for a frame whose time is a guess, which would otherwise not be renewed.
type thaws struct {
	search     *cold.Search
	format     *frame.Format
	readsEarly bool
	// unixMs is the time of day at which the shard's clock began.
	unixMs int64

	found  []thaw
	failed bool
}

type thaw struct {
	ref    *commandpb.SessionRef // with the time of its lapse
	inTime bool
	// guessed says that a frame whose time is a guess may wait for a word on its AppSKey.
	guessed bool
	late    []lateFrame // that bear its tag, each with another counter
}

type lateFrame struct {
	fcnt    uint32
	heardMs int64
}

const (
	// mostThawed sessions at one address are looked at in one Round. A thaw makes the address due again, for the next ones.
	mostThawed = 16
	// mostTried frames there get a free trial.
	mostTried = 64
	// mendPause lets a damaged archive be mended.
	mendPause = 5 * time.Second
)

// find takes a Round's frames, by address.
func (t *thaws) find(frames []keptFrame, waiting map[frame.DevAddr]int) {
	t.search.Narrow(func(addr frame.DevAddr) bool { return waiting[addr] > 0 })
	if t.failed = t.search.Run() != nil; t.failed {
		return
	}
	for len(frames) > 0 {
		count := 1
		for count < len(frames) && frames[count].addr == frames[0].addr {
			count++
		}
		t.findAt(frames[:count])
		frames = frames[count:]
	}
}

func (t *thaws) lapseOf(keys *commandpb.ColdKeys) sessions.Lapse {
	return sessions.LapseOf(keys, t.unixMs)
}

// findAt looks at the sessions that lapsed nearest to the first of an address's frames, before it and after it.
func (t *thaws) findAt(frames []keptFrame) {
	all := t.search.Keys(frames[0].addr)
	slices.SortStableFunc(all, func(a, b *commandpb.ColdKeys) int { return cmp.Compare(t.lapseOf(a).UnixMs, t.lapseOf(b).UnixMs) })
	lapsed := 0
	for lapsed < len(all) && !slices.ContainsFunc(frames, func(f keptFrame) bool { return t.lapseOf(all[lapsed]).Covers(f.reports()) }) {
		lapsed++
	}
	anyGuess := slices.ContainsFunc(frames, func(f keptFrame) bool { return f.report.TimeUncertain() })
	for i := max(0, lapsed-mostThawed); i < min(lapsed+mostThawed, len(all)); i++ {
		one := thaw{ref: record.RefOf(all[i].Meter), inTime: i >= lapsed}
		if one.ref.ExpectedUntilUnixMs = t.lapseOf(all[i]).UnixMs; !one.inTime {
			alone := sessions.Alone(t.format, all[i], t.readsEarly)
			one.late, one.guessed = t.signedBy(alone, all[i], frames[:min(len(frames), mostTried)]), anyGuess && sessions.DoubtsKey(alone, 0)
		}
		if one.inTime || one.guessed || len(one.late) > 0 {
			t.found = append(t.found, one)
		}
	}
}

func (t *thaws) signedBy(alone *sessions.View, keys *commandpb.ColdKeys, frames []keptFrame) (signed []lateFrame) {
	for _, f := range frames {
		layout := f.report.Layout(t.format)
		var meters []verify.Meter
		for _, way := range alone.Ways().Append(nil, alone.At(0), layout) {
			meters = append(meters, verify.Meter{Session: new(alone.At(0).Keys(way.Usual)), Next: keys.Meter.NextFcnt, Odds: way.Odds})
		}
		result := verify.Try(layout, f.report.Frame(), meters, verify.Window, len(meters))
		if result.OK && !slices.ContainsFunc(signed, func(other lateFrame) bool { return other.fcnt == result.FCnt }) {
			signed = append(signed, lateFrame{result.FCnt, f.report.UnixMs()})
		}
	}
	return signed
}

// reports returns those that a frame came in, or was rebuilt from.
func (f keptFrame) reports() []byte {
	if len(f.sources) > 0 {
		return f.sources
	}
	return f.report
}

// thaw writes the command for what a Round has found. Its addresses stay due until after that.
func (k *rounds) thaw(r *Round) {
	if r.thaws.failed {
		k.postponeAll(r, mendPause)
	}
	var refs commandpb.SessionRefs
	wanted := map[uint32]bool{}
	for _, one := range r.thaws.found {
		if row, stored := k.shard.Sessions.LookUp(one.ref); !one.inTime && stored && sessions.FingerprintOf(k.shard.Sessions.At(row)) != nil {
			continue // its meter is disabled, and is meant to give no readings
		}
		for _, f := range one.late {
			k.leader.Troubled(frame.DevAddr(one.ref.DevAddr), &record.Finding{Reason: api.Reason_REASON_KEY_IN_DOUBT, EUI: one.ref.DevEui, FCnt: f.fcnt}, f.heardMs)
		}
		if one.inTime || one.guessed || len(one.late) > 1 {
			refs.Refs, wanted[one.ref.DevAddr] = append(refs.Refs, one.ref), true
		}
	}
	if len(wanted) == 0 {
		return
	}
	const perCommand = 4096
	recalls := r.thaws.search.Recalls(func(key uint32) bool { return wanted[key] })
	for some := range slices.Chunk(refs.Refs, perCommand) {
		k.leader.Execute(append(recalls, commandpb.Encode(&commandpb.Command{
			Op: &commandpb.Command_Thaw{Thaw: &commandpb.SessionRefs{Refs: some}}, Exhumed: &commandpb.Exhumed{ColdBatches: r.thaws.search.Batches()},
		})...))
		recalls = nil
	}
}
