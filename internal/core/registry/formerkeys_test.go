package registry

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/core/shard/sessions"
)

// confirmed is a put of a pair in which only one key is new.
func (d *depot) confirmed(m *api.Meter) { d.settled(m, true) }

func (d *depot) settled(m *api.Meter, replaced bool) {
	d.t.Helper()
	if r := d.enabled(m); len(r.MixedKeys) != 1 {
		d.t.Fatalf("the change of one key gave %v", r)
	}
	m.KeysChangeTogether, m.AppSKeyReplaced = false, replaced
	d.enabled(m)
}

// restart loads every shard from its image. No frame may be waiting.
func (d *depot) restart() {
	for number, state := range d.states {
		var stored bytes.Buffer
		image := state.Capture()
		err := image.Write(&stored)
		image.Release()
		state = shard.New(frame.Default(), d, noFeed{})
		if err := errors.Join(err, state.Read(&stored)); err != nil {
			d.t.Fatal(err)
		}
		d.install(number, state, levels.Newest)
	}
	d.gatherers = nil
	d.keepFrames()
}

func withEachFrame(t *testing.T, story func(_ *depot, withAppKey func(byte) *api.Meter)) {
	for _, kind := range []struct {
		profile api.Profile
		version uint32
	}{{api.Profile_PROFILE_PLAIN, 1}, {api.Profile_PROFILE_PLAIN, 2}, {api.Profile_PROFILE_LEAN, 1}, {api.Profile_PROFILE_LEAN, 2}, {api.Profile_PROFILE_FULL, 2}} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			for commands := range 8 {
				story(newDepot(t, levels.Newest, 2*commands), func(key byte) *api.Meter {
					return with(lean(1, 1, key), &api.Meter{Profile: kind.profile, FrameVersion: kind.version})
				})
			}
		})
	}
}

func TestWhatADisabledDeviceSentKeepsItsAppSKey(t *testing.T) {
	withEachFrame(t, func(d *depot, withAppKey func(byte) *api.Meter) {
		d.enabled(withAppKey(1))
		backlog, sendBacklog := d.hearLater(withAppKey(1))
		d.disabled(withAppKey(1))
		sendBacklog() // which thaws it
		old := d.send(withAppKey(1))
		d.disabled(withAppKey(1))
		d.disabled(withAppKey(2))
		changed := d.send(withAppKey(2))
		d.disabled(withAppKey(2))
		d.expect("while it is disabled", backlog)
		d.confirmed(withAppKey(2))
		d.expect("once the change is confirmed", backlog, old, changed, d.send(withAppKey(2)))
	})
}

func TestFormerAppSKeysOutlastRestartsAndGoCold(t *testing.T) {
	withEachFrame(t, func(d *depot, withAppKey func(byte) *api.Meter) {
		d.enabled(withAppKey(1))
		var all [][]uint32
		var sends []func()
		for key := byte(1); key <= 3; key++ {
			d.disabled(withAppKey(key))
			counters, send := d.hearLater(withAppKey(key))
			all, sends = append(all, counters), append(sends, send)
			d.disabled(withAppKey(key))
			d.restart()
			d.confirmed(withAppKey(key + 1))
			d.restart()
		}
		sends[0]()
		d.expect("while it is current", all[0])
		d.enabled(lean(9, 9, 9))
		d.now += 3 * sessions.Grace
		d.settle()
		sends[1]()
		sends[2]()
		d.expect("once it is cold", all...)
	})
}

func TestARemovalErasesFormerAppSKeys(t *testing.T) {
	d := newDepot(t, levels.Newest, 0)
	old := lean(1, 1, 0xA7)
	d.enabled(old)
	d.disabled(old)
	d.confirmed(lean(1, 1, 2))
	stored := func() bool {
		var written bytes.Buffer
		image := d.states[d.g.shardOf(1)].Capture()
		defer image.Release()
		return image.Write(&written) == nil && bytes.Contains(written.Bytes(), old.AppSKey)
	}
	before := stored()
	if d.remove(&api.RemoveMetersRequest{DevEuis: []uint64{1}}); !before || stored() {
		t.Errorf("the former key is stored before the removal: %t, and after it: %t", before, stored())
	}
}

// Its server had a mistyped AppSKey. A round's answers are those of TestWhatADisabledDeviceSentKeepsItsAppSKey.
func TestAMistypedAppSKeyIsCorrectedWhileItsDeviceIsDisabled(t *testing.T) {
	withEachFrame(t, func(d *depot, withAppKey func(byte) *api.Meter) {
		d.enabled(withAppKey(1))
		d.disabled(withAppKey(1))
		sent := d.send(withAppKey(2))
		d.disabled(withAppKey(1))
		d.settled(withAppKey(2), false)
		d.expect("once the key is put right", sent)
	})
}

func TestATimeThatIsAGuessSelectsNoFormerAppSKey(t *testing.T) {
	formers := sessions.FormerKeys{1: {{UntilMs: 2000}}}
	heard := record.Report(record.AppendReport(nil, &api.Report{Frame: make([]byte, 20)}, 1, 1000))
	_, exact := formers.At(1, heard)
	heard.DoubtTime()
	if _, guessed := formers.At(1, heard); !exact || guessed {
		t.Errorf("an exact time selects it: %t, and a guess: %t", exact, guessed)
	}
}
