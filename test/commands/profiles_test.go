package commands_test

import (
	"bytes"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// airwaves sends uplinks through an agent, and remembers what should come of them.
type airwaves struct {
	*site
	gateway  *semtechtest.Gateway
	readings map[feedLine]bool
	standard []string // what the forwarder owes the network server
}

// send has a meter transmit in a profile, and the gateway hear it clean or with one byte wrong.
func (a *airwaves) send(m meter, p frame.Profile, u frame.Uplink, damaged bool) {
	m.Profile, m.Usual = p, frame.Header{Port: 1}
	air, sentAs, err := frame.Default().Encode(nil, &m.Session, u)
	a.check(err)
	outcome, crc := "clean", 1
	// The agent has no network server, so the forwarder owes that the plain frames too.
	if a.standard = append(a.standard, hex.EncodeToString(must(frame.AppendPHYPayload(nil, &m.Session, u)))); sentAs != frame.Plain {
		crc = 0
	}
	if damaged && sentAs != frame.Plain {
		outcome, air[12] = "recovered", air[12]^0x6b
	}
	packet := semtechtest.Heard(air, crc, uint32(len(a.readings)), 868.1)
	packet.Datr = fmt.Sprintf("SF%dBW125", u.SF)
	a.gateway.Push(packet)
	a.readings[feedLine{
		DevEUI: fmt.Sprintf("%016x", m.eui), FCnt: u.FCnt, FPort: uint32(u.Header.Port), Payload: hex.EncodeToString(u.Payload), Outcome: outcome, Profile: sentAs.String(),
	}] = true
}

func (a *airwaves) forwardTo(server *semtechtest.NetworkServer) {
	a.run("credential issue consumer lns --out .")
	forwarder := a.command("forward network-server " + server.Address() + " --credential consumer-lns.pem")
	a.check(forwarder.Start())
	a.Cleanup(func() {
		_ = forwarder.Process.Kill()
		_ = forwarder.Wait()
	})
	await.Until(a, "the forwarder", func() bool { return strings.Contains(a.run("consumers list"), "network-server") })
}

func (a *airwaves) checkDeliveries(server *semtechtest.NetworkServer) {
	for _, r := range a.records("tail", len(a.readings)) {
		if !a.readings[r] {
			a.Errorf("a wrong or repeated reading: %+v", r)
		}
		delete(a.readings, r)
	}
	a.awaitStandardFrames(server)
}

func (a *airwaves) awaitStandardFrames(server *semtechtest.NetworkServer) {
	var got []string
	await.Until(a, "the network server to get each standard frame", func() bool {
		got = nil
		for _, u := range server.Record().Uplinks {
			if !u.Resent { // the forwarder sends a datagram again if its PUSH_ACK takes over 300 ms
				got = append(got, hex.EncodeToString(u.Data))
			}
		}
		slices.Sort(got)
		return len(got) >= len(a.standard)
	})
	if want := slices.Sorted(slices.Values(a.standard)); !slices.Equal(got, want) {
		a.Errorf("the network server got %d frames that are not the %d standard ones", len(got), len(want))
	}
}

func (s *site) sends() map[string]string { return s.exported("sends") }

// exported returns a column of the export, by meter.
func (s *site) exported(column string) map[string]string {
	rows, all := must(csv.NewReader(strings.NewReader(s.run("meters export"))).ReadAll()), map[string]string{}
	for _, row := range rows[1:] {
		all[row[0]] = row[slices.Index(rows[0], column)]
	}
	return all
}

func TestAFleetMovesToFullAndBackAndLosesNothing(t *testing.T) {
	s, server := newSite(t), semtechtest.NewNetworkServer(t)
	a := &airwaves{site: s, gateway: s.agent(), readings: map[feedLine]bool{}}
	a.forwardTo(server)

	// Every other meter moves. The registry is changed after the first of them and before the others, each way.
	old := []frame.Profile{frame.Spread, frame.Spread, frame.Lean, frame.Lean, frame.Strong, frame.Strong, frame.Spread, frame.Plain}
	register := func(profile func(number int) frame.Profile) {
		list := formatsHeader
		for number := range old {
			list += newMeter(number, 0).row(profile(number).String() + ",,,")
		}
		s.write("fleet.csv", list)
		s.run("meters import fleet.csv")
	}
	before := func(number int) frame.Profile { return old[number] }
	after := func(number int) frame.Profile { return []frame.Profile{frame.Full, old[number]}[number%2] }
	firstMoved := func(from, to func(int) frame.Profile) func(int) frame.Profile {
		return func(number int) frame.Profile { return []func(int) frame.Profile{to, from}[min(number, 1)](number) }
	}
	fcnt := uint32(0)
	talk := func(firmware func(int) frame.Profile, changes ...func(*frame.Uplink)) {
		for _, change := range changes {
			for _, damaged := range []bool{true, false} {
				for number := range old {
					m := newMeter(number, 0)
					u := frame.Uplink{FCnt: fcnt, Header: frame.Header{Port: 1}, Payload: m.payload(fcnt), SF: 7 + (int(fcnt)/2+number/2)%6}
					change(&u)
					a.send(m, firmware(number), u, damaged)
				}
				fcnt++
				s.records("tail", len(a.readings))
			}
		}
		for eui, sends := range s.sends() {
			for number := range old {
				if eui == fmt.Sprintf("%016x", newMeter(number, 0).eui) && sends != firmware(number).String() {
					t.Errorf("at counter %d meter %d is said to send %q, and sends %v", fcnt, number, sends, firmware(number))
				}
			}
		}
	}
	usual := func(*frame.Uplink) {}
	register(before)
	talk(before, usual)
	talk(firstMoved(before, after), usual)
	register(after)
	talk(after, usual, func(u *frame.Uplink) { u.FOpts = []byte{3, 7} }, usual, func(u *frame.Uplink) { u.Header.ADR, u.ADRACKReq = true, true },
		func(u *frame.Uplink) { u.Header.Port, u.Payload = 9, u.Payload[:17] }, usual)
	s.run(fmt.Sprintf("meters show %016x", newMeter(0, 0).eui), "SENDS", "full")
	talk(firstMoved(after, before), usual)
	register(before)
	talk(before, usual)

	a.checkDeliveries(server)
}

func TestFrameLayoutGivesTheLongestFrameAndMarksTheDwellLimit(t *testing.T) {
	s := &site{T: t, ctx: t.Context(), work: t.TempDir(), Cluster: new(localcluster.Cluster)}
	var d frame.Description
	s.check(json.NewDecoder(bytes.NewReader([]byte(s.run("frame layout --profile full --json")))).Decode(&d))
	if d.FrameBytes != 57 || d.Airtime[2].FrameBytes != 55 {
		t.Errorf("%+v", d)
	}
	if text := s.run("frame layout --profile strong --reading-bytes 53"); strings.Count(text, "over the dwell limit") != 4 {
		t.Errorf("SF9 to SF12 should be marked:\n%s", text)
	}
}

func TestVersion3GoesThroughAnAgentAKilledNodeAndAForwarder(t *testing.T) {
	s, server := newSite(t), semtechtest.NewNetworkServer(t)
	a := &airwaves{site: s, gateway: s.agent(), readings: map[feedLine]bool{}}
	a.forwardTo(server)
	const meters = 12
	list := formatsHeader
	for number := range meters {
		list += newMeter(number, 0).row("full,,,")
	}
	s.write("fleet.csv", list)
	s.run("meters import fleet.csv --frame-version 3")
	fcnt := uint32(0)
	talk := func() {
		for _, fopts := range [][]byte{nil, {3, 7}} {
			for _, damaged := range []bool{true, false} {
				for number := range meters {
					m := newMeter(number, 0)
					m.Version = frame.EarlyVersion
					a.send(m, frame.Full, frame.Uplink{FCnt: fcnt, Header: frame.Header{Port: 1}, Payload: m.payload(fcnt), FOpts: fopts, SF: 7 + number%6}, damaged)
				}
				fcnt++
				s.records("tail", len(a.readings))
			}
		}
	}
	talk()
	a.awaitStandardFrames(server) // a forwarder may leave in doubt what it was sending when its node died
	s.Node(1).Kill()
	talk()
	a.checkDeliveries(server)
	if versions := s.exported("frame_version"); !slices.Equal(slices.Compact(slices.Collect(maps.Values(versions))), []string{"3"}) {
		t.Errorf("the export has the versions %q", versions)
	}
}
