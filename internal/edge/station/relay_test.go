package station

import (
	"context"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/edge/station/spool"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/long"
)

// watchedRelay has what a relay has given to the cluster and to the resender.
type watchedRelay struct {
	*relay
	reports chan *api.Report
	resent  chan string
	stands  atomic.Int32
}

// relayTo starts a relay to a name with some addresses, and sends it a keep-alive.
func relayTo(t *testing.T, addresses ...string) *watchedRelay {
	r := &watchedRelay{reports: make(chan *api.Report, 1000), resent: make(chan string, 1000)}
	r.relay = newRelay(t.Context(), relayConfig{
		server: func(context.Context) (all []netip.AddrPort, _ error) {
			for _, address := range addresses {
				all = append(all, netip.MustParseAddrPort(address))
			}
			return all, nil
		},
		report: func(h heard) {
			for _, report := range h.reports {
				r.reports <- report
			}
		},
		resend:     func(_ uint64, rxpk string) { r.resent <- rxpk },
		forwarding: func() (api.Forwarding, bool) { return api.Forwarding(r.stands.Load()), true },
		local:      semtechtest.Listen(t), counts: new(counters),
	}, slog.New(slog.DiscardHandler))
	t.Cleanup(r.close)
	r.pass(semtech.Datagram{Version: semtech.Version, Token: 1, Kind: semtech.PullData, Gateway: eui}, netip.MustParseAddrPort(semtechtest.Listen(t).LocalAddr().String()))
	return r
}

// hear relays a frame with a good CRC, which is reported unless its meter is 0.
func (r *watchedRelay) hear(meter frame.DevAddr, tmst uint32, first byte) {
	report := &api.Report{Frame: []byte{first}, Crc: api.RadioCRC_RADIO_CRC_GOOD, Tmst: tmst, DataRate: 7}
	r.push(semtech.Datagram{Version: semtech.Version, Gateway: eui}, []passed{{semtech.Uplink{Report: report, RXPK: semtech.RXPK(report)}, meter, meter != 0}}, "", time.Now())
}

func (r *watchedRelay) wantReport(t *testing.T, tmst uint32, want api.Relay) {
	t.Helper()
	await.Until(t, "a report", func() bool { return len(r.reports) > 0 })
	if report := <-r.reports; report.Tmst != tmst || report.Relay() != want {
		t.Fatalf("frame %d is reported as %v, want frame %d as %v", report.Tmst, report.Relay(), tmst, want)
	}
}

// wantPassedOnce relays a join and an uplink.
func wantPassedOnce(t *testing.T, r *watchedRelay, server *semtechtest.NetworkServer) {
	r.hear(0, 1, joinRequest)
	r.hear(0, 2, unconfirmedUp)
	await.Until(t, "an end to the frames", func() bool { return len(r.unacknowledged()) == 0 })
	if got := server.Record().Uplinks; len(got) != 2 || len(r.resent) > 0 {
		t.Errorf("the server got %+v, and %d would be sent again", got, len(r.resent))
	}
}

func TestAMissedFrameHasOneOwner(t *testing.T) {
	for stands, resent := range map[api.Forwarding]int{api.Forwarding_FORWARDING_NONE: 2, api.Forwarding_FORWARDING_CURRENT: 1} {
		t.Run(stands.String(), func(t *testing.T) {
			t.Parallel()
			server := semtechtest.NewNetworkServer(t)
			server.SetDeaf(true)
			r := relayTo(t, server.Address())
			r.stands.Store(int32(stands))
			r.hear(0, 1, joinRequest)
			r.hear(0, 2, unconfirmedUp)
			r.hear(7, 3, unconfirmedUp)
			if r.wantReport(t, 3, api.Relay_RELAY_OWED); len(r.resent) != resent {
				t.Errorf("the agent tries %d frames again", len(r.resent))
			}
		})
	}
}

func TestALiveFrameIsLeftToTheForwarderThatHasItsMetersLast(t *testing.T) {
	t.Parallel()
	server := semtechtest.NewNetworkServer(t)
	server.SetDeaf(true)
	r := relayTo(t, server.Address())
	r.stands.Store(int32(api.Forwarding_FORWARDING_BEHIND))
	r.hear(7, 1, unconfirmedUp)
	r.wantReport(t, 1, api.Relay_RELAY_OWED)
	server.SetDeaf(false)
	r.hear(7, 2, unconfirmedUp)
	r.wantReport(t, 2, api.Relay_RELAY_OWED)
	meter := frame.DevAddr(100)
	await.Until(t, "another meter's frame to be answered", func() bool { // a busy machine may make the server seem silent
		meter++
		r.hear(meter, 3, unconfirmedUp)
		return (<-r.reports).Relay() == api.Relay_RELAY_ANSWERED
	})
	if got := server.Record().Uplinks; slices.ContainsFunc(got, func(u semtechtest.Uplink) bool { return u.Tmst == 2 }) {
		t.Errorf("the server got %+v", got)
	}
}

func TestNothingIsLostAtASilentAddressOfTheServer(t *testing.T) {
	t.Parallel()
	server := semtechtest.NewNetworkServer(t)
	server.Register(eui)
	r := relayTo(t, semtechtest.Listen(t).LocalAddr().String(), server.Address())
	wantPassedOnce(t, r, server)
	await.Until(t, "a way for downlinks", func() bool { return server.Record().Routes == 1 })
}

func TestASlowServerGetsEachFrameOnce(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	server := semtechtest.NewNetworkServer(t)
	server.SetDelay(serverPatience + 500*time.Millisecond)
	r := relayTo(t, server.Address())
	await.Until(t, "an answer to the keep-alive", func() bool { return r.unanswered.Load() == 0 })
	wantPassedOnce(t, r, server)
}

func TestAJoinDoesNotShareTheFateOfAnOddFrameBesideIt(t *testing.T) {
	server := semtechtest.NewNetworkServer(t)
	r := start(t, Config{SpoolDir: t.TempDir(), NetworkServer: server.Address()})
	odd := heardAs([]byte{unconfirmedUp, 1}, 1)
	odd.Codr = semtechtest.OddCodingRate
	r.Push(odd, heardAs(make([]byte, 23), 1))
	await.Until(t, "the join", func() bool { return len(server.Record().Uplinks) == 1 })
}

func TestAStopWaitsForTheServersLastAnswers(t *testing.T) {
	t.Parallel()
	server := semtechtest.NewNetworkServer(t)
	server.SetDelay(2 * tick)
	await.Until(t, "a stop that leaves no file", func() bool { // a busy machine may make the server slower than any wait
		dir := t.TempDir()
		r := start(t, Config{SpoolDir: dir, NetworkServer: server.Address()})
		r.Push(heardAs([]byte{unconfirmedUp, 1}, 1))
		requireLogged(t, r.stop(), "passed=1 ")
		return !spool.HasSegments(filepath.Join(dir, missedDir))
	})
}
