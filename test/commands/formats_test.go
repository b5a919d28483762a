package commands_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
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
)

// firmware is how a meter sends one kind of uplink.
type firmware struct {
	profile frame.Profile
	bytes   int
	port    uint8
}

// send returns an uplink's payload and frame.
func (m meter) send(f firmware, fcnt uint32) (payload, air []byte) {
	m.Profile, m.Usual = f.profile, frame.Header{Port: f.port}
	payload = bytes.Repeat(m.payload(fcnt), 6)[:f.bytes]
	air, _, err := frame.FormatOf(f.bytes).Encode(nil, &m.Session, frame.Uplink{FCnt: fcnt, Header: m.Usual, Payload: payload})
	return payload, must(air, err)
}

const formatsHeader = "dev_eui,dev_addr,nwk_s_key,app_s_key,profile,reading_bytes,other_formats,type\n"

func (m meter) row(settings string) string {
	return fmt.Sprintf("%016x,%s,%x,%x,%s\n", m.eui, m.Addr, m.NwkSKey[:], m.AppSKey[:], settings)
}

// feedLine is what these tests need of a reading or a verdict.
type feedLine struct {
	DevEUI                                   string `json:"dev_eui"`
	FCnt, FPort, Marks                       uint32
	Payload, Outcome, Profile, Reason, Frame string
}

func (s *site) records(command string, count int) (all []feedLine) {
	s.Helper()
	await.Until(s, fmt.Sprint(count, " records from ", command), func() bool {
		all = nil
		for text := range strings.Lines(s.run(command + " --no-follow")) {
			var r feedLine
			s.check(json.Unmarshal([]byte(text), &r))
			all = append(all, r)
		}
		return len(all) >= count
	})
	return all
}

// agent starts `reweave station`, and returns its packet forwarder.
func (s *site) agent() *semtechtest.Gateway {
	s.run("credential issue station " + gateway + " --out .")
	address := must(localcluster.FreeAddress())
	agent := s.command("station --spool spool --network-server none --listen " + address + " --credential station-" + gateway + ".pem")
	s.check(agent.Start())
	s.Cleanup(func() {
		_ = agent.Process.Kill()
		_ = agent.Wait()
	})
	await.Until(s, "the agent to connect", func() bool {
		stations := uint32(0)
		for _, node := range must(s.admin.GetStatus(s.ctx, &api.StatusRequest{})).Nodes {
			stations += node.StationConnections
		}
		return stations > 0
	})
	return semtechtest.NewGateway(s.T, uint64(must(frame.ParseEUI64(gateway))), address)
}

func TestWaterAndGasInOneCluster(t *testing.T) {
	s := newSite(t)
	forwarder := s.agent() // it is told no length, and runs before they are added
	fleet := []struct {
		row   string
		sends []firmware
	}{
		{"lean,,,water", []firmware{{frame.Lean, 40, 1}}},
		{"spread,,96@3,water", []firmware{{frame.Spread, 40, 1}, {frame.Spread, 96, 3}}},
		{"lean,24,,gas", []firmware{{frame.Lean, 24, 1}}},
		{"strong,24,40@7 12@8,gas", []firmware{{frame.Strong, 24, 1}, {frame.Strong, 40, 7}, {frame.Strong, 12, 8}}},
		// These have the sizes of strong's 40 bytes, and of lean's.
		{"lean,49,,", []firmware{{frame.Lean, 49, 1}}},
		{"spread,49,,", []firmware{{frame.Spread, 49, 1}}},
		{"strong,31,,", []firmware{{frame.Strong, 31, 1}}},
		// And these have one size, with their addresses in different bits.
		{"strong,3,,", []firmware{{frame.Strong, 3, 1}}},
		{"spread,12,,", []firmware{{frame.Spread, 12, 1}}},
	}
	list := formatsHeader
	for number, kind := range fleet {
		list += newMeter(number, 0).row(kind.row)
	}
	s.write("fleet.csv", list)
	s.run("meters import fleet.csv", "Added 9,", "3 spread", "3, 12, 24, 31, 40, 49 and 96 bytes")
	s.run("status", "3, 12, 24, 31, 40, 49 and 96 bytes")
	s.run(fmt.Sprintf("meters show %016x", newMeter(3, 0).eui), "40@7 12@8", "gas")

	want, wantMarks := map[feedLine]bool{}, map[string]uint32{}
	for _, outcome := range []string{"clean", "recovered"} {
		for number, kind := range fleet {
			for i, f := range kind.sends {
				m, fcnt := newMeter(number, 0), uint32(i)
				if outcome == "recovered" {
					fcnt += uint32(len(kind.sends))
				}
				payload, air := m.send(f, fcnt)
				if outcome == "recovered" {
					air[10] ^= 0x6b
				}
				forwarder.Push(semtechtest.Heard(air, 0, fcnt, 868.1))
				wantMarks[hex.EncodeToString(air)] = uint32(frame.FormatOf(f.bytes).Layout(f.profile).Marks(air))
				want[feedLine{DevEUI: fmt.Sprintf("%016x", m.eui), FCnt: fcnt, FPort: uint32(f.port), Payload: hex.EncodeToString(payload), Outcome: outcome, Profile: f.profile.String()}] = true
			}
		}
		s.records("tail", len(want))
	}
	for _, v := range s.records("tail --audit", len(wantMarks)) {
		if v.Marks != wantMarks[v.Frame] || v.Reason != "" {
			t.Errorf("the verdict is %+v, and the marks should be %b", v, wantMarks[v.Frame])
		}
	}
	s.run(fmt.Sprintf("explain %016x 1", newMeter(4, 0).eui), "Recovered from 1 damaged copy")

	// Replaying the log must read each frame in the same way.
	for _, n := range s.Nodes() {
		n.Kill()
	}
	for _, n := range s.Nodes() {
		s.check(n.Start())
	}
	s.awaitLeaders()
	for _, r := range s.records("tail", len(want)) {
		if !want[r] {
			t.Errorf("a wrong or repeated reading: %+v", r)
		}
		delete(want, r)
	}
}

func TestAFrameThatDoesNotFitItsMeterIsToldWhy(t *testing.T) {
	s := newSite(t)
	cases := []struct {
		row    string
		sends  firmware
		reason string
	}{
		{"lean,,,", firmware{frame.Lean, 24, 1}, "wrong_length"},
		{"lean,,,", firmware{frame.Strong, 200, 9}, "wrong_length"},
		{"strong,,,", firmware{frame.Lean, 49, 1}, "wrong_length"},
		{"lean,20,,", firmware{frame.Lean, 40, 1}, "wrong_length"},
		{"lean,,,", firmware{frame.Spread, 40, 1}, ""}, // a meter may change its profile
		{"spread,20,,", firmware{frame.Lean, 20, 1}, ""},
		{"plain,,,", firmware{frame.Lean, 40, 2}, "wrong_profile"},
		{"spread,,,", firmware{frame.Spread, 40, 2}, "bad_tag"},
		{"", firmware{frame.Lean, 24, 1}, "unknown_meter"},
	}
	list := formatsHeader
	for number, c := range cases {
		if c.row != "" {
			list += newMeter(number, 0).row(c.row)
		}
	}
	s.write("fleet.csv", list)
	s.run("meters import fleet.csv")
	station, want := s.station(s.credential("station:"+gateway), client.StationOptions{}), map[string]string{}
	for number, c := range cases {
		_, air := newMeter(number, 0).send(c.sends, 5)
		s.check(station.Offer(&api.Report{Id: uint64(number), Frame: air}, time.Time{}))
		want[hex.EncodeToString(air)] = c.reason
	}
	for _, v := range s.records("tail --audit", len(cases)) {
		if v.Reason != want[v.Frame] {
			t.Errorf("want %s, got %+v", want[v.Frame], v)
		}
	}
	s.run(fmt.Sprintf("explain %016x 5", newMeter(0, 0).eui), "reading_bytes")
}

func TestTooManyLengthsAreRefusedWhole(t *testing.T) {
	s := newSite(t)
	list := formatsHeader
	for number := range 32 {
		list += newMeter(number, 0).row(fmt.Sprintf("lean,%d,,", number+1))
	}
	s.write("fleet.csv", list)
	s.refused("meters import fleet.csv", "nothing was imported: a cluster takes at most 32 reading lengths")
	s.refused("meters add "+newMeter(0, 0).arguments()+" --profile lean --other-formats 40@3", "the cluster's own length")
	if others := must(s.admin.Topology(s.ctx)).OtherReadingBytes; len(others) > 0 {
		t.Errorf("the cluster has lengths %v", others)
	}
}

func TestAWrongListDoesNotUseUpTheLengths(t *testing.T) {
	s := newSite(t)
	write := func(name string, from, to int, length func(number int) int) {
		list := formatsHeader
		for number := from; number < to; number++ {
			list += newMeter(number, 0).row(fmt.Sprintf("lean,%d,,", length(number)))
		}
		s.write(name, list)
	}
	write("wrong.csv", 0, 31, func(number int) int { return number + 1 })
	write("right.csv", 0, 31, func(int) int { return 44 })
	write("more.csv", 31, 33, func(number int) int { return number + 30 })
	s.run("meters import wrong.csv")
	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.refused("meters import more.csv", "will be refused again until the cause is mended")
	s.run("meters import right.csv")
	s.run("meters import more.csv")
	s.run("status", "40, 44, 61 and 62 bytes")
	await.Until(s, "the station to learn them", func() bool { return slices.Contains(station.Lengths(), 62) })
}

func TestAnImportGoesOnPastAMeterWhoseFormatsShareAFlag(t *testing.T) {
	s := newSite(t)
	shares, twin := newMeter(0, 0), newMeter(1, 0)
	s.write("first.csv", formatsHeader+shares.row("lean,,24@3,")+twin.row("lean,,,"))
	s.run("meters import first.csv")

	const others = 21_000 // over one call
	rekeyed := newMeter(0, 1)
	twin.eui += 2 * others
	var list strings.Builder
	list.WriteString(formatsHeader + rekeyed.row("lean,,,") + twin.row("lean,,,"))
	for number := range others {
		list.WriteString(newMeter(2+number, 0).row("lean,,,"))
	}
	s.write("fleet.csv", list.String())
	command := s.command("meters import fleet.csv --confirmed")
	said, _ := command.CombinedOutput()
	if code := command.ProcessState.ExitCode(); code != 2 {
		t.Errorf("it exits with %d", code)
	}
	for _, want := range []string{
		fmt.Sprintf("Added %d, re-keyed 0,", others), fmt.Sprintf("meter %016x: its confirmed or adr would change", shares.eui),
		fmt.Sprintf("%016x: the cluster's meter", twin.eui), "all was imported but for 1 meter", "give other_formats",
	} {
		if !bytes.Contains(said, []byte(want)) {
			t.Errorf("%q is not in: %s", want, said)
		}
	}
	if all := must(s.admin.GetMeter(s.ctx, shares.eui)).Sessions; len(all) != 1 || all[0].Confirmed {
		t.Errorf("the meter that was left out has %v", all)
	}

	s.write("mended.csv", formatsHeader+rekeyed.row("lean,,24@3,"))
	s.run("meters import mended.csv --confirmed", "re-keyed 1,")
}
