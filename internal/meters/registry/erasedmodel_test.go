package registry

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/shard/record"
)

var erasureLevel = flag.Uint("erasure-level", uint(levels.Newest), "the level at which the model of erasure runs, which fails at the fifth")

// This is the naive model: a frame is withheld if, and only if, it was heard before an erasure of the meter that then held its keys.

// tenure is one meter's hold on one session's keys.
type tenure struct {
	*api.Meter
	// forgotten says that a restore has lost it, and nothing has put it again.
	forgotten bool
	// followsReading says that it began when its meter had had a reading since the last erasure.
	followsReading bool
}

type heardFrame struct {
	*tenure
	fcnt           uint32
	heardMs        int64
	damaged, guess bool
	arrived        bool
	// withheld is the model's answer. The manual leaves it open for the reading, or for the verdict, if these are set.
	withheld, eitherReading, eitherVerdict bool
	// others are the meters whose erasure may take it too, since the cluster may have taken it for theirs.
	others []uint64
}

type erasureOf struct {
	eui    uint64
	unixMs int64
}

// deviceModel is one device, which may go by several EUIs.
type deviceModel struct {
	*site
	tenures    []*tenure
	registered bool
	frames     []*heardFrame
	erasures   []erasureOf
	// resumedAt is the lowest counter that the current meter has delivered since the last erasure, in the current tenure, or 0.
	resumedAt uint32

	backup *siteBackup
	// These say how far the lists went at the backup.
	backedUpTenures, backedUpErasures int
	backedUpFrames                    map[*heardFrame]bool
	// claimants still seem to hold the keys since a restore, until they are put again: see restore-forgets-a-handover.
	claimants      []uint64
	backedUpMeters []uint64
}

func newDeviceModel(t rapid.TB) *deviceModel {
	d := &deviceModel{site: newSite(t, levels.Level(*erasureLevel)), tenures: []*tenure{{Meter: lean(1, 1, 1)}}}
	d.current().DevEui = 1
	d.register()
	return d
}

func (d *deviceModel) current() *tenure { return d.tenures[len(d.tenures)-1] }

func (d *deviceModel) register() {
	d.put(d.current().Meter)
	d.registered, d.current().forgotten, d.claimants = true, false, nil
}

func (d *deviceModel) join() {
	n := byte(len(d.tenures) + 1)
	next := &tenure{Meter: with(lean(uint32(n), n, n), &api.Meter{DevEui: d.current().DevEui})}
	next.followsReading = d.registered && (d.resumedAt > 0 || d.current().followsReading)
	d.tenures, d.resumedAt = append(d.tenures, next), 0
	d.register()
}

func (d *deviceModel) correctEUI() {
	d.remove(d.current().DevEui)
	heir := &tenure{Meter: proto.CloneOf(d.current().Meter)}
	heir.DevEui++
	for _, f := range d.frames {
		if f.DevAddr == heir.DevAddr {
			f.others = append(f.others, heir.DevEui)
		}
	}
	d.tenures, d.resumedAt = append(d.tenures, heir), 0
	d.register()
}

func (d *deviceModel) hear(damaged, guess bool) *heardFrame {
	d.wait(time.Second)
	f := &heardFrame{tenure: d.current(), fcnt: uint32(len(d.frames) + 1), heardMs: d.timeOfDay().UnixMilli(), damaged: damaged, guess: guess}
	f.others, d.frames = slices.Clone(d.claimants), append(d.frames, f)
	d.wait(time.Second)
	return f
}

func (d *deviceModel) arrive(f *heardFrame) {
	s := frame.Session{Addr: frame.DevAddr(f.DevAddr), NwkSKey: frame.Key(f.NwkSKey), AppSKey: frame.Key(f.AppSKey), Profile: frame.Lean, Usual: frame.Header{Port: 1}}
	data, _, err := frame.Default().Encode(nil, &s, frame.Uplink{FCnt: f.fcnt, Header: s.Usual, Payload: make([]byte, frame.DefaultReadingLen)})
	if d.must(err); f.damaged {
		data[20] ^= 0x5a
	}
	report := record.Report(record.AppendReport(nil, &api.Report{Id: uint64(f.fcnt), Frame: data, DataRate: 9}, 1, f.heardMs))
	if f.guess {
		report = record.AppendReport(nil, &api.Report{Id: uint64(f.fcnt), Frame: data, DataRate: 9}, 1, d.timeOfDay().UnixMilli())
		report.DoubtTime()
	}
	inUse := d.registered && f.tenure == d.current()
	if f.guess && !f.withheld && len(d.erasures) > 0 { // it counts as earlier, unless it follows a reading or can yet be found to
		follows := inUse && (f.followsReading || d.resumedAt > 0 && d.resumedAt < f.fcnt)
		f.eitherReading, f.eitherVerdict = f.eitherReading || !follows && (!f.damaged || !inUse), f.eitherVerdict || !follows || f.damaged
	}
	f.eitherVerdict = f.eitherVerdict || !f.withheld && len(f.others) > 0 && f.tenure != d.current()
	f.arrived = true
	d.take(report, f.DevAddr)
	if inUse && !f.withheld && d.outcomeOf(f.fcnt).reading && (d.resumedAt == 0 || f.fcnt < d.resumedAt) {
		d.resumedAt = f.fcnt
	}
}

func (d *deviceModel) eraseNow(eui uint64) {
	d.wait(time.Second)
	d.erasures = append(d.erasures, erasureOf{eui, d.timeOfDay().UnixMilli()})
	for _, f := range d.frames {
		got := d.outcomeOf(f.fcnt).storedFor
		lent := got != 0 && got != f.DevEui || f.guess && len(f.others) > 0 || f.forgotten
		f.eitherVerdict = f.eitherVerdict || (f.guess || f.forgotten) && f.DevEui > eui                    // it may count as the former meter's
		f.eitherReading = f.eitherReading || f.guess && f.damaged && f.DevEui > eui && d.wasForgotten(eui) // only times can divide them then
		if !f.withheld && (f.DevEui == eui && lent || slices.Contains(f.others, eui)) {
			f.eitherReading, f.eitherVerdict = true, true
		}
		f.withheld = f.withheld || f.DevEui == eui
	}
	d.erase(eui, 0, false)
	d.noteErasure(eui)
}

func (d *deviceModel) wasForgotten(eui uint64) bool {
	return slices.ContainsFunc(d.tenures, func(one *tenure) bool { return one.DevEui == eui && one.forgotten })
}

func (d *deviceModel) noteErasure(eui uint64) {
	d.registered, d.resumedAt = d.registered && eui != d.current().DevEui, 0
	for _, one := range d.tenures {
		one.followsReading = false
	}
}

// repeat is that of an open cluster, as after an accepted loss.
func (d *deviceModel) repeat(e erasureOf) {
	d.erase(e.eui, e.unixMs, true)
	d.noteErasure(e.eui)
	d.doubtGuesses()
}

func (d *deviceModel) doubtGuesses() {
	for _, f := range d.frames {
		if f.guess && !f.withheld && len(d.erasures) > 0 {
			f.eitherReading, f.eitherVerdict = true, true
		}
	}
}

func (d *deviceModel) takeBackup() {
	d.backup, d.backedUpTenures, d.backedUpErasures, d.backedUpFrames = d.backUp(), len(d.tenures), len(d.erasures), map[*heardFrame]bool{}
	for _, f := range d.frames {
		d.backedUpFrames[f] = f.arrived
	}
	d.backedUpMeters = append(slices.Clone(d.claimants), d.current().DevEui)
}

// loseSite takes the manual's steps. byHand says in what order the erasures since a backup that was taken by hand are repeated.
func (d *deviceModel) loseSite(byHand []erasureOf) {
	if byHand != nil {
		d.records = nil
	}
	d.restore(d.backup)
	for _, e := range byHand {
		d.erase(e.eui, e.unixMs, false)
	}
	now := d.current()
	for i, one := range d.tenures {
		one.forgotten, one.followsReading = one.forgotten || i >= d.backedUpTenures, false
	}
	d.claimants = slices.DeleteFunc(slices.Clone(d.backedUpMeters), func(eui uint64) bool { return eui == now.DevEui })
	for _, eui := range d.claimants {
		d.remove(eui)
		for _, f := range d.frames {
			if f.DevEui > eui {
				f.others = append(f.others, eui)
			}
		}
	}
	if d.resumedAt = 0; d.registered {
		d.register()
	}
	d.doubtGuesses()
	for _, f := range d.frames {
		if f.arrived && !d.backedUpFrames[f] {
			d.arrive(f)
		}
	}
}

func (d *deviceModel) check() error {
	d.register()
	for _, f := range d.frames {
		if !f.arrived {
			d.arrive(f)
		}
	}
	d.wait(time.Minute)
	var wrong []error
	for _, f := range d.frames {
		got, hasKeys := d.outcomeOf(f.fcnt), f.DevAddr == d.current().DevAddr
		due := got.reading
		if f.damaged && !f.withheld {
			due = got.searched
		}
		if !f.eitherReading && (f.withheld && got.reading || !f.withheld && hasKeys && !due) || !f.eitherVerdict && got.verdict == f.withheld {
			wrong = append(wrong, fmt.Errorf("frame %d, of meter %d, should be withheld: %v. It has %+v", f.fcnt, f.DevEui, f.withheld, got))
		}
	}
	return errors.Join(wrong...)
}

func TestAFrameIsWithheldJustIfItPrecedesAnErasureOfItsMeter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := newDeviceModel(t)
		skipUnless := func(t *rapid.T, possible bool) {
			if !possible {
				t.Skip()
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"live":  func(t *rapid.T) { d.arrive(d.hear(rapid.Bool().Draw(t, "damaged"), false)) },
			"spool": func(t *rapid.T) { d.hear(rapid.Bool().Draw(t, "damaged"), rapid.Bool().Draw(t, "guess")) },
			"backlog": func(t *rapid.T) {
				waiting := slices.DeleteFunc(slices.Clone(d.frames), func(f *heardFrame) bool { return f.arrived })
				skipUnless(t, len(waiting) > 0)
				d.arrive(waiting[rapid.IntRange(0, len(waiting)-1).Draw(t, "which")])
			},
			"register":    func(*rapid.T) { d.register() },
			"join":        func(*rapid.T) { d.join() },
			"correct EUI": func(*rapid.T) { d.correctEUI() },
			"erase":       func(t *rapid.T) { d.eraseNow(rapid.Uint64Range(1, d.current().DevEui).Draw(t, "meter")) },
			"repeat": func(t *rapid.T) {
				skipUnless(t, len(d.erasures) > 0)
				d.repeat(rapid.SampledFrom(d.erasures).Draw(t, "erasure"))
			},
			"wait":    func(*rapid.T) { d.wait(time.Minute) },
			"restart": func(*rapid.T) { d.restart() },
			"split":   func(t *rapid.T) { skipUnless(t, !d.isSplit()); d.split() },
			"back up": func(*rapid.T) { d.takeBackup() },
			"restore": func(t *rapid.T) { skipUnless(t, d.backup != nil); d.loseSite(nil) },
			"restore by hand": func(t *rapid.T) { // which knows of no keys but the backup's
				skipUnless(t, d.backup != nil && d.backedUpTenures == len(d.tenures) && d.backedUpErasures < len(d.erasures))
				d.loseSite(rapid.Permutation(d.erasures[d.backedUpErasures:]).Draw(t, "order"))
			},
		})
		d.must(d.check())
	})
}

// Each is the story of the tester's script of its name.
func TestTheModelOfErasureHoldsInTheStoriesThatBrokeIt(t *testing.T) {
	erasedAndBack := func(d *deviceModel) {
		d.eraseNow(1)
		d.register()
		d.arrive(d.hear(false, false))
	}
	for name, story := range map[string]func(*deviceModel){
		"old-erasure-takes-later-backlog":   func(d *deviceModel) { erasedAndBack(d); d.join(); d.join(); d.hear(false, true) },
		"old-erasure-blanks-damaged-copies": func(d *deviceModel) { erasedAndBack(d); d.hear(true, true) },
		"restart-moves-the-handover": func(d *deviceModel) {
			d.correctEUI()
			d.hear(false, false)
			d.wait(time.Minute)
			d.restart()
			d.eraseNow(1)
		},
		"restore-takes-heirs-readings": func(d *deviceModel) {
			d.takeBackup()
			d.correctEUI()
			d.arrive(d.hear(false, false))
			d.eraseNow(1)
			d.loseSite(nil)
		},
		"restore-moves-the-handover": func(d *deviceModel) {
			d.correctEUI()
			d.takeBackup()
			d.arrive(d.hear(false, false))
			d.eraseNow(1)
			d.loseSite(nil)
		},
		"late-repeat-erases-later-readings": func(d *deviceModel) { erasedAndBack(d); d.arrive(d.hear(true, false)); d.repeat(d.erasures[0]) },
		"repeated-erasure-after-split": func(d *deviceModel) {
			d.eraseNow(1)
			d.correctEUI()
			d.arrive(d.hear(true, false))
			d.wait(time.Minute)
			d.split()
			d.eraseNow(1)
			d.eraseNow(1)
		},
		"restore-gives-erased-to-heir": func(d *deviceModel) {
			d.takeBackup()
			d.join()
			d.arrive(d.hear(false, false))
			d.eraseNow(1)
			d.correctEUI()
			d.loseSite(nil)
		},
		"erasures-repeated-out-of-order": func(d *deviceModel) {
			d.takeBackup()
			d.eraseNow(2)
			d.arrive(d.hear(false, false))
			d.eraseNow(1)
			d.loseSite([]erasureOf{d.erasures[1], d.erasures[0]})
			d.correctEUI()
			d.arrive(d.frames[0])
		},
		"a repeat that finds no row": func(d *deviceModel) {
			d.takeBackup()
			d.correctEUI()
			d.eraseNow(2)
			d.correctEUI()
			d.repeat(d.erasures[0])
			f := d.hear(true, false)
			d.loseSite(nil)
			d.arrive(f)
			d.eraseNow(2)
		},
		"a verdict between a removal and an import": func(d *deviceModel) {
			erasedAndBack(d)
			d.arrive(d.hear(true, true))
			d.remove(1)
			d.wait(time.Minute)
		},
		"a record that its backup has had": func(d *deviceModel) {
			erasedAndBack(d)
			late := d.records
			d.takeBackup()
			d.records = late
			d.loseSite(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeviceModel(t)
			story(d)
			d.must(d.check())
		})
	}
}

func TestAHandoverThatARestoreHasUndoneStillSparesTheHeirsBacklog(t *testing.T) {
	eraseAfterRestore := func(asOfHandover bool) error {
		d := newDeviceModel(t)
		d.takeBackup()
		d.correctEUI()
		var atMs int64
		if asOfHandover {
			atMs = d.timeOfDay().UnixMilli()
		}
		f := d.hear(false, false)
		d.loseSite(nil)
		d.erase(1, atMs, asOfHandover)
		if d.arrive(f); !d.outcomeOf(f.fcnt).reading {
			return errors.New("the heir's backlog gives no reading")
		}
		return nil
	}
	if err := eraseAfterRestore(true); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "restore-forgets-a-handover", func() error { return eraseAfterRestore(false) })
}

func TestARestoreErasesKeysUpToTheLastOfTheirHoldersInOneCall(t *testing.T) {
	for _, level := range []levels.Level{levels.Oldest, levels.Newest} {
		d := &deviceModel{site: newSite(t, level), tenures: []*tenure{{Meter: with(lean(1, 1, 1), &api.Meter{DevEui: 1})}}}
		d.register()
		d.takeBackup()
		d.correctEUI()
		f := d.hear(false, false)
		d.arrive(f)
		g := d.registry()
		g.Erasing.OnWithheld = func(r *backuppb.ErasureRecord) { d.records = append(d.records, r) }
		_, err := g.EraseMeters(t.Context(), &api.RemoveMetersRequest{DevEuis: []uint64{1, 2}})
		d.must(err)
		if d.loseSite(nil); d.outcomeOf(f.fcnt).reading {
			t.Errorf("at level %d, the heir's erased reading is served again", level)
		}
	}
}

// The admin log has the end of a call, which is a little after the time that the shards have.
func TestARepeatedErasureTakesNoMoreGuessesThanTheFirst(t *testing.T) {
	story := func(undone bool, then func(*deviceModel)) error {
		d := newDeviceModel(t)
		d.arrive(d.hear(false, false))
		old := d.hear(false, true)
		d.takeBackup()
		d.eraseNow(1)
		loggedMs := d.timeOfDay().Add(3 * time.Second).UnixMilli()
		d.register()
		between := d.hear(false, false)
		between.heardMs = loggedMs - 1
		d.wait(time.Minute)
		d.arrive(d.hear(false, false))
		delivered, spooled := d.hear(false, true), d.hear(false, true)
		if undone {
			d.records = nil
			d.restore(d.backup)
		} else {
			d.arrive(between)
			d.arrive(delivered)
		}
		then(d)
		for range 2 {
			d.erase(1, loggedMs, true)
			d.restart()
		}
		d.register()
		d.arrive(old)
		d.arrive(spooled)
		if d.outcomeOf(1).reading || d.outcomeOf(old.fcnt).reading || d.outcomeOf(between.fcnt).reading {
			t.Error("a reading from before the erasure's time is served")
		}
		if !d.outcomeOf(spooled.fcnt).reading || !undone && !d.outcomeOf(delivered.fcnt).reading {
			return errors.New("a reading from after the meter's return is not served")
		}
		return nil
	}
	if err := story(false, func(*deviceModel) {}); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "undone-erasure-takes-guessed-backlog", func() error { return story(true, func(*deviceModel) {}) })
	knownbug.Expect(t, "undone-erasure-takes-guessed-backlog", func() error { return story(false, (*deviceModel).split) })
}

func TestTheRepeatOfAnErasureThatWasCutShortTakesTheGuesses(t *testing.T) {
	d := newDeviceModel(t)
	d.arrive(d.hear(false, false))
	delivered, spooled := d.hear(false, true), d.hear(false, true)
	_, err := d.registry().reserve(context.Background(), []uint64{1}, 0)
	d.must(err)
	loggedMs := d.timeOfDay().Add(3 * time.Second).UnixMilli()
	d.wait(time.Minute)
	d.arrive(delivered)
	d.erase(1, loggedMs, true)
	d.register()
	if d.arrive(spooled); d.outcomeOf(delivered.fcnt).reading || d.outcomeOf(spooled.fcnt).reading {
		t.Error("a reading from before the erasure is served")
	}
}

func TestTheRepeatOfASecondErasureTakesTheGuessesFromBetweenTheTwo(t *testing.T) {
	after := func(pause time.Duration) error {
		d := newDeviceModel(t)
		d.eraseNow(1)
		d.register()
		d.arrive(d.hear(false, false))
		guess := d.hear(false, true)
		d.arrive(guess)
		d.wait(pause)
		undoneMs := d.timeOfDay().UnixMilli()
		d.wait(time.Minute)
		if d.erase(1, undoneMs, true); d.outcomeOf(guess.fcnt).reading {
			return errors.New("a reading from before the second erasure is served")
		}
		return nil
	}
	if err := after(30 * time.Second); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "quick-second-erasure-spares-guesses", func() error { return after(time.Second) })
}
