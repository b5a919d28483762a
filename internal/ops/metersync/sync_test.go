package metersync_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/failure"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/metersync"
)

// check and must are for the steps that set the scene.
func check(err error) {
	if err != nil {
		failure.Raise(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// direct is a server and a registry with no protocol between. Applications a and b have half the fleet each.
type direct struct {
	*fleet
	pageSize int
	answered func(metersync.Device) error // after it has read the device
	events   chan metersync.Device
	each     func(*api.Meter)

	mu    sync.Mutex
	addrs map[uint64]uint32 // the last that was put
}

func newDirect(size int) *direct {
	d := &direct{fleet: newFleet(size), pageSize: 10, events: make(chan metersync.Device), addrs: map[uint64]uint32{}, answered: func(metersync.Device) error { return nil }}
	d.each = func(m *api.Meter) { d.addrs[m.DevEui] = m.DevAddr }
	return d
}

func (d *direct) List(_ context.Context, application string, offset int) (devices []metersync.Device, _ error) {
	half := int(d.size.Load()) / 2
	first, known := map[string]int{"a": 0, "b": half}[application]
	if !known {
		return nil, metersync.ErrRefused
	}
	for _, m := range d.page(first+offset, min(d.pageSize, half-offset)) {
		devices = append(devices, metersync.Device{Application: application, ID: strconv.Itoa(m.number), Listed: new(metersync.Listing)})
	}
	return devices, nil
}

func (d *direct) Get(_ context.Context, device metersync.Device) (meterlist.Device, error) {
	m, _ := d.get(must(strconv.Atoi(device.ID)))
	addr, nwkSKey, appSKey := m.text(m.current)
	return meterlist.Device{EUI: fmt.Sprintf("%x", m.eui()), Current: meterlist.Session{Addr: addr, NwkSKey: nwkSKey, AppSKey: appSKey}}, d.answered(device)
}

// Watch fails at an event with no id.
func (d *direct) Watch(ctx context.Context, _ []string, ready func(error), changed func(metersync.Device)) error {
	for ready(nil); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case device := <-d.events:
			if device.ID == "" {
				return errors.New("cut")
			}
			changed(device)
		}
	}
}

func (d *direct) PutMeters(_ context.Context, meters ...*api.Meter) (*api.PutMetersResponse, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, m := range meters {
		d.each(m)
	}
	return new(api.PutMetersResponse), nil
}

func (*direct) DisableDevices(context.Context, []uint64, map[uint64][]*api.Meter) (int, error) {
	return 0, errors.ErrUnsupported
}

func (d *direct) has(number, join int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	m := meter{number: number}
	return d.addrs[m.eui()] == uint32(m.session(join).Addr)
}

func (d *direct) syncer(dir string, applications ...string) *metersync.Syncer {
	return metersync.New(metersync.Config{Server: d, Registry: d, Applications: applications, Rate: 1 << 30, Every: time.Hour,
		Bookmark: must(metersync.OpenBookmark(filepath.Join(dir, "state"))), Log: slog.New(slog.DiscardHandler)})
}

func (d *direct) run(t *testing.T) *metersync.Syncer {
	done, s := make(chan error), d.syncer(t.TempDir(), "a", "b")
	go func() { done <- s.Run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-done; !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	return s
}

func TestARoundsOldAnswerDoesNotUndoAJoin(t *testing.T) {
	d := newDirect(40)
	read, release := make(chan bool), make(chan bool)
	d.answered = func(device metersync.Device) error {
		if device.ID == "3" && device.Listed != nil {
			read <- true
			<-release
		}
		return nil
	}
	d.run(t)
	<-read
	d.change(3, func(m *meter) { m.current = 2 })
	d.events <- metersync.Device{Application: "a", ID: "3"}
	await.Until(t, "the join, while the round waits", func() bool { return d.has(3, 2) })
	close(release)
	await.Until(t, "the round", func() bool { return d.has(39, 1) })
	if !d.has(3, 2) || !d.has(4, 1) {
		t.Error("the round put the session from before the join")
	}
}

func TestARoundFollowsAGapInTheEvents(t *testing.T) {
	d := newDirect(40)
	d.run(t)
	await.Until(t, "the first round", func() bool { return d.has(39, 1) })
	d.change(25, func(m *meter) { m.current = 2 })
	d.events <- metersync.Device{}
	await.Until(t, "the join that had no event", func() bool { return d.has(25, 2) })
}

func TestARestartGoesOnFromItsPlaceAndAllTheWayRound(t *testing.T) {
	d, dir := newDirect(100), t.TempDir()
	ctx, stop := context.WithCancel(t.Context())
	d.answered = func(device metersync.Device) error {
		if device.ID == "75" {
			stop()
		}
		return nil
	}
	if err := d.syncer(dir, "b", "a").Once(ctx); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	var order []int
	d.each = func(m *api.Meter) { order = append(order, int(uint32(m.DevEui))) }
	if err := d.syncer(dir, "a", "b").Once(t.Context()); err != nil || len(order) != 100 {
		t.Fatal(err, order)
	}
	for i, number := range order {
		if number != (70+i)%100 {
			t.Fatal(order)
		}
	}
}

func TestOneDevicesFaultStopsNoOther(t *testing.T) {
	d, outage := newDirect(20), 4
	d.answered = func(device metersync.Device) error {
		switch {
		case device.ID == "1":
			return errors.New("corrupt")
		case device.ID == "2" && outage > 0:
			outage--
			return metersync.ErrUnavailable
		}
		return nil
	}
	if err := d.syncer(t.TempDir(), "a", "b").Once(t.Context()); err == nil || len(d.addrs) != 19 || d.has(1, 1) {
		t.Error(err, len(d.addrs))
	}
	if err := d.syncer(t.TempDir(), "a", "c").Run(t.Context()); !errors.Is(err, metersync.ErrRefused) || !strings.Contains(err.Error(), `"c"`) {
		t.Error(err)
	}
}

func TestAnotherFileIsNotTakenForTheState(t *testing.T) {
	for _, text := range []string{"type,profile\n", `{"version":2}`, `{"version":1,"offset":-1}`} {
		path := filepath.Join(t.TempDir(), "state")
		check(os.WriteFile(path, []byte(text), 0o600))
		if _, err := metersync.OpenBookmark(path); err == nil || string(must(os.ReadFile(path))) != text {
			t.Errorf("%s: %v", text, err)
		}
	}
}

// BenchmarkRound goes round a fleet of b.N meters. Try -benchtime 27000000x.
func BenchmarkRound(b *testing.B) {
	d := newDirect(b.N + b.N%2)
	var (
		put    int
		memory runtime.MemStats
	)
	d.pageSize, d.each = 10_000, func(*api.Meter) { put++ }
	if err := d.syncer(b.TempDir(), "a", "b").Once(b.Context()); err != nil || put != int(d.size.Load()) {
		b.Fatal(err, put)
	}
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.Sys>>20), "MiB")
}

func TestADeviceForWhichTheServerIsAlwaysUnavailableStopsNoOther(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	d := newDirect(40)
	d.answered = func(device metersync.Device) error {
		if device.ID == "1" {
			return metersync.ErrUnavailable
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), await.Patience)
	defer cancel()
	if err := d.syncer(t.TempDir(), "a", "b").Once(ctx); err == nil || len(d.addrs) != 39 {
		t.Errorf("%d devices were stored, and the round gave %v", len(d.addrs), err)
	}
}

// growing is a server whose first devices are made only once a list has been read to its end.
type growing struct {
	*direct
	unmade int
}

func (g *growing) List(ctx context.Context, application string, offset int) ([]metersync.Device, error) {
	page, err := g.direct.List(ctx, application, offset+g.unmade)
	if len(page) == 0 {
		g.unmade = 0
	}
	return page, err
}

func TestNewDevicesHideNoOtherFromARoundThatWasResumed(t *testing.T) {
	d, dir := newDirect(100), t.TempDir()
	check(os.WriteFile(filepath.Join(dir, "state"), []byte(`{"version":1,"id":"x","application":"a","offset":20}`), 0o600))
	s := d.syncer(dir, "a")
	s.Server = &growing{d, 5}
	if err := s.Once(t.Context()); err != nil || len(d.addrs) != 50 {
		t.Errorf("%d devices were stored, and the round gave %v", len(d.addrs), err)
	}
}

// holdAnswer runs a syncer through its first round. It then has a device join, and returns once the server's answer for that is on its way.
func (d *direct) holdAnswer(t *testing.T, number int) (release func()) {
	var asked atomic.Bool
	held, release := context.WithCancel(t.Context())
	d.answered = func(device metersync.Device) error {
		if device.ID == strconv.Itoa(number) && device.Listed == nil && !asked.Swap(true) {
			<-held.Done()
		}
		return nil
	}
	d.run(t)
	await.Until(t, "the round", func() bool { return d.has(39, 1) })
	d.join(number, 2)
	await.Until(t, "the question", asked.Load)
	return release
}

func (d *direct) join(number, join int) {
	d.change(number, func(m *meter) { m.current = join })
	d.events <- metersync.Device{Application: "a", ID: strconv.Itoa(number)}
}

func TestASlowAnswerHoldsUpNoOtherJoinAndHidesNoLaterOne(t *testing.T) {
	d := newDirect(40)
	release := d.holdAnswer(t, 3)
	d.join(3, 3)
	d.join(4, 2)
	await.Until(t, "the other device's join", func() bool { return d.has(4, 2) })
	release()
	await.Until(t, "the later join", func() bool { return d.has(3, 3) })
}

func TestAJoinsOldAnswerDoesNotUndoARound(t *testing.T) {
	d := newDirect(40)
	var puts atomic.Int32
	keep, slow := d.each, meter{number: 3}
	d.each = func(m *api.Meter) {
		if keep(m); m.DevAddr == uint32(slow.session(2).Addr) {
			t.Error("the older session was put")
		} else if m.DevAddr == uint32(slow.session(3).Addr) {
			puts.Add(1)
		}
	}
	release := d.holdAnswer(t, slow.number)
	d.change(slow.number, func(m *meter) { m.current = 3 })
	d.events <- metersync.Device{}
	await.Until(t, "the round", func() bool { return puts.Load() == 1 })
	release()
	await.Until(t, "a new answer", func() bool { return puts.Load() == 2 })
}
