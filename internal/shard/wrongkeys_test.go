package shard

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/admit"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/verify"
)

// sendUnderWrongKeys registers some plain meters with keys that are not theirs, and has each send a frame.
func (r *rig) sendUnderWrongKeys(meters, stations uint64) (fleet []meter) {
	for i := range meters {
		m := newMeter(1000+i, frame.Plain, 0)
		r.put(m)
		m.session.NwkSKey[9] = 1
		m.NwkSKey = m.session.NwkSKey[:]
		fleet = append(fleet, m)
	}
	for i, m := range fleet {
		r.offerFrom(uint64(i)%stations, r.heard(m, 0, 0))
	}
	r.run(2 * timing.HoldAtMost)
	r.wait(time.Minute)
	return fleet
}

func TestAListWithWrongKeysLeavesEnoughForItsCorrectionAndForLaterLists(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		shards           int
		meters, stations uint64
	}{{12, 900, 8}, {12, 3000, 1000}, {384, 90, 8}} {
		r, sound := newRig(t), newMeter(1, frame.Plain, 0)
		r.leader.Budget = verify.NewBudget(r.now, 0)
		r.leader.Budget.Open(c.shards)
		for _, m := range r.sendUnderWrongKeys(c.meters, c.stations) {
			r.put(m)
		}
		r.run(time.Second)
		if len(r.readings) != int(c.meters) {
			t.Errorf("%+v: %d readings came once the keys were right", c, len(r.readings))
		}
		r.put(sound)
		r.offer(r.heard(sound, 0, 0))
		r.wantCounters(sound, 0)
	}
}

// putList imports a fleet in batches, each of which gets a look of its own. A mistake other than 0 spoils every key.
func (r *rig) putList(fleet []meter, mistake byte) {
	for batch := range slices.Chunk(fleet, 100) {
		list := &commandpb.Put{}
		for _, m := range batch {
			listed := proto.CloneOf(m.Meter)
			listed.NwkSKey[9] ^= mistake
			list.Meters = append(list.Meters, listed)
		}
		r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: list}})
		r.run(200 * time.Millisecond)
	}
}

// The stations report one after another, so the first pays for all its failures, and the rest take the bucket below its debt.
func TestACorrectedListLeavesNoStationShutOut(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stations                    int
		shared, framesFirst, elects bool
		wrongLists                  byte
	}{
		"one station":                 {stations: 1, wrongLists: 1},
		"three stations":              {stations: 3, wrongLists: 1},
		"eight stations":              {stations: 8, wrongLists: 1},
		"a shared agent":              {stations: 8, wrongLists: 1, shared: true},
		"frames that waited for keys": {stations: 1, wrongLists: 1, framesFirst: true},
		"the same at eight stations":  {stations: 8, wrongLists: 1, framesFirst: true},
		"three wrong lists":           {stations: 1, wrongLists: 3},
		"two wrong lists":             {stations: 3, wrongLists: 2},
		"three at a shared agent":     {stations: 900, wrongLists: 3, shared: true},
		"elections in between":        {stations: 3, wrongLists: 1, elects: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, fleet := newRig(t), plainFleet(1200)
			hear := func(m meter, by int) {
				station := uint64(by)
				if c.shared {
					station = admit.AtAgent(1, station)
				}
				r.offerFrom(station, r.heard(m, 0, 0))
			}
			pause := func() {
				r.run(2 * timing.HoldAtMost)
				if r.wait(time.Minute); c.elects {
					r.elect()
				}
			}
			if r.put(newMeter(999, frame.Plain, 0)); !c.framesFirst {
				r.putList(fleet, 1)
			}
			for i, m := range fleet {
				hear(m, i*c.stations/len(fleet))
			}
			for mistake := range c.wrongLists {
				r.putList(fleet, 1+mistake)
				pause()
			}
			if spent := r.leader.Budget.Totals().PlainFailedTrials; spent > 600 {
				t.Errorf("the wrong keys took %d of the bucket's 640 trials", spent)
			}
			slices.Reverse(fleet) // so the frames that were charged for come last
			r.putList(fleet, 0)
			if pause(); len(r.readings) != len(fleet) {
				t.Errorf("%d of %d readings came once the keys were right", len(r.readings), len(fleet))
			}
			for station := range c.stations {
				sound := newMeter(uint64(1+station), frame.Plain, 0)
				r.put(sound)
				hear(sound, station)
				r.wantCounters(sound, 0)
			}
			r.checkFollower()
		})
	}
}

func TestACorrectedListIsDeliveredWhicheverStationsHeardIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random, r := rand.New(rand.NewPCG(seed, 1)), newRig(t)
		r.leader.Budget = verify.NewBudget(r.now, 0)
		shards, stations, copies, frames := 12<<random.IntN(6), 1+random.IntN(10), 1+random.IntN(2), 1+random.Uint32N(2)
		r.leader.Budget.Open(shards)
		r.leader.Budget.AllowRefunds(0)
		fleet := make([]meter, (4000+random.IntN(12_000))/shards)
		for i := range fleet {
			fleet[i] = newMeter(1000+seed<<12+uint64(i), frame.Plain, 0)
		}
		r.putList(fleet, 1)
		for fcnt := range frames {
			for burst := range slices.Chunk(fleet, 1+random.IntN(150)) {
				for range copies {
					station := random.Uint64N(uint64(stations))
					for _, m := range burst {
						r.offerFrom(station, r.heard(m, fcnt, 0))
					}
				}
			}
			r.run(2 * timing.HoldAtMost)
		}
		random.Shuffle(len(fleet), func(i, j int) { fleet[i], fleet[j] = fleet[j], fleet[i] })
		r.putList(fleet, 0)
		r.run(2 * time.Second)
		for station := range uint64(stations) {
			sound := newMeter(1+station, frame.Plain, 0)
			r.put(sound)
			r.offerFrom(station, r.heard(sound, 0, 0))
		}
		if want := len(fleet)*int(frames) + stations; len(r.readings) != want {
			t.Errorf("seed %d, with %d shards, %d stations, %d copies and %d frames: %d of %d readings came", seed, shards, stations, copies, frames, len(r.readings), want)
		}
	}
}

func plainFleet(meters int) (fleet []meter) {
	for i := range meters {
		fleet = append(fleet, newMeter(uint64(1000+i), frame.Plain, 0))
	}
	return fleet
}

// Its frames have appeals too, and fail again under the right keys.
func TestAForgerThatIsShutOutHoldsUpNoFrameOfACorrectedList(t *testing.T) {
	t.Parallel()
	const forger = 777
	for _, stations := range []int{1, 30} {
		r, fleet, sound := newRig(t), plainFleet(1200), newMeter(1, frame.Plain, 0)
		r.putList(fleet, 1)
		for three := range slices.Chunk(fleet, 3) {
			forged := three[0]
			forged.session.NwkSKey[3]++
			r.offerFrom(forger, r.heard(forged, 0, 0))
		}
		for i, m := range fleet {
			if i%3 != 0 {
				r.offerFrom(uint64(i*stations/len(fleet)), r.heard(m, 0, 0))
			}
		}
		r.run(2 * timing.HoldAtMost)
		r.putList(fleet, 0)
		if r.run(2 * time.Second); len(r.readings) != 800 {
			t.Errorf("%d of 800 readings came through %d stations", len(r.readings), stations)
		}
		r.put(sound)
		r.offerFrom(forger, r.heard(sound, 0, 0))
		r.wantCounters(sound)
		r.offerFrom(0, r.heard(sound, 0, 0))
		r.wantCounters(sound, 0)
	}
}

func TestACorrectedListIsDeliveredThoughItsPutsSpanAnElection(t *testing.T) {
	for _, afterTheLast := range []bool{false, true} {
		r := newRig(t)
		fleet := r.sendUnderWrongKeys(400, 1)
		r.putList(fleet[320:], 0) // whose frames came after the station was shut out
		r.run(2 * time.Second)
		r.elect()
		if r.putList(fleet[:320], 0); afterTheLast {
			r.run(time.Second / 2)
			r.elect()
		}
		if r.run(2 * time.Second); len(r.readings) < len(fleet) || len(r.state.kept.ShutOut()) > 0 {
			t.Errorf("%d of %d readings came, and %d addresses are left", len(r.readings), len(fleet), len(r.state.kept.ShutOut()))
		}
		r.checkFollower()
	}
}

func TestAnErasedMetersAppealLeavesTheState(t *testing.T) {
	for _, elected := range []bool{false, true} {
		r := newRig(t)
		r.leader.Budget.SetRate(r.now, 30_000.0/12)
		r.run(2 * time.Second)
		fleet := r.sendUnderWrongKeys(100, 1)
		stored := func(m meter) bool {
			name := sha256.Sum256(append(make([]byte, 16), r.heard(m, 0, 0).Frame...))
			return bytes.Contains(imageBytes(t, r.state), name[:8])
		}
		if !stored(fleet[50]) {
			t.Fatal("it has no appeal")
		}
		if r.erase(newMeter(fleet[50].DevEui, frame.Plain, 0)); elected { // as it is registered
			r.elect()
		}
		if r.run(3 * time.Second); stored(fleet[50]) || !stored(fleet[51]) {
			t.Errorf("elected %t: the state should have just the other meter's hash", elected)
		}
		for range 6 * 60 {
			r.wait(time.Minute)
		}
		if !elected && stored(fleet[51]) {
			t.Error("the hash stayed once the surplus had refilled the bucket")
		}
	}
}

func TestAFewKeysThatAreStillWrongHoldUpNoFrameOfACorrectedList(t *testing.T) {
	const meters, stillWrong = 90, 3
	r := newRig(t)
	r.leader.Budget = verify.NewBudget(r.now, 0)
	r.leader.Budget.Open(384)
	list := &commandpb.Put{}
	for i, m := range r.sendUnderWrongKeys(meters, 30) {
		if i%(meters/stillWrong) == 1 {
			m.NwkSKey = []byte("another mistake!")
		}
		list.Meters = append(list.Meters, m.Meter)
	}
	r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: list}})
	if r.run(time.Second); len(r.readings) != meters-stillWrong {
		t.Errorf("%d readings came", len(r.readings))
	}
}

func TestTheSurplusRefillsPlainsBucketsForAllLeaders(t *testing.T) {
	r, sound := newRig(t), newMeter(1, frame.Plain, 0)
	r.leader.Budget = verify.NewBudget(r.now, 30_000.0/12)
	r.sendUnderWrongKeys(400, 1) // which shuts their station out
	for range 60 {
		r.wait(time.Minute)
	}
	r.elect()
	r.put(sound)
	r.offerFrom(0, r.heard(sound, 0, 0))
	r.wantCounters(sound, 0)
}

// A match there would make a pair, although the state has only the meter's highest waiting counter.
func TestAFailureBesideAnyFrameThatWaitsIsCharged(t *testing.T) {
	for _, election := range []bool{false, true} {
		r, m, forger := newRig(t), newMeter(1, frame.Plain, 0), newMeter(1, frame.Plain, 0)
		forger.session.NwkSKey[9] = 1
		r.put(m)
		r.offerFrom(1, r.heard(m, 2000, 0))
		r.run(time.Second)
		r.offerFrom(1, r.heard(m, 1000, 0))
		if r.run(2 * timing.HoldAtMost); election {
			r.elect()
		}
		r.wantCounters(m)
		r.offerFrom(2, r.heard(forger, 1001, 0))
		r.run(time.Second)
		if got := r.leader.Budget.Totals().PlainFailedTrials; got != 1 {
			t.Errorf("%d trials were charged", got)
		}
	}
}
