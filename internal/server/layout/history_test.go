package layout

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/store/vfs"
)

// joinCorrupt has a node with replicas and a corrupt name of their history join a cluster, in which node 1 is removed.
func joinCorrupt(t *testing.T, node uint32, histories ...*api.History) error {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "history"), []byte("half"), 0o600); err != nil {
		t.Fatal(err)
	}
	top := &api.Topology{Histories: histories, Nodes: []*api.Node{{Id: 1, State: api.NodeState_NODE_STATE_REMOVED}, {Id: 101}, {Id: 102}}}
	return newLayout(Config{FS: vfs.System, Dir: dir, LogDir: dir, Node: node}).join(top)
}

func TestANodeWithACorruptHistoryJoinsIfItsDataCannotHaveBeenGivenUp(t *testing.T) {
	restore, again, loss := &api.History{Name: 1}, &api.History{Name: 2}, &api.History{Name: 3, Survivors: []uint32{101}}
	for name, c := range map[string]struct {
		node      uint32
		histories []*api.History
		joins     bool
	}{
		"a restored node":          {101, []*api.History{restore}, true},
		"one of a second restore":  {102, []*api.History{restore, loss, again}, true},
		"a survivor of a loss":     {101, []*api.History{restore, loss}, true},
		"one that may be given up": {102, []*api.History{restore, loss}, false},
		"one of the lost cluster":  {1, []*api.History{restore}, false},
	} {
		err := joinCorrupt(t, c.node, c.histories...)
		if (err == nil) != c.joins || err != nil && (errors.Is(err, ErrGivenUp) || !strings.Contains(err.Error(), "history is corrupt")) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACorruptNodeThatJoinedAfterALossCatchesUp(t *testing.T) {
	knownbug.Expect(t, "corrupt-latecomer-exits", func() error {
		return joinCorrupt(t, 102, &api.History{Name: 1, Survivors: []uint32{101}})
	})
}
