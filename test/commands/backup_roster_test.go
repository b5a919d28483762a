package commands_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/health"
)

func TestARestoredClusterMissesTheLostOnesStations(t *testing.T) {
	s := newSite(t)
	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, s.register(30)...)
	station.Close()
	s.run("backup site.backup" + withPassphrase)
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
	s.serveRestored()

	cluster := must(s.admin.GetStatus(s.ctx, &api.StatusRequest{Detail: true}))
	if behind := health.Behind(cluster, 1); !slices.ContainsFunc(behind, func(l health.Laggard) bool { return strings.Contains(l.Identity, gateway) }) {
		t.Errorf("a rotation would wait only for %v", behind)
	}
	for _, n := range cluster.Nodes {
		n.UptimeS += time.Hour.Seconds()
	}
	problems := health.Assess(cluster, time.Now().Add(time.Hour)).Problems
	for _, kind := range []string{"silence", "stations_gone"} {
		if !slices.ContainsFunc(problems, func(p health.Problem) bool { return p.Kind == kind }) {
			t.Errorf("an hour later, %s is not among %v", kind, problems)
		}
	}
}

func TestARotationCutsOffNoStationThatFirstConnectedAfterTheBackup(t *testing.T) {
	s := newSite(t)
	meters := s.register(30)
	s.run("backup site.backup" + withPassphrase)
	station := s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, meters...)
	station.Close()
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
	nodes := s.serveRestored()

	s.run("credential rotate", "Step 1 of 3")
	s.run("credential renew new/node101/credential.pem new/node102/credential.pem new/node103/credential.pem " + s.Dir.Admin())
	s.admin.Close()
	for _, n := range nodes {
		n.Kill()
		s.check(n.Start())
	}
	s.awaitHealthy()
	s.refused("credential rotate", "forget holders that have not connected since")
	s.run("credential rotate --force", "Step 2 of 3")
}

func TestARotationDoesNotWaitForTheAdminCredentialThatARestoreReplaced(t *testing.T) {
	s := newSite(t)
	s.run("backup site.backup" + withPassphrase)
	s.admin.Close()
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
	nodes := s.startRestored("new")
	const asNewAdmin = " --credential new/admin.pem"
	awaitStatus := func(want string) {
		await.Until(s, want, func() bool {
			said, _ := s.command("status" + asNewAdmin).Output()
			return strings.Contains(string(said), want)
		})
	}

	awaitStatus("3 of 3 nodes answer")
	s.run("credential rotate"+asNewAdmin, "Step 1 of 3")
	s.run("credential renew new/node101/credential.pem new/node102/credential.pem new/node103/credential.pem new/admin.pem" + asNewAdmin)
	for _, n := range nodes {
		n.Kill()
		s.check(n.Start())
	}
	awaitStatus("Nobody is behind")
}
