package commands_test

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// A factory is given its tag keys by the command, and the firmware knows nothing else of Reweave.
func (s *site) tagKeys(fleetKey string, meters []meter) (keys []frame.TagKey) {
	list := "\ufeffDevEUI;serial\r\n"
	for _, m := range meters {
		list += fmt.Sprintf("%s%016X;7\r\n", []string{"0x", "", ""}[m.eui%3], m.eui)
	}
	s.write("factory.csv", list)
	for _, row := range strings.Fields(s.run("frame tag-keys factory.csv --fleet-key " + fleetKey))[1:] {
		keys = append(keys, frame.TagKey{Key: must(frame.ParseKey(row[17:]))})
	}
	return keys
}

func newFleetKey(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "fleet.key")
	must(0, os.WriteFile(path, []byte("000102030405060708090a0b0c0d0e0f\n"), 0o600))
	return path
}

func TestCollidedFramesOfBothNewFormsReachTheNetworkServerThoughANodeDies(t *testing.T) {
	fleetKey := newFleetKey(t)
	s, server, random := newSiteOf(t, 3, "--fleet-key", fleetKey), semtechtest.NewNetworkServer(t), rand.NewChaCha8([32]byte{2})
	s.keepRunning("consumer:forwarder", "forward", "network-server", server.Address())
	var gateways []*semtechtest.Gateway
	for i := range uint64(2) {
		address, eui := must(localcluster.FreeAddress()), 0x00800000a0000001+i
		s.keepRunning(fmt.Sprintf("station:%016x", eui), "station", "--listen", address, "--network-server", server.Address(), "--spool", t.TempDir())
		gateways = append(gateways, semtechtest.NewGateway(t, eui, address))
		gateways[i].Pull()
	}
	must(s.admin.AwaitRegistration(s.oneStep(), "forwarder/network-server"))

	var meters []meter
	list := formatsHeader
	for number := range 40 {
		m := newMeter(number, 0)
		m.Profile, m.Version, m.Usual = []frame.Profile{frame.Conformant, frame.Full}[number%2], frame.Version, frame.Header{Port: 2, ADR: true}
		meters, list = append(meters, m), list+m.row(m.Profile.String()+",,,water")
	}
	s.write("fleet.csv", list)
	s.run("meters import fleet.csv --frame-version 3 --fport 2 --adr --new-meters")
	keys := s.tagKeys(fleetKey, meters)

	owed, standard, fcnt := map[feedLine]bool{}, map[string]bool{}, uint32(0)
	// round has each meter send. If it collides, both gateways lose all from the 25th byte on, the MIC included.
	round := func(outcome string, tagged bool) {
		for i, m := range meters {
			reading := binary.LittleEndian.AppendUint32(make([]byte, 0, 40), uint32(1000*i)+fcnt)[:40]
			u, sentAs := frame.Uplink{FCnt: fcnt, Header: m.Usual, Payload: reading, SF: 9}, m.Profile
			if m.Profile == frame.Conformant && tagged {
				u.Header.ACK, u.ADRACKReq = i%4 == 0, i%3 == 0
				u.Payload = keys[i].AppendPayload(nil, u.Header, u.KnownFCtrl(), reading)
			} else if m.Profile == frame.Conformant {
				sentAs = frame.Plain
			}
			air, _, err := frame.Default().Encode(nil, &m.Session, u)
			s.check(err)
			standard[string(must(frame.AppendPHYPayload(nil, &m.Session, u)))] = true
			owed[feedLine{DevEUI: fmt.Sprintf("%016x", m.eui), FCnt: fcnt, FPort: 2, Payload: hex.EncodeToString(reading), Outcome: outcome, Profile: sentAs.String()}] = true
			for _, g := range gateways {
				heard, stat := slices.Clone(air), 1
				if outcome == "recovered" {
					must(random.Read(heard[24:]))
					stat = -1
				}
				if m.Profile == frame.Full {
					stat = 0
				}
				packet := semtechtest.Heard(heard, stat, uint32(time.Now().UnixMicro()), 868.1)
				packet.Datr = "SF9BW125"
				g.Push(packet)
			}
		}
		fcnt++
		s.records("tail", len(owed))
	}
	round("clean", false) // the firmware is updated after the registry
	for range 9 {
		round("clean", true)
	}
	await.Until(s, "every node to predict the readings", func() bool {
		return !slices.ContainsFunc(s.Nodes(), func(n *localcluster.Node) bool {
			return !strings.Contains(string(must(os.ReadFile(n.Log))), `"new_fingerprints":true`)
		})
	})
	round("recovered", true)
	s.Nodes()[0].Kill()
	round("recovered", true)
	round("clean", true)
	round("recovered", true)

	for _, r := range s.records("tail", len(owed)) {
		if !owed[r] {
			t.Errorf("a wrong or repeated reading: %+v", r)
		}
		delete(owed, r)
	}
	await.Until(s, "the server to have every frame", func() bool {
		got := map[string]bool{}
		for _, u := range server.Record().Uplinks {
			if got[string(u.Data)] = true; !standard[string(u.Data)] {
				t.Fatalf("the server got %x, which no meter's stack made", u.Data)
			}
		}
		return len(got) == len(standard)
	})
	if sends := s.sends()[fmt.Sprintf("%016x", meters[0].eui)]; sends != "conformant" {
		t.Errorf("a conformant meter is said to send %q", sends)
	}
}

func TestConformantMetersNeedTheFleetKey(t *testing.T) {
	s := newSite(t)
	s.write("fleet.csv", formatsHeader+newMeter(1, 0).row("conformant,,,"))
	s.refused("meters import fleet.csv", "--fleet-key")
	s.write("short.key", "0011")
	s.refused("frame tag-keys fleet.csv --fleet-key short.key", "32 hex digits")
	s.write("fleet.csv.gz", "\x1f\x8b\x08\x00\x00\x00\x00\x00")
	s.refused("frame tag-keys fleet.csv.gz --fleet-key "+newFleetKey(t), "compressed")
	s.write("unicode.txt", "\xff\xfe"+strings.Join(strings.Split("70b3d57ed0000001\r\n", ""), "\x00")+"\x00") // as Excel saves Unicode Text
	s.run("frame tag-keys unicode.txt --fleet-key "+newFleetKey(t), "70b3d57ed0000001,")
}

func TestOnlyFormatsThatShowTheirTagsCanBeConformant(t *testing.T) {
	s := newSiteOf(t, 3, "--fleet-key", newFleetKey(t))
	s.write("fleet.csv", formatsHeader+newMeter(3, 0).row("conformant,,,"))
	s.refused("meters import fleet.csv --fport 226", "fport 0 or 226")
	s.refused("meters import fleet.csv --fport 2 --profile conformant --other-formats 48@2", "differ by 8 bytes")
	s.refused("meters import fleet.csv --profile conformant --other-formats 48@1", "differ by 8 bytes")
	s.run("meters import fleet.csv --fport 2 --profile conformant --other-formats 48@3")
	known := fmt.Sprintf("meters set %016x ", newMeter(3, 0).eui)
	s.refused(known+"--profile conformant --fport 3", "differ by 8 bytes")
	s.run(known + "--profile conformant --other-formats 50@2")
	s.refused(known+"--reading-bytes 42", "differ by 8 bytes")
	s.run("sync things-stack " + behindProxy(t, thingsStackOfOne, 0, 0) + " water --once --profile conformant --fport 2 REWEAVE_API_KEY=x")
	s.run("meters show 70B3D57ED0000001", "conformant")
}
