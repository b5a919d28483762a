//go:build integration

package forward_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// gateway is a packet forwarder with its agent.
type gateway struct {
	*semtechtest.Gateway
	agent *localcluster.Process
	http  string
}

func (c *cluster) startGateway(eui frame.EUI64, networkServer string) gateway {
	c.reweave("credential", "issue", "station", eui.String(), "--out", c.dir)
	address, probes := must(localcluster.FreeAddress()), must(localcluster.FreeAddress())
	g := gateway{semtechtest.NewGateway(c.t, uint64(eui), address), start(c.t, binary+"-station", "--listen", address, "--http", probes,
		"--credential", filepath.Join(c.dir, "station-"+eui.String()+".pem"), "--network-server", networkServer, "--spool", c.t.TempDir()), probes}
	g.Pull()
	return g
}

// damaged spoils bytes from..to of a frame.
func damaged(onAir []byte, from, to int) []byte {
	b := bytes.Clone(onAir)
	for i := from; i < to; i++ {
		b[i] ^= byte(0x35 + 7*i)
	}
	return b
}

// TestFromDamagedDatagramsToEveryTarget follows the operator's manual, with the
// installed binary alone.
func TestFromDamagedDatagramsToEveryTarget(t *testing.T) {
	c, server, broker, db := startCluster(t), semtechtest.NewNetworkServer(t), startMosquitto(t), startPostgres(t)
	const eui = "70b3d57ed0000001"
	meter := &frame.Session{Addr: 0x26011f2a, NwkSKey: frame.Key{1, 2}, AppSKey: frame.Key{3, 4}, Profile: frame.Strong, Usual: frame.Header{Port: 1, Confirmed: true}}
	c.reweave("meters", "import", "--profile", "strong", "--confirmed", file(t, "meters.csv",
		fmt.Sprintf("dev_eui;dev_addr;f_nwk_s_int_key;app_s_key;last_f_cnt_up\n%s;%v;%x;%x;40\n", eui, meter.Addr, meter.NwkSKey[:], meter.AppSKey[:])))
	published := broker.subscribe(t)
	c.forward("network-server", server.Address())
	c.forward("mqtt", broker.url())
	c.forward("postgres", db.url)
	var gateways []gateway
	for i := range frame.EUI64(3) {
		gateways = append(gateways, c.startGateway(0x00800000a0000001+i, server.Address()))
	}

	reading := []byte("forty bytes from a badly covered meter..")
	uplink := frame.Uplink{FCnt: 41, Header: meter.Usual, Payload: reading}
	onAir, _, err := frame.Default().Encode(nil, meter, uplink)
	check(err)
	standard := must(frame.AppendPHYPayload(nil, meter, uplink))
	// Each gateway has a counter of its own. transmit has it hear a copy, or not.
	counter := func(gateway int, second uint32) uint32 { return uint32(gateway+1)<<30 + second*1_000_000 }
	transmit := func(second uint32, mhz float64, stat int, copies ...[]byte) {
		for i, heard := range copies {
			if heard != nil {
				gateways[i].Push(semtechtest.Heard(heard, stat, counter(i, second), mhz))
			}
		}
	}
	// answered requires one downlink, timed by the counter of the gateway that gets it.
	answered := func(second uint32, uplink []byte) {
		t.Helper()
		downlinks, began := 0, time.Now()
		for quiet := began.Add(await.Patience); time.Now().Before(quiet); {
			for i, g := range gateways {
				if txpk, came := g.Downlink(5 * time.Millisecond); came {
					if txpk.Tmst != counter(i, second)+semtechtest.ReceiveDelay || !bytes.Equal(txpk.Data, uplink) {
						t.Errorf("second %d: gateway %d got %+v", second, i, txpk)
					}
					t.Logf("second %d: answered after %v", second, time.Since(began).Round(time.Millisecond))
					downlinks, quiet = downlinks+1, time.Now().Add(time.Second)
				}
			}
		}
		if downlinks != 1 {
			t.Fatalf("second %d: %d downlinks after %d uplinks\n%s", second, downlinks, len(server.Record().Uplinks), c.reweave("explain", eui, "41"))
		}
	}

	began := time.Now()
	transmit(0, 868.1, 0, damaged(onAir, 8, 20), damaged(onAir, 28, 40), nil)
	answered(0, standard)
	forwarded := len(server.Record().Uplinks)
	transmit(0, 868.1, 0, nil, nil, onAir) // over a slow uplink
	// The meter misses the downlink, and repeats. Again no copy is clean.
	time.Sleep(time.Until(began.Add(7 * time.Second)))
	if got := len(server.Record().Uplinks); got != forwarded {
		t.Errorf("a late copy was taken for a retransmission: %+v", server.Record())
	}
	transmit(7, 868.3, 0, nil, damaged(onAir, 12, 24), damaged(onAir, 36, 48))
	answered(7, standard)
	time.Sleep(time.Until(began.Add(14 * time.Second)))
	forwarded = len(server.Record().Uplinks)
	transmit(14, 868.5, 0, onAir, onAir, onAir)
	answered(14, standard)

	// A frame with MAC commands is plain, and reaches the server only from the agent.
	uplink.FCnt, uplink.FOpts = 42, []byte{0x02}
	plain := must(frame.AppendPHYPayload(nil, meter, uplink))
	transmit(20, 868.1, 1, plain)
	answered(20, plain)

	await.Until(t, "both readings in each target", func() bool {
		return len(published()) >= 2 && db.stored() >= 2 && c.unconfirmed("network-server")+c.unconfirmed("mqtt")+c.unconfirmed("postgres") == 0
	})
	if record := server.Record(); len(record.Uplinks) != forwarded+4 || record.Routes != len(gateways) || record.TxAcks != 4 {
		t.Errorf("the network server has %+v", record)
	}
	var event struct {
		FCnt   int
		Data   []byte
		RxInfo []struct{ GatewayID string }
	}
	check(json.Unmarshal(published()[0].Payload, &event))
	if m := published(); len(m) != 2 || m[0].Topic != "application/reweave/device/"+eui+"/event/up" ||
		event.FCnt != 41 || !bytes.Equal(event.Data, reading) || len(event.RxInfo) == 0 {
		t.Errorf("published %v", m)
	}
	if db.count("SELECT count(*) FROM reweave_readings") != 2 ||
		db.count("SELECT count(*) FROM reweave_readings WHERE dev_eui = $1 AND payload = $2 AND recovered = (fcnt = 41)", eui, reading) != 2 {
		t.Error("the table does not hold the two readings")
	}
	if shown := c.recoveriesOnDashboard(); len(shown) != 1 || shown[0] != (recovery{eui, 41}) {
		t.Errorf("the dashboard shows %+v", shown)
	}
}

type recovery struct {
	DevEUI string `json:"dev_eui"`
	FCnt   int    `json:"fcnt"`
}

func (c *cluster) recoveriesOnDashboard() []recovery {
	viewer := start(c.t, binary, "dashboard", "--credential", c.Dir.Admin(), "--listen", "127.0.0.1:0")
	var view struct{ Recoveries []recovery }
	await.Until(c.t, "a recovery on the dashboard", func() bool {
		if link := regexp.MustCompile(`(http://\S+/)#(\w+)\s`).FindStringSubmatch(logOf(viewer)); link != nil {
			request := must(http.NewRequest(http.MethodGet, link[1]+"v1/view", nil))
			request.Header.Set("Authorization", "Bearer "+link[2])
			response, err := http.DefaultClient.Do(request)
			check(err)
			defer response.Body.Close()
			check(json.NewDecoder(response.Body).Decode(&view))
		}
		return len(view.Recoveries) > 0
	})
	return view.Recoveries
}

func TestAgentKeepsReportsThroughAnOutageAndItsOwnDeath(t *testing.T) {
	const readings = 8000 // more than the agent keeps in memory
	c := startCluster(t)
	c.register(readings + 1)
	g := c.startGateway(0x00800000a0000001, "none")
	for _, node := range c.nodes {
		node.Kill()
	}
	hear := func(meter uint32) { g.Push(semtechtest.Heard(onAir(meter, 1), 0, meter, 868.1)) }
	for meter := range uint32(readings) {
		hear(meter)
	}
	time.Sleep(time.Second) // a PUSH_ACK comes before the spool's write
	awaitPage(t, g.http, "/readyz", "503 reports wait")
	restart(g.agent)
	for _, node := range c.nodes {
		check(node.Start())
	}
	g.Pull()
	hear(readings)

	order := c.readings(readings + 1)
	live, seen := 0, map[uint64]bool{}
	for i, r := range order {
		seen[r.DevEui] = true
		if r.DevEui == uint64(fleet.EUI(readings)) {
			live = i
		}
	}
	if len(seen) != readings+1 || live > readings/2 {
		t.Errorf("%d distinct readings, with the live one at place %d", len(seen), live)
	}
	awaitPage(t, g.http, "/readyz", "200")
	for range 100 {
		awaitPage(t, g.http, "/metrics", `reweave_agent_frames_total{outcome="reported"} 1`)
	}
	peak := g.agent.Usage().PeakResident
	t.Logf("the live reading came at place %d; the agent's peak was %.1f MB resident", live, float64(peak)/1e6)
	if peak > 30e6 {
		t.Error("that is over 30 MB")
	}
}

// awaitPage waits for a probe's status code and text to hold want.
func awaitPage(t testing.TB, address, path, want string) {
	t.Helper()
	await.Until(t, path+" to say "+want, func() bool {
		response, err := http.Get("http://" + address + path)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return strings.Contains(fmt.Sprint(response.StatusCode, " ", string(text)), want)
	})
}
