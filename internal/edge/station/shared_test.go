package station

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/recall"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/edge/station/spool"
	"fernmoor.example/reweave/internal/lab/await"
)

type sharedRig struct {
	t       *testing.T
	address string
	stop    func()

	mu      sync.Mutex
	list    GatewayList // nil if it cannot be read
	reads   int
	uplinks map[frame.EUI64]*fakeUplink
}

func at(host string) []netip.Prefix { return []netip.Prefix{netip.MustParsePrefix(host + "/32")} }

func startShared(t *testing.T, config Config, list GatewayList) *sharedRig {
	if runtime.GOOS != "linux" {
		t.Skip("it needs several loopback addresses")
	}
	config.Forwarder, config.Log = semtechtest.Listen(t), slog.New(slog.DiscardHandler)
	r := &sharedRig{t: t, address: config.Forwarder.LocalAddr().String(), list: list, uplinks: map[frame.EUI64]*fakeUplink{}}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- RunShared(ctx, SharedConfig{config, r.readList, r.complete}) }()
	r.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(r.stop)
	return r
}

func (r *sharedRig) readList() (GatewayList, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reads++; r.list == nil {
		return nil, errors.New("a bad list")
	}
	return r.list, nil
}

// setList returns once the agent has acted on it.
func (r *sharedRig) setList(list GatewayList) {
	r.mu.Lock()
	r.list, r.reads = list, 0
	r.mu.Unlock()
	await.Until(r.t, "three reads of the list", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.reads >= 3
	})
}

func (r *sharedRig) complete(one *Config) {
	one.Connect = func(answered func([]uint64, Answer)) (Uplink, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.uplinks[one.Gateway] = &fakeUplink{answered: answered, pending: map[uint64]offer{}}
		return r.uplinks[one.Gateway], nil
	}
}

func (r *sharedRig) gateway(eui uint64, host string) *semtechtest.Gateway {
	return semtechtest.NewGateway(r.t, eui, r.address).From(host)
}

func (r *sharedRig) uplink(eui frame.EUI64) (u *fakeUplink) {
	await.Until(r.t, "the gateway's uplink", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		u = r.uplinks[eui]
		return u != nil
	})
	return u
}

// wantReports waits for a gateway's, and compares the last byte of each frame.
func (r *sharedRig) wantReports(eui frame.EUI64, want ...byte) {
	var got []byte
	u := r.uplink(eui)
	await.Until(r.t, "the reports", func() bool { return len(u.offers()) >= len(want) })
	for _, o := range u.offers() {
		got = append(got, o.report.Frame[len(o.report.Frame)-1])
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("gateway %v reported %v, not %v", eui, got, want)
	}
}

// confirmed is a frame that the server answers with an echo.
func confirmed(t *testing.T, mark byte) semtechtest.Packet {
	data := onAir(t, frame.Plain, 0x26000001)
	data[0], data[len(data)-1] = confirmedUp, mark
	return heardAs(data, 1)
}

func wantDownlink(t *testing.T, g *semtechtest.Gateway, mark byte) {
	t.Helper()
	if txpk, came := g.Downlink(await.Patience); !came || txpk.Data[len(txpk.Data)-1] != mark {
		t.Errorf("gateway %d got %+v, not the answer to frame %d", g.EUI, txpk, mark)
	}
}

func TestEachGatewayKeepsItsNameAndItsDownlinks(t *testing.T) {
	t.Parallel()
	server := semtechtest.NewNetworkServer(t)
	r := startShared(t, Config{SpoolDir: t.TempDir(), NetworkServer: server.Address()}, GatewayList{1: at("127.0.0.1"), 2: at("127.0.0.2")})
	first, second := r.gateway(1, "127.0.0.1"), r.gateway(2, "127.0.0.2")
	first.Pull()
	second.Pull()
	await.Until(t, "both ways for downlinks", func() bool { return server.Record().Routes == 2 })
	for _, stranger := range []*semtechtest.Gateway{r.gateway(1, "127.0.0.2"), r.gateway(2, "127.0.0.3"), r.gateway(3, "127.0.0.1")} {
		if stranger.IsAnswered(confirmed(t, 9)) {
			t.Errorf("a stranger is answered as gateway %d", stranger.EUI)
		}
	}
	first.Push(confirmed(t, 1))
	second.Push(confirmed(t, 2))
	wantDownlink(t, first, 1)
	wantDownlink(t, second, 2)
	r.wantReports(1, 1)
	r.wantReports(2, 2)
	got := server.Record().Uplinks
	if len(got) != 2 || slices.ContainsFunc(got, func(u semtechtest.Uplink) bool { return uint64(u.Data[len(u.Data)-1]) != u.Gateway }) {
		t.Errorf("the server got %+v", got)
	}

	second.Push(confirmed(t, 3))
	second.RefuseAsLate()
	late := func(u *fakeUplink) int {
		u.mu.Lock()
		defer u.mu.Unlock()
		return len(u.late)
	}
	await.Until(t, "word of the late answer", func() bool { return late(r.uplink(2)) == 1 })
	if late(r.uplink(1)) != 0 {
		t.Error("the other gateway has a late answer too")
	}
}

func TestASharedAgentFollowsItsList(t *testing.T) {
	t.Parallel()
	server := semtechtest.NewNetworkServer(t)
	r := startShared(t, Config{SpoolDir: t.TempDir(), NetworkServer: server.Address()}, GatewayList{1: at("127.0.0.1"), 2: at("127.0.0.2")})
	before, after := r.gateway(1, "127.0.0.1"), r.gateway(1, "127.0.0.4")
	before.Pull()
	await.Until(t, "a way for downlinks", func() bool { return server.Record().Routes == 1 })

	r.setList(GatewayList{1: at("127.0.0.4"), 3: at("127.0.0.3")})
	after.Push(confirmed(t, 1))
	if txpk, came := before.Downlink(300 * time.Millisecond); came {
		t.Errorf("%+v went to the gateway's old address", txpk)
	}
	if before.IsAnswered(confirmed(t, 9)) || r.gateway(2, "127.0.0.2").IsAnswered(confirmed(t, 9)) {
		t.Error("an old address or a removed gateway is answered")
	}

	r.setList(nil)
	after.Pull()
	after.Push(confirmed(t, 2))
	wantDownlink(t, after, 2)
	r.gateway(3, "127.0.0.3").Push(confirmed(t, 3))
	r.wantReports(1, 1, 2)
	r.wantReports(2)
	r.wantReports(3, 3)
}

func TestASpoolIsSentInItsGatewaysNameEvenOnceThatHasLeftTheList(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := startShared(t, Config{SpoolDir: dir}, GatewayList{1: at("127.0.0.1"), 2: at("127.0.0.1"), 3: at("127.0.0.1")})
	r.gateway(1, "127.0.0.1").Push(confirmed(t, 1))
	r.gateway(2, "127.0.0.1").Push(confirmed(t, 2))
	r.stop()
	r = startShared(t, Config{SpoolDir: dir}, GatewayList{1: at("127.0.0.1")})
	r.wantReports(1, 1)
	r.wantReports(2, 2)
	if r.gateway(2, "127.0.0.1").IsAnswered(confirmed(t, 9)) {
		t.Error("a removed gateway is answered")
	}
	if r.stop(); r.uplinks[3] != nil {
		t.Error("a removed gateway with an empty spool is served")
	}
}

func TestAGatewayThatHasLeftTheListCanStillAnswerARestore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for eui, days := range map[frame.EUI64]int{2: 6, 3: 8} {
		memory, shelfDir := recall.NewMemory(recall.NewBudget(1<<20)), filepath.Join(dir, gatewaysDir, eui.String(), rememberedDir)
		r := newRemembered(memory, filepath.Dir(shelfDir), slog.New(slog.DiscardHandler))
		opened := r.shelf.Open(1, time.Now())
		memory.Remember(recall.Report{Wire: []byte{1}, Heard: time.Now()}, recall.Stamp{ClockS: 1}, time.Now())
		_, saved := r.shelf.Save(1 << 20)
		files, _ := filepath.Glob(filepath.Join(shelfDir, "0*"))
		if err := errors.Join(opened, saved, os.Chtimes(files[0], time.Time{}, time.Now().AddDate(0, 0, -days))); err != nil {
			t.Fatal(err)
		}
	}
	r := startShared(t, Config{SpoolDir: dir}, GatewayList{1: at("127.0.0.1")})
	r.uplink(1)
	if r.stop(); r.uplinks[2] == nil || r.uplinks[3] != nil {
		t.Errorf("it connects for %v", slices.Sorted(maps.Keys(r.uplinks)))
	}
}

func TestASharedAgentEndsIfAnotherHasItsSpool(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	other, err := spool.Open(filepath.Join(dir, gatewaysDir, frame.EUI64(2).String()), 1<<20, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close(time.Now())
	r := &sharedRig{list: GatewayList{1: at("127.0.0.1"), 2: at("127.0.0.1")}, uplinks: map[frame.EUI64]*fakeUplink{}}
	config := Config{SpoolDir: dir, Forwarder: semtechtest.Listen(t), Log: slog.New(slog.DiscardHandler)}
	if err := RunShared(t.Context(), SharedConfig{config, r.readList, r.complete}); !errors.Is(err, spool.ErrNotOurs) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAFloodTakesNoOtherGatewaysRoom(t *testing.T) {
	t.Parallel()
	const gateways, room = 10, 100 << 20
	r, now := sharedRoom{fixed: room}, time.Now()
	for range gateways {
		r.add(new(counters))
	}
	divide := func(rates ...uint64) (sum int64) {
		for i, s := range r.shares {
			s.counts.reported.Add(rates[min(i, len(rates)-1)])
		}
		now = now.Add(time.Second)
		if err := r.divide(now); err != nil {
			t.Fatal(err)
		}
		for _, s := range r.shares {
			sum += s.bytes.Load()
		}
		return sum
	}
	if sum := divide(0); sum > room || r.shares[0].bytes.Load() != room/gateways {
		t.Errorf("before any traffic, one has %d of %d", r.shares[0].bytes.Load(), sum)
	}
	if sum := divide(1e9, 1); sum > room || r.shares[0].bytes.Load() < room/2 || r.shares[1].bytes.Load() < room/2/gateways {
		t.Errorf("a flood has %d of %d, and another %d", r.shares[0].bytes.Load(), sum, r.shares[1].bytes.Load())
	}
	// The flood has filled its share, and moves to another gateway.
	r.shares[0].counts.cluster.spoolBytes.Store(r.shares[0].bytes.Load())
	if divide(0, 1e12, 0); r.shares[0].counts.cluster.spoolBytes.Load()+r.shares[1].bytes.Load() > room {
		t.Errorf("two floods may take %d and %d", r.shares[0].counts.cluster.spoolBytes.Load(), r.shares[1].bytes.Load())
	}
}

func TestASharedSpoolGoesByTheFreeDisk(t *testing.T) {
	t.Parallel()
	r := sharedRoom{dir: filepath.Join(t.TempDir(), "new")}
	s := r.add(new(counters))
	if err := r.divide(time.Now()); err != nil || s.bytes.Load() <= 0 || s.bytes.Load() > mostSpoolBytes {
		t.Fatalf("it has %d bytes: %v", s.bytes.Load(), err)
	}
	had := s.bytes.Load()
	r.dir = filepath.Join(os.DevNull, "gone")
	if err := r.divide(time.Now()); err == nil || s.bytes.Load() != had {
		t.Errorf("when the disk cannot be measured it has %d bytes: %v", s.bytes.Load(), err)
	}
}

func TestFloodsInTurnLeaveAQuietGatewayItsEqualPart(t *testing.T) {
	t.Parallel()
	const gateways, room = 10, 100 << 20
	r := sharedRoom{fixed: room}
	for range gateways {
		r.add(new(counters))
	}
	for i, flood := range r.shares[1:] {
		flood.counts.reported.Add(1 << (5 * i))
		_ = r.divide(time.Now()) // a fixed room is not measured
		flood.counts.cluster.spoolBytes.Store(flood.bytes.Load())
		_ = r.divide(time.Now())
		if left := r.shares[0].bytes.Load(); left < room/2/gateways {
			t.Fatalf("after %d floods it has %d bytes", i+1, left)
		}
	}
}

func TestASharedAgentServesAndFollowsItsListWhileItsDiskHangs(t *testing.T) {
	t.Parallel()
	server, hang, done := semtechtest.NewNetworkServer(t), make(chan struct{}), make(chan error)
	config := Config{SpoolDir: t.TempDir(), NetworkServer: server.Address(), Forwarder: semtechtest.Listen(t), Log: slog.New(slog.DiscardHandler)}
	r := &sharedRig{t: t, address: config.Forwarder.LocalAddr().String(), list: GatewayList{1: at("127.0.0.1")}, uplinks: map[frame.EUI64]*fakeUplink{}}
	s := newShared(SharedConfig{config, r.readList, r.complete})
	s.spooled = func(string) []frame.EUI64 { <-hang; return []frame.EUI64{1, 3} }
	ctx, cancel := context.WithCancel(t.Context())
	go func() { done <- s.run(ctx) }()
	r.gateway(1, "127.0.0.1").Push(confirmed(t, 1))
	r.setList(GatewayList{1: at("127.0.0.1"), 2: at("127.0.0.1")})
	r.gateway(2, "127.0.0.1").Push(confirmed(t, 2))
	r.wantReports(1, 1)
	r.wantReports(2, 2)
	await.Until(t, "both at the server", func() bool { return len(server.Record().Uplinks) >= 2 })
	close(hang)
	r.uplink(3)
	r.gateway(1, "127.0.0.1").Push(confirmed(t, 3))
	r.wantReports(1, 1, 3)
	cancel()
	if err := <-done; err != nil {
		t.Error(err)
	}
}
