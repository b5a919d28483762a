package commands_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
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

// reportsByStation counts those that the nodes have taken.
func (s *site) reportsByStation() map[uint64]uint64 {
	reports := map[uint64]uint64{}
	for _, node := range must(s.admin.GetStatus(s.ctx, &api.StatusRequest{Detail: true})).Nodes {
		for _, station := range node.Stations {
			if station.Reports > 0 {
				reports[station.Station] += station.Reports
			}
		}
	}
	return reports
}

func (s *site) connectedStations() (all []uint64) {
	for _, node := range must(s.admin.GetStatus(s.ctx, &api.StatusRequest{Detail: true})).Nodes {
		for _, station := range node.Stations {
			if station.Connected && !slices.Contains(all, station.Station) {
				all = append(all, station.Station)
			}
		}
	}
	return all
}

func TestASharedAgentSpeaksOnlyForTheGatewaysOfItsCredential(t *testing.T) {
	s := newSite(t)
	const north, south = 0x00800000a0000001, 0x00800000a0000002
	write := func(name, text string) { s.check(os.WriteFile(filepath.Join(s.work, name), []byte(text), 0o600)) }
	write("first.txt", "00800000a0000001\n")
	write("gateways.csv", "Gateway EUI;IP address\r\n00800000A0000001;127.0.0.1\r\n00800000A0000002;127.0.0.0/8\r\n")
	s.refused("credential issue agent all", "--gateways")
	s.refused("credential issue consumer all --gateways first.txt", "only an agent's")
	s.run("credential issue agent all --gateways first.txt")
	s.refused("station --network-server none --credential agent-all.pem", "not of a station")
	address := must(localcluster.FreeAddress())
	const serve = "shared-agent --spool spool --network-server none --credential agent-all.pem --listen "
	s.refused(serve+address+" --gateways first.txt", "line 1: gateway 00800000a0000001 has no address")
	agent := s.command(serve + address + " --gateways gateways.csv")
	s.check(agent.Start())
	s.Cleanup(func() {
		_ = agent.Process.Kill()
		_ = agent.Wait()
	})
	for i, eui := range []uint64{south, north} {
		forwarder := semtechtest.NewGateway(t, eui, address)
		forwarder.Pull()
		forwarder.Push(semtechtest.Heard(append(make([]byte, 54), byte(i)), 0, 1, 868.1))
	}
	await.Until(s, "the listed gateway's report", func() bool { return s.reportsByStation()[north] == 1 })

	credential := must(client.LoadCredential(filepath.Join(s.work, "agent-all.pem")))
	for _, transport := range []client.Transport{client.Framed, client.GRPC} {
		var once sync.Once
		answer := make(chan error, 1)
		station := must(client.NewStation(credential, client.StationOptions{Gateway: south, Transport: transport, OnConnection: func(_ string, err error) {
			once.Do(func() { answer <- err })
		}}))
		if err := <-answer; err == nil || !strings.Contains(err.Error(), "does not list gateway 00800000a0000002") {
			t.Errorf("transport %d: a stream for another gateway gets %v", transport, err)
		}
		station.Close()
	}
	overGRPC := must(client.NewStation(credential, client.StationOptions{Gateway: north, Transport: client.GRPC}))
	defer overGRPC.Close()
	s.check(overGRPC.Offer(&api.Report{Id: 1, Frame: make([]byte, 55)}, time.Time{}))
	s.check(overGRPC.Flush(s.ctx))
	if got := s.reportsByStation(); !maps.Equal(got, map[uint64]uint64{north: 2}) {
		t.Errorf("the nodes have %x", got)
	}

	s.run("credential renew agent-all.pem --gateways gateways.csv")
	s.run("credential renew agent-all.pem")
	await.Until(s, "the report that waited for the renewal", func() bool { return s.reportsByStation()[south] == 1 })
	overGRPC.Close()

	s.run("credential revoke station 00800000a0000001")
	await.Until(s, "the end of that gateway's streams alone", func() bool { return slices.Equal(s.connectedStations(), []uint64{south}) })
	s.run("credential renew agent-all.pem")
	if got := pki.GatewaysOf(credential.Certificate()); !slices.Equal(got, []uint64{south}) {
		t.Errorf("a renewal lists %x", got)
	}
	s.run("credential revoke agent all")
	await.Until(s, "the end of all its streams", func() bool { return len(s.connectedStations()) == 0 })
}

func TestForgingThroughManyGatewaysLeavesAStationItsShare(t *testing.T) {
	s := newSite(t)
	const gateways, framesEach = 40, 25
	meter := &frame.Session{Addr: 0x26011f2a, NwkSKey: frame.Key{1}, AppSKey: frame.Key{2}, Profile: frame.Plain, Usual: frame.Header{Port: 1}}
	must(s.admin.PutMeters(s.ctx, &api.Meter{DevEui: 1, DevAddr: uint32(meter.Addr), NwkSKey: meter.NwkSKey[:], AppSKey: meter.AppSKey[:], Profile: api.Profile_PROFILE_PLAIN, Fport: 1}))
	offer := func(credential *client.Credential, gateway frame.EUI64, signer frame.Session, fcnts ...uint32) {
		station := must(client.NewStation(credential, client.StationOptions{Gateway: gateway}))
		defer station.Close()
		for id, fcnt := range fcnts {
			signer.AppSKey = frame.Key{byte(gateway), byte(id), byte(id >> 8)} // so that each frame is new
			data, _, err := frame.Default().Encode(nil, &signer, frame.Uplink{FCnt: fcnt, Header: signer.Usual, Payload: make([]byte, 40)})
			s.check(errors.Join(err, station.Offer(&api.Report{Id: uint64(id), Frame: data, Crc: api.RadioCRC_RADIO_CRC_GOOD}, time.Time{})))
		}
		s.check(station.Flush(s.ctx))
	}
	failed := func() (trials uint64) {
		for _, node := range must(s.admin.GetStatus(s.ctx, &api.StatusRequest{})).Nodes {
			trials += node.FailedMicTrials
		}
		return trials
	}
	own, forger := must(s.Issue(pki.StationIdentity(99))), *meter
	offer(own, 0, *meter, 0, 1)
	forger.NwkSKey[0]++
	var euis []uint64
	for n := range uint64(gateways) {
		euis = append(euis, 1+n)
	}
	shared := must(s.Authority.IssueFor(pki.Identity{Role: pki.Agent, Name: "all"}, euis, s.Servers(), time.Hour))
	for _, eui := range euis {
		offer(shared, frame.EUI64(eui), forger, slices.Repeat([]uint32{2}, framesEach)...)
	}
	var byAgent uint64
	await.Until(s, "the count to settle", func() bool {
		before := failed()
		time.Sleep(time.Second)
		byAgent = failed()
		return byAgent > 0 && byAgent == before
	})
	// These frames fall on two buckets, which open with 640 trials each.
	if byAgent > 640 {
		t.Errorf("the agent has failed %d trials", byAgent)
	}
	offer(own, 0, forger, slices.Repeat([]uint32{2}, gateways*framesEach)...)
	await.Until(s, "the station's trials", func() bool { return failed() > byAgent+byAgent/8 })
}

func TestAStationWhosePacketForwarderIsSilentIsNotConnected(t *testing.T) {
	s := newSite(t)
	const eui = 0x00800000a0000001
	s.run("credential issue station 00800000a0000001")
	station := must(client.NewStation(must(client.LoadCredential(filepath.Join(s.work, "station-00800000a0000001.pem"))), client.StationOptions{}))
	defer station.Close()
	for _, silent := range []bool{false, true, false} {
		station.SetSpool(&api.Spool{ForwarderSilent: silent})
		await.Until(s, "the nodes' word of that", func() bool { return slices.Contains(s.connectedStations(), eui) != silent })
	}
}
