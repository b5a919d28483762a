package station

import (
	"context"
	"log/slog"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/station/semtech"
	"fernmoor.example/reweave/internal/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/station/spool"
)

// relayTo starts a relay to a name with some addresses, and sends it a keep-alive.
func relayTo(t *testing.T, addresses ...string) *relay {
	r := newRelay(t.Context(), func(context.Context) (all []netip.AddrPort, _ error) {
		for _, address := range addresses {
			all = append(all, netip.MustParseAddrPort(address))
		}
		return all, nil
	}, semtechtest.Listen(t), inlet{make(chan heard, 2), new(outboxCounters)}, nil, new(counters), slog.New(slog.DiscardHandler))
	t.Cleanup(r.close)
	r.pass(semtech.Datagram{Version: semtech.Version, Token: 1, Kind: semtech.PullData, Gateway: eui}, netip.MustParseAddrPort(semtechtest.Listen(t).LocalAddr().String()))
	return r
}

// wantPassedOnce relays a join and an uplink.
func wantPassedOnce(t *testing.T, r *relay, server *semtechtest.NetworkServer) {
	for first, data := range map[byte]string{joinRequest: "AA==", unconfirmedUp: "QA=="} {
		r.push(semtech.Datagram{Version: semtech.Version, Gateway: eui}, []semtech.Uplink{{Report: &api.Report{Frame: []byte{first}}, RXPK: `{"stat":1,"data":"` + data + `"}`}}, "")
	}
	await.Until(t, "an end to the frames", func() bool { return len(r.unacknowledged()) == 0 })
	if got := server.Record().Uplinks; len(got) != 2 || len(r.toResend.queue) > 0 {
		t.Errorf("the server got %+v, and %d would be sent again", got, len(r.toResend.queue))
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
		return !spool.HasSegments(filepath.Join(dir, serverSpool))
	})
}
