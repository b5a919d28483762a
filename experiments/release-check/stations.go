package main

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
)

// The first stations are real agents. The rest use the Go client, which shows when the cluster acknowledges a report.
const (
	firstStation             = 0x0080 << 48
	agentCount, stationCount = 6, 16
)

type stations struct {
	rec    *record
	euis   string
	agents []*agent
	links  []*client.Station
}

// agent is fed as a packet forwarder feeds it. The record's lock guards tokens and down.
type agent struct {
	*machine
	conn   net.Conn
	tokens map[uint16]int // the reports that await a PUSH_ACK
	token  uint16
	down   bool
}

func startStations(rec *record, c *cluster) *stations {
	s := &stations{rec: rec}
	for i := range stationCount {
		s.euis += fmt.Sprintf(" %016x", firstStation+uint64(i))
	}
	c.do("credential issue station %s --out .", s.euis)
	for i, eui := range strings.Fields(s.euis) {
		if credential := "station-" + eui + ".pem"; i < agentCount {
			s.agents = append(s.agents, startAgent(newMachine(rec, fmt.Sprint("agent", i)), credential))
		} else {
			options := client.StationOptions{OnAck: s.onAck, OnRefusal: s.onRefusal, Memory: client.NewMemory(64 << 20), MaxPending: 1 << 16}
			s.links = append(s.links, must(client.NewStation(must(client.LoadCredential(credential)), options)))
		}
	}
	return s
}

func (s *stations) onAck(ids []uint64) {
	at := now()
	s.rec.change(func() {
		for _, id := range ids {
			s.rec.Reports[id].Acked = at
		}
	})
}

func (s *stations) onRefusal(r *api.Refusal) {
	s.rec.change(func() { s.rec.Refusals[strings.TrimPrefix(r.Reason.String(), "REFUSAL_REASON_")] += len(r.Ids) })
	if r.Reason == api.RefusalReason_REFUSAL_REASON_UNSPECIFIED || r.RetryAfterMs == 0 {
		s.rec.mishap("a refusal lacks its reason or its time: %v", r)
	}
}

// offer records a copy and reports it. Three stations in four pass on the received CRC.
func (s *stations) offer(r reception) {
	x := &api.Report{Frame: r.air, FrequencyHz: 867_100_000 + 200_000*uint32(r.of%8), DataRate: uint32(r.sf), RssiDbm: -110}
	status := `"stat":0`
	if r.hasCRC {
		x.Frame, x.Crc, status = r.air[:len(r.air)-2], api.RadioCRC_RADIO_CRC_BAD, `"stat":-1`
		if frame.PassesRadioCRC(r.air) {
			x.Crc, status = api.RadioCRC_RADIO_CRC_GOOD, `"stat":1`
		}
		if crc := uint32(binary.LittleEndian.Uint16(r.air[len(x.Frame):])); r.station%4 != 0 {
			x.Radio, status = must((&api.Radio{Crc: &crc}).MarshalVT()), fmt.Sprintf(`%s,"crc":%d`, status, crc)
		}
	} else if layout := (frame.Lengths{frame.DefaultReadingLen}).Guess(r.air); layout != nil {
		x.Marks = uint32(layout.Marks(r.air))
	}
	s.rec.change(func() {
		x.Id, x.Tmst = uint64(len(s.rec.Reports)), uint32(len(s.rec.Reports))
		s.rec.Reports = append(s.rec.Reports,
			report{Of: r.of, Station: r.station, Frame: x.Frame, Damaged: r.damaged, ViaAgent: r.station < agentCount, Offered: now()})
	})
	if r.station < agentCount {
		s.agents[r.station].push(firstStation+uint64(r.station), x, status)
	} else {
		try(s.links[r.station-agentCount].Offer(x, r.heard))
	}
}

func startAgent(m *machine, credential string) *agent {
	m.args = fmt.Sprintf("station --credential %s --network-server none --listen %s:1700 --spool %s.spool", credential, m.host, m.name)
	a := &agent{machine: m, conn: must(net.Dial("udp", m.host+":1700")), tokens: map[uint16]int{}}
	a.start()
	a.awaitPort()
	go func() {
		for b := make([]byte, 64); ; {
			if n, _ := a.conn.Read(b); n >= 4 && b[3] == 1 {
				a.rec.change(func() { a.rec.Reports[a.tokens[binary.BigEndian.Uint16(b[1:])]].Acked = now() })
			}
		}
	}()
	return a
}

func (a *agent) awaitPort() {
	must(shell("until ip netns exec %s ss -uln | grep -q :1700; do sleep 0.05; done", a.host))
}

func (a *agent) push(gateway uint64, x *api.Report, status string) {
	var head []byte
	a.rec.change(func() {
		a.token++
		a.tokens[a.token], a.rec.Reports[x.Id].MayBeLost = int(x.Id), a.down
		head = binary.BigEndian.AppendUint64([]byte{2, byte(a.token >> 8), byte(a.token), 0}, gateway)
	})
	// A datagram that does not arrive gets no answer, and the record shows that.
	_, _ = a.conn.Write(fmt.Appendf(head,
		`{"rxpk":[{"tmst":%d,"chan":0,"rfch":0,"freq":%.1f,%s,"modu":"LORA","datr":"SF%dBW125","codr":"4/5","rssi":-110,"lsnr":0,"size":%d,"data":%q}]}`,
		x.Tmst, float64(x.FrequencyHz)/1e6, status, x.DataRate, len(x.Frame), base64.StdEncoding.EncodeToString(x.Frame)))
}

// restart stops or kills the agent, and starts it again. A kill may cost the reports of the last second.
func (a *agent) restart(kill bool) {
	end := a.stop
	a.rec.change(func() {
		if a.down = true; kill {
			end = a.kill
			for _, id := range a.tokens {
				if r := &a.rec.Reports[id]; r.Offered > now()-time.Second {
					r.MayBeLost = true
				}
			}
		}
	})
	end()()
	a.awaitPort()
	a.rec.change(func() { a.down = false })
}
