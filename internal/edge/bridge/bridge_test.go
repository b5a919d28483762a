package bridge

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/bridge/lns"
	"fernmoor.example/reweave/internal/edge/bridge/lns/lnstest"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
)

const eui, withCertificate, withWrongToken = 0x00800000a0001234, 2, 3

var uplink = []byte{0x80, 1, 2, 3, 4, 0, 1, 0, 1, 9, 1, 2, 3, 4}

type rig struct {
	*lnstest.Server
	address *net.UDPAddr
}

// start lists the gateways above and the first so many, at 127.0.0.1. The forwarder is at 127.0.0.2.
func start(t testing.TB, gateways int) rig {
	server, list := lnstest.NewServer(t), GatewayList{}
	for gateway := range frame.EUI64(max(gateways, withWrongToken)) {
		list[gateway+1] = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	}
	list[eui] = list[1]
	config := Config{Socket: semtechtest.Listen(t), Server: lns.Server{Roots: x509.NewCertPool()}, Log: slog.New(slog.DiscardHandler),
		List: func() (GatewayList, error) { return list, nil }, Forwarders: []netip.Prefix{netip.MustParsePrefix("127.0.0.2/32")},
		Credential: func(gateway frame.EUI64) (lns.Credential, error) {
			if gateway == withCertificate {
				return lns.Credential{Certificate: &server.TLS.Certificates[0]}, nil
			} else if gateway == withWrongToken && gateways == 0 {
				gateway = eui
			}
			return lns.Credential{Header: map[string][]string{"Authorization": {lnstest.Token(uint64(gateway))}}}, nil
		}}
	config.Server.Roots.AddCert(server.Certificate())
	config.Server.URL, _ = lns.ParseURL(server.Address())
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := Run(ctx, config); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() { stop(); running.Wait() })
	return rig{server, config.Socket.LocalAddr().(*net.UDPAddr)}
}

func (r rig) gateway(t testing.TB, eui uint64) *semtechtest.Gateway {
	return semtechtest.NewGateway(t, eui, r.address.String())
}

func (r rig) awaitMessage(t *testing.T, kind string, n int) lnstest.Message {
	t.Helper()
	await.Until(t, "a "+kind, func() bool { return len(r.Messages(kind)) >= n })
	return r.Messages(kind)[n-1]
}

// push sends a datagram with the token 7, and reports whether that is soon acknowledged.
func (r rig) push(from *net.UDPConn, packets ...semtechtest.Packet) bool {
	body, _ := json.Marshal(map[string]any{"rxpk": packets})
	_, _ = from.WriteToUDP(semtech.Datagram{Version: semtech.Version, Token: 7, Gateway: eui, JSON: body}.Bytes(), r.address)
	_ = from.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	_, err := from.Read(make([]byte, 100))
	return err == nil
}

func TestAnAgentAndTheForwarderShareAGatewaysConnection(t *testing.T) {
	r := start(t, 0)
	for i, gateway := range []uint64{eui, withCertificate} {
		agent, join := r.gateway(t, gateway), append([]byte{0}, bytes.Repeat([]byte{0xa1, 7}, 11)...)
		agent.Pull()
		agent.Push(semtechtest.Heard(join, 1, 1000, 868.1))
		agent.From("127.0.0.2").Push(semtechtest.Heard(uplink, 1, 2000, 868.3))
		for j, sent := range []struct {
			kind string
			data []byte
			tmst uint32
		}{{"jreq", join, 1000}, {"updf", uplink, 2000}} {
			got, diid := r.Messages(sent.kind)[i], 2*i+j+1 // it was acknowledged, so the server has it
			if !bytes.Equal(got.Frame(), sent.data) || got.Gateway != gateway || got.DR != 5 || got.RefTime < 1.8e9 || r.Answer(got, diid) != nil {
				t.Fatalf("the server got %+v", got)
			}
			if txpk, came := agent.Downlink(await.Patience); !came || txpk.Tmst != sent.tmst+semtechtest.ReceiveDelay || !bytes.Equal(txpk.Data, sent.data) || txpk.Datr != "SF7BW125" {
				t.Fatalf("the gateway got %+v", txpk)
			}
			if done := r.awaitMessage(t, "dntxed", diid); done.DIID != uint32(diid) || done.XTime != got.UpInfo.XTime+semtechtest.ReceiveDelay {
				t.Errorf("the server is told %+v", done)
			}
		}
	}
}

func TestADownlinkThatMissesItsFirstWindowTakesTheSecond(t *testing.T) {
	r := start(t, 0)
	agent := r.gateway(t, eui)
	agent.Pull()
	agent.Push(semtechtest.Heard(uplink, 1, 1000, 868.1))
	if r.Send(eui, `{"msgtype":"runcmd","command":"reboot"}`) != nil || r.Send(eui, `not JSON`) != nil || r.Answer(r.Messages("updf")[0], 1) != nil {
		t.Fatal("the gateway is not connected")
	}
	agent.RefuseAsLate()
	if txpk, came := agent.Downlink(await.Patience); !came || txpk.Tmst != 1000+semtechtest.ReceiveDelay+1_000_000 || txpk.Freq != 869.525 {
		t.Errorf("the gateway got %+v", txpk)
	}
	if r.awaitMessage(t, "dntxed", 1); len(r.Messages("dntxed")) != 1 {
		t.Error("the refused window is confirmed too")
	}
}

func TestADatagramIsAcknowledgedOnlyOnceTheServerHasReadIt(t *testing.T) {
	r, sender, heard := start(t, 0), semtechtest.Listen(t), semtechtest.Heard(uplink, 1, 1000, 868.1)
	r.gateway(t, eui).Pull()
	r.Reading.Lock()
	answered := r.push(sender, heard)
	answered = r.push(sender, heard) || answered // as a sender repeats it
	r.Reading.Unlock()
	await.Until(t, "the answer", func() bool { return r.push(sender, heard) })
	if got := len(r.Messages("updf")); answered || got != 1 {
		t.Errorf("it was answered early: %v, and the server has it %d times", answered, got)
	}

	r.SetDown(true)
	other := semtechtest.Listen(t)
	if r.push(other, heard) {
		t.Error("it is answered while the server is down")
	}
	r.SetDown(false)
	await.Until(t, "a new connection", func() bool { return r.push(other, heard) })
	r.awaitMessage(t, "updf", 2)
}

func TestAFrameThatThePlanHasNoRateForIsNotAcknowledged(t *testing.T) {
	r, odd := start(t, 0), semtechtest.Heard(uplink, 1, 1, 868.1)
	odd.Datr = "SF8BW500"
	r.gateway(t, eui).Pull()
	if r.push(semtechtest.Listen(t), odd, semtechtest.Heard(uplink, 1, 2, 868.1)) {
		t.Error("it would count as delivered")
	}
	r.gateway(t, eui).Push(semtechtest.Heard([]byte{1, 2, 3}, 1, 3, 868.1), semtechtest.Heard(uplink, -1, 4, 868.1))
	if got := r.Messages("updf"); len(got) != 1 || uint32(got[0].UpInfo.XTime) != 2 {
		t.Errorf("the server got %+v", got)
	}
}

func TestOnlyListedSourcesAndAcceptedGatewaysAreAnswered(t *testing.T) {
	r, heard := start(t, 0), semtechtest.Heard(uplink, 1, 1, 868.1)
	agent := r.gateway(t, eui)
	agent.Pull()
	for name, g := range map[string]*semtechtest.Gateway{
		"another address": agent.From("127.0.0.3"), "an unlisted gateway": r.gateway(t, 99), "the same, from the forwarder": r.gateway(t, 99).From("127.0.0.2"),
		"a wrong token": r.gateway(t, withWrongToken), "the forwarder's probe": r.gateway(t, semtech.ProbeGateway).From("127.0.0.2"),
	} {
		if g.IsAnswered(heard) || len(r.Messages("updf")) > 0 {
			t.Errorf("%s is answered", name)
		}
	}
	agent.From("127.0.0.2").IsAnswered(heard) // whose PULL_DATA must not draw the downlinks off
	if err := r.Answer(r.awaitMessage(t, "updf", 1), 1); err != nil {
		t.Fatal(err)
	}
	if _, came := agent.Downlink(await.Patience); !came {
		t.Error("the agent gets no downlink")
	}
}

func TestTheCounterRunsOnThroughWrapsAndLateFrames(t *testing.T) {
	c, began := newCounter(), time.Unix(1e9, 0)
	const first = 0xffff0000
	zero := c.extend(first, began)
	for _, step := range []struct{ came, heard time.Duration }{
		{time.Second, time.Second}, {2 * time.Second, -20 * time.Minute}, {3 * time.Second, 3 * time.Second}, {5 * time.Hour, 5 * time.Hour},
	} {
		if got := c.extend(uint32(first+step.heard.Microseconds()), began.Add(step.came)); got != zero+lns.XTime(step.heard.Microseconds()) {
			t.Errorf("%+v gives %d after the first", step, got-zero)
		}
	}
}

// BenchmarkFleet has the forwarder's pusher send a frame at a time through 1,800 gateways. The server's work is counted too.
func BenchmarkFleet(b *testing.B) {
	const gateways = 1800
	r, frames := start(b, gateways), new(sync.WaitGroup)
	pusher := semtech.NewPusher(semtech.PusherConfig{Address: r.address.String(), ResendAfter: time.Second, GatewayRate: 1000, Log: slog.New(slog.DiscardHandler)})
	defer pusher.Close()
	send := func(n int) {
		for i := range n {
			frames.Add(1)
			rxpk, _ := json.Marshal(semtechtest.Heard(append(uplink, make([]byte, 39)...), 1, uint32(i), 868.1))
			pusher.Push(uint64(1+i%gateways), semtech.Live, awaited{string(rxpk), frames})
		}
		frames.Wait()
	}
	send(gateways)
	b.ResetTimer()
	for left := b.N; left > 0; left -= gateways {
		send(min(left, gateways))
	}
}

type awaited struct {
	rxpk string
	*sync.WaitGroup
}

func (f awaited) RXPK() string        { return f.rxpk }
func (f awaited) Acked()              { f.Done() }
func (f awaited) Refused()            { f.Done() }
func (awaited) Wanted(time.Time) bool { return true }
func (awaited) Ready(time.Time) bool  { return true }
func (awaited) Sent(time.Time)        {}
func (awaited) Ignored()              {}
func (awaited) Delayed()              {}
