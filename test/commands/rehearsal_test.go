package commands_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

func TestTheNodesOfTwoRestoresRefuseEachOther(t *testing.T) {
	s := newSite(t)
	s.run("backup site.backup" + withPassphrase)
	unlisted := s.credential("node:4") // as if it were added after the backup
	for _, n := range s.Nodes() {
		n.Kill()
	}
	dirs := map[string]provision.Dir{}
	for _, name := range []string{"earlier", "new", "later"} {
		s.run("restore site.backup " + name + " --accept-repeats --rehearsal" + withPassphrase) // so that all begin the same era
		dirs[name] = provision.Dir(filepath.Join(s.work, name))
	}
	s.refused("serve --credential new/node101/credential.pem --data earlier/node101/data --listen "+s.Node(1).Address, "different restores")
	s.serveRestored()

	nodeOf := func(name string) *client.Credential {
		return must(client.LoadCredential(dirs[name].NodeCredential(102)))
	}
	for name, caller := range map[string]*client.Credential{"unlisted": unlisted, "earlier": nodeOf("earlier"), "new": nodeOf("new"), "later": nodeOf("later")} {
		_, err := peerpb.NewPeerClient(s.dial(caller.ClientTLS())).GetTopology(s.ctx, &api.GetTopologyRequest{})
		if (status.Code(err) == codes.Unauthenticated) == (name == "new") {
			t.Errorf("the %s node got %v", name, err)
		}
	}
	admin := must(client.LoadCredential(s.Dir.Admin()))
	if admin.Trusts(unlisted.Certificate()) == nil || admin.Trusts(nodeOf("earlier").Certificate()) == nil {
		t.Error("a client trusts a node from before the restore")
	}
	s.run("backup second.backup" + withPassphrase)

	// A credential for other addresses looks at this cluster once, as at a rehearsal.
	path := filepath.Join(s.work, "elsewhere.pem")
	s.check(provision.Issuer{Authority: s.Authority, Servers: []string{"live.invalid:1"}, ValidFor: pki.DefaultValidity}.Issue(s.Admin.Identity(), path))
	s.run("status --nodes-only --credential " + path + " --server " + strings.Join(s.Servers(), ","))
	if _, err := os.Stat(path + ".barred"); err == nil {
		t.Error("a look at a rehearsal has barred the live nodes for good")
	}
}

func TestTheNodesOfTwoRestoresRefuseEachOtherWithReissuedCredentials(t *testing.T) {
	s := newSite(t)
	s.run("backup site.backup" + withPassphrase)
	for _, n := range s.Nodes() {
		n.Kill()
	}
	s.run("restore site.backup rehearsal --rehearsal --accept-repeats" + withPassphrase)
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
	live := provision.Dir(filepath.Join(s.work, "new"))
	for id := uint32(101); id <= 103; id++ {
		s.check(provision.Issuer{Authority: s.Authority, Servers: s.Servers(), ValidFor: pki.DefaultValidity}.Issue(pki.NodeIdentity(id), live.NodeCredential(id)))
	}
	s.checkRehearsalIsRefused()
}

func TestTheNodesOfTwoRestoresOfOneSecondRefuseEachOther(t *testing.T) {
	s := newSite(t)
	s.run("backup site.backup" + withPassphrase)
	for _, n := range s.Nodes() {
		n.Kill()
	}
	_, passphrase, _ := strings.Cut(withPassphrase, "=")
	file, second := must(os.ReadFile(filepath.Join(s.work, "site.backup"))), time.Now().Add(time.Hour)
	for _, name := range []string{"rehearsal", "new"} {
		b := must(backup.Open(bytes.NewReader(file), must(age.NewScryptIdentity(passphrase))))
		b.Taken = second // no restore is dated before its backup
		must(b.Restore(s.ctx, provision.Dir(filepath.Join(s.work, name)), nil, backup.Witnesses{AcceptRepeats: true}))
	}
	s.checkRehearsalIsRefused()
}

// checkRehearsalIsRefused starts the restore "new", with one node on the data of the restore "rehearsal", and then with that node empty.
func (s *site) checkRehearsalIsRefused() {
	rehearsal, live := provision.Dir(filepath.Join(s.work, "rehearsal")), provision.Dir(filepath.Join(s.work, "new"))
	s.check(errors.Join(os.RemoveAll(live.NodeData(103)), os.Rename(rehearsal.NodeData(103), live.NodeData(103))))
	stranger := s.startRestored("new")[2]
	s.admin = s.client(must(client.LoadCredential(live.Admin())))
	await.Until(s, "an alert that a node is refused", func() bool {
		cluster, err := s.admin.GetStatus(s.ctx, &api.StatusRequest{})
		if err == nil && topology.Answers(cluster, 101) && topology.Answers(cluster, 103) {
			s.Fatal("a rehearsal's node has joined the real restore")
		}
		return slices.ContainsFunc(cluster.GetNodes(), func(n *api.NodeStatus) bool { return strings.Contains(strings.Join(n.Alerts, " "), "another restore") })
	})
	stranger.Kill()
	s.check(errors.Join(os.RemoveAll(live.NodeData(103)), stranger.Start()))
	await.Until(s, "the emptied node to join", func() bool {
		cluster, err := s.admin.GetStatus(s.ctx, &api.StatusRequest{})
		return err == nil && topology.Answers(cluster, 101) && topology.Answers(cluster, 103)
	})
}
