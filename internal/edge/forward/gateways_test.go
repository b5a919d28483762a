//go:build integration

package forward_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
)

// framesAt counts the distinct readings of c.load that a server has.
func framesAt(server *semtechtest.NetworkServer) int {
	distinct := map[uint32]bool{}
	for _, u := range server.Record().Uplinks {
		distinct[u.Tmst] = true
	}
	return len(distinct)
}

func TestOneIgnoredGatewayHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	const rate, stations = 1000, 11
	c, server := startCluster(t), semtechtest.NewNetworkServer(t)
	server.Ignore(1)
	forwarder := c.forward("network-server", server.Address(), "--settle-late", "--gateway-rate", "10000")
	// A meter's readings go one by one, so a busy machine cannot keep up, and must not be given more work for that. Nor may
	// the stations' reports pass each other by so many counters that the nodes have to search for each.
	c.holdsBack = func(number int) bool { return number >= min(int(c.acked.Load())+100, 3*api.SubscriptionAhead) }
	stop := c.load(1, rate) // so that one shard takes far more than it may send ahead
	await.Until(t, "the others' frames", func() bool { return framesAt(server) > 2*api.SubscriptionAhead })
	sent := stop()
	ignored := (sent + stations - 1) / stations
	await.Until(t, "just the ignored gateway's readings to be in doubt", func() bool {
		return framesAt(server) == sent-ignored && c.unconfirmed("network-server") == 0 && len(c.inDoubt("network-server")) == ignored
	})
	awaitLogged(t, forwarder, "gateway=0000000000000001")
	must(c.admin.PutMeters(t.Context(), registered(1)))
	station := must(client.NewStation(must(c.Issue(pki.StationIdentity(stations+1))), client.StationOptions{}))
	defer station.Close()
	server.Ignore(1, stations+1)
	check(station.Offer(&api.Report{Id: 1, Frame: onAir(1, 1), FrequencyHz: 868_100_000, DataRate: 7, Tmst: uint32(sent)}, time.Now()))
	await.Until(t, "a quiet meter's reading to be in doubt", func() bool { return len(c.inDoubt("network-server")) == ignored+1 })
	server.Ignore()
	await.Until(t, "them to follow", func() bool { return framesAt(server) == sent+1 })
	overtaken := (sent + stations - 2) / stations // all but the meter's last reading
	await.Until(t, "just the overtaken to stay in doubt", func() bool {
		doubtful := c.inDoubt("network-server")
		return len(doubtful) == overtaken && !slices.ContainsFunc(doubtful, func(r *api.Reading) bool { return r.DevEui != uint64(fleet.EUI(0)) })
	})
}

func TestAnIgnoredGatewaysReadingsOutliveTheForwarder(t *testing.T) {
	t.Parallel()
	c, server := startCluster(t), semtechtest.NewNetworkServer(t)
	server.Ignore(1)
	forwarder := c.forward("network-server", server.Address(), "--settle-late")
	stop := c.load(100, 100)
	await.Until(t, "the other gateway's frames", func() bool { return framesAt(server) > 20 })
	sent := stop()
	await.Until(t, "the rest of them", func() bool { return framesAt(server) == sent/2 })
	check(forwarder.Stop(t.Context()))
	// The server cannot show that the forwarder has got to the ignored gateway's last readings. Those that it has not tried are not in doubt, and wait for the next.
	if untried := int(c.unconfirmed("network-server")); untried > 0 {
		doubtful := len(c.inDoubt("network-server"))
		if t.Logf("%d readings were left untried", untried); doubtful+untried != sent-sent/2 {
			t.Errorf("%d of %d readings are in doubt, and %d wait", doubtful, sent, untried)
		}
		next := c.forward("network-server", server.Address(), "--settle-late")
		await.Until(t, "those to be tried", func() bool { return c.unconfirmed("network-server") == 0 })
		check(next.Stop(t.Context()))
	}
	if doubtful := len(c.inDoubt("network-server")); doubtful != sent-sent/2 {
		t.Errorf("%d of %d readings are in doubt", doubtful, sent)
	}
	server.Ignore()
	said := run(t, c.forwardArgs("network-server", server.Address(), "--replay")...)
	if doubtful := len(c.inDoubt("network-server")); framesAt(server) != sent || doubtful != sent-sent/2 || !strings.Contains(said, "consumers replay ops/network-server --settle") {
		t.Errorf("the server has %d of %d, and %d are in doubt after a replay that said %s", framesAt(server), sent, doubtful, said)
	}
	run(t, c.forwardArgs("network-server", server.Address(), "--replay", "--settle-late")...)
	if left := len(c.inDoubt("network-server")); left > 0 {
		t.Errorf("%d stay in doubt", left)
	}
}

func TestTheServerGetsEachGatewaysBestCopyOfTheLatestFrame(t *testing.T) {
	c, server := startCluster(t), semtechtest.NewNetworkServer(t)
	meter := &frame.Session{Addr: 0x26011f2a, NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}, Profile: frame.Lean, Usual: frame.Header{Port: 1, Confirmed: true}}
	c.reweave("meters", "import", "--profile", "lean", "--confirmed", file(t, "meters.csv",
		fmt.Sprintf("dev_eui;dev_addr;f_nwk_s_int_key;app_s_key;last_f_cnt_up\n70b3d57ed0000001;%v;%x;%x;40\n", meter.Addr, meter.NwkSKey[:], meter.AppSKey[:])))
	forwarder := c.forward("network-server", server.Address())
	far, near := c.startGateway(1, server.Address()), c.startGateway(2, server.Address())
	awaitLogged(t, far.agent, "connected")
	awaitLogged(t, near.agent, "connected")
	rxpk := func(fcnt, tmst uint32, mhz float64, rssi int) string {
		onAir, _, err := frame.Default().Encode(nil, meter, frame.Uplink{FCnt: fcnt, Header: meter.Usual, Payload: make([]byte, 40)})
		check(err)
		return fmt.Sprintf(`{"tmst":%d,"freq":%g,"rssi":%d,"stat":0,"modu":"LORA","datr":"SF7BW125","codr":"4/6","data":%q}`,
			tmst, mhz, rssi, base64.StdEncoding.EncodeToString(onAir))
	}
	hear := func(g gateway, fcnt, tmst uint32, mhz float64, rssi int) {
		g.PushJSON(`{"rxpk":[` + rxpk(fcnt, tmst, mhz, rssi) + `]}`)
	}
	tmsts := func() (got []uint32) {
		for _, u := range server.Record().Uplinks {
			got = append(got, u.Tmst)
			if u.Codr != "4/6" {
				t.Fatalf("got %+v", u)
			}
		}
		slices.Sort(got)
		return slices.Compact(got)
	}
	near.PushJSON(`{"rxpk":[` + rxpk(41, 1, 867.3, -100) + "," + rxpk(41, 3, 868.3, -35) + `]}`) // a ghost ends when its frame does
	hear(far, 41, 2, 868.3, -120)
	await.Until(t, "both gateways' copies", func() bool { return len(tmsts()) >= 2 })
	hear(near, 42, 60_000_000, 868.1, -35)
	await.Until(t, "the next frame", func() bool { return len(tmsts()) >= 3 && c.unconfirmed("network-server") == 0 })

	// Only the cluster now knows the latest counter. A gateway's buffer gives up old copies.
	check(forwarder.Stop(t.Context()))
	c.forward("network-server", server.Address())
	time.Sleep(time.Second)
	hear(far, 41, 70_000_000, 868.5, -120)
	time.Sleep(time.Second)
	hear(far, 42, 80_000_000, 868.5, -120)
	await.Until(t, "the retransmission", func() bool { return slices.Contains(tmsts(), 80_000_000) })
	if got := tmsts(); !slices.Equal(got, []uint32{2, 3, 60_000_000, 80_000_000}) {
		t.Errorf("the server got the copies %v", got)
	}
}

func TestAReplayKeepsToItsShare(t *testing.T) {
	t.Parallel()
	c, server := startCluster(t), semtechtest.NewNetworkServer(t)
	stop := c.load(100, 1000)
	await.Until(t, "readings in most shards", func() bool { return c.acked.Load() >= 100 })
	sent := stop()
	// Each holder leaves in doubt what it was sent, for the next to find.
	await.Until(t, "all to be in doubt", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		must(c.admin.Register(t.Context(), consumerName+"/network-server"))
		_ = c.admin.NewSubscription(consumerName+"/network-server", client.SubscribeOptions{ManualConfirm: true}).Run(ctx, func(*api.ReadingBatch) error { return nil })
		return len(c.inDoubt("network-server")) == sent
	})
	run(t, c.forwardArgs("network-server", server.Address(), "--replay", "--settle-late", "--share", "1/2")...)
	left := c.consumer("network-server").InDoubt
	if slices.ContainsFunc(left, func(s *api.Span) bool { return s.Shard%2 == 0 }) || len(left) == 0 || framesAt(server) != sent-len(c.inDoubt("network-server")) {
		t.Errorf("the server has %d of %d, and in doubt are %v", framesAt(server), sent, left)
	}
}

func TestAReplacedHolderSettlesWhatItConfirmsUnlessItKeepsDoubts(t *testing.T) {
	t.Parallel()
	const readings = 5
	c, wantInDoubt := startCluster(t), map[string]int{"settles": 0, "keeps": readings}
	for name := range wantInDoubt {
		must(c.admin.Register(t.Context(), consumerName+"/"+name))
	}
	c.backlogOfOneMeter(readings)
	for name, want := range wantInDoubt {
		first := c.admin.NewSubscription(consumerName+"/"+name, client.SubscribeOptions{ManualConfirm: true, KeepDoubts: want > 0})
		inHand, ended := make(chan *api.ReadingBatch, 1), make(chan error, 1)
		go func() {
			ended <- first.Run(t.Context(), func(b *api.ReadingBatch) error {
				if len(b.Readings) > 0 && b.NextOffset == readings {
					inHand <- b
				}
				return nil
			})
		}()
		last := <-inHand
		check(c.admin.NewSubscription(consumerName+"/"+name, client.SubscribeOptions{}).Take(t.Context()))
		if err := <-ended; !errors.Is(err, client.ErrFenced) {
			t.Fatal(err)
		}
		first.Confirm(last)
		if err := first.Abandon(t.Context(), nil); !errors.Is(err, client.ErrFenced) || len(c.inDoubt(name)) != want {
			t.Errorf("a holder that %s leaves %d in doubt: %v", name, len(c.inDoubt(name)), err)
		}
	}
}

func TestABacklogReachesTheServerAndStaysInDoubtUntilItIsSettled(t *testing.T) {
	t.Parallel()
	const meters, name = 300, consumerName + "/network-server"
	c, server := startCluster(t), semtechtest.NewNetworkServer(t)
	c.register(meters)
	probes := must(localcluster.FreeAddress())
	c.forward("network-server", server.Address(), "--http", probes)
	station := must(client.NewStation(must(c.Issue(pki.StationIdentity(1))), client.StationOptions{}))
	defer station.Close()
	for meter := range uint32(meters) {
		check(station.Offer(&api.Report{Id: uint64(meter), Frame: onAir(meter, 1), FrequencyHz: 868_100_000, DataRate: 7, Tmst: meter}, time.Now().Add(-time.Hour)))
	}
	await.Until(t, "all to be sent, and in doubt", func() bool {
		return framesAt(server) == meters && c.unconfirmed("network-server") == 0 && len(c.inDoubt("network-server")) == meters
	})
	awaitPage(t, probes, "/metrics", fmt.Sprintf("reweave_forward_readings_total{consumer=%q} %d\n", name, meters)) // or a standby would take it for stalled
	if saved := strings.Count(c.reweave("consumers", "replay", name, "--settle"), `"dev_eui"`); saved != meters || len(c.inDoubt("network-server")) > 0 {
		t.Errorf("%d readings were saved, and %d stay in doubt", saved, len(c.inDoubt("network-server")))
	}
}

func TestLiveReadingsPassAStationsBacklog(t *testing.T) {
	t.Parallel()
	const backlog, earlier = 12_000, 200 // the first takes two minutes, and the second is live traffic in every shard
	c, server := startCluster(t), semtechtest.NewNetworkServer(t)
	c.register(backlog + 1 + earlier)
	c.forward("network-server", server.Address())
	station := must(client.NewStation(must(c.Issue(pki.StationIdentity(1))), client.StationOptions{OnAck: func(ids []uint64) { c.acked.Add(int64(len(ids))) }}))
	defer station.Close()
	hear := func(meter uint32, at time.Time) {
		report := &api.Report{Id: uint64(meter), Frame: onAir(meter, 1), FrequencyHz: 868_100_000, DataRate: 7, Tmst: meter}
		await.Until(t, "room at the station", func() bool { return station.Offer(report, at) == nil })
	}
	for meter := range uint32(earlier) {
		hear(backlog+1+meter, time.Now())
	}
	await.Until(t, "the earlier readings", func() bool { return framesAt(server) == earlier })
	for meter := range uint32(backlog) {
		hear(meter, time.Now().Add(-time.Hour))
	}
	await.Until(t, "the backlog to be stored", func() bool { return c.acked.Load() == earlier+backlog })
	hear(backlog, time.Now())
	await.Until(t, "the live reading", func() bool {
		return slices.ContainsFunc(server.Record().Uplinks, func(u semtechtest.Uplink) bool { return u.Tmst == backlog })
	})
	if before := framesAt(server); before > backlog/2 {
		t.Errorf("it came after %d others", before)
	}
}
