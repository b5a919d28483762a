package commands_test

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/station/semtech/semtechtest"
)

func TestTheAuthorityIsRotatedWithTheDataKept(t *testing.T) {
	s := newSite(t)
	fleet := s.register(10)
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, fleet...)
	s.run("credential issue admin thief")
	for step := range pki.RotationSteps {
		s.run("credential rotate", "is taken")
		if step < pki.RotationSteps-1 {
			s.refused("credential rotate", "has not been renewed")
		}
		files := s.Dir.Admin()
		for _, n := range s.Nodes() {
			files += " " + s.Dir.NodeCredential(n.ID)
		}
		s.run("credential renew " + files)
		for _, n := range s.Nodes() {
			s.check(n.Restart(s.ctx))
		}
		s.delivered(10)
	}
	s.refused("status --credential admin-thief.pem", "certificate")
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

	conn := must(tls.Dial("tcp", s.Node(1).Address, issue(-time.Hour).ClientTLS()))
	defer conn.Close()
	await.Until(s, "a node to log the expired one", func() bool {
		return strings.Contains(s.Node(1).LogTail(), "refusing a credential that has expired")
	})
}

func TestAWrongNetworkServerAddressIsRefused(t *testing.T) {
	s := newSite(t)
	s.refused("forward network-server "+semtechtest.Listen(t).LocalAddr().String(), "was not registered")
	s.refused("consumers list admin/network-server", "no consumer")
	s.run("credential issue station " + gateway)
	own := must(localcluster.FreeAddress())
	s.refused("station --spool spool --credential station-"+gateway+".pem --listen "+own+" --network-server "+own, "own address")
}
