// Package releases upgrades what the earlier releases' own programs have written, with only the commands that the manual gives.
package releases

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
)

var profiles = fleet{frame.Plain, frame.Lean, frame.Strong, frame.Spread, frame.Full}

// TestStoppedUpgrade kills a release's nodes, lets its agent spool, and starts this release on all that is left.
func TestStoppedUpgrade(t *testing.T) {
	for commit, f := range map[string]fleet{
		"fec473c": profiles[:3], "c56e3ee": profiles[:3], "d3a9ffb": profiles[:3], "62d01fb": profiles[:3], "d50e014": profiles[:4], "94be405": profiles, "ca0658d6": profiles, "db888d70": profiles,
	} {
		t.Run(commit, func(t *testing.T) {
			s := newSite(t, commit)
			has := func(command string) bool { return strings.Contains(s.do(s.earlier, "--help"), "\n  "+command+" ") }
			s.register(s.earlier, f)
			s.forwardToPostgres()
			if has("forward kafka") {
				s.forwardToKafka()
			}
			s.followWithTail()
			s.send(f, 1, 2, 4)
			s.wantEachOnce("at first")
			if has("backup") {
				s.repeat(s.earlier, "backup", "backup")
			}
			s.send(f, 5, 6)
			s.wantEachOnce("before the nodes are killed")
			s.killNodes()
			s.send(f, 7, 8)
			must(0, s.agent.Stop(t.Context()))
			if len(must(filepath.Glob(s.path("spool", "*.spool*")))) == 0 {
				t.Fatal("nothing is spooled")
			}

			s.restart(s.this, s.nodes...)
			s.repeat(s.this, "status", "--nodes-only")
			s.upgradeTheRest()
			s.wantEachOnce("once upgraded")
			s.do(s.this, "cluster", "finalize", "--yes")
			s.send(f, 1, 2, 3, 4, 5, 6, 7, 8, 9)
			s.wantEachOnce("once final")
			if has("backup") {
				s.restore(f, 10)
			}
		})
	}
}

// TestDraftsAreRefused requires this release to leave the disks of an unfinished level 2 whole, for the program that wrote it.
func TestDraftsAreRefused(t *testing.T) {
	const says = "reweave-migrate"
	for _, commit := range drafts {
		t.Run(commit, func(t *testing.T) {
			s, f := newSite(t, commit), profiles[:3]
			s.register(s.earlier, f)
			s.forwardToPostgres()
			tryAfter := func(fcnt uint32) {
				s.send(f, fcnt)
				s.wantEachOnce("at first")
				s.killNodes()
				s.restart(s.this, s.nodes...)
				for _, n := range s.nodes {
					await.Until(t, "a node to exit", func() bool { return !n.Running() })
					if said := n.LogTail(); !strings.Contains(said, says) || strings.Contains(said, "panic") {
						t.Errorf("a node said: %s", said)
					}
				}
				s.restart(s.earlier, s.nodes...)
				s.send(f, fcnt, fcnt+1)
				s.wantEachOnce("once back")
			}
			tryAfter(1)
			if commit != "6699bf9" {
				return
			}
			s.repeat(s.earlier, "backup", "backup")
			s.killNodes()
			s.do(s.earlier, "restore", "backup", "restored", "--postgres", s.database) // whose nodes start from checkpoints
			s.startNodes(s.earlier, "restored", 101)
			tryAfter(3)
		})
	}
}

// underLoad starts the last release with all its forwarders. Each step is taken while meters send, and then every target is checked.
func underLoad(t *testing.T) (_ *site, step func(name string, take func())) {
	s, f := newSite(t, "db888d70"), profiles
	s.register(s.earlier, f)
	s.forwardToPostgres()
	s.forwardToKafka()
	s.forwardToMQTT()
	s.forwardToServer()
	s.followWithTail()
	next := uint32(1)
	return s, func(name string, take func()) {
		next = s.load(f, next, take)
		s.wantEachOnce(name)
	}
}

// TestRollingUpgrade goes forward, back and forward under load. The last release's agent and forwarders run until the upgrade is final.
func TestRollingUpgrade(t *testing.T) {
	s, step := underLoad(t)
	step("once upgraded", func() { s.roll(s.this) })
	step("after a backup", func() { s.do(s.earlier, "backup", "backup") })
	step("once back", func() { s.roll(s.earlier) })
	step("once final", func() {
		s.roll(s.this)
		s.do(s.this, "cluster", "finalize", "--yes")
		s.roll(s.this)
	})
	step("after a split", func() { s.do(s.this, "cluster", "split") })
	s.upgradeTheRest()
	step("with the new agent and forwarders", func() { s.roll(s.this) })
	s.repeat(s.this, "status")
}

// TestGoingBackWithEverything follows the manual's first step to its end, and then takes every program back.
func TestGoingBackWithEverything(t *testing.T) {
	s, step := underLoad(t)
	step("once upgraded", func() { s.roll(s.this) })
	s.upgradeTheRest()
	step("with the nodes back", func() { s.roll(s.earlier) })
	s.restart(s.earlier, append(s.forwarders, s.agent)...)
	s.gateway.Pull()
	step("with everything back", func() { s.roll(s.earlier) })
	s.repeat(s.earlier, "status")
}

func (s *site) upgradeTheRest() {
	s.restart(s.this, append(s.forwarders, s.agent)...)
	s.gateway.Pull()
}

// replaceFromBackup replaces the cluster with one from the earlier release's backup.
func (s *site) replaceFromBackup(f fleet) {
	s.killNodes()
	args := []string{"restore", "backup", "restored", "--postgres", s.database}
	if s.brokers != nil {
		args = append(args, "--kafka", strings.Join(s.brokers, ","))
	}
	s.do(s.this, args...)
	s.startNodes(s.this, "restored", 101)
	s.do(s.this, "credential", "admit", "station", fmt.Sprintf("%016x", gatewayEUI))
	s.do(s.this, "credential", "admit", "consumer", "billing")
	s.register(s.this, f)
	s.do(s.this, "cluster", "recovered", "--yes")
	s.restart(s.this, s.forwarders...)
}

// restore is replaceFromBackup. Then the meters send all their frames again, and one more.
func (s *site) restore(f fleet, next uint32) {
	s.replaceFromBackup(f)
	for fcnt := range next {
		s.send(f, fcnt+1)
	}
	s.wantEachOnce("once restored")
	s.do(s.this, "cluster", "finalize", "--yes")
	s.send(f, next+1)
	s.wantEachOnce("once restored and final")
}
