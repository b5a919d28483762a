package commands_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/report"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/envelope"
)

// schedule starts a scheduler, and returns once it has stored a backup.
func (s *site) schedule(credential, place string) *localcluster.Process {
	s.Helper()
	before := s.lastBackup(place)
	p := s.startScheduler(credential, place)
	s.awaitBackup(place, before)
	return p
}

func (s *site) startScheduler(credential, place string) *localcluster.Process {
	s.Helper()
	p := &localcluster.Process{Log: filepath.Join(s.TempDir(), "log"), Argv: []string{program, "backups", "run", "--credential", credential, place}}
	s.check(p.Start())
	s.Cleanup(func() {
		if p.Kill(); s.Failed() {
			s.Log(p.LogTail())
		}
	})
	return p
}

func (s *site) lastBackup(place string) string {
	var list struct{ Backups []backup.Stored }
	s.check(json.Unmarshal([]byte(s.run("backups list --json "+place)), &list))
	return append(list.Backups, backup.Stored{})[0].Name
}

func (s *site) awaitBackup(place, after string) (name string) {
	s.Helper()
	await.Until(s, "another backup", func() bool { name = s.lastBackup(place); return name != after })
	return name
}

func (s *site) killNodes() {
	for _, n := range s.Nodes() {
		n.Kill()
	}
}

func (s *site) put(meters ...meter) {
	for _, m := range meters {
		joined := m.joined()
		joined.Profile, joined.Fport, joined.Confirmed = api.Profile_PROFILE_STRONG, 2, true
		must(s.admin.PutMeters(s.oneStep(), joined))
	}
}

func (m meter) name() string { return frame.EUI64(m.eui).String() }

func TestNoRestoreUndoesAnErasure(t *testing.T) {
	s := newSite(t)
	checkErasuresOutlastARestore(s, filepath.Join(s.work, "shelf"))
}

func checkErasuresOutlastARestore(s *site, shelf string) {
	fleet, station := s.register(3), s.station(s.credential("station:"+gateway), client.StationOptions{})
	kept, erased, returned, newer := fleet[0], fleet[1], fleet[2], newMeter(3, 0)
	s.refused("backups setup "+shelf, "need a key")
	s.run("backups setup --new-key backup.key --every 1h "+shelf, "sealed authority")
	s.refused("meters erase "+returned.name(), "a restore would undo it")

	// This erasure is recorded, and the backup has it, so a restore must spare what came after it.
	scheduler := s.schedule(backup.CredentialIn(s.Dir), shelf)
	s.run("meters erase " + returned.name())
	s.put(returned)
	s.transmit(station, 0, fleet...)
	s.delivered(3)
	s.run("cluster split 0 1 2 3 4 5") // so those readings lie in sealed shards
	s.run("backups setup --new-key second.key " + shelf)
	await.Until(s, "a backup under the second key", func() bool { return must(s.admin.Topology(s.oneStep())).Backups.LastUnix != 0 })

	s.put(newer)
	heard := time.Now()
	s.transmit(station, 1, kept, erased, newer)
	s.delivered(6)
	s.run("meters erase " + erased.name() + " " + newer.name())
	s.killNodes()
	scheduler.Kill()

	s.refused("restore --accept-repeats --backup-key backup.key "+shelf+" new", "encrypted to another key")
	s.run("restore --accept-repeats --backup-key second.key "+shelf+" new", "2 sessions", "later erasure of 2 meters")
	s.serveRestored()
	sendAgain := func(meters ...meter) {
		for _, m := range meters {
			s.check(station.Offer(m.report(1), heard))
		}
		s.check(station.Flush(s.oneStep()))
	}
	if info, err := s.admin.GetMeter(s.oneStep(), erased.eui); err == nil && slices.ContainsFunc(info.Sessions, func(i *api.SessionInfo) bool { return i.State == api.SessionState_SESSION_STATE_CURRENT }) {
		s.Errorf("the erased meter is registered: %v", info)
	}
	// Their reports come before and after the operator imports a list that still has them.
	sendAgain(kept, erased, newer)
	s.put(erased, newer)
	sendAgain(erased, newer)
	s.transmit(station, 2, erased, newer)
	var got []string
	for _, l := range s.delivered(5) {
		got = append(got, fmt.Sprint(l.DevEUI[15:], ":", l.FCnt))
	}
	if slices.Sort(got); fmt.Sprint(got) != "[0:0 0:1 1:2 2:0 3:2]" {
		s.Errorf("the feed has these meters and counters: %v", got)
	}
	await.Until(s, "every verdict", func() bool { return strings.Contains(s.run("status --json"), `"held_copies":0`) })
	if reports := s.lines("tail --no-follow --audit"); len(reports) != 3 {
		s.Errorf("only three reports are not of erased meters, and these are served: %+v", reports)
	}

	s.schedule(filepath.Join(s.work, "new/backup.pem"), shelf)
	s.run("meters erase " + kept.name())
	s.run("backups list "+shelf, "3 recorded erasures")
}

func TestARestorePassesOverDamagedBackupsAndFollowsARotation(t *testing.T) {
	s := newSite(t)
	shelf := filepath.Join(s.work, "shelf")
	s.register(2000)
	s.run("backups setup --new-key backup.key --every 1s " + shelf)
	scheduler := s.schedule(backup.CredentialIn(s.Dir), shelf)
	first := s.lastBackup(shelf)
	s.Node(1).Kill()
	s.awaitBackup(shelf, s.awaitBackup(shelf, first))
	sealed := must(os.ReadFile(filepath.Join(shelf, "authority.age")))
	s.run("credential rotate")
	await.Until(s, "the new authority", func() bool { return !bytes.Equal(sealed, must(os.ReadFile(filepath.Join(shelf, "authority.age")))) })

	scheduler.Kill()
	await.Until(s, "an alert, with the scheduler dead", func() bool {
		said, _ := s.command("status --json").Output()
		return bytes.Contains(said, []byte(`"backup_stale"`))
	})
	s.run("backups stop")
	if said, _ := s.command("status --json").Output(); bytes.Contains(said, []byte(`"backup_stale"`)) {
		t.Error("the alert outlasts the schedule")
	}
	s.run("meters erase " + newMeter(5000, 0).name())

	for i, path := range must(filepath.Glob(filepath.Join(shelf, "*.backup")))[1:] {
		file := must(os.ReadFile(path))
		file[[]int{100, len(file) / 2, len(file) - 1}[i%3]] ^= 1
		s.check(os.WriteFile(path, file, 0o600))
	}
	s.write("note.txt", "not a key")
	for line, why := range map[string]string{
		shelf + " new":                       "--backup-key FILE",
		shelf + " new --backup-key note.txt": "is not an age private key",
		filepath.Join(shelf, first) + " new --backup-key backup.key": "name its directory",
		shelf + " new --backup-key backup.key --backup none":         "has no backup none",
		"s3://bucket/prefix new --backup-key backup.key":             "https://HOST/BUCKET",
	} {
		s.refused("restore --accept-repeats "+line, why)
	}
	s.run("restore --accept-repeats --backup-key backup.key "+shelf+" new", s.lastBackup(shelf)+" is passed over", "2,000 sessions")
	if step := must(pki.LoadAuthority(filepath.Join(s.work, "new/authority.pem"))).Step(); step != 1 {
		t.Errorf("the restored authority is of step %d", step)
	}
}

func TestABackupCredentialGetsNoKeyAndNoReading(t *testing.T) {
	s := newSite(t)
	m := s.register(1)[0]
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, m)
	s.delivered(1)
	key := must(age.GenerateHybridIdentity())
	s.refused("backups setup shelf --recipient "+key.String(), "not one post-quantum age public key")
	s.run("backups setup shelf --recipient " + key.Recipient().String())
	credential, top := must(pki.LoadCredential(backup.CredentialIn(s.Dir))), must(s.admin.Topology(s.oneStep()))
	var opened []byte
	for number, placement := range top.Shards {
		node := backuppb.NewSchedulerClient(must(grpc.NewClient(s.Node(placement.Nodes[0]).Address, grpc.WithTransportCredentials(credentials.NewTLS(credential.ClientTLS())), grpc.WithNoProxy())))
		for _, own := range []string{"", must(age.GenerateHybridIdentity()).Recipient().String()} {
			if _, err := must(node.Export(s.oneStep(), &backuppb.ExportRequest{Shard: uint32(number), Recipient: own})).Recv(); status.Code(err) != codes.FailedPrecondition {
				t.Errorf("a shard under the caller's own key %q: %v", own, err)
			}
		}
		var sent []byte
		for stream := must(node.Export(s.oneStep(), &backuppb.ExportRequest{Shard: uint32(number), Recipient: top.Backups.Recipient})); ; {
			chunk, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				break
			}
			sent = append(sent, must(chunk, err).Data...)
		}
		opened = append(opened, must(envelope.Open(sent, key))...)
		if said := must(node.GetStatus(s.oneStep(), &api.StatusRequest{Detail: true})); len(said.Replicas)+len(said.WorstMeters)+len(said.RecentRecoveries) > 0 {
			t.Errorf("its status has more than the roster: %v", said)
		}
	}
	if !bytes.Contains(opened, m.NwkSKey[:]) || !bytes.Contains(opened, m.payload(0)) {
		t.Error("the private key does not give the meter's key and its last reading")
	}
}

func TestOnlyCurrentSessionsMustBeImportedAgain(t *testing.T) {
	s := newSite(t)
	s.register(3)
	s.put(newMeter(0, 1))
	if current, _, err := report.NotPutSince(s.oneStep(), s.admin, must(s.admin.Topology(s.oneStep())), 0, 1); err != nil || current != 3 {
		t.Errorf("three meters, of which one has joined again, have %d current sessions", current)
	}
}
