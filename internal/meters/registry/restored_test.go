package registry

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/repeats"
)

// restore makes the cluster one that was restored, and that has a consumer with no store. A table has these counters of m, under its AppSKey.
func (d *depot) restore(m *api.Meter, stored ...uint32) { d.restoreWith(deliveries(m, stored...)) }

func deliveries(m *api.Meter, counters ...uint32) (all []shard.Delivery) {
	for _, fcnt := range counters {
		all = append(all, shard.Delivery{EUI: m.DevEui, Session: record.SessionID(m), Addr: m.DevAddr, FCnt: fcnt, AppSKey: new(frame.Key(m.AppSKey)).Fingerprint(), HasAppSKey: true})
	}
	return all
}

func (d *depot) restoreWith(stored []shard.Delivery) {
	for number, state := range d.states {
		state.Reopen()
		w := shard.Restoring{State: state}.Witness(d.now.Milliseconds(), map[string]record.Stores{"ahead": 1, "behind": 2})
		for _, one := range stored {
			if d.g.shardOf(one.Addr) == number {
				w.Add(one, 1)
			}
		}
		w.Finish()
	}
	d.restart()
}

func TestASessionThatOnlyATableKnowsIsPutAsANewOne(t *testing.T) {
	for _, pending := range []bool{true, false} {
		d := newDepot(t, 0)
		d.enabled(lean(1, 1, 1))
		second, third := joined(1, 2), joined(1, 3)
		third.Pending = pending
		d.restore(second, 0)
		d.call(func(g Registry) error {
			_, err := g.PutMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{second, third}})
			return err
		})
		info, err := d.g.GetMeter(t.Context(), &api.GetMeterRequest{DevEui: 1})
		if err != nil || len(info.Sessions) != 3 {
			t.Fatal(info, err)
		}
		for _, s := range info.Sessions {
			if s.Profile != api.Profile_PROFILE_LEAN || !isLive(s) {
				t.Errorf("pending is %v, and a session is %v", pending, s)
			}
		}
	}
}

func TestAFrameThatIsSentAgainHasTheAppSKeyOfItsTime(t *testing.T) {
	for _, given := range []bool{false, true} {
		withEachFrame(t, func(d *depot, withAppKey func(byte) *api.Meter) {
			d.enabled(withAppKey(1))
			first, sendFirst := d.hearLater(withAppKey(1))
			second, sendSecond := d.hearLater(withAppKey(2))
			third, sendThird := d.hearLater(withAppKey(3))
			d.restoreWith(slices.Concat(deliveries(withAppKey(1), first...), deliveries(withAppKey(2), second...), deliveries(withAppKey(3), third...)))
			if given {
				d.confirmed(withAppKey(2), nil)
			}
			d.confirmed(withAppKey(3), nil)
			d.restart()
			sendFirst()
			sendSecond()
			sendThird()
			fresh := d.send(withAppKey(3))
			switch m := withAppKey(2); {
			case given:
				d.expect("with the key in between", first, second, third, fresh)
			case m.FrameVersion == 1 || m.Profile == api.Profile_PROFILE_PLAIN:
				d.expectBeside(second, "without it", first, third, fresh)
			default:
				d.expect("while their tags do not match", first, third, fresh)
				d.confirmed(m, nil)
				d.expect("once it has been given", first, second, third, fresh)
			}
		})
	}
}

func TestAReadingThatAStoreHasUnderAMistypedAppSKeyComesAgainAsCiphertext(t *testing.T) {
	d, right := newDepot(t, 0), lean(1, 1, 1)
	d.enabled(right)
	garbled, sendGarbled := d.hearLater(right)
	later, sendLater := d.hearLater(right)
	d.restoreWith(slices.Concat(deliveries(lean(1, 1, 9), garbled...), deliveries(right, later...)))
	d.enabled(right)
	sendGarbled()
	sendLater()
	d.expectBeside(garbled, "after the right list", later)
}

func TestTheBackupsAppSKeyServesItsReadingsThoughNoStoreHasSeenTheNext(t *testing.T) {
	withEachFrame(t, func(d *depot, withAppKey func(byte) *api.Meter) {
		d.enabled(withAppKey(7))
		old, sendOld := d.hearLater(withAppKey(7))
		d.restore(withAppKey(7), old...)
		d.imported(withAppKey(2), nil)
		sendOld()
		d.expect("after the import", old, d.send(withAppKey(2)))
		d.now += repeats.OpenFor
		d.expect("two days later", old, []uint32{3, 4, 5}, d.send(withAppKey(2)))
		for _, state := range d.states {
			var stored bytes.Buffer
			image := state.Capture()
			if err := image.Write(&stored); err != nil || bytes.Contains(stored.Bytes(), withAppKey(7).AppSKey) {
				t.Error("the old key has outlasted its use", err)
			}
			image.Release()
		}
	})
}

func TestAFrameThatNoStoreHasKeepsTheAppSKeyOfItsTime(t *testing.T) {
	withEachFrame(t, func(d *depot, withAppKey func(byte) *api.Meter) {
		d.enabled(withAppKey(1))
		old, sendOld := d.hearLater(withAppKey(1))
		at := d.now
		changed, sendChanged := d.hearLater(withAppKey(2))
		d.restoreWith(nil)
		d.g.Recovery = 1
		d.imported(withAppKey(2), nil)
		sendOld()
		sendChanged()
		d.expectWaiting("after the import", withAppKey(2), slices.Concat(old, changed))
		d.imported(withAppKey(2), sinceTime(at))
		d.expectWaiting("once the time is given", withAppKey(2), nil, old, changed)
	})
}

// disabledSince is a round of a restored cluster that is still shut.
func (d *depot) disabledSince(backup time.Duration, m *api.Meter) {
	d.remove(&api.RemoveMetersRequest{DevEuis: []uint64{m.DevEui}, KeepSettings: true, Sessions: []*api.Meter{m}, AtUnixMs: backup.Milliseconds()})
}

func TestARestoreDeliversNothingThatADisabledDeviceMayHaveSent(t *testing.T) {
	for _, rejoined := range []bool{false, true} {
		withEachFailure(t, func(d *depot) {
			m := lean(1, 1, 1)
			d.enabled(m)
			backlog, sendBacklog := d.hearLater(m)
			backup := d.now
			if rejoined {
				m = lean(2, 2, 2)
			}
			stored, sendStored := d.hearLater(m)
			barred, sendBarred := d.hearLater(m)
			d.restore(m, stored...)
			d.disabledSince(backup, m)
			d.disabled(m)
			d.restart()
			sendBacklog()
			sendStored()
			sendBarred()
			d.expect("while it is disabled", backlog, stored)
			d.enabled(m)
			d.expect("once it is enabled", backlog, stored, barred)
		})
	}
}

func TestARestoreDeliversWhatADeviceSentBeforeItsServerDisabledIt(t *testing.T) {
	for _, rejoined := range []bool{false, true} {
		withEachFailure(t, func(d *depot) {
			m := lean(1, 1, 1)
			d.enabled(m)
			backup := d.now
			if rejoined {
				m = lean(2, 2, 2)
			}
			due, sendDue := d.hearLater(m)
			disabled := with(proto.CloneOf(m), &api.Meter{DisabledByUnixMs: d.now.Milliseconds()})
			barred, sendBarred := d.hearLater(m)
			d.restore(m)
			d.disabledSince(backup, disabled)
			d.disabled(m)
			d.restart()
			sendDue()
			sendBarred()
			d.expect("while it is disabled", due)
			d.enabled(m)
			d.expect("once it is enabled", due, barred)
		})
	}
}

func TestAServersFastClockLetsNoDisabledDeviceGoOnAfterARestore(t *testing.T) {
	d, m := newDepot(t, 0), lean(1, 1, 1)
	d.enabled(m)
	backup := d.now
	due, sendDue := d.hearLater(m)
	d.restore(m)
	d.disabledSince(backup, with(proto.CloneOf(m), &api.Meter{DisabledByUnixMs: (d.now + time.Hour).Milliseconds()}))
	sendDue()
	d.send(m)
	d.expect("after the round", due)
}

func TestADeviceThatARestoredClusterHasSeenEnabledKeepsItsReadings(t *testing.T) {
	d, m := newDepot(t, 0), lean(1, 1, 1)
	d.enabled(m)
	backup := d.now
	heard, send := d.hearLater(m)
	d.restore(m)
	d.g.Recovery = 1
	d.enabled(m)
	d.disabledSince(backup, m)
	send()
	d.expect("after its disabling", heard)
}

func TestAShutClusterKnowsWhichSessionsHaveBeenPutAgain(t *testing.T) {
	withEachFailure(t, func(d *depot) {
		store := func(meters ...*api.Meter) {
			d.call(func(g Registry) error {
				_, err := g.PutMeters(t.Context(), proto.CloneOf(&api.PutMetersRequest{Meters: meters}))
				return err
			})
		}
		expect := func(when string, want uint32) {
			var awaited uint32
			for _, state := range d.states {
				awaited += state.ListSessions(&api.ListMetersRequest{CountOnly: true, UnlessSuperseded: true, UnlessPutSince: 1}).Count
			}
			if awaited != want {
				t.Fatalf("%s, with tries of %d commands: %d sessions are awaited, want %d", when, d.failAfter, awaited, want)
			}
		}
		offer := func(eui uint64, join uint32) *api.Meter { return with(joined(eui, join), &api.Meter{Pending: true}) }
		store(joined(1, 1), joined(2, 1), offer(2, 2), joined(3, 1), joined(3, 2))
		d.g.Recovery = 1
		expect("at first", 4)
		store(joined(1, 1))
		store(joined(1, 1), joined(4, 1))
		expect("after lists that overlap", 3)
		store(joined(3, 1))
		store(offer(3, 3))
		expect("after a replaced session and a pending one", 3)
		store(joined(2, 3))
		expect("after a session that has passed over a pending one", 1)
		store(joined(3, 2))
		expect("in the end", 0)
	})
}

func TestASessionThatABackupHasTornIsPutAsANewOne(t *testing.T) {
	for _, pending := range []bool{false, true} {
		withEachFailure(t, func(d *depot) {
			old, torn := lean(1, 1, 1), with(lean(2, 2, 2), &api.Meter{Pending: pending})
			d.enabled(old)
			d.enabled(torn)
			delivered, sendDelivered := d.hearLater(torn)
			sendDelivered()
			refs := []*commandpb.SessionRef{record.RefOf(torn)}
			if err := d.g.unlist(t.Context(), refs); err != nil { // its home was copied before the put
				t.Fatal(err)
			}
			shard.Restoring{State: d.states[d.g.shardOf(torn.DevAddr)]}.End(refs)
			d.restoreWith(nil)
			waiting := d.send(torn)
			if r := d.enabled(torn); r.Superseded > 0 {
				t.Fatalf("pending is %t, and the import gave %v", pending, r)
			}
			sendDelivered()
			d.expect("after the import", delivered, waiting, d.send(torn))
		})
	}
}
