package station

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"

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
	r := newRelay(t.Context(), semtech.ByName(server.Address()), nil, out, new(counters), slog.New(slog.DiscardHandler))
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
