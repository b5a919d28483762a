package commands_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/edge/station/semtech/semtechtest"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
)

// renew gives the admin and the nodes new credentials, and restarts the nodes.
func (s *site) renew(nodes ...*localcluster.Node) {
	s.run("credential renew " + s.Dir.Admin())
	for _, n := range nodes {
		s.run("credential renew " + s.Dir.NodeCredential(n.ID))
		s.check(n.Restart(s.ctx))
	}
}

// connectStation sends a reading with the credential in a station's file.
func (s *site) connectStation(eui string, fcnt uint32, m meter) *client.Station {
	station := s.station(must(client.LoadCredential(filepath.Join(s.work, "station-"+eui+".pem"))), client.StationOptions{})
	s.transmit(station, fcnt, m)
	return station
}

func TestTheAuthorityIsRotatedWithTheDataKept(t *testing.T) {
	s := newSite(t)
	fleet := s.register(10)
	s.run("credential issue station " + gateway)
	station := s.connectStation(gateway, 0, fleet[0])
	s.run("credential issue admin thief")
	for step := range pki.RotationSteps {
		s.run("credential rotate", "is taken")
		if step < pki.RotationSteps-1 {
			s.refused("credential rotate", "has not been renewed")
		}
		s.admin.Close()
		s.renew(s.Nodes()...)
		station.Close()
		s.run("credential renew station-" + gateway + ".pem")
		station = s.connectStation(gateway, 0, fleet[step+1])
		s.delivered(step + 2)
	}
	s.refused("status --credential admin-thief.pem", "certificate")
	await.Until(s, "status to call the rotation over", func() bool { return !strings.Contains(s.status(), "rotation") })
}

func TestARotationWaitsForWhoeverIsBehind(t *testing.T) {
	s := newSite(t)
	const other = "00800000a0005678"
	fleet := s.register(1)
	s.run("credential issue station " + gateway + " " + other)
	s.run("credential issue consumer billing retired")
	s.connectStation(gateway, 0, fleet[0])
	s.connectStation(other, 1, fleet[0]).Close()
	for _, name := range []string{"billing", "retired"} {
		s.run("tail --no-follow --credential consumer-" + name + ".pem")
	}
	s.run("credential rotate", "Step 1")
	s.run("status", "rotation of the authority is under way: step 1 of 3", "node:1", "node:3")

	s.renew()
	s.refused("credential rotate", "node:2")
	for _, n := range s.Nodes() {
		s.check(n.Stop(s.ctx))
		if n.ID == 1 {
			s.refused("credential rotate", "node:1 (it does not answer)")
		}
		s.renew(n)
	}
	s.run("credential renew consumer-billing.pem station-" + other + ".pem")
	said := s.refused("credential rotate", "--force")
	for _, behind := range []string{"station:" + gateway, "station:" + other + " (last connected", "consumer:billing", "consumer:retired"} {
		if !strings.Contains(said, behind) || !strings.Contains(s.status(), behind) || strings.Contains(said, "node:") {
			t.Fatalf("want %s, and no node, in\n%s\nand in\n%s", behind, said, s.status())
		}
	}

	s.run("tail --no-follow --credential consumer-billing.pem")
	s.run("credential revoke consumer retired")
	s.connectStation(other, 2, fleet[0])
	if said := s.refused("credential rotate", "station:"+gateway); strings.Contains(said, other) || strings.Contains(said, "consumer:") {
		t.Errorf("those that are renewed or revoked are still in\n%s", said)
	}
	s.run("credential rotate --force", "Step 2")
	s.refused("status", "missed two steps")
}

func TestACredentialThatIsEndingRaisesAnAlert(t *testing.T) {
	s := newSite(t)
	issue := func(life time.Duration) *client.Credential {
		return must(s.Authority.Issue(must(pki.ParseIdentity("station:"+gateway)), s.Servers(), life))
	}
	fleet := s.register(1)
	s.transmit(s.station(issue(31*24*time.Hour), client.StationOptions{}), 0, fleet...)
	if alerts := s.alerts(); alerts != "" {
		t.Errorf("too early: %s", alerts)
	}
	s.transmit(s.station(issue(29*24*time.Hour), client.StationOptions{}), 1, fleet...)
	s.refused("status", "first that of station:"+gateway)
	await.Until(s, "sound nodes", func() bool { return s.command("status --nodes-only").Run() == nil })

	conn := must(tls.Dial("tcp", s.Node(1).Address, issue(-time.Hour).ClientTLS()))
	defer conn.Close()
	await.Until(s, "a node to log the expired one", func() bool {
		return strings.Contains(s.Node(1).LogTail(), "refusing a credential that has expired")
	})
}

func TestTheCredentialOfANightlyJobRaisesAnAlertUntilItIsRenewed(t *testing.T) {
	s := newSite(t)
	s.run("credential issue consumer billing --days 1")
	s.run("tail --no-follow --credential consumer-billing.pem")
	await.Until(s, "an alert, with no connection open", func() bool { return strings.Contains(s.alerts(), "lately connected, first that of consumer:billing") })
	s.run("credential renew consumer-billing.pem")
	s.run("tail --no-follow --credential consumer-billing.pem")
	await.Until(s, "the alert to end", func() bool { return s.alerts() == "" })
}

func TestAWrongNetworkServerAddressIsRefused(t *testing.T) {
	s := newSite(t)
	// No socket has had the closed address, since a parallel test's fork could keep one open.
	closed, silent := must(localcluster.FreeAddress()), "forward network-server "+semtechtest.Listen(t).LocalAddr().String()
	s.refused("forward network-server "+closed, "was not registered")

	// Until a gateway has reported, The Things Stack is just as silent.
	early := s.command(silent)
	log := bufio.NewReader(must(early.StderrPipe()))
	s.check(early.Start())
	await.Until(s, "the forwarder to wait", func() bool { return strings.Contains(must(log.ReadString('\n')), "until a gateway reports") })
	s.refused("consumers list admin/network-server", "no consumer")
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, s.register(1)...)
	s.refused(silent, "was not registered")
	if said := string(must(io.ReadAll(log))); early.Wait() == nil || !strings.Contains(said, "was not registered") {
		t.Errorf("the forwarder that had waited said: %s", said)
	}
	s.refused("consumers list admin/network-server", "no consumer")
	s.run("credential issue station " + gateway)
	own := must(localcluster.FreeAddress())
	s.refused("station --spool spool --credential station-"+gateway+".pem --listen "+own+" --network-server "+own, "own address")
}
