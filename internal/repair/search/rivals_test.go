package search_test

import (
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// sendTwice registers a meter, and returns two readings that it sent with one counter, as after a restart.
func (r *rig) sendTwice(p frame.Profile) (first, second []byte) {
	s := &frame.Session{Addr: hints.AddrBits | frame.DevAddr(r.Uint32N(1<<25)), NwkSKey: frame.Key(r.random(16)), Profile: p, Usual: frame.Header{Port: 1}}
	reading := r.random(format.ReadingLen())
	first, _, _ = format.Encode(nil, s, frame.Uplink{Header: s.Usual, Payload: reading})
	second, _, _ = format.Encode(nil, s, frame.Uplink{Header: s.Usual, Payload: r.garble(reading, 0, 2)})
	r.locked(func() {
		r.meters++
		m := &api.Meter{DevEui: r.meters, DevAddr: uint32(s.Addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:], Profile: api.Profile_PROFILE_PLAIN + api.Profile(p), Fport: 1}
		number := shardOf(layoutOf(first), first)
		r.leaders[number].Execute(leader.Nobody, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m}}}}))
		r.commit(number)
	})
	return first, second
}

// The leader rightly doubts the second reading's copy, and holds it. The search must not then
// give it the finding of the first reading's group, but go on, and find what it is.
func TestTheSearchDoesNotNameAnotherReadingOfTheCounter(t *testing.T) {
	for _, p := range profiles {
		t.Run(p.String(), func(t *testing.T) {
			run(t, func(t *testing.T, r *rig) {
				doubted, named, found := 0, 0, 0
				for range 20 {
					first, second := r.sendTwice(p)
					a := r.hear(1, r.garble(first, 20, 21))
					r.wait(30 * time.Millisecond)
					r.recovered(t, first, a)

					heard := r.garble(second, 25, 26)
					doubted++
					b := r.hear(1, heard)
					r.wait(30 * time.Millisecond)
					r.locked(func() {
						if slices.Equal(b.verdict, first) {
							named++
						} else if slices.Equal(b.verdict, second) {
							found++
						}
					})
				}
				if named > 0 || found == 0 {
					t.Errorf("of %d copies of a second reading, %d were called recovered, with the first reading's frame, and %d were rebuilt", doubted, named, found)
				}
			})
		})
	}
}

// Two bursts, one of them over the whole tag, make a true copy look like another reading.
func TestACopyFromWhichAFrameWasRebuiltHasItsVerdict(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for doubted := 0; doubted < 10; {
			sent := r.send(frame.Lean)
			tagless := r.garble(r.garble(sent, 10, 12), len(sent)-12, len(sent)-1)
			if repair.CopyOf(layoutOf(sent), tagless, sent) {
				continue
			}
			doubted++
			a, b := r.hear(1, tagless), r.hear(2, r.garble(sent, 20, 34))
			r.wait(time.Second)
			r.recovered(t, sent, a, b)
		}
	})
}
