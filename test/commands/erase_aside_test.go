package commands_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestAnErasureIsIncompleteWhileAReplicaIsSetAside(t *testing.T) {
	s := newSite(t)
	erase := fmt.Sprintf("meters erase %016x", s.register(1)[0].eui)
	var folders []string
	for node := range uint32(3) { // on each, since a busy one may give no status
		aside := filepath.Join(s.Dir.NodeData(node+1), "replicas", "set-aside")
		s.check(os.MkdirAll(aside, 0o700))
		s.check(os.WriteFile(filepath.Join(aside, "group-0"), []byte("a replica"), 0o600))
		folders = append(folders, aside)
	}
	s.refused(erase, "may keep a copy")
	if _, err := s.admin.EraseMeters(s.ctx, 1); !errors.Is(err, client.ErrErasureIncomplete) {
		t.Errorf("a program's erasure ended with %v", err)
	}
	left := func() (count int) {
		for _, aside := range folders {
			count += len(must(filepath.Glob(filepath.Join(aside, "*"))))
		}
		return count
	}
	s.refused("cluster discard 1 2 3", "add --yes")
	s.refused("cluster discard --yes 1 9", "no node 9")
	if s.run("cluster discard --yes 2", "Node 2 has deleted"); left() != 2 {
		t.Fatalf("%d nodes still have their files, and not two", left())
	}
	s.refused(erase, "reweave cluster discard")
	if s.run("cluster discard --yes 1 2 3", "Node 2 has set nothing aside"); left() != 0 {
		t.Fatalf("%d nodes still have their files", left())
	}
	s.run(erase, "Erased 1 meter, of which 0")

	s.Node(3).Kill()
	s.run(erase, "Node 3 does not answer, so the erasure is incomplete")
}

func TestNothingIsDiscardedWhileAShardHasNoLeader(t *testing.T) {
	s := newSiteOf(t, 4)
	top := must(s.admin.Topology(s.oneStep()))
	// One of the metadata group's nodes goes, with the node that has no part in it, so that group keeps its majority.
	metadata := top.Metadata.Nodes
	spare := 1 + 2 + 3 + 4 - metadata[0] - metadata[1] - metadata[2]
	var victim uint32
	for _, node := range metadata {
		for _, g := range top.Shards {
			if slices.Contains(g.Nodes, spare) && slices.Contains(g.Nodes, node) {
				victim = node
			}
		}
	}
	holder := metadata[slices.IndexFunc(metadata, func(node uint32) bool { return node != victim })]
	file := filepath.Join(s.Dir.NodeData(holder), "replicas", "set-aside", "group-0")
	s.Node(spare).Kill()
	s.Node(victim).Kill()
	await.Until(s, "the refusal", func() bool { // a leader takes a moment to miss its majority
		s.check(os.MkdirAll(filepath.Dir(file), 0o700))
		s.check(os.WriteFile(file, []byte("a replica"), 0o600))
		said, _ := s.command(fmt.Sprintf("cluster discard --yes %d", holder)).CombinedOutput()
		return strings.Contains(string(said), "a shard has no leader")
	})
	must(os.Stat(file))
}
