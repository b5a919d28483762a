package registry

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/sessions"
)

func sinceTime(at time.Duration) *api.KeyChange {
	return &api.KeyChange{At: &api.KeyChange_UnixMs{UnixMs: at.Milliseconds()}}
}

func sinceCounter(fcnt uint32) *api.KeyChange {
	return &api.KeyChange{At: &api.KeyChange_Fcnt{Fcnt: fcnt}}
}

// confirmed is a round that finds only the AppSKey changed, and the operator's confirmation.
func (d *depot) confirmed(m *api.Meter, since *api.KeyChange) {
	d.t.Helper()
	if r := d.enabled(m); len(r.MixedKeys) != 1 {
		d.t.Fatalf("the change of one key gave %v", r)
	}
	d.told(m, since)
}

// told is a confirmation alone.
func (d *depot) told(m *api.Meter, since *api.KeyChange) *api.PutMetersResponse {
	d.t.Helper()
	m.KeysChangeTogether, m.AppSKeySince = false, since
	return d.enabled(m)
}

func (d *depot) imported(m *api.Meter, since *api.KeyChange) {
	d.t.Helper()
	m.KeysChangeTogether, m.AppSKeySince = false, since
	d.call(func(g Registry) error { _, err := put(d.t, g, proto.CloneOf(m)); return err })
}

// showsKey reports whether a meter's frames do.
func showsKey(m *api.Meter) bool { return m.FrameVersion > 1 && m.Profile != api.Profile_PROFILE_PLAIN }

// expectWaiting is expect, if some more frames must have come just if they show their key, and the status must name their meter otherwise.
func (d *depot) expectWaiting(when string, m *api.Meter, waiting []uint32, want ...[]uint32) {
	d.t.Helper()
	if showsKey(m) {
		want, waiting = append(want, waiting), nil
	}
	d.expect(when, want...)
	if named := d.leaders[d.g.shardOf(m.DevAddr)].Troubled(); len(named) != min(len(waiting), 1) {
		d.t.Fatalf("%s: the frames %v wait, and the status names %v", when, waiting, named)
	}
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
				story(newDepot(t, 2*commands), func(key byte) *api.Meter {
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
		at := d.now
		d.disabled(withAppKey(2))
		changed := d.send(withAppKey(2))
		d.disabled(withAppKey(2))
		d.expect("while it is disabled", backlog)
		d.confirmed(withAppKey(2), sinceTime(at))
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
			d.confirmed(withAppKey(key+1), sinceTime(d.now))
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
	d := newDepot(t, 0)
	old := lean(1, 1, 0xA7)
	d.enabled(old)
	d.disabled(old)
	d.confirmed(lean(1, 1, 2), sinceTime(d.now))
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
		d.confirmed(withAppKey(2), sinceCounter(0))
		d.expect("once the key is put right", sent)
	})
}

// The cluster sees the same in each story, whether the meter got its new key before some frames, among them or after them.
func TestFramesFromBeforeAnAppSKeyChangedWaitUntilTheOperatorSaysWhen(t *testing.T) {
	for name, story := range map[string]struct {
		disabled bool
		bring    func(*depot, *api.Meter, *api.KeyChange)
	}{
		"a disabled device is confirmed":               {true, (*depot).confirmed},
		"a disabled device is imported":                {true, (*depot).imported},
		"an enabled device is confirmed":               {false, (*depot).confirmed},
		"an enabled device is confirmed with no round": {false, func(d *depot, m *api.Meter, since *api.KeyChange) { d.told(m, since) }},
		"a suspended device is imported":               {false, func(d *depot, m *api.Meter, since *api.KeyChange) { d.enabled(m); d.imported(m, since) }},
	} {
		t.Run(name, func(t *testing.T) {
			variant := 0
			withEachFrame(t, func(d *depot, withAppKey func(byte) *api.Meter) {
				variant++
				round := func() { d.enabled(withAppKey(1)) }
				if round(); story.disabled {
					round = func() { d.disabled(withAppKey(1)) }
				}
				var earlier []uint32
				var sends []func()
				var since *api.KeyChange
				for part, key := 0, byte(1); part <= 2; part++ {
					if round(); part == variant%3 {
						key, since = 2, []*api.KeyChange{sinceTime(d.now), sinceCounter(d.next)}[variant%2]
					}
					if part < 2 {
						counters, send := d.hearLater(withAppKey(key))
						earlier, sends = append(earlier, counters...), append(sends, send)
					}
				}
				story.bring(d, withAppKey(2), nil)
				d.restart()
				for _, send := range sends {
					send()
				}
				later := d.send(withAppKey(2))
				d.expectWaiting("with no word", withAppKey(2), earlier, later)
				d.imported(withAppKey(2), since)
				d.expectWaiting("once it is said", withAppKey(2), nil, earlier, later)
			})
		})
	}
}

func TestAConfirmationSaysThatFramesWaitAndTheyOutlastTheirThreeDays(t *testing.T) {
	d := newDepot(t, 0)
	d.enabled(lean(1, 1, 1))
	copied := d.send(lean(1, 1, 1))
	d.disabled(lean(1, 1, 1))
	sent := d.send(lean(1, 1, 2))
	d.enabled(lean(1, 1, 2))
	suspended := d.send(lean(1, 1, 2))
	if r := d.told(lean(1, 1, 2), nil); !slices.Equal(r.OldKeyDevEuis, []uint64{1}) {
		t.Errorf("the confirmation gave %v", r)
	}
	for range 5 * 6 {
		d.now += 4 * time.Hour
		d.settle()
	}
	d.expectWaiting("after five days", lean(1, 1, 2), sent, copied, suspended)
	if r := d.told(lean(1, 1, 2), sinceCounter(0)); len(r.OldKeyDevEuis) > 0 {
		t.Errorf("the answer gave %v", r)
	}
	d.expectWaiting("once the old key is called wrong", lean(1, 1, 2), nil, copied, sent, suspended)
}

func TestNoFrameWaitsForAnAppSKeyThatIsNotInDoubt(t *testing.T) {
	for name, story := range map[string]func(*depot){
		"a change that is undone": func(d *depot) {
			_, send := d.hearLater(lean(1, 1, 1))
			d.enabled(lean(1, 1, 2))
			d.enabled(lean(1, 1, 1))
			send()
		},
		"a change that the other key follows": func(d *depot) {
			_, send := d.hearLater(lean(1, 1, 1))
			d.enabled(lean(1, 1, 2))
			d.enabled(lean(1, 2, 2))
			send()
		},
		"a list that is put right": func(d *depot) {
			_, send := d.hearLater(lean(1, 1, 2))
			d.imported(lean(1, 1, 2), nil)
			send()
		},
		"a copy of a delivered frame": func(d *depot) {
			_, send := d.hearLater(lean(1, 1, 1))
			send()
			d.confirmed(lean(1, 1, 2), nil)
			send()
		},
	} {
		d := newDepot(t, 0)
		d.enabled(lean(1, 1, 1))
		story(d)
		d.expectWaiting(name, lean(1, 1, 1), nil, []uint32{0, 1, 2})
	}
}

func TestSeveralChangesOfTheAppSKeyAreSettledLastFirst(t *testing.T) {
	d := newDepot(t, 4)
	d.enabled(lean(1, 1, 1))
	first, sendFirst := d.hearLater(lean(1, 1, 1))
	d.confirmed(lean(1, 1, 2), nil)
	second, sendSecond := d.hearLater(lean(1, 1, 2))
	d.confirmed(lean(1, 1, 3), nil)
	sendFirst()
	sendSecond()
	for range 2 {
		d.told(lean(1, 1, 3), sinceCounter(d.next))
		d.expectWaiting("after the last one's counter", lean(1, 1, 3), first, second)
	}
	d.told(lean(1, 1, 3), sinceCounter(second[0]))
	d.expectWaiting("after both", lean(1, 1, 3), nil, first, second)
}

func TestAFrameWhoseTimeIsAGuessGoesByItsCounterOrWaits(t *testing.T) {
	withEachFrame(t, func(d *depot, withAppKey func(byte) *api.Meter) {
		guessed := func(key byte, off time.Duration) ([]uint32, func()) {
			defer func() { d.guessOff = 0 }()
			d.guessOff = off
			return d.hearLater(withAppKey(key))
		}
		d.enabled(withAppKey(1))
		first, sendFirst := guessed(1, time.Hour)
		old, sendOld := d.hearLater(withAppKey(1))
		lastOld, sendLastOld := guessed(1, time.Hour)
		at, from := d.now, d.next
		firstNew, sendFirstNew := guessed(2, -2*time.Minute)
		later, sendLater := d.hearLater(withAppKey(2))
		last, sendLast := guessed(2, -4*time.Minute)
		d.confirmed(withAppKey(2), sinceTime(at))
		for _, send := range []func(){sendFirst, sendLastOld, sendFirstNew, sendLast} {
			send()
		}
		d.expectWaiting("with guesses alone", withAppKey(2), slices.Concat(first, lastOld, firstNew, last))
		sendOld()
		sendLater()
		d.expectWaiting("beside frames with times", withAppKey(2), slices.Concat(lastOld, firstNew), first, old, later, last)
		d.told(withAppKey(2), sinceCounter(from))
		d.expectWaiting("once the counter is given", withAppKey(2), nil, first, old, lastOld, firstNew, later, last)
	})
}

func TestAnAnswerPassesOverAnAppSKeyThatWasAMistake(t *testing.T) {
	for _, byCounter := range []bool{false, true} {
		withEachFrame(t, func(d *depot, withAppKey func(byte) *api.Meter) {
			d.enabled(withAppKey(1))
			old, sendOld := d.hearLater(withAppKey(1))
			since := sinceTime(d.now)
			if byCounter {
				since = sinceCounter(d.next)
			}
			changed, sendChanged := d.hearLater(withAppKey(3))
			d.confirmed(withAppKey(2), nil)
			d.confirmed(withAppKey(3), sinceCounter(0))
			sendOld()
			sendChanged()
			d.told(withAppKey(3), sinceCounter(0))
			d.expectWaiting("once the second key is called wrong", withAppKey(3), slices.Concat(old, changed))
			d.told(withAppKey(3), since)
			d.expectWaiting("once the first has its end", withAppKey(3), nil, old, changed)
		})
	}
}

func TestANewLeaderNamesTheMetersWhoseFramesWaitForAnAnswer(t *testing.T) {
	withEachFrame(t, func(d *depot, withAppKey func(byte) *api.Meter) {
		d.enabled(withAppKey(1))
		old, sendOld := d.hearLater(withAppKey(1))
		d.confirmed(withAppKey(2), nil)
		sendOld()
		later := d.send(withAppKey(2))
		for number, state := range d.states {
			next := d.elect(state)
			next.KeepSettings, d.leaders[number] = d.leaders[number].KeepSettings, next
		}
		d.settle()
		d.expectWaiting("after an election", withAppKey(2), old, later)
	})
}

func TestFramesThatWaitForAnAnswerOutlastTheirSessionsGoingCold(t *testing.T) {
	for doubt, begin := range map[string]func(*depot, *api.Meter){
		"confirmed": func(d *depot, m *api.Meter) { d.confirmed(m, nil) },
		"suspended": func(d *depot, m *api.Meter) { d.enabled(m) },
	} {
		for end, chill := range map[string]func(*depot){
			"disabled": func(d *depot) {
				d.disabled(lean(1, 1, 2))
				d.guessOff = 0
				d.send(lean(1, 1, 2)) // which expire
			},
			"replaced": func(d *depot) { d.enabled(lean(9, 9, 9)) },
		} {
			for _, guessOff := range []time.Duration{0, time.Hour} {
				t.Run(fmt.Sprint(doubt, ",", end, ",", guessOff), func(t *testing.T) {
					d := newDepot(t, 0)
					d.enabled(lean(1, 1, 1))
					d.guessOff = guessOff
					old, sendOld := d.hearLater(lean(1, 1, 1))
					begin(d, lean(1, 1, 2))
					sendOld()
					chill(d)
					for range 4 * sessions.Grace / (6 * time.Hour) {
						d.now += 6*time.Hour - 2*time.Minute
						d.settle()
					}
					for range 3 {
						d.now += 5 * 24 * time.Hour // in one leap, in which a grace may end
						d.settle()
					}
					d.expect("with no word")
					d.imported(lean(1, 1, 2), sinceCounter(d.next))
					d.expect("once it is said", old)
				})
			}
		}
	}
}
