package commands_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/envelope"
)

func (s *site) backupPlan() *api.Backups { return must(s.admin.Topology(s.oneStep())).Backups }

func (s *site) checkAdminCannotChangeThePlan() {
	s.Helper()
	before := s.backupPlan()
	rekeyed, unsealed, noted := proto.CloneOf(before), proto.CloneOf(before), proto.CloneOf(before)
	rekeyed.Recipient, unsealed.SealedAuthority, noted.LastUnix = must(age.GenerateHybridIdentity()).Recipient().String(), []byte("nothing"), 1<<40
	for what, change := range map[string]*api.TopologyChange{
		"another key":              {Change: &api.TopologyChange_SetBackups{SetBackups: rekeyed}},
		"another sealed authority": {Change: &api.TopologyChange_SetBackups{SetBackups: unsealed}},
		"a backup that never was":  {Change: &api.TopologyChange_BackedUp{BackedUp: noted}},
	} {
		if _, err := s.admin.ChangeTopology(s.oneStep(), change); status.Code(err) != codes.PermissionDenied {
			s.Errorf("%s, from an admin: %v", what, err)
		}
	}
	if !proto.Equal(before, s.backupPlan()) {
		s.Fatal("an admin has changed the plan")
	}
}

func TestOnlyTheAuthorityGivesTheBackupsAKey(t *testing.T) {
	s := newSite(t)
	shelf := filepath.Join(s.work, "shelf")
	s.run("backups setup --new-key backup.key " + shelf)
	s.checkAdminCannotChangeThePlan()
	s.schedule(backup.CredentialIn(s.Dir), shelf).Kill()
	s.killNodes()
	s.run("restore --accept-repeats --backup-key backup.key " + shelf + " new")
	s.serveRestored()
	s.checkAdminCannotChangeThePlan()
	s.run("backups setup --every 5m --credential new/admin.pem " + shelf)
	if every := s.backupPlan().EveryS; every != 300 {
		t.Errorf("the restored authority set an interval of 300 s, and it is %d", every)
	}
}

func TestTheSealedAuthorityFollowsAWholeRotation(t *testing.T) {
	s := newSite(t)
	key := must(age.GenerateHybridIdentity())
	s.run("backups setup shelf --recipient " + key.Recipient().String())
	files := s.Dir.Admin()
	for _, n := range s.Nodes() {
		files += " " + s.Dir.NodeCredential(n.ID)
	}
	for step := uint32(1); step <= pki.RotationSteps; step++ {
		s.eventually("credential rotate")
		s.run("credential renew " + files)
		s.killNodes()
		for _, n := range s.Nodes() {
			s.check(n.Start())
		}
		s.awaitHealthy()
		admin := must(client.New(must(client.LoadCredential(s.Dir.Admin())), client.Options{}))
		sealed := must(admin.Topology(s.oneStep())).Backups.SealedAuthority
		admin.Close()
		if got := must(pki.ParseAuthority(must(envelope.Open(sealed, key)))).Step(); got != step {
			t.Fatalf("after step %d, the sealed authority is of step %d", step, got)
		}
	}
	s.run("backups setup shelf")
}

// A rotation is the cure for a stolen authority, so it must not hand the new one to whoever has a copy of the old.
func TestTheAuthorityIsSealedOnlyToTheKeyThatItChose(t *testing.T) {
	s := newSite(t)
	s.run("backups setup --new-key backup.key shelf")
	s.check(os.Mkdir(filepath.Join(s.work, "other"), 0o700))
	s.write("other/authority.pem", string(must(os.ReadFile(s.Dir.Authority()))))
	other := must(age.GenerateHybridIdentity())
	s.run("backups setup other/shelf --authority other/authority.pem --recipient " + other.Recipient().String())

	said := s.run("credential rotate")
	if must(pki.ParseAuthority(must(envelope.Open(s.backupPlan().SealedAuthority, other)))).Step() != 0 {
		t.Fatal("the holder of the other key can open the new authority")
	}
	const why = "was not set up with this copy of the authority"
	if !strings.Contains(said, why) {
		t.Errorf("the rotation does not say why the backups lack its step: %s", said)
	}
	s.refused("backups setup another", why)
	s.run("backups setup --new-key second.key shelf")
	s.run("backups setup shelf")
}
