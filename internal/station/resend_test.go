package station

import (
	"bytes"
	"cmp"
	"encoding/json"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/station/semtech"
	"fernmoor.example/reweave/internal/station/semtech/semtechtest"
)

func TestFramesOfAnOutageReachTheNetworkServerLater(t *testing.T) {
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
				r.stop()
				start(t, config)
			}
			server.SetDeaf(false)
			got := map[uint32]bool{}
			await.Until(t, "every frame", func() bool {
				for _, u := range server.Record().Uplinks {
					got[u.Tmst] = true
					if u.Gateway != eui || !bytes.Equal(u.Data, plain) {
						t.Fatalf("got %+v", u)
					}
				}
				return len(got) == frames
			})
		})
	}
}

func TestAcknowledgedFramesAreNotKept(t *testing.T) {
	server := semtechtest.NewNetworkServer(t)
	out := inlet{make(chan heard, 1), new(outboxCounters)}
	r := newRelay(t.Context(), semtech.ByName(server.Address()), nil, out, nil, new(counters), slog.New(slog.DiscardHandler))
	r.push(semtech.Datagram{Version: semtech.Version}, []semtech.Uplink{{Report: &api.Report{Frame: []byte{0x40}}, RXPK: `{"stat":1,"data":"QA=="}`}}, "")
	await.Until(t, "the acknowledgement", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.pushes) == 0
	})
	r.close()
	if len(out.queue) > 0 {
		t.Error("the frame would be sent again")
	}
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

// offerSpooled gives a new uplink to a server some meters' frames, each with its place as its tmst. It returns how many have been acknowledged so far.
func offerSpooled(t *testing.T, server *semtechtest.NetworkServer, throttle *semtech.Throttle, senders ...frame.DevAddr) (acked *atomic.Int32) {
	acked = new(atomic.Int32)
	uplink, _ := networkServer(server.Address(), eui, cmp.Or(throttle, semtech.NewThrottle()), slog.New(slog.DiscardHandler))(func(ids []uint64, answer Answer) {
		if answer == Acked {
			acked.Add(int32(len(ids)))
		}
	})
	t.Cleanup(uplink.Close)
	for i, addr := range senders {
		data := onAir(t, frame.Plain, addr)
		rxpk, _ := json.Marshal(semtechtest.Heard(data, 1, uint32(i), 868.1))
		report := toResend(eui, semtech.Uplink{Report: &api.Report{Frame: data}, RXPK: string(rxpk)})
		await.Until(t, "a sign of life", func() bool { return uplink.Offer(report, time.Time{}) == nil })
	}
	return acked
}

func TestTheSpoolGoesAtAPaceThatTheThingsStackTakes(t *testing.T) {
	t.Parallel()
	const frames = 200
	var senders []frame.DevAddr
	for addr := range frame.DevAddr(frames) {
		senders = append(senders, addr)
	}
	began := time.Now()
	acked := offerSpooled(t, semtechtest.NewNetworkServer(t), nil, senders...)
	await.Until(t, "every frame", func() bool { return acked.Load() == frames })
	if took := time.Since(began); took < (frames-2)*time.Second/semtech.SpooledRate {
		t.Errorf("it took only %v", took)
	}
}

func TestASpooledFrameDoesNotOvertakeItsMetersLast(t *testing.T) {
	t.Parallel()
	first, second := &resent{answered: func(Answer) {}}, new(resent)
	second.ahead = first
	if second.Ready(time.Now().Add(time.Hour)) {
		t.Error("it goes before the last is answered")
	}
	before := time.Now()
	first.Acked()
	if second.Ready(before.Add(semtech.MeterSpacing-1)) || !second.Ready(time.Now().Add(semtech.MeterSpacing)) {
		t.Error("it does not go once the server has had its time")
	}

	server := semtechtest.NewNetworkServer(t)
	server.SetDelay(200 * time.Millisecond)
	acked := offerSpooled(t, server, nil, 1, 1)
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
		offerSpooled(t, server, throttle, 1)
	}
	await.Until(t, "every frame", func() bool { return len(server.Record().Uplinks) >= gateways })
	if took := time.Since(began); took < time.Second { // whereas each would send its first at once
		t.Errorf("it took only %v", took)
	}
}
