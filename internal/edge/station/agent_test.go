package station

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/pki"
)

// fakeUplink holds what it is offered until the test answers.
type fakeUplink struct {
	answered func([]uint64, Answer)
	backlog  client.Backlog
	turn     time.Time // zero if it gives none

	mu       sync.Mutex
	pending  map[uint64]offer
	position *api.Position
	spool    *api.Spool
	late     []frame.DevAddr
}

type offer struct {
	report    *api.Report
	heard     time.Time
	uncertain bool
}

func (u *fakeUplink) Offer(r *api.Report, heard time.Time) error {
	return u.take(offer{r, heard, false})
}

func (u *fakeUplink) OfferUncertain(r *api.Report, guess time.Time) error {
	return u.take(offer{r, guess, true})
}

func (u *fakeUplink) take(o offer) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if _, ok := u.pending[o.report.Id]; ok {
		return client.ErrDuplicateID
	}
	u.pending[o.report.Id] = o
	return nil
}

func (u *fakeUplink) Withdraw(id uint64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	_, ok := u.pending[id]
	delete(u.pending, id)
	return ok
}

func (u *fakeUplink) SetPosition(p *api.Position) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.position = p
}

func (u *fakeUplink) NoteLateAnswer(addr frame.DevAddr) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.late = append(u.late, addr)
}

func (u *fakeUplink) SetSpool(s *api.Spool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.spool = s
}

func (u *fakeUplink) SetBacklog(b client.Backlog) { u.backlog = b }
func (u *fakeUplink) Turn() (time.Time, bool)     { return u.turn, !u.turn.IsZero() }

func (u *fakeUplink) Close() {}

// offers are in the order of their ids.
func (u *fakeUplink) offers() (offers []offer) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(u.pending)) {
		offers = append(offers, u.pending[id])
	}
	return offers
}

func (u *fakeUplink) ack(offers ...offer) {
	for _, o := range offers {
		u.Withdraw(o.report.Id)
		u.answered([]uint64{o.report.Id}, Acked)
	}
}

const eui = 0x00800000a0001234

type rig struct {
	*semtechtest.Gateway
	uplink  *fakeUplink
	address net.Addr
	stop    func() (log string)
}

func start(t *testing.T, config Config) rig {
	uplink := &fakeUplink{pending: map[uint64]offer{}}
	var log bytes.Buffer
	queued, flushLog := QueueLog(cmp.Or(config.Log, slog.New(slog.NewTextHandler(&log, nil))))
	config.Forwarder, config.Gateway, config.Log = semtechtest.Listen(t), eui, queued
	config.Triage.Lengths, config.SpoolBytes = frame.Lengths{frame.DefaultReadingLen}, 1<<20
	config.Connect = func(answered func([]uint64, Answer)) (Uplink, error) {
		uplink.answered = answered
		return uplink, nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- Run(ctx, config) }()
	stop := sync.OnceValue(func() string {
		cancel()
		if <-done != nil {
			t.Error("the agent failed")
		}
		flushLog()
		return log.String()
	})
	t.Cleanup(func() { stop() })
	address := config.Forwarder.LocalAddr()
	return rig{semtechtest.NewGateway(t, eui, address.String()), uplink, address, stop}
}

func (r rig) await(t *testing.T, n int) []offer {
	await.Until(t, "the reports", func() bool { return len(r.uplink.offers()) >= n })
	return r.uplink.offers()
}

func onAir(t testing.TB, profile frame.Profile, addr frame.DevAddr) []byte {
	usual := frame.Header{Port: 1}
	b, got, err := frame.Default().Encode(nil, &frame.Session{Addr: addr, Profile: profile, Usual: usual},
		frame.Uplink{FCnt: 7, Header: usual, Payload: make([]byte, 40)})
	if err != nil || got != profile {
		t.Fatal(got, err)
	}
	return b
}

func heardAs(frame []byte, stat int) semtechtest.Packet {
	return semtechtest.Heard(frame, stat, 1000, 868.1)
}

func TestEachFrameGoesItsWay(t *testing.T) {
	var prefix Prefix
	if err := prefix.UnmarshalText([]byte("26000000/7")); err != nil {
		t.Fatal(err)
	}
	ours, foreign, join := onAir(t, frame.Plain, 0x27ffffff), onAir(t, frame.Plain, 0x28000000), make([]byte, 23)
	strong, otherLength := onAir(t, frame.Strong, 0x26000001), bytes.Repeat([]byte{9}, 33)
	strong[20] ^= 0x01
	noise := semtechtest.Heard(bytes.Repeat([]byte{0xe7}, 254), -1, 1, 868.3)
	noise.Datr = "SF5BW125"
	fsk := semtechtest.Packet{Freq: 868.8, Stat: 1, Modu: "FSK", Datr: 50000, Data: []byte{0xe0, 1}}

	for _, c := range []struct {
		prefixes []Prefix
		reported [][]byte
	}{
		{nil, [][]byte{ours, foreign, ours, strong, otherLength}},
		{[]Prefix{prefix}, [][]byte{ours, ours, strong, otherLength}},
	} {
		server := semtechtest.NewNetworkServer(t)
		r := start(t, Config{SpoolDir: t.TempDir(), NetworkServer: server.Address(), Triage: Triage{Prefixes: c.prefixes}})
		r.Push(heardAs(join, 1), heardAs(ours, 1), heardAs(foreign, 1), heardAs(ours, -1), noise, fsk, heardAs(strong, 0), heardAs(otherLength, 0))

		offers := r.await(t, len(c.reported)) // those with a good CRC wait for the server's answer
		slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(b.report.Relay(), a.report.Relay()) })
		if !slices.EqualFunc(offers, c.reported, func(o offer, want []byte) bool { return bytes.Equal(o.report.Frame, want) }) {
			t.Errorf("reported %v", offers)
		}
		if marks, want := offers[len(offers)-2].report.Marks, frame.Default().Layout(frame.Strong).Marks(strong); marks == 0 || marks != uint32(want) {
			t.Errorf("the damaged frame has marks %b, want %b", marks, want)
		}
		await.Until(t, "the passed frames", func() bool { return len(server.Record().Uplinks) >= 4 }) // the unusual one goes alone
		if got := server.Record().Uplinks; !slices.EqualFunc(got, [][]byte{join, ours, foreign, fsk.Data},
			func(u semtechtest.Uplink, want []byte) bool { return u.Gateway == eui && bytes.Equal(u.Data, want) }) {
			t.Errorf("passed %v", got)
		}
		requireLogged(t, r.stop(), "received=8 ", "noise=1 ")
	}
}

func requireLogged(t *testing.T, log string, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if !bytes.Contains([]byte(log), []byte(want)) {
			t.Errorf("no %q in the log:\n%s", want, log)
		}
	}
}

func TestJoinIsAnsweredThroughTheAgent(t *testing.T) {
	server := semtechtest.NewNetworkServer(t)
	r := start(t, Config{SpoolDir: t.TempDir(), NetworkServer: server.Address()})
	r.Pull()
	await.Until(t, "the route", func() bool { return server.Record().Routes == 1 })
	r.Push(heardAs(make([]byte, 23), 1))
	if txpk, came := r.Downlink(await.Patience); !came || txpk.Tmst != 1000+semtechtest.ReceiveDelay {
		t.Fatalf("got %v, %v", txpk, came)
	}
	r.PushJSON(`{"stat":{"lati":52.1,"long":4.3}}`)
	await.Until(t, "the TX_ACK, status and position", func() bool {
		r.uplink.mu.Lock()
		defer r.uplink.mu.Unlock()
		return server.Record().TxAcks == 1 && server.Record().Statuses == 1 && r.uplink.position.GetLatitude() == 52.1
	})
}

func TestASilentNetworkServerIsLogged(t *testing.T) {
	r := start(t, Config{SpoolDir: t.TempDir(), NetworkServer: semtechtest.Listen(t).LocalAddr().String()})
	for range 5 {
		r.Pull()
	}
	if log := r.stop(); !bytes.Contains([]byte(log), []byte("the network server does not answer")) {
		t.Errorf("the log is:\n%s", log)
	}
}

func TestForwarderIsAnsweredWhateverElseFails(t *testing.T) {
	server := semtechtest.NewNetworkServer(t)
	server.SetDeaf(true)
	for _, address := range []string{server.Address(), ""} {
		r := start(t, Config{SpoolDir: t.TempDir(), NetworkServer: address})
		if _, err := semtechtest.Listen(t).WriteTo([]byte("hello"), r.address); err != nil {
			t.Fatal(err)
		}
		r.Pull()
		r.PushJSON(`not JSON`)
		r.EUI++
		r.PushJSON(`{"rxpk":[{"stat":0,"data":"?"},{"stat":0,"data":"AQI"}]}`)
		r.await(t, 1)
		requireLogged(t, r.stop(), "malformed=3 ", "gateway_ID=00800000a0001235")
	}
}

func TestUnacknowledgedReportsOutliveTheAgent(t *testing.T) {
	dir := t.TempDir()
	r := start(t, Config{SpoolDir: dir})
	r.Push(heardAs([]byte{1}, 0))
	r.uplink.ack(r.await(t, 1)...)
	r.stop()

	r = start(t, Config{SpoolDir: dir})
	r.Push(heardAs([]byte{2}, 0))
	first := r.await(t, 1)[0]
	r.stop()

	r = start(t, Config{SpoolDir: dir})
	again := r.await(t, 1)
	if len(again) != 1 || !proto.Equal(again[0].report, first.report) {
		t.Fatalf("offered %v, want %v", again, first)
	}
	switch heard, knowsBoot := again[0].heard, runtime.GOOS == "linux"; {
	case knowsBoot && heard.Sub(first.heard).Abs() > time.Second:
		t.Errorf("it was heard at %v, and is dated %v", first.heard, heard)
	case !knowsBoot && time.Since(heard) <= liveFor:
		t.Error("a report of unknown age is offered as live")
	}
}

func TestAnAgentWithNoSpoolRelaysAndReports(t *testing.T) {
	file, server := filepath.Join(t.TempDir(), "file"), semtechtest.NewNetworkServer(t)
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	r := start(t, Config{SpoolDir: filepath.Join(file, "spool"), NetworkServer: server.Address()})
	r.Push(heardAs(onAir(t, frame.Plain, 0x26000001), 1))
	r.await(t, 1)
	await.Until(t, "the passed frame", func() bool { return len(server.Record().Uplinks) > 0 })
	requireLogged(t, r.stop(), "trouble with the spool", "turned_away=1 ")
}

func TestAnExpiredCredentialIsWaitedOut(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	node, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	path := filepath.Join(t.TempDir(), "station.pem")
	issue := func(life time.Duration) {
		credential, err := authority.Issue(pki.StationIdentity(eui), []string{node.Addr().String()}, life)
		if err == nil {
			err = credential.Save(path)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	issue(-time.Hour)
	credential, err := client.LoadCredential(path)
	if err != nil {
		t.Fatal(err)
	}
	uplink, err := Cluster(credential, nil, new(Learned), nil, slog.New(slog.DiscardHandler))(func([]uint64, Answer) {})
	if err != nil {
		t.Fatal(err)
	}
	defer uplink.Close()
	report := &api.Report{Frame: []byte{1}}
	if uplink.Offer(report, time.Now()) == nil {
		t.Error("it takes a report that it cannot send")
	}
	issue(time.Hour)
	await.Until(t, "the renewal to be seen", func() bool { return uplink.Offer(report, time.Now()) == nil })
}
