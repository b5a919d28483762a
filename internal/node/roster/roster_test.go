package roster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/protofile"
	"fernmoor.example/reweave/internal/store/vfs"
)

var now = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func open(t *testing.T, dir string) *Roster {
	t.Helper()
	r, err := Open(vfs.System, dir)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func described(r *Roster) *api.NodeStatus {
	s := &api.NodeStatus{Credentials: new(api.Credentials)}
	r.Describe(s, false, now)
	sortHolders(s.Credentials.Holders)
	return s
}

func TestASlowDiskGetsTheRosterOnlyOnceAMinute(t *testing.T) {
	dir := t.TempDir()
	r := open(t, dir)
	for i, step := range []struct {
		at     time.Duration
		slow   bool
		stored int
	}{{0, false, 1}, {59 * time.Second, true, 1}, {time.Minute, true, 3}, {time.Minute, false, 4}} {
		r.Observe([]*api.StationStatus{{Station: uint64(i), LastReportUnixMs: now.UnixMilli()}}, now)
		err := r.SaveIfDue(now.Add(step.at), step.slow)
		if got := len(described(open(t, dir)).Stations); err != nil || got != step.stored {
			t.Errorf("%+v: %d stations are stored: %v", step, got, err)
		}
	}
}

func TestARestartKeepsWhoWasHeardAndHowOften(t *testing.T) {
	dir := t.TempDir()
	r, last := open(t, dir), now.Add(-time.Hour)
	r.Observe([]*api.StationStatus{{Station: 7, Connected: true, Reports: 6000, LastReportUnixMs: last.UnixMilli(), Position: &api.Position{Latitude: 52}}}, last.Add(-time.Minute))
	r.Connect(&api.Holder{Identity: "consumer:billing", Step: 1, Serial: "ab", LastSeenUnixMs: last.UnixMilli()})
	for range 2 { // a run with no traffic changes nothing
		if err := r.SaveIfDue(now, false); err != nil {
			t.Fatal(err)
		}
		r = open(t, dir)
		r.Observe(nil, now)
		s := described(r)
		if len(s.Stations) != 1 || s.Stations[0].Connected || s.Stations[0].Position.GetLatitude() != 52 || s.EarlierReports != 6000 || s.EarlierS != 60 {
			t.Fatalf("the status is %v", s)
		}
		if h := s.Credentials.Holders; len(h) != 1 || h[0].Connected || h[0].LastSeenUnixMs != now.UnixMilli() || s.Credentials.NewestStep != 1 {
			t.Fatalf("the credentials are %v", s.Credentials)
		}
	}
}

func TestANodeSpeaksOnlyForThoseThatNoOtherHas(t *testing.T) {
	r := open(t, t.TempDir())
	other := &api.NodeStatus{Id: 2, Stations: []*api.StationStatus{{Station: 7, Connected: true, LastReportUnixMs: now.UnixMilli()}},
		Credentials: &api.Credentials{Holders: []*api.Holder{{Identity: "station:7", Step: 1, Connected: true, LastSeenUnixMs: now.UnixMilli()}}}}
	wiped := &api.NodeStatus{Id: 2}
	for i, c := range []struct {
		told  *api.NodeStatus
		after time.Duration
		want  int
	}{{other, 0, 0}, {wiped, time.Minute, 1}, {wiped, Memory + time.Minute, 0}} {
		r.Learn(1, &api.ClusterStatus{Nodes: []*api.NodeStatus{c.told}}, now.Add(c.after))
		if s := described(r); len(s.Stations) != c.want || len(s.Credentials.Holders) != c.want {
			t.Errorf("step %d: want %d of each in %v", i, c.want, s)
		}
	}
}

func TestACorruptRosterIsBegunAgainAndALaterOneIsRefused(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "roster")
	if err := protofile.Write(vfs.System, path, version+1, new(api.NodeStatus)); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(vfs.System, dir); err == nil || errors.Is(err, protofile.ErrCorrupt) {
		t.Errorf("a later version gave %v", err)
	}
	if err := os.WriteFile(path, []byte("garbage"), 0o600); err != nil {
		t.Fatal(err)
	}
	if r, err := Open(vfs.System, dir); !errors.Is(err, protofile.ErrCorrupt) || r.Save(now) != nil {
		t.Errorf("garbage gave %v", err)
	}
	open(t, dir)
}

func TestEachCredentialOfAnIdentityIsToldOfBeforeAnyRotation(t *testing.T) {
	r := open(t, t.TempDir())
	r.Connect(&api.Holder{Identity: "station:7", Serial: "aa", LastSeenUnixMs: now.Add(-time.Hour).UnixMilli()})
	r.Connect(&api.Holder{Identity: "station:7", Serial: "bb", LastSeenUnixMs: now.UnixMilli()})(now)
	if h := described(r).Credentials.Holders; len(h) != 2 || h[0].Serial != "aa" || !h[0].Connected || h[1].Connected {
		t.Errorf("the holders are %v", h)
	}
}

func TestARestartKeepsTheWholeClustersTraffic(t *testing.T) {
	dir := t.TempDir()
	r := open(t, dir)
	r.NoteReports(&api.ReportsSince{Reports: 600})
	r.NoteReports(nil)
	if err := r.Save(now); err != nil {
		t.Fatal(err)
	}
	if s := described(open(t, dir)); s.ClusterReports.GetReports() != 600 {
		t.Errorf("the status is %v", s)
	}
}

func TestAHolderThatHasJustLeftTwoNodesIsListed(t *testing.T) {
	r := open(t, t.TempDir())
	job := &api.Holder{Identity: "consumer:job", Connected: true, LastSeenUnixMs: now.UnixMilli()}
	atOther := &api.ClusterStatus{Nodes: []*api.NodeStatus{{Id: 2, Credentials: &api.Credentials{Holders: []*api.Holder{job}}}}}
	lists := func(want int, when string) {
		if h := described(r).Credentials.Holders; len(h) != want {
			t.Errorf("%s, the holders are %v", when, h)
		}
	}
	leave := r.Connect(job)
	r.Learn(1, atOther, now)
	leave(now)
	lists(1, "once it has left")
	r.Learn(1, atOther, now)
	lists(1, "after a status that may be from before it left")
	r.Learn(1, atOther, now)
	lists(0, "once the other node is known to have it still")
}

func TestABackupHasThoseForWhomAFailedNodeSpoke(t *testing.T) {
	r := open(t, t.TempDir())
	r.Learn(1, &api.ClusterStatus{Nodes: []*api.NodeStatus{{
		Id:          2,
		Stations:    []*api.StationStatus{{Station: 7, Connected: true, LastReportUnixMs: now.UnixMilli()}},
		Credentials: &api.Credentials{Holders: []*api.Holder{{Identity: "consumer:job", Connected: true, LastSeenUnixMs: now.UnixMilli()}}},
	}}}, now)
	survivor := &api.NodeStatus{Credentials: new(api.Credentials)}
	r.Describe(survivor, true, now)
	if backup := Merged([]*api.NodeStatus{survivor}, nil, now); len(backup.Stations) != 1 || len(backup.Credentials.Holders) != 1 || backup.Credentials.Holders[0].Identity != "consumer:job" {
		t.Errorf("the backup has %v", backup)
	}
}

func TestOnlyItsOwnRenewalReplacesACredential(t *testing.T) {
	r := open(t, t.TempDir())
	for i, h := range []*api.Holder{{Serial: "old-release"}, {Serial: "nightly", Origin: "nightly"}, {Serial: "reader", Origin: "reader"}, {Serial: "renewed", Origin: "reader", Step: 1}} {
		h.Identity = "consumer:billing"
		r.Connect(h)(now.Add(time.Duration(i-10) * time.Minute))
	}
	if absent := r.Occasional(now); len(absent) != 2 || absent[0].Serial != "renewed" || absent[1].Serial != "nightly" {
		t.Errorf("the absent ones are %v", absent)
	}
	node := described(r)
	node.Credentials.OwnStep = 1
	if behind := health.Behind(&api.ClusterStatus{Nodes: []*api.NodeStatus{node}}, 1); len(behind) != 1 || !behind[0].LastSeen.Equal(now.Add(-9*time.Minute)) {
		t.Errorf("behind are %v", behind)
	}
}

func BenchmarkDescribe18000AbsentHolders(b *testing.B) {
	r := empty()
	for i := range uint64(18_000) {
		r.mergeHolder(&api.Holder{Identity: pki.StationIdentity(i).String(), Serial: "aa"})
	}
	for b.Loop() {
		r.Describe(&api.NodeStatus{Credentials: new(api.Credentials)}, false, now)
	}
}
