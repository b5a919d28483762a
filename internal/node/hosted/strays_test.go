package hosted

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// Shard 2 stands for the child of an undone split: the node runs it, it has the meter, and the topology lacks it.
func TestTheChildOfAnUndoneSplitHoldsUpAnErasureUntilItIsDiscarded(t *testing.T) {
	parent := newLone(t)
	child := &lone{t: t, Set: parent.Set, shard: parent.Start(2).Shard}
	meter := &api.Meter{DevEui: 1, DevAddr: 1, NwkSKey: make([]byte, 16), AppSKey: []byte("the erased key.."), Profile: api.Profile_PROFILE_PLAIN}
	storesKey := func(l *lone) bool {
		var image replica.Image
		l.inTurn(func() { image = l.shard.Capture() })
		l.check(image.Save(io.Discard))
		image.Release(true)
		return slices.ContainsFunc(must(filepath.Glob(filepath.Join(l.env.tablesDir(l.shard.number), "*"))), func(file string) bool {
			return bytes.Contains(must(os.ReadFile(file)), meter.AppSKey)
		})
	}
	put := &commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{meter}}}}
	parent.run(put)
	var image replica.Image
	var state bytes.Buffer
	parent.inTurn(func() { image = parent.shard.Capture() })
	parent.check(image.Send(&state, nil))
	image.Release(false)
	child.inTurn(func() {}) // it has started
	child.inTurn(must(child.shard.Receive(&state)))

	refs := []*commandpb.SessionRef{record.RefOf(meter)}
	parent.run(&commandpb.Command{Op: &commandpb.Command_End{End: &commandpb.SessionRefs{Refs: refs}}})
	parent.run(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{1}, Sessions: refs}}})
	if storesKey(parent) {
		t.Fatal("the meter was not erased")
	}
	if !storesKey(child) || !slices.ContainsFunc(Alerts(parent.Set), EscapesErasure) {
		t.Fatal("the child's data was deleted unasked, or nothing tells of it")
	}
	parent.check(DiscardSetAside(parent.Set))
	if files := parent.filesWith(meter.AppSKey); parent.Get(2) != nil || files != nil {
		t.Errorf("the child still runs, or the erased key is in %v", files)
	}
	if alerts := slices.Concat(Alerts(parent.Set), SetAsideNotice(parent.Set)); slices.ContainsFunc(alerts, EscapesErasure) {
		t.Errorf("the node still says %q", alerts)
	}
	parent.run(put) // the shard that the topology has is spared
}

func TestADiscardThatACrashCutShortIsFinishedByTheNext(t *testing.T) {
	l := newLone(t)
	key := []byte("the erased key..")
	for path, content := range map[string][]byte{filepath.Join(l.env.asideDir(), strayMark+"2"): nil, filepath.Join(l.env.tablesDir(2), "1"): key} {
		l.check(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	}
	if !slices.ContainsFunc(SetAsideNotice(l.Set), EscapesErasure) {
		t.Error("nothing tells of the files that are left")
	}
	l.check(DiscardSetAside(l.Set))
	if files := l.filesWith(key); files != nil {
		t.Errorf("the key is in %v", files)
	}
}

// filesWith searches the shards' tables and feeds, which a node with no storage key has in the clear.
func (l *lone) filesWith(text []byte) (paths []string) {
	for _, pattern := range []string{"tables/*/*", "feeds/*/*/*"} {
		for _, path := range must(filepath.Glob(filepath.Join(l.env.Dir, pattern))) {
			if content, _ := os.ReadFile(path); bytes.Contains(content, text) { // a feed replaces its files as it packs them
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func TestANodeThatIsNotReadyDiscardsItsSnapshotsButNoShard(t *testing.T) {
	l := newLone(t)
	l.Start(2)
	l.check(errors.Join(os.MkdirAll(l.env.asideDir(), 0o700), os.WriteFile(filepath.Join(l.env.asideDir(), "group-0"), nil, 0o600)))
	if err := DiscardSnapshots(l.Set); !errors.Is(err, ErrStraysKept) || l.Get(2) == nil || SetAsideNotice(l.Set) != nil {
		t.Errorf("it ended with %v, and says %q", err, SetAsideNotice(l.Set))
	}
}
