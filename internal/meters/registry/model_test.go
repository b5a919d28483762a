package registry

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
)

// onAir is an address and network key, with the devices that have had them.
type onAir struct {
	addr    uint32
	network byte
	next    uint32 // every lower counter has a reading
	holders []*holding
}

// holding is a device's session.
type holding struct {
	*onAir
	device              *device
	application, stored byte   // the meter's AppSKey, and the cluster's, or 0 if it must have none
	doubted             []byte // the other AppSKeys that the server has had
	live, wasCurrent    bool
	lapsed              bool // its device has been disabled since it was last put, so it is owed no new frame
	contested           bool // a twin had the keys too while either was disabled, so nothing is owed until it is put again
}

// device is one at a network server.
type device struct {
	eui              uint64
	current, pending *holding
	all              []*holding
	disabled         bool
	registered       *holding // its current session in the cluster
}

// world is a network server, an operator, and a cluster that they keep up to date.
type world struct {
	*cluster
	t       *rapid.T
	g       Registry
	devices []*device
	senders []*onAir
	keys    byte
}

func (w *world) newKey() byte {
	if w.keys == 255 {
		w.t.Skip("no keys are left")
	}
	w.keys++
	return w.keys
}

func (w *world) newSender(addr uint32) *onAir {
	s := &onAir{network: w.newKey()}
	s.addr, w.senders = cmp.Or(addr, uint32(s.network)), append(w.senders, s)
	return s
}

func (d *device) hold(s *onAir, application byte) *holding {
	h := &holding{onAir: s, device: d, application: application}
	s.holders, d.all = append(s.holders, h), append(d.all, h)
	return h
}

func (h *holding) meter() *api.Meter {
	return with(lean(h.addr, h.network, h.application), &api.Meter{DevEui: h.device.eui, InUse: true, IntervalS: new(uint32(10)), Pending: h == h.device.pending})
}

// call makes one that fails halfway, and repeats it.
func (w *world) call(call func(context.Context) error) {
	w.left = rapid.IntRange(0, 16).Draw(w.t, "commands before a failure")
	_ = call(w.t.Context())
	w.left = -1
	if err := call(w.t.Context()); err != nil && status.Code(err) != codes.AlreadyExists {
		w.t.Fatal(err)
	}
}

func (w *world) put(meters ...*api.Meter) {
	for _, m := range meters {
		for _, h := range w.devices[m.DevEui-1].all {
			h.lapsed = h.lapsed && (record.SessionID(h.meter()) != record.SessionID(m) || h.doubted != nil) // which is refused
		}
	}
	w.call(func(ctx context.Context) error {
		_, err := w.g.PutMeters(ctx, proto.CloneOf(&api.PutMetersRequest{Meters: meters}))
		return err
	})
}

func (w *world) remove(d *device, r *api.RemoveMetersRequest) {
	for _, h := range d.all {
		h.contested = h.contested || h.live && h.lapsed // it has now ended for good, so another meter may take its keys
		h.live, h.lapsed = false, true
	}
	r.DevEuis = []uint64{d.eui}
	w.call(func(ctx context.Context) error {
		_, err := w.g.RemoveMeters(ctx, r)
		return err
	})
}

// sync does for a device what a round does.
func (w *world) sync(d *device) {
	h := d.current
	mixed := h.stored != 0 && h.stored != h.application
	if !mixed {
		h.doubted = nil
	} else if !slices.Contains(h.doubted, h.application) {
		h.doubted = append(h.doubted, h.application)
	}
	if d.disabled {
		w.disable(d)
		return
	}
	meters := []*api.Meter{h.meter()}
	if p := d.pending; p != nil {
		meters, p.stored, p.live = append(meters, p.meter()), p.application, true
	}
	if w.put(meters...); mixed {
		return
	}
	if was := d.registered; was != nil && slices.Equal(was.doubted, []byte{h.application}) {
		was.application, was.doubted = was.stored, nil
	}
	h.stored, h.wasCurrent, h.contested, d.registered = h.application, true, false, h
	for _, h := range d.all {
		h.live = h.stored != 0
	}
	info, err := w.g.GetMeter(w.t.Context(), &api.GetMeterRequest{DevEui: d.eui})
	w.must(err)
	for _, s := range info.Sessions {
		if (s.State == current) != (s.Session == record.SessionID(meters[0])) {
			w.t.Fatalf("key %d is not the only current one of %v", h.network, info)
		}
	}
}

// disable learns from the cluster whether it has taken a new session. It must, unless twins or a removal are in the way.
func (w *world) disable(d *device) {
	h := d.current
	isListed := func() bool {
		info, _ := w.g.GetMeter(w.t.Context(), &api.GetMeterRequest{DevEui: d.eui})
		return slices.ContainsFunc(info.GetSessions(), func(s *api.SessionInfo) bool { return s.Session == record.SessionID(h.meter()) })
	}
	wasListed, wasEnabled := isListed(), d.registered.live
	w.remove(d, &api.RemoveMetersRequest{KeepSettings: true, Sessions: []*api.Meter{h.meter()}})
	switch {
	case wasListed:
	case isListed() && wasEnabled:
		h.stored, h.wasCurrent, d.registered = h.application, true, h
	case isListed():
		h.stored = h.application
	case len(h.holders) == 1 && len(d.registered.holders) == 1 && d.registered.stored != 0:
		w.t.Fatalf("key %d of disabled meter %d is not stored", h.network, d.eui)
	}
}

// probe offers a frame, and returns its reading, if it gets one.
func (w *world) probe(s *onAir, fcnt uint32, profile frame.Profile) *api.Reading {
	number := w.g.shardOf(s.addr)
	before := w.states[number].Totals().ReadingsClean
	keys := frame.Session{Addr: frame.DevAddr(s.addr), NwkSKey: frame.Key(paired(0, s.network, 0).NwkSKey), Profile: profile, Usual: frame.Header{Port: 1}}
	data, _, err := frame.Default().Encode(nil, &keys, frame.Uplink{FCnt: fcnt, Header: keys.Usual, Payload: make([]byte, frame.DefaultReadingLen)})
	w.must(err)
	report := &api.Report{Frame: data, DataRate: 9}
	if profile == frame.Plain {
		report.Crc = api.RadioCRC_RADIO_CRC_GOOD
	}
	w.leaders[number].Admit(w.now, leader.Nobody, record.AppendReport(nil, report, 1, w.unixMs()))
	for range 2 { // and a copy that is held gets its verdict
		_, err = w.leaders[number].Run(w.now)
		w.must(err)
		w.now += 10 * time.Second
	}
	if w.states[number].Totals().ReadingsClean == before {
		return nil
	}
	s.next++
	reading, err := new(record.Decoder).Reading(0, w.newest)
	w.must(err)
	return reading
}

func (w *world) unixMs() int64 { return api.DayMs + w.now.Milliseconds() }

func (w *world) must(err error) {
	if err != nil {
		w.t.Fatal(err)
	}
}

// check sends a frame under some keys, and a repeat.
func (w *world) check(s *onAir) {
	stored := slices.DeleteFunc(slices.Clone(s.holders), func(h *holding) bool { return h.stored == 0 })
	active := slices.DeleteFunc(slices.Clone(stored), func(h *holding) bool { return !h.live })
	for _, h := range stored {
		h.contested = h.contested || len(stored) > 1 && !h.live
	}
	if s.next > 0 && w.probe(s, s.next-1, frame.Lean) != nil {
		w.t.Fatalf("key %d has delivered a counter twice", s.network)
	}
	reading := w.probe(s, s.next, frame.Lean)
	if reading == nil {
		if len(stored) == 1 && len(active) == 1 && !active[0].contested && !active[0].lapsed && active[0].doubted == nil {
			w.t.Fatalf("key %d of meter %d gives no reading", s.network, active[0].device.eui)
		}
		return
	}
	at := slices.IndexFunc(active, func(h *holding) bool { return h.device.eui == reading.DevEui })
	switch {
	case at < 0:
		w.t.Fatalf("key %d delivers for meter %d, which is disabled or was removed", s.network, reading.DevEui)
	case active[at].lapsed:
		w.t.Fatalf("key %d is accepted again, though meter %d has returned with others", s.network, reading.DevEui)
	case slices.ContainsFunc(active, func(h *holding) bool { return h != active[at] && !h.contested }):
		w.t.Fatalf("key %d delivers for one of two twins", s.network)
	case !bytes.Equal(reading.AppSKeyFingerprint, fingerprintOf(active[at].meter())):
		w.t.Fatalf("key %d delivers garbage: %v", s.network, reading)
	}
}

// restart loads every shard from its image, under a new leader.
func (w *world) restart() {
	for number, state := range w.states {
		var stored bytes.Buffer
		image := state.Capture()
		w.must(image.Write(&stored))
		image.Release()
		state = shard.New(frame.Default(), &w.newest, noFeed{})
		w.must(state.Read(&stored))
		state.ArchiveInto(w.archives[number])
		shard.ChillInto(state, w.colds[number])
		w.states[number], w.leaders[number] = state, w.elect(state)
		w.leaders[number].Raise(levels.Newest)
	}
}

// changes are what may happen to a device between two rounds.
func (w *world) changes() map[string]func(*device) {
	return map[string]func(*device){
		"restart":                  func(*device) { w.restart() },
		"disable or enable":        func(d *device) { d.disabled = !d.disabled },
		"rejoin":                   func(d *device) { d.current = d.hold(w.newSender(0), w.newKey()) },
		"miss a join, and disable": func(d *device) { d.current, d.disabled = d.hold(w.newSender(0), w.newKey()), true },
		"offer":                    func(d *device) { d.pending = d.hold(w.newSender(0), w.newKey()) },
		"promote":                  func(d *device) { d.current, d.pending = cmp.Or(d.pending, d.current), nil },
		"change the AppSKey": func(d *device) {
			if d.current.stored != 0 {
				d.current.application = w.newKey()
			}
		},
		"undo that": func(d *device) { d.current.application = cmp.Or(d.current.stored, d.current.application) },
		"the NwkSKey follows": func(d *device) {
			if d.current.doubted != nil && d.current == d.registered {
				d.current = d.hold(w.newSender(d.current.addr), d.current.application)
			}
		},
		"become a twin": func(d *device) {
			other := w.anyDevice().current.onAir
			if !slices.ContainsFunc(d.all, func(h *holding) bool { return h.onAir == other }) {
				d.current = d.hold(other, w.newKey())
			}
		},
		"remove": func(d *device) {
			w.remove(d, &api.RemoveMetersRequest{})
			for _, h := range d.all {
				h.application, h.stored, h.doubted = cmp.Or(h.stored, h.application), 0, nil
			}
			w.checkAll()
		},
		"mend a port": func(d *device) {
			if d.current.live && d.current.doubted == nil {
				d.pending = d.hold(w.newSender(0), w.newKey())
				d.pending.stored, d.pending.live = d.pending.application, true
				w.put(onPort(d.current.meter(), 7), onPort(d.pending.meter(), 7))
				w.probe(d.pending.onAir, 0, frame.Plain)
				w.put(d.current.meter())
				w.checkAll()
			}
		},
		"mend an earlier session": func(d *device) {
			heard := len(d.registered.holders) == 1 && d.registered.next > 0 // or the earlier one is reinstated
			if h := d.all[rapid.IntRange(0, len(d.all)-1).Draw(w.t, "session")]; heard && h.live && h.doubted == nil && h.wasCurrent && !h.contested {
				w.put(with(h.meter(), &api.Meter{Type: new(rapid.SampledFrom([]string{"gas", "water"}).Draw(w.t, "type"))}))
			}
		},
	}
}

func (w *world) checkAll() {
	for _, s := range w.senders {
		w.check(s)
	}
	var all api.Tally
	for _, state := range w.states {
		w.must(state.Check())
		totals, overdue := state.Totals(), stats.NewOverdue(nil, w.unixMs())
		for done := false; !done; {
			done = state.SurveyOverdue(overdue)
		}
		overdue.AddTo(totals)
		all.Unheard, all.Belated = all.Unheard+totals.Unheard, all.Belated+totals.Belated
	}
	if all.Belated > all.Unheard {
		w.t.Fatalf("%d of %d unheard readings have been taken back", all.Belated, all.Unheard)
	}
}

func TestDeliveriesFollowWhatBecomesOfDevices(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &world{t: t}
		w.cluster, w.g = newCluster(2)
		w.g.Shards.Execute = func(ctx context.Context, number int, command *commandpb.Command) (*commandpb.Result, error) {
			command = proto.CloneOf(command) // which other shards may be given at the same time
			command.UnixMs = w.unixMs()
			return w.execute(ctx, number, command)
		}
		for eui := range rapid.Uint64Range(1, 3).Draw(t, "devices") {
			d := &device{eui: 1 + eui}
			d.current, w.devices = d.hold(w.newSender(0), w.newKey()), append(w.devices, d)
			w.sync(d)
		}
		actions := map[string]func(*rapid.T){}
		for name, change := range w.changes() {
			actions[name] = func(*rapid.T) {
				d := w.anyDevice()
				change(d)
				w.sync(d)
				w.checkAll()
			}
		}
		t.Repeat(actions)
	})
}

func (w *world) anyDevice() *device {
	return w.devices[rapid.IntRange(0, len(w.devices)-1).Draw(w.t, "device")]
}
