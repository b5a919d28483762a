package registry

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// depot is a cluster that keeps frames, and a server at which meter 1 may be disabled.
type depot struct {
	*cluster
	t *testing.T
	g Registry
	// failAfter is how many commands the first try of each call gets.
	failAfter int
	next      uint32
	// guessOff, unless it is 0, makes the reports' times guesses, which are so far off.
	guessOff time.Duration
	// right and garbled are the counters that have had readings, by whether they have their own payloads.
	right, garbled []uint32
	// encrypted are those that have had theirs as ciphertext.
	encrypted []uint32
}

func payloadOf(fcnt uint32) []byte { return bytes.Repeat([]byte{byte(fcnt)}, frame.DefaultReadingLen) }

func (d *depot) Append(stored []byte) {
	if r, _ := new(record.Decoder).Reading(0, stored); bytes.Equal(r.Payload, payloadOf(r.Fcnt)) {
		d.right = append(d.right, r.Fcnt)
	} else if r.NoAppSKey && len(r.Payload) == 0 && len(r.Ciphertext()) == frame.DefaultReadingLen {
		d.encrypted = append(d.encrypted, r.Fcnt)
	} else {
		d.garbled = append(d.garbled, r.Fcnt)
	}
}

func newDepot(t *testing.T, failAfter int) *depot {
	d := &depot{t: t, failAfter: failAfter}
	d.cluster, d.g = newCluster(2)
	d.g.Reached = func(_ context.Context, asked uint32) (bool, error) { return levels.Level(asked) <= levels.Newest, nil }
	for i := range d.states {
		d.install(i, shard.New(frame.Default(), d, noFeed{}), levels.Newest)
	}
	d.keepFrames()
	return d
}

func (d *depot) install(number int, state *shard.State, level levels.Level) {
	state.ArchiveInto(d.archives[number])
	shard.ChillInto(state, d.colds[number])
	d.states[number], d.leaders[number] = state, d.elect(state)
	d.leaders[number].Raise(level)
}

// settle lets a minute pass.
func (d *depot) settle() {
	d.t.Helper()
	for range 60 {
		d.now += time.Second
		for number := range d.states {
			if _, err := d.run(number); err != nil {
				d.t.Fatal(err)
			}
		}
	}
	for _, state := range d.states {
		if err := state.Check(); err != nil {
			d.t.Fatal(err)
		}
	}
}

func (d *depot) call(call func(Registry) error) {
	d.t.Helper()
	g := d.g
	g.Shards = g.Shards.Under(nil, time.UnixMilli(d.now.Milliseconds()))
	d.left = d.failAfter
	_ = call(g)
	d.left = -1
	if err := call(g); err != nil {
		d.t.Fatal(err)
	}
	d.settle()
}

func (d *depot) remove(r *api.RemoveMetersRequest) {
	d.t.Helper()
	d.call(func(g Registry) error { _, err := g.RemoveMeters(d.t.Context(), proto.CloneOf(r)); return err })
}

// disabled is a round that finds a device disabled, with some session.
func (d *depot) disabled(m *api.Meter) {
	d.t.Helper()
	d.remove(&api.RemoveMetersRequest{DevEuis: []uint64{m.DevEui}, KeepSettings: true, Sessions: []*api.Meter{m}})
}

// enabled is one that finds it enabled.
func (d *depot) enabled(m *api.Meter) (r *api.PutMetersResponse) {
	d.t.Helper()
	d.call(func(g Registry) (err error) {
		r, err = put(d.t, g, with(proto.CloneOf(m), &api.Meter{InUse: true}))
		return err
	})
	return r
}

// hearLater returns a few frames' counters, and what sends their reports.
func (d *depot) hearLater(m *api.Meter) (counters []uint32, send func()) {
	s := frame.Session{
		Addr: frame.DevAddr(m.DevAddr), NwkSKey: frame.Key(m.NwkSKey), AppSKey: frame.Key(m.AppSKey),
		Profile: frame.Profile(m.Profile - api.Profile_PROFILE_PLAIN), Usual: frame.Header{Port: 1}, Version: uint8(m.FrameVersion),
	}
	var reports [][]byte
	for range 3 {
		data, _, err := frame.Default().Encode(nil, &s, frame.Uplink{FCnt: d.next, Header: s.Usual, Payload: payloadOf(d.next)})
		if err != nil {
			d.t.Fatal(err)
		}
		report := &api.Report{Frame: data, DataRate: 9}
		if s.Profile == frame.Plain {
			report.Crc = api.RadioCRC_RADIO_CRC_GOOD
		}
		reports, counters = append(reports, record.AppendReport(nil, report, 1, (d.now+d.guessOff).Milliseconds())), append(counters, d.next)
		if d.guessOff != 0 {
			record.Report(reports[len(reports)-1]).DoubtTime()
		}
		d.next++
	}
	d.settle()
	return counters, func() {
		for _, report := range reports {
			d.leaders[d.g.shardOf(m.DevAddr)].Admit(d.now, leader.Nobody, report)
		}
		d.settle()
	}
}

func (d *depot) send(m *api.Meter) []uint32 {
	counters, send := d.hearLater(m)
	send()
	return counters
}

// expect checks all the readings so far.
func (d *depot) expect(when string, want ...[]uint32) {
	d.t.Helper()
	d.expectBeside(nil, when, want...)
}

// expectBeside is expect, for when some have come as ciphertext.
func (d *depot) expectBeside(encrypted []uint32, when string, want ...[]uint32) {
	d.t.Helper()
	if !slices.Equal(slices.Sorted(slices.Values(d.encrypted)), encrypted) {
		d.t.Fatalf("%s, with tries of %d commands: want %v as ciphertext, but got %v", when, d.failAfter, encrypted, d.encrypted)
	}
	if !slices.Equal(slices.Sorted(slices.Values(d.right)), slices.Sorted(slices.Values(slices.Concat(want...)))) || len(d.garbled) > 0 {
		d.t.Fatalf("%s, with tries of %d commands: want the readings %v, but got %v, and %v as garbage", when, d.failAfter, want, d.right, d.garbled)
	}
}

// withEachFailure runs a story once for each place at which its calls may fail.
func withEachFailure(t *testing.T, story func(*depot)) {
	for commands := range 40 {
		story(newDepot(t, commands))
	}
}

func TestAMissedJoinIsDeliveredThoughItsDeviceIsThenDisabled(t *testing.T) {
	withEachFailure(t, func(d *depot) {
		d.enabled(lean(1, 1, 1))
		before := d.send(lean(2, 2, 2))
		d.disabled(paired(2, 2, 2))
		after := d.send(lean(2, 2, 2))
		d.disabled(paired(2, 2, 2))
		d.expect("while it is disabled", before)
		d.enabled(paired(2, 2, 2))
		d.expect("once it is enabled", before, after)
	})
}

func TestKeysThatADeviceGetsWhileDisabledWaitForItsReturn(t *testing.T) {
	withEachFailure(t, func(d *depot) {
		d.enabled(lean(1, 1, 1))
		d.disabled(paired(1, 1, 1))
		first, second := d.send(lean(1, 1, 1)), d.send(lean(2, 2, 2))
		d.disabled(paired(2, 2, 2))
		third := d.send(lean(3, 3, 3))
		d.disabled(paired(3, 3, 3))
		d.expect("while it is disabled")
		d.enabled(paired(3, 3, 3))
		d.send(lean(2, 2, 2))
		d.expect("once it is enabled", first, second, third)
	})
}

func TestAPairIsComparedWithOneThatCameWhileItsDeviceWasDisabled(t *testing.T) {
	for _, mixed := range []*api.Meter{paired(2, 2, 3), paired(2, 3, 2)} {
		d := newDepot(t, 0)
		d.enabled(lean(1, 1, 1))
		for _, m := range []*api.Meter{paired(1, 1, 1), paired(2, 2, 2), mixed} {
			d.disabled(m)
		}
		if r := d.enabled(mixed); len(r.MixedKeys) != 1 {
			t.Errorf("the mixed pair gave %v", r)
		}
		old, both := d.send(lean(2, 2, 2)), d.send(lean(2, 3, 3))
		d.expect("halfway")
		d.enabled(paired(2, 3, 3))
		d.expect("once the other key has followed", old, both)
	}
}

func TestADisablingBringsBackNoKeysAndTakesNone(t *testing.T) {
	other := with(lean(2, 2, 2), &api.Meter{DevEui: 2})
	for name, before := range map[string]func(*depot){
		"a removed meter's": func(d *depot) { d.remove(&api.RemoveMetersRequest{DevEuis: []uint64{1}}) },
		"a removed session's": func(d *depot) {
			d.enabled(lean(2, 2, 2))
			d.remove(&api.RemoveMetersRequest{DevEuis: []uint64{1}})
			d.enabled(lean(3, 3, 3))
		},
		"another meter's, disabled": func(d *depot) { d.enabled(other); d.disabled(other) },
	} {
		d := newDepot(t, 0)
		d.enabled(lean(1, 1, 1))
		before(d)
		d.send(lean(2, 2, 2))
		d.disabled(paired(2, 2, 2))
		d.enabled(lean(4, 4, 4))
		d.expect(name)
	}
	for _, wasDisabled := range []bool{false, true} {
		d := newDepot(t, 0)
		d.enabled(other)
		if d.enabled(lean(1, 1, 1)); wasDisabled {
			d.disabled(paired(1, 1, 1))
		}
		d.disabled(paired(2, 2, 2))
		d.send(lean(1, 1, 1))
		d.expect("another meter's, in use", d.send(other))
	}
}

// A round that finds a missed join on a disabled device is held up before any one of its commands, while its meter is removed.
func TestARoundKeepsNoKeysOfAMeterThatIsRemovedMeanwhile(t *testing.T) {
	for variant := range 2 * 40 {
		d, pauseAt := newDepot(t, 0), int32(variant/2)
		d.enabled(lean(1, 1, 1))
		roundTicket, removalTicket := d.ticket(), d.ticket()
		if variant%2 == 0 {
			roundTicket, removalTicket = removalTicket, roundTicket
		}
		remove := func(shards fanout.Shards, ticket *commandpb.Ticket, r *api.RemoveMetersRequest) error {
			g := d.g
			g.Shards = shards.Under(ticket, time.UnixMilli(d.now.Milliseconds()))
			_, err := g.RemoveMeters(t.Context(), r)
			return err
		}
		removal := func(ticket *commandpb.Ticket) error {
			return remove(d.g.Shards, ticket, &api.RemoveMetersRequest{DevEuis: []uint64{1}})
		}
		var commands atomic.Int32
		removalErr, slow := errors.New("not tried"), d.g.Shards
		slow.Execute = func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
			if commands.Add(1) == pauseAt+1 {
				if removalErr = removal(removalTicket); removalErr != nil {
					removalErr = removal(d.ticket())
				}
			}
			return d.execute(ctx, number, command)
		}
		_ = remove(slow, roundTicket, &api.RemoveMetersRequest{DevEuis: []uint64{1}, KeepSettings: true, Sessions: []*api.Meter{paired(2, 2, 2)}})
		if removalErr != nil {
			d.remove(&api.RemoveMetersRequest{DevEuis: []uint64{1}})
		}
		d.disabled(paired(2, 2, 2))
		d.send(lean(1, 1, 1))
		d.send(lean(2, 2, 2))
		d.enabled(lean(3, 3, 3))
		d.expect(fmt.Sprintf("in variant %d", variant))
	}
}
