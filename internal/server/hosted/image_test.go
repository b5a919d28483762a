package hosted

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
)

// Until it is rebuilt, the replica goes on surveying its meters and counting them.
func TestAReplicaWhoseTablesAreCorruptKeepsNoneOfThem(t *testing.T) {
	l := newLone(t)
	put := &control.Put{}
	for i := range uint32(200) {
		put.Meters = append(put.Meters, &api.Meter{DevEui: uint64(i + 1), DevAddr: i + 1, NwkSKey: make([]byte, 16), AppSKey: make([]byte, 16), Profile: api.Profile_PROFILE_LEAN})
	}
	l.run(&control.Command{Op: &control.Command_Put{Put: put}})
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
