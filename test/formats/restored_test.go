package formats

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/ops/provision"
)

// From v6 on, restored-cluster.zip has a cluster that was restored and is still shut, and the files of a shared agent
// that outlived the lost one. Its meters are as frozen as it is. They send version 2 of the frame, and have external ids.
const (
	restoredMeters = 10
	keylessMeter   = 0 // which has no AppSKey
	disabledMeter  = 1 // whose session is cold, and which sent only inBackup
	// Each meter has sent these counters. Only the agent has the last two.
	inBackup, acknowledged, inSpool = 1, 2, 3
)

func restoredFleet() (all []session) {
	for number := range restoredMeters {
		all = append(all, newSession(60, number, 0))
		all[number].Profile, all[number].Version = []frame.Profile{frame.Plain, frame.Full, frame.Lean, frame.Spread, frame.Strong}[number%5], 2
	}
	return all
}

func externalID(one session) string { return fmt.Sprint("Zähler ", one.Addr) }

func restoredSite(t *testing.T, path string) (*site, []*localcluster.Process) {
	s := startedSite(t, provision.Dir(path), provision.Dir(path))
	s.admitAll(s.Dir)
	return s, s.processes
}

func (s *site) sharedAgent() (*localcluster.Process, *semtechtest.Gateway) {
	address := must(localcluster.FreeAddress())
	p := &localcluster.Process{Log: s.path("agent.log"), Argv: []string{clustertest.Binary(s), "shared-agent", "--credential", s.path("agent-north.pem"),
		"--gateways", s.path("gateways.csv"), "--spool", s.path("spool"), "--spool-mb", "16", "--listen", address, "--network-server", "none"}}
	s.check(p.Start())
	s.Cleanup(p.Kill)
	forwarder := semtechtest.NewGateway(s, gateway, address)
	forwarder.Pull()
	return p, forwarder
}

func hear(forwarder *semtechtest.Gateway, fcnt uint32, sessions []session) {
	for _, one := range sessions {
		r, stat := one.report(fcnt), 0
		if r.Crc == api.RadioCRC_RADIO_CRC_GOOD {
			stat = 1
		}
		forwarder.Push(semtechtest.Heard(r.Frame, stat, fcnt, 868.1))
	}
}

func freezeRestored(t *testing.T, path string) {
	lost, fleet := startOnSmallDisk(t, 1, 160), restoredFleet()
	enabled := slices.Delete(slices.Clone(fleet), disabledMeter, disabledMeter+1)
	lost.hastily(func() {
		for number, one := range fleet {
			m := one.meter()
			if m.ExternalId = new(externalID(one)); number == keylessMeter {
				m.AppSKey, m.NoAppSKey = nil, true
			}
			must(lost.admin.PutMeters(lost.ctx, m))
		}
		must(lost.admin.Register(lost.ctx, consumerOf(0)))
		lost.send(inBackup, inBackup+1, fleet...)
		lost.allReadings(len(fleet))
		must(lost.admin.DisableMeters(lost.ctx, fleet[disabledMeter].eui))
		time.Sleep(5 * time.Second) // for the cold records to be archived, which only the restored files show
	})
	for _, n := range lost.Nodes() {
		lost.check(n.Start())
	}
	lost.check(lost.WaitReady(lost.ctx))
	lost.reweave("backup", lost.path("backup"), "--credential", lost.Dir.Admin())

	const days = "--days=36500"
	lost.check(os.WriteFile(lost.path("gateways.csv"), fmt.Appendf(nil, "%016x,127.0.0.1\n", gateway), 0o600))
	lost.reweave("credential", "issue", "agent", "north", days, "--gateways", lost.path("gateways.csv"), "--out", string(lost.Dir), "--credential", lost.Dir.Admin())
	agent, forwarder := lost.sharedAgent()
	hear(forwarder, acknowledged, enabled)
	lost.allReadings(len(fleet) + len(enabled))
	lost.check(agent.Stop(lost.ctx))
	for _, n := range lost.Nodes() {
		n.Kill()
	}
	agent, forwarder = lost.sharedAgent()
	hear(forwarder, inSpool, enabled)
	lost.check(agent.Stop(lost.ctx))

	dir := provision.Dir(lost.path("restored"))
	lost.reweave("restore", lost.path("backup"), string(dir), "--accept-repeats")
	lost.reweave("credential", "renew", "--offline", days, "--credential", dir.Admin(), dir.Admin(), dir.NodeCredential(101), dir.NodeCredential(102), dir.NodeCredential(103))
	for _, name := range []string{"agent-north.pem", "gateways.csv", "spool", "consumer.pem"} {
		lost.check(os.Rename(lost.path(name), filepath.Join(string(dir), name)))
	}
	s, nodes := restoredSite(t, string(dir))
	s.check(os.WriteFile(s.path("readings.jsonl"), []byte(strings.Join(s.allReadings(len(fleet)), "")), 0o600))
	s.tail()
	// A node whose file is older than its log would take the log's topology, with ports that movePorts cannot change.
	newest := must(must(s.admin.Topology(s.ctx)).MarshalVT())
	for _, file := range must(filepath.Glob(s.path("node*/data/topology"))) {
		await.Until(s, "each node has stored the topology", func() bool { return bytes.HasSuffix(must(os.ReadFile(file)), newest) })
	}
	for _, n := range nodes {
		n.Kill()
	}
	for pattern, text := range map[string]string{
		"node101/data/cold/0/*": externalID(fleet[0]), "node101/data/history": "", "spool/gateways/*/*.spool2": "", "spool/gateways/*/acknowledged/*.acked1": "",
	} {
		has := func(path string) bool { return bytes.Contains(must(os.ReadFile(path)), []byte(text)) }
		if !slices.ContainsFunc(must(filepath.Glob(s.path(pattern))), has) {
			t.Fatalf("there is no %s with %q", pattern, text)
		}
	}
	s.archive(path)
}

func TestTheStoredRestoredClusterGetsWhatItsAgentHeld(t *testing.T) {
	inEachVersion(t, func(t *testing.T, golden string) {
		if !atLevel5(golden) {
			t.Skip("that release's stations sent nothing again")
		}
		t.Parallel()
		dir, fleet := onFreePorts(t, disksOf(t, golden, "restored-cluster.zip")), restoredFleet()
		s, nodes := restoredSite(t, dir)
		s.wantStoredReadings()
		if !topology.Shut(must(s.admin.Topology(s.ctx)), 0) {
			t.Error("the cluster is open")
		}
		for _, one := range fleet {
			if found := must(s.admin.FindMeters(s.ctx, externalID(one))); len(found) != 1 || found[0].DevEui != one.eui {
				t.Errorf("%s is now %v", externalID(one), found)
			}
		}

		s.reweave("cluster", "recovered", "--yes", "--force", "--credential", s.Dir.Admin())
		s.put(fleet[disabledMeter])
		_, forwarder := s.sharedAgent()
		hear(forwarder, inBackup, fleet)
		for _, fcnt := range []uint32{acknowledged, inSpool} {
			hear(forwarder, fcnt, fleet[disabledMeter:][:1])
		}
		s.allReadings(3 * len(fleet))
		got := s.tail()
		for _, one := range fleet[keylessMeter+1:] {
			for _, fcnt := range []uint32{acknowledged, inSpool} {
				if bytes.Count(got, fmt.Appendf(nil, `"payload":"%x"`, one.payload(fcnt))) != 1 {
					t.Errorf("%q was not delivered once", one.payload(fcnt))
				}
			}
		}
		if lineCount(got) != 2*len(fleet) || bytes.Count(got, []byte(`"no_app_s_key":true`)) != 2 {
			t.Errorf("after the stored cursors came:\n%s", got)
		}
		for _, n := range nodes {
			s.wantNoDamageIn(n.Log)
		}
	})
}
