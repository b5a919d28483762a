package layout

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/store/vfs"
)

// joinCorrupt has a node that has been in some histories, and whose files are then all overwritten, join a cluster.
func joinCorrupt(t *testing.T, node uint32, own []uint64, histories []*api.History) error {
	config := Config{FS: vfs.System, Dir: t.TempDir(), Node: node}
	config.LogDir = config.Dir
	for _, name := range own {
		if err := newLayout(config).saveName(name); err != nil {
			t.Fatal(err)
		}
	}
	files, _ := filepath.Glob(filepath.Join(config.Dir, "*"))
	for _, file := range append(files, filepath.Join(config.Dir, "history")) {
		if err := os.WriteFile(file, []byte("half"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	top := &api.Topology{Histories: histories, Nodes: []*api.Node{{Id: 1, State: api.NodeState_NODE_STATE_REMOVED}, {Id: 101}, {Id: 102}}}
	return newLayout(config).join(top)
}

func TestANodeWithACorruptHistoryJoinsOnlyWithDataOfThatHistory(t *testing.T) {
	type outcome int
	const (
		joins outcome = iota
		givenUp
		cannotTell
	)
	restore, again, loss := &api.History{Name: 1}, &api.History{Name: 1 << 63}, &api.History{Name: 3, Survivors: []uint32{101}}
	for name, c := range map[string]struct {
		node      uint32
		own       []uint64
		histories []*api.History
		want      outcome
	}{
		"a restored node":                   {101, []uint64{1}, []*api.History{restore}, joins},
		"one of a second restore":           {102, []uint64{1 << 63}, []*api.History{restore, loss, again}, joins},
		"a survivor of a loss":              {101, []uint64{1, 3}, []*api.History{restore, loss}, joins},
		"a survivor that missed the loss":   {101, []uint64{1}, []*api.History{restore, loss}, joins},
		"one that joined after a loss":      {102, []uint64{3}, []*api.History{restore, loss}, joins},
		"one that was lost":                 {102, []uint64{1}, []*api.History{restore, loss}, givenUp},
		"a rehearsal's directory":           {101, []uint64{7}, []*api.History{restore}, givenUp},
		"one that only release 0.6 has had": {101, nil, []*api.History{restore}, cannotTell},
		"one of the lost cluster":           {1, nil, []*api.History{restore}, cannotTell},
	} {
		err := joinCorrupt(t, c.node, c.own, c.histories)
		if (err == nil) != (c.want == joins) || errors.Is(err, ErrGivenUp) != (c.want == givenUp) || c.want == cannotTell && !strings.Contains(err.Error(), "history is corrupt") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
