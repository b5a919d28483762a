package releases

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/station/semtech/semtechtest"
)

var keepDisks = flag.String("keep-disks", "", "a `directory` for the disks that TestDraftsMigrate migrates")

var drafts = []string{"8d0579b", "79bbf05", "abef19f", "6699bf9"}

// hasFirstRules reports whether a draft still closes the counters below its window, and keeps no frames.
func hasFirstRules(commit string) bool { return slices.Contains(drafts[:2], commit) }

// The log is one of which two drafts make different readings. Every consumer is behind, the first node lags, and
// some reports are held when the nodes are killed. This release is then started on the disks, as an operator would.
func TestDraftsMigrate(t *testing.T) {
	for _, commit := range drafts {
		t.Run(commit, func(t *testing.T) {
			s, f, known := newSite(t, commit), profiles[:4], meters-20
			if hasFirstRules(commit) {
				f, known = profiles[:3], meters
			}
			s.registerFirst(known, s.earlier, f)
			s.forwardToPostgres()
			s.forwardToMQTT()
			s.followWithTail()
			kept := map[string]bool{}
			send := func(counters ...uint32) {
				s.send(f, counters...)
				maps.Copy(kept, s.forget(known, counters...))
			}
			used := []uint32{1, 2, 60, 61, 120, 121, 180, 181}
			for pair := range slices.Chunk(used, 2) { // a plain meter's jump takes two frames
				send(pair...)
				s.wantEachOnce("at first")
			}
			if send(belowWindow, 182); hasFirstRules(commit) {
				s.forget(0, belowWindow)
			} else {
				used = append(used, belowWindow)
			}
			s.wantEachOnce("before the consumers stop")
			for _, p := range s.forwarders {
				must(0, p.Stop(t.Context()))
			}
			s.wantRefusal("a stopped node", s.earlier, 1, 2, 3)
			s.nodes[0].Kill()
			send(183)
			s.awaitFeed()
			s.sendAsStrangers()
			send(184)
			before := s.awaitFeed()
			s.killNodes()
			send(185) // which the agent spools
			if *keepDisks != "" {
				s.freezeDisks(filepath.Join(*keepDisks, commit+".zip"), before)
			}
			s.wantNodesToNameTheMigrator()

			disks := s.hashDisks()
			s.wantOtherBuildsRefused(commit)
			s.wantRefusal("give those of all the nodes", s.earlier, 1, 2)
			s.do(migrator(), s.migration(s.earlier, 1, 2, 3)...)
			if !maps.Equal(disks, s.hashDisks()) {
				t.Error("the old disks have changed")
			}
			s.startMigrated(before)
			s.wantEachOnce("once migrated")
			send(append(used, 182, 183, 184, 185, 179, 186)...)
			s.wantEachOnce("with the migrated keys and counters")
			s.register(s.this, f)
			maps.Copy(s.sent, kept)
			s.wantEachOnce("with the kept frames")
			s.do(s.this, "cluster", "finalize", "--yes")
			s.killNodes()
			s.restart(s.this, s.nodes...)
			s.repeat(s.this, "status", "--nodes-only")
			s.send(f, append(used, 182, 183, 184, 185, 179, 186, 187)...)
			s.wantEachOnce("once final and restarted")
		})
	}
}

// Imports make the log long enough to be trimmed, so the first readings are only in the feeds' files, and the lagging node needs snapshots.
func TestDraftsMigrateFromCheckpoints(t *testing.T) {
	for _, commit := range drafts {
		t.Run(commit, func(t *testing.T) {
			const others, counters = 100_000, 60
			s, f := newSite(t, commit), profiles[:3]
			s.register(s.earlier, f)
			s.forwardToPostgres()
			s.followWithTail()
			s.send(f, 1)
			s.wantEachOnce("at first")
			must(0, s.forwarders[0].Stop(t.Context()))
			for fcnt := uint32(2); fcnt < counters; fcnt++ {
				s.send(f, fcnt)
			}
			s.awaitFeed()
			s.nodes[0].Kill()
			s.importOthers(others, 25)
			s.send(f, counters)
			before := s.awaitFeed()
			s.killNodes()
			if checkpoints := must(filepath.Glob(s.path("prod/node2/data/replicas/checkpoints/[0-5]"))); len(checkpoints) < 6 {
				t.Fatalf("the checkpoints are only %v", checkpoints)
			}

			s.wantOtherBuildsRefused(commit)
			feeds := must(filepath.Glob(s.path("prod/node*/data/feeds/0/readings")))
			for _, dir := range feeds {
				must(0, os.Rename(dir, dir+".away"))
			}
			s.wantRefusal("until its status is healthy", s.earlier, 1, 2, 3)
			for _, dir := range feeds {
				must(0, os.Rename(dir+".away", dir))
			}
			if said := s.do(migrator(), s.migration(s.earlier, 1, 2, 3)...); !strings.Contains(said, fmt.Sprint("Migrated ", meters+others, " sessions")) {
				t.Errorf("it said: %s", said)
			}
			s.startMigrated(before)
			s.wantEachOnce("once migrated")
			s.send(f, 1, counters, counters+1)
			s.wantEachOnce("after repeats")
		})
	}
}

// The log begins in files of release 0.2. It ends in those of this release, whose nodes a supervisor has kept restarting.
func TestDraftsMigrateAmongOtherReleasesFiles(t *testing.T) {
	for _, commit := range drafts {
		t.Run(commit, func(t *testing.T) {
			s, f := newSite(t, "62d01fb"), profiles[:3]
			s.register(s.earlier, f)
			s.followWithTail()
			s.send(f, 1)
			s.wantEachOnce("at first")
			s.killNodes()
			s.earlier = filepath.Join(*programs, commit, "reweave")
			s.restart(s.earlier, s.nodes...)
			s.repeat(s.earlier, "status")
			next := s.load(f, 2, func() { time.Sleep(3 * time.Second) }) // in which the cluster takes up the second level
			before := s.awaitFeed()
			s.killNodes()
			for range 10 {
				s.wantNodesToNameTheMigrator()
			}
			s.wantOtherBuildsRefused(commit)
			s.do(migrator(), s.migration(s.earlier, 1, 2, 3)...)
			s.startMigrated(before)
			s.send(f, 1, 2, next)
			s.wantEachOnce("once migrated")
		})
	}
}

// The copies of the disks have the meters' keys in the clear.
func TestAnInterruptedMigrationLeavesNoCopies(t *testing.T) {
	s, f := newSite(t, "abef19f"), profiles[1:3]
	s.register(s.earlier, f)
	s.followWithTail()
	s.sendBelowWindow(f)
	before := s.awaitFeed()
	s.killNodes()
	copies := func() []string {
		return append(must(filepath.Glob(s.path("*/3/topology"))), must(filepath.Glob(s.path("*/*/3/topology")))...)
	}
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGHUP, syscall.SIGKILL} {
		cmd := exec.CommandContext(t.Context(), "env", append([]string{"--default-signal", migrator()}, s.migration(s.earlier, 1, 2, 3)...)...)
		cmd.Dir = s.dir
		must(0, cmd.Start())
		await.Until(t, "the copies", func() bool { return copies() != nil })
		must(0, cmd.Process.Signal(signal))
		if err := cmd.Wait(); err == nil || signal != syscall.SIGKILL && copies() != nil {
			t.Fatalf("%v gave %v, and left %q", signal, err, copies())
		}
	}
	if s.do(migrator(), s.migration(s.earlier, 1, 2, 3)...); copies() != nil {
		t.Errorf("a further try left %q", copies())
	}
	s.startMigrated(before)
	s.wantEachOnce("once migrated")
}

// importOthers registers meters that send nothing.
func (s *site) importOthers(count, times int) {
	list := []byte("dev_eui,dev_addr,nwk_s_key,app_s_key,last_fcnt,profile,fport,confirmed,adr\n")
	for i := range count {
		list = fmt.Appendf(list, "70b3d57ed1%06x,%08x,%x,%x,0,lean,1,false,false\n", i, firstAddr+0xa00000+i, fmt.Sprintf("TEST KEY n%06d", i), fmt.Sprintf("TEST KEY a%06d", i))
	}
	must(0, os.WriteFile(s.path("others.csv"), list, 0o600))
	for range times {
		s.repeat(s.earlier, "meters", "import", "others.csv")
	}
}

func migrator() string { return filepath.Join(*programs, "reweave-migrate") }

// migration returns the migrator's arguments.
func (s *site) migration(program string, nodes ...int) []string {
	args := []string{"--clone", must(os.Getwd()), "--program", program, "--authority", "prod/authority.pem", "migrated"}
	for _, id := range nodes {
		args = append(args, s.path("prod", fmt.Sprint("node", id), "data"))
	}
	return args
}

func (s *site) wantNodesToNameTheMigrator() {
	var running sync.WaitGroup
	for _, n := range s.nodes {
		running.Go(func() {
			if _, err := s.try(s.this, n.Argv[1:]...); err == nil || !strings.Contains(err.Error(), "reweave-migrate") {
				s.Errorf("a node gave %v", err)
			}
		})
	}
	running.Wait()
}

func (s *site) wantRefusal(says, program string, nodes ...int) {
	s.Helper()
	_, err := s.try(migrator(), s.migration(program, nodes...)...)
	if left := must(filepath.Glob(s.path("migrat*"))); err == nil || !strings.Contains(err.Error(), says) || len(left) > 0 {
		s.Fatalf("%s on the nodes %v left %v, and gave %v", program, nodes, left, err)
	}
}

func (s *site) wantOtherBuildsRefused(commit string) {
	s.Helper()
	s.wantRefusal("none of the commits", s.this, 1, 2, 3)
	for _, other := range drafts {
		if alike := other == commit || hasFirstRules(other) && hasFirstRules(commit); !alike {
			s.wantRefusal("another program", filepath.Join(*programs, other, "reweave"), 1, 2, 3)
		}
	}
}

// startMigrated requires the earlier readings at their offsets. No credential is admitted, and no meter imported.
func (s *site) startMigrated(before []placedReading) {
	s.startNodes(s.this, "migrated", 101)
	s.admin = s.path("prod", "admin.pem")
	s.repeat(s.this, "status", "--nodes-only")
	after := map[placedReading]bool{}
	for _, r := range must(s.feed(s.this)) {
		after[r] = true
	}
	for _, r := range before {
		if !after[r] {
			s.Fatalf("the feed lacks %v", r)
		}
	}
	s.upgradeTheRest()
}

type placedReading struct {
	Shard, Offset json.Number
	Payload       string
}

func (s *site) feed(program string) (readings []placedReading, _ error) {
	out, err := s.try(program, "tail", "--no-follow", "--cursors", filepath.Join(s.TempDir(), "none.json"), "--credential", "consumer-billing.pem")
	for line := range strings.Lines(out) {
		var r placedReading
		must(0, json.Unmarshal([]byte(line), &r))
		readings = append(readings, r)
	}
	return readings, err
}

// awaitFeed moves no target's cursors.
func (s *site) awaitFeed() (readings []placedReading) {
	s.eventually("the feed", func() (err error) {
		if readings, err = s.feed(s.earlier); err == nil && len(readings) != len(s.sent) {
			err = fmt.Errorf("it has %d of %d readings", len(readings), len(s.sent))
		}
		return err
	})
	return readings
}

// forget returns some readings of the meters from one on, which the targets are then not to get.
func (s *site) forget(first int, counters ...uint32) map[string]bool {
	forgotten := map[string]bool{}
	for _, fcnt := range counters {
		for meter := first; meter < meters; meter++ {
			delete(s.sent, payload(meter, fcnt))
			forgotten[payload(meter, fcnt)] = true
		}
	}
	return forgotten
}

// sendAsStrangers has the gateway hear 12 meters that are never registered. Their reports are held for some seconds.
func (s *site) sendAsStrangers() {
	for meter := meters; meter < meters+12; meter++ {
		m := fleet{frame.Lean}.session(meter)
		air, _, err := frame.Default().Encode(nil, m, frame.Uplink{FCnt: 1, Header: m.Usual, Payload: []byte(payload(meter, 1))})
		s.gateway.Push(semtechtest.Heard(must(air, err), 0, 0, 868.3))
	}
}

func (s *site) hashDisks() map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	must(0, filepath.WalkDir(s.path("prod"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			hashes[path] = sha256.Sum256(must(os.ReadFile(path)))
		}
		return err
	}))
	return hashes
}

// freezeDisks makes a sample for test/formats.
func (s *site) freezeDisks(path string, served []placedReading) {
	must(0, os.WriteFile(s.path("prod", "served.json"), must(json.Marshal(served)), 0o600))
	file := must(os.Create(path))
	archive := zip.NewWriter(file)
	must(0, archive.AddFS(os.DirFS(s.path("prod"))))
	must(0, errors.Join(archive.Close(), file.Close()))
}
