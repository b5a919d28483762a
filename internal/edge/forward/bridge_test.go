//go:build integration

package forward_test

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/bridge/lns/lnstest"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// It follows docs/basics-station.md, with the installed binary alone.
func TestABasicsStationServerGetsEveryReadingAndAnswers(t *testing.T) {
	const gatewayEUI frame.EUI64 = 0x00800000a0000001
	c, server, address := startCluster(t), lnstest.NewServer(t), must(localcluster.FreeAddress())
	meter := &frame.Session{Addr: 0x26011f2a, NwkSKey: frame.Key{1, 2}, AppSKey: frame.Key{3, 4}, Profile: frame.Strong, Usual: frame.Header{Port: 1, Confirmed: true}}
	c.reweave("meters", "import", "--profile", "strong", "--confirmed", file(t, "meters.csv",
		fmt.Sprintf("dev_eui;dev_addr;f_nwk_s_int_key;app_s_key;last_f_cnt_up\n70b3d57ed0000001;%v;%x;%x;0\n", meter.Addr, meter.NwkSKey[:], meter.AppSKey[:])))
	start(t, binary, "bridge", server.Address(), "--listen", address, "--forwarder", "127.0.0.1",
		"--gateways", file(t, "gateways.csv", fmt.Sprintf("gateway_eui,address\n%v,127.0.0.1\n", gatewayEUI)),
		"--keys", filepath.Dir(file(t, gatewayEUI.String()+".key", "Authorization: Bearer "+lnstest.Token(uint64(gatewayEUI))+"\r\n")),
		"--ca", file(t, "ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))))
	g := c.startGateway(gatewayEUI, address)

	// send has the meter send a strong frame, which only the forwarder can pass on, or a plain one. It returns the standard frame.
	send := func(fcnt uint32, plain bool) []byte {
		uplink := frame.Uplink{FCnt: fcnt, Header: meter.Usual, Payload: make([]byte, frame.DefaultReadingLen)}
		if plain {
			uplink.FOpts = []byte{0x02}
		}
		onAir, _, err := frame.Default().Encode(nil, meter, uplink)
		check(err)
		g.Push(semtechtest.Heard(onAir, map[bool]int{true: 1}[plain], fcnt*2_000_000, 868.1))
		return must(frame.AppendPHYPayload(nil, meter, uplink))
	}
	arrival := func(standard []byte) (at int) {
		await.Until(t, "the frame", func() bool {
			at = slices.IndexFunc(server.Messages("updf"), func(m lnstest.Message) bool { return bytes.Equal(m.Frame(), standard) })
			return at >= 0
		})
		return at
	}
	c.reweave("consumers", "register", consumerName+"/network-server")
	c.forward("network-server", address)
	for i, plain := range []bool{false, true} {
		fcnt := uint32(1 + i)
		standard := send(fcnt, plain)
		at := arrival(standard)
		check(server.Answer(server.Messages("updf")[at], i))
		if txpk, came := g.Downlink(await.Patience); !came || txpk.Tmst != fcnt*2_000_000+semtechtest.ReceiveDelay || !bytes.Equal(txpk.Data, standard) {
			t.Fatalf("the gateway got %+v", txpk)
		}
	}
	await.Until(t, "both confirmations", func() bool { return len(server.Messages("dntxed")) == 2 })

	server.SetDown(true)
	missed := send(3, true)
	if c.readings(3); c.unconfirmed("network-server")+uint64(len(c.inDoubt("network-server"))) == 0 {
		t.Error("a reading is confirmed while the server is down")
	}
	server.SetDown(false)
	if next := send(4, true); arrival(next) < arrival(missed) {
		t.Error("the meter's next frame came first")
	}
}
