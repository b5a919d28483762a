package station

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/edge/station/spool"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func wantFrames(t *testing.T, server *semtechtest.NetworkServer, data []byte, frames int) {
	got := map[uint32]bool{}
	await.Until(t, "every frame", func() bool {
		for _, u := range server.Record().Uplinks {
			if got[u.Tmst] = true; u.Gateway != eui || !bytes.Equal(u.Data, data) {
				t.Fatalf("got %+v", u)
			}
		}
		return len(got) == frames
	})
}

func TestWithNoForwarderTheFramesOfAShortOutageReachTheNetworkServerLater(t *testing.T) {
	const frames = 60
	for name, restart := range map[string]bool{"one run": false, "across a restart": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := semtechtest.NewNetworkServer(t)
			config := Config{SpoolDir: t.TempDir(), NetworkServer: server.Address()}
			r, plain := start(t, config), onAir(t, frame.Plain, 0x26000001)
			server.SetDeaf(true)
			r.Push(heardAs(make([]byte, 23), 1)) // a join, which would do harm later
			for tmst := range uint32(frames) {
				r.Push(semtechtest.Heard(plain, 1, tmst, 868.1))
				await.Until(t, "the outage to swallow it", func() bool { return server.Record().Unheard > int(tmst)+1 })
			}
			if restart {
				requireLogged(t, r.stop(), "never_passed=0 ")
				start(t, config)
			}
			server.SetDeaf(false)
			wantFrames(t, server, plain, frames)
		})
	}
}

// keepMissed starts a resender that has a spool, and no pace to keep.
func keepMissed(t *testing.T, server *semtechtest.NetworkServer, dir string) (_ *resender, stop func()) {
	log := slog.New(slog.DiscardHandler)
	r := newResender(server.Address(), eui, semtech.NewThrottle(), new(resendCounters), log)
	r.pusher.Close()
	r.pusher = semtech.NewPusher(semtech.PusherConfig{Address: server.Address(), ResendAfter: 200 * time.Millisecond, ProbeAs: eui, GatewayRate: 1e5, Log: log})
	r.counts.spoolLimit.Store(1 << 30)
	var keeping sync.WaitGroup
	keeping.Go(func() { r.keep(dir, nil, log) })
	stop = sync.OnceFunc(func() {
		r.close()
		keeping.Wait()
	})
	t.Cleanup(stop)
	return r, stop
}

func offerMissed(t *testing.T, r *resender, frames uint32) {
	for tmst := range frames {
		rxpk, _ := json.Marshal(semtechtest.Heard(onAir(t, frame.Plain, frame.DevAddr(tmst)), 1, tmst, 868.1))
		r.offer(eui, string(rxpk))
	}
}

func awaitMissed(t *testing.T, server *semtechtest.NetworkServer, frames int) {
	await.Until(t, "every frame", func() bool {
		got := map[uint32]bool{}
		for _, u := range server.Record().Uplinks {
			got[u.Tmst] = true
		}
		return len(got) == frames
	})
}

func TestWithNoForwarderALongOutageAndAKillCostTheNetworkServerNoFrames(t *testing.T) {
	t.Parallel()
	const frames = 2 * maxResent
	for _, killed := range []bool{false, true} {
		server, dir := semtechtest.NewNetworkServer(t), filepath.Join(t.TempDir(), missedDir)
		server.SetDeaf(true)
		r, stop := keepMissed(t, server, dir)
		offerMissed(t, r, frames)
		await.Until(t, "the spool to take them", func() bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			return len(r.fresh) == 0
		})
		if killed {
			r.offer(eui, "") // which it takes only once it has written the others
			await.Until(t, "their writing", func() bool {
				r.mu.Lock()
				defer r.mu.Unlock()
				return len(r.fresh) == 0
			})
			asLeft := t.TempDir()
			if err := os.CopyFS(asLeft, os.DirFS(dir)); err != nil {
				t.Fatal(err)
			}
			stop()
			dir = asLeft
			r, _ = keepMissed(t, server, dir)
		}
		server.SetDeaf(false)
		awaitMissed(t, server, frames)
		if lost := r.counts.turnedAway.Load(); lost > 0 {
			t.Errorf("%d count as lost", lost)
		}
		if !killed {
			await.Until(t, "the spool's removal", func() bool { _, err := os.Stat(dir); return os.IsNotExist(err) })
		}
	}
}

func TestMissedFramesAreSyncedWhileTheyAreTried(t *testing.T) {
	t.Parallel()
	server := semtechtest.NewNetworkServer(t)
	server.SetDeaf(true)
	r := newResender(server.Address(), eui, semtech.NewThrottle(), new(resendCounters), slog.New(slog.DiscardHandler))
	t.Cleanup(r.close)
	r.counts.spoolLimit.Store(1 << 20)
	m, now := &missedSpool{by: r, dir: t.TempDir(), lastID: leastID}, time.Now()
	offerMissed(t, r, 3)
	m.step(now)
	defer m.close(now)
	if toSync, err := m.spool.Tidy(now.Add(10 * time.Second)); err != nil || len(toSync) == 0 {
		t.Errorf("nothing is to be synced, or %v", err)
	}
}

func TestMissedFramesAreSentFromMemoryIfTheirSpoolCannotBeOpened(t *testing.T) {
	t.Parallel()
	server, file := semtechtest.NewNetworkServer(t), filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	server.SetDeaf(true)
	r, _ := keepMissed(t, server, filepath.Join(file, missedDir))
	offerMissed(t, r, maxResent+5)
	await.Until(t, "the rest to count as lost", func() bool { return r.counts.turnedAway.Load() == 5 })
	server.SetDeaf(false)
	awaitMissed(t, server, maxResent)
}

func TestWithNoForwarderAMetersNextFrameWaitsForItsMissedOne(t *testing.T) {
	t.Parallel()
	server := semtechtest.NewNetworkServer(t)
	server.SetDeaf(true)
	r, plain := start(t, Config{SpoolDir: t.TempDir(), NetworkServer: server.Address()}), onAir(t, frame.Plain, 0x26000001)
	for tmst := range uint32(20) { // which take the agent seconds
		r.Push(semtechtest.Heard(plain, 1, tmst, 868.1))
		await.Until(t, "the outage to swallow it", func() bool { return server.Record().Unheard > int(tmst) })
	}
	server.SetDeaf(false)
	r.Push(semtechtest.Heard(plain, 1, 20, 868.1))
	wantFrames(t, server, plain, 21)
	knownbug.Expect(t, "no-forwarder-drops-missed-frames", func() error {
		if got := server.Record().Uplinks; got[len(got)-1].Tmst != 20 {
			return errors.New("the live frame came first")
		}
		return nil
	})
}

func TestAnEarlierAgentsSpoolForTheNetworkServerIsSentAndRemoved(t *testing.T) {
	t.Parallel()
	const frames = 40
	config, server, then := Config{SpoolDir: t.TempDir()}, semtechtest.NewNetworkServer(t), time.Now().Add(-time.Minute)
	leftover, plain := filepath.Join(config.SpoolDir, missedDir), onAir(t, frame.Plain, 0x26000001)
	s, err := spool.Open(leftover, 1<<20, then)
	for tmst := uint32(0); tmst < frames && err == nil; tmst++ {
		rxpk, _ := json.Marshal(semtechtest.Heard(plain, 1, tmst, 868.1))
		_, err = s.Append(&api.Report{Id: uint64(tmst + 1), Frame: semtech.Datagram{Version: semtech.Version, Gateway: eui, JSON: rxpk}.Bytes()}, then)
	}
	if err != nil || s.Close(then) != nil {
		t.Fatal(err)
	}
	config.NetworkServer = server.Address()
	server.SetDeaf(true)
	r := start(t, config)
	await.Until(t, "a try", func() bool { return server.Record().Unheard > 0 })
	requireLogged(t, r.stop(), "never_passed=0 ")

	server.SetDeaf(false)
	start(t, config)
	wantFrames(t, server, plain, frames)
	await.Until(t, "its removal", func() bool { _, err := os.Stat(leftover); return os.IsNotExist(err) })
}

func TestStandardFramesPassWithNoRadioCRC(t *testing.T) {
	server := semtechtest.NewNetworkServer(t)
	r := start(t, Config{SpoolDir: t.TempDir(), NetworkServer: server.Address()})
	join, plain := make([]byte, 23), onAir(t, frame.Plain, 0x26000001)
	asLongAsLean := append(bytes.Clone(plain), 1, 2)
	packets := []semtechtest.Packet{heardAs(join, 0), heardAs(plain, 0), heardAs(asLongAsLean, 0), heardAs(plain, 7)}
	for addr := range frame.DevAddr(256) { // some of which begin as a standard frame does
		r.Push(heardAs(onAir(t, frame.Lean, addr<<24|addr), 0), heardAs(onAir(t, frame.Strong, addr<<24|addr), 0))
	}
	r.Push(packets...)
	await.Until(t, "the frames", func() bool { return len(server.Record().Uplinks) >= len(packets) })
	if got := server.Record().Uplinks[:len(packets)]; !slices.EqualFunc(got, packets, func(u semtechtest.Uplink, want semtechtest.Packet) bool {
		return u.Stat == want.Stat && bytes.Equal(u.Data, want.Data)
	}) {
		t.Errorf("passed %v", got)
	}
}

// offerAgain gives a new resender some meters' frames, each with its place as its tmst. It returns how many have been acknowledged so far.
func offerAgain(t *testing.T, server *semtechtest.NetworkServer, throttle *semtech.Throttle, senders ...frame.DevAddr) (acked *atomic.Uint64) {
	r := newResender(server.Address(), eui, cmp.Or(throttle, semtech.NewThrottle()), new(resendCounters), slog.New(slog.DiscardHandler))
	t.Cleanup(r.close)
	for i, addr := range senders {
		rxpk, _ := json.Marshal(semtechtest.Heard(onAir(t, frame.Plain, addr), 1, uint32(i), 868.1))
		r.offer(eui, string(rxpk))
	}
	return &r.counts.acked
}

func TestResentFramesGoAtAPaceThatTheThingsStackTakes(t *testing.T) {
	t.Parallel()
	const frames = 200
	var senders []frame.DevAddr
	for addr := range frame.DevAddr(frames) {
		senders = append(senders, addr)
	}
	began := time.Now()
	acked := offerAgain(t, semtechtest.NewNetworkServer(t), nil, senders...)
	await.Until(t, "every frame", func() bool { return acked.Load() == frames })
	if took := time.Since(began); took < (frames-2)*time.Second/semtech.SpooledRate {
		t.Errorf("it took only %v", took)
	}
}

func TestAResentFrameDoesNotOvertakeItsMetersLast(t *testing.T) {
	t.Parallel()
	first := &resent{by: &resender{counts: new(resendCounters)}}
	if first.hasMadeWay(time.Now().Add(time.Hour)) {
		t.Error("the next goes before it is answered")
	}
	before := time.Now()
	first.Acked()
	if first.hasMadeWay(before.Add(semtech.MeterSpacing-1)) || !first.hasMadeWay(time.Now().Add(semtech.MeterSpacing)) {
		t.Error("the next does not go once the server has had its time")
	}

	server := semtechtest.NewNetworkServer(t)
	server.SetDelay(200 * time.Millisecond)
	acked := offerAgain(t, server, nil, 1, 1)
	await.Until(t, "the second frame", func() bool {
		return slices.ContainsFunc(server.Record().Uplinks, func(u semtechtest.Uplink) bool { return u.Tmst == 1 })
	})
	if acked.Load() == 0 {
		t.Error("it went before the first was answered")
	}
}

func TestASharedAgentsGatewaysBeginSlowlyTogether(t *testing.T) {
	t.Parallel()
	const gateways = 20
	server, throttle, began := semtechtest.NewNetworkServer(t), sharedThrift(nil).toServer, time.Now()
	for range gateways {
		offerAgain(t, server, throttle, 1)
	}
	await.Until(t, "every frame", func() bool { return len(server.Record().Uplinks) >= gateways })
	if took := time.Since(began); took < time.Second { // whereas each would send its first at once
		t.Errorf("it took only %v", took)
	}
}
