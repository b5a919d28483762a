package commands_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// keepRunning starts a program with a credential of its own, for as long as the test lasts.
func (s *site) keepRunning(identity string, args ...string) {
	path := filepath.Join(s.TempDir(), "program")
	s.check(s.credential(identity).Save(path + ".pem"))
	p := &localcluster.Process{Log: path + ".log", Argv: slices.Concat([]string{program}, args, []string{"--credential", path + ".pem"})}
	s.check(p.Start())
	s.Cleanup(p.Kill)
}

func TestTheNetworkServerGetsEachRepairedFrameOfAnUnmodifiedMeterOnce(t *testing.T) {
	s, server, random := newSite(t), semtechtest.NewNetworkServer(t), rand.NewChaCha8([32]byte{1})
	s.keepRunning("consumer:forwarder", "forward", "network-server", server.Address())
	var gateways []*semtechtest.Gateway
	for i := range uint64(3) {
		address, eui := must(localcluster.FreeAddress()), 0x00800000a0000001+i
		s.keepRunning(fmt.Sprintf("station:%016x", eui), "station", "--listen", address, "--network-server", server.Address(), "--spool", t.TempDir())
		gateways = append(gateways, semtechtest.NewGateway(t, eui, address))
		gateways[i].Pull()
	}
	sent, damaged := map[string]bool{}, [][]byte(nil)
	must(s.admin.AwaitRegistration(s.oneStep(), "forwarder/network-server"))
	for number, c := range []struct {
		length  int
		fopts   []byte
		keyless bool
	}{{40, nil, false}, {40, []byte{3, 7}, false}, {40, nil, true}, {11, nil, false}, {51, []byte{6, 200, 10}, false}, {222, nil, false}} {
		m := newMeter(1000*number, 0)
		m.Profile, m.Usual.Confirmed = frame.Plain, false
		row := m.joined()
		if row.Fport = 2; c.keyless {
			row.AppSKey, row.NoAppSKey = nil, true
		}
		must(s.admin.PutMeters(s.oneStep(), row))
		uplink := func(fcnt uint32) []byte {
			u := frame.Uplink{FCnt: fcnt, Header: m.Usual, FOpts: c.fopts, Payload: make([]byte, c.length)}
			must(random.Read(u.Payload))
			phy := must(frame.AppendPHYPayload(nil, &m.Session, u))
			sent[string(phy)] = true
			return phy
		}
		gateways[0].Push(semtechtest.Heard(uplink(0), 1, uint32(time.Now().UnixMicro()), 868.1)) // which shows its length
		s.delivered(number + 1)
		damaged = append(damaged, uplink(1))
	}
	for _, phy := range damaged {
		for i, g := range gateways {
			heard := slices.Clone(phy)
			heard[[]int{9, len(phy) / 2, len(phy) - 2}[i]] ^= 0x10
			g.Push(semtechtest.Heard(heard, -1, uint32(time.Now().UnixMicro()), 868.1))
		}
	}
	s.delivered(len(sent))
	await.Until(s, "the server to have them all", func() bool {
		got, copies := map[string]bool{}, map[string]bool{}
		for _, u := range server.Record().Uplinks {
			name := fmt.Sprintf("%x from %x", u.Data, u.Gateway)
			if !sent[string(u.Data)] || u.Stat != 1 || copies[name] && !u.Resent {
				t.Fatalf("%s, with the status %d, is wrong or has come before", name, u.Stat)
			}
			got[string(u.Data)], copies[name] = true, true
		}
		return len(got) == len(sent)
	})
}
