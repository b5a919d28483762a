package shard

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/view"
)

var splits = flag.Uint64("splits", 24, "on how many seeds shards are split at random moments")

// newTraffic returns a medley that only makes requests, for a family.
func newTraffic(f *family, seed uint64) *medley {
	return &medley{
		rig: &rig{t: f.t}, random: rand.New(rand.NewPCG(seed, 2)), family: f, names: 3 + seed%6,
		registered: map[[3]uint64]meter{}, counters: map[frame.Key]uint32{}, keys: map[uint64]frame.Key{},
	}
}

// request makes one, or a few of one transmission.
func (w *medley) request() {
	w.now = w.family.members[0].now + 20_000*24*time.Hour // which only stamps them
	switch m, n := w.meter(false), w.random.IntN(100); {
	case n < 70:
		w.transmit()
	case n < 73:
		w.propose(&commandpb.Command{Op: &commandpb.Command_Describe{Describe: m.refs()}})
	case n < 76:
		timed := proto.CloneOf(m.Meter)
		timed.IntervalS = new(oneOf[uint32](w, 60, 3600))
		w.propose(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{timed}, SetInterval: []bool{true}}}, UnixMs: w.now.Milliseconds()})
	case n < 77:
		w.propose(&commandpb.Command{Op: &commandpb.Command_End{End: m.refs()}})
		w.propose(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{m.DevEui}, Sessions: m.refs().Refs}}})
	default:
		w.command()
	}
}

func eachSeed(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := range *splits {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

// together lets two families rest, until their clocks agree.
func together(a, b *family, d time.Duration) {
	for gap := d; ; gap = 0 {
		a.advance(gap, everyEntry)
		b.advance(gap, everyEntry)
		a.rest()
		b.rest()
		ahead := a.members[0].now - b.members[0].now
		if ahead == 0 {
			return
		}
		a.advance(max(0, -ahead), everyEntry)
		b.advance(max(0, ahead), everyEntry)
	}
}

// clearOfHolds lengthens a pause until no copy's hold ends just after it. A retry of kept frames may begin then, and
// takes a few steps more in one family than in the other. Whether it beats the end of a hold decides that copy's verdict.
func (m *member) clearOfHolds(pause time.Duration) time.Duration {
	const longestRetry = 600 * time.Millisecond
	clock := m.state.Clock() + m.now - m.appliedAt
	for h := range m.state.Held().From(0) {
		if left := h.Since + timing.Hold - clock; left > pause && left <= pause+longestRetry {
			pause = left
		}
	}
	return pause
}

func TestSplitShardsGiveWhatAnUnsplitOneGives(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		split, whole := newFamily(t, seed, view.Limits{}), newFamily(t, seed, view.Limits{})
		split.twin = whole
		w := newTraffic(split, seed)
		for eui := range uint64(256) { // a shard with no live session would not look for ended ones under their prefix
			w.propose(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{newMeter(100+eui, frame.Lean, 0).Meter}}}})
		}
		for i := range 500 {
			w.request()
			together(split, whole, whole.members[0].clearOfHolds(oneOf(w, 0, 0, 0, 0, 100*time.Millisecond, time.Second)))
			switch n := w.random.IntN(100); {
			case n < 1:
				together(split, whole, timing.Hold)
			case n < 3:
				// No leap is part of a leader's round, which goes by rows, or ends within a stretch of kept frames or its overtime, which all addresses share.
				together(split, whole, oneOf(w, record.HeardUnit, sessions.Grace, sessions.KeepEnded)+2*kept.StretchTime+kept.Overtime)
				w.propose(&commandpb.Command{Op: &commandpb.Command_Ends{Ends: true}}) // which tells each shard the time
				together(split, whole, 0)
			case n < 6:
				oneOf(w, split.members...).checkpoint()
			case n < 7 || i == 250:
				for m := oneOf(w, split.live()...); m.children == nil; together(split, whole, 0) {
					m.askToSplit()
					split.advance(0, everyEntry)
					for _, m := range slices.Concat(split.members, whole.members) { // as a child's leader is a new one
						m.elect()
					}
				}
			}
			if whole.members[0].state.Erased().Unresolved() { // it would cover a meter's new verdicts while another's copies are held
				together(split, whole, timing.HoldAtMost)
			}
		}
		together(split, whole, timing.HoldAtMost)
		split.check()
		wantSame(t, split, whole)
	})
}

func brief(readings []*api.Reading) (all []string) {
	for _, r := range readings {
		all = append(all, fmt.Sprintf("%d:%d(%v, report %d)", r.DevEui, r.Fcnt, r.Profile, r.Receptions[0].Report.Id))
	}
	return all
}

func wantSame(t *testing.T, split, whole *family) {
	got, want := split.readings(), whole.readings()
	for addr := range maps.Keys(want) {
		if !slices.EqualFunc(got[addr], want[addr], func(a, b *api.Reading) bool { return proto.Equal(a, b) }) || len(got) != len(want) {
			t.Fatalf("the readings at %x are\n%v, and without a split\n%v", addr, brief(got[addr]), brief(want[addr]))
		}
	}
	verdicts := split.verdicts()
	for id, verdict := range whole.verdicts() {
		if !bytes.Equal(verdicts[id], verdict) {
			_, got, _ := record.ParseVerdict(verdicts[id])
			_, want, _ := record.ParseVerdict(verdict)
			t.Fatalf("report %d has the verdict %+v, and without a split %+v", id, got, want)
		}
	}
	if !slices.EqualFunc(split.results, whole.results, func(a, b *commandpb.Result) bool { return proto.Equal(a, b) }) {
		t.Errorf("the commands' results are\n%v, and without a split\n%v", split.results, whole.results)
	}
	if !proto.Equal(split.totals(), whole.totals()) {
		t.Errorf("the totals are\n%v, and without a split\n%v", split.totals(), whole.totals())
	}
}

func TestASplitAmidEntriesUnderWayLosesAndRepeatsNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		var limits view.Limits
		if seed%3 == 0 {
			limits = view.Limits{UsualGaps: 2, MostGaps: 6, GapsOfOneSession: 3, Digests: 16, LatestDigests: 8, StretchFrames: 2, MostGathered: 8, MostResolved: 3, MostFarFrames: 8, EntryBytes: 300}
		}
		f := newFamily(t, seed, limits)
		w := newTraffic(f, seed)
		for i := range 900 {
			switch m, n := oneOf(w, f.members...), w.random.IntN(200); {
			case n < 1 || i == 300 || n < 20 && m.splitting:
				m.askToSplit()
			case n < 130:
				w.request()
			case n < 185:
				f.advance(oneOf(w, 0, 20*time.Millisecond, time.Second), func(unapplied int) int { return oneOf(w, unapplied, w.random.IntN(unapplied+1)) })
			case n < 189:
				f.advance(oneOf(w, timing.Hold, time.Hour, sessions.Grace, sessions.KeepEnded), everyEntry)
			case n < 192:
				m.unapplied = nil
				m.elect()
			case n < 194:
				m.sendSnapshot()
			default:
				m.checkpoint()
			}
		}
		f.rest()
		f.advance(timing.HoldAtMost, everyEntry)
		f.rest()
		f.check()
		verdicts, seen := f.verdicts(), map[string]bool{}
		for id := range f.stored {
			if _, has := verdicts[id]; !has {
				t.Errorf("report %d was acknowledged, and has no verdict", id)
			}
		}
		for _, m := range f.members {
			for _, reading := range m.delivered() {
				name := fmt.Sprint([16]byte(w.keys[reading.Session]), reading.Fcnt)
				if seen[name] || !bytes.Equal(reading.Payload, readingOf(reading.Fcnt, len(reading.Payload))) {
					t.Fatalf("%v is wrong, or was delivered twice", reading)
				}
				seen[name] = true
			}
		}
	})
}
