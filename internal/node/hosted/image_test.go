package hosted

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Until it is rebuilt, the replica goes on surveying its meters and counting them.
func TestAReplicaWhoseTablesAreCorruptKeepsNoneOfThem(t *testing.T) {
	l := newLone(t)
	put := &commandpb.Put{}
	for i := range uint32(200) {
		put.Meters = append(put.Meters, &api.Meter{DevEui: uint64(i + 1), DevAddr: i + 1, NwkSKey: make([]byte, 16), AppSKey: make([]byte, 16), Profile: api.Profile_PROFILE_LEAN})
	}
	l.run(&commandpb.Command{Op: &commandpb.Command_Put{Put: put}})
	var checkpoint bytes.Buffer
	l.inTurn(func() {
		image := l.shard.Capture()
		defer image.Release(true)
		l.check(image.Save(&checkpoint))
	})
	path := must(filepath.Glob(filepath.Join(l.env.tablesDir(0), "*")))[0]
	tables := must(os.ReadFile(path))
	tables[5000]++
	l.check(os.WriteFile(path, tables, 0o600))

	restarted := newShard(&Group{env: l.env})
	defer restarted.closeFeeds()
	if restarted.Load(&checkpoint) == nil {
		t.Fatal("corrupt tables were loaded")
	}
	if restarted.state.Digest() != restarted.newState().Digest() {
		t.Error("the replica has a part of what it failed to load")
	}
}

// clinging is a disk that deletes no file called "old" until it lets go.
type clinging struct {
	vfs.FS
	letsGo atomic.Bool
}

func (c *clinging) RemoveAll(path string) error {
	if filepath.Base(path) == "old" && !c.letsGo.Load() {
		return os.ErrPermission
	}
	return c.FS.RemoveAll(path)
}

func TestAShardIsUnprunedUntilItsOldTablesAreGone(t *testing.T) {
	top, cfg := loneCluster(t)
	disk := &clinging{FS: cfg.FS}
	cfg.FS = disk
	cfg.Layout = must(bootstrap(cfg, top, true))
	s := newShard(&Group{env: startLone(t, cfg).env, number: 1}) // which no host checkpoints
	defer s.closeFeeds()
	if err := os.MkdirAll(filepath.Join(s.env.tablesDir(1), "old"), 0o700); err != nil {
		t.Fatal(err)
	}
	for _, letsGo := range []bool{false, true} {
		disk.letsGo.Store(letsGo)
		image := s.Capture()
		err := image.Save(io.Discard)
		if image.Release(true); err != nil || replica.Pruner(s).Unpruned() == letsGo {
			t.Errorf("if deleting works (%t), it is unpruned (%t): %v", letsGo, s.Unpruned(), err)
		}
	}
}
