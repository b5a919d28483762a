package hosted

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/replica"
)

// With no storage key the tables are in the clear, so the test can search them.
func TestAnErasedMetersKeysLeaveTheTablesAtTheNextCheckpoint(t *testing.T) {
	l := newLone(t)
	put := &control.Put{}
	for eui := range uint64(5000) { // so many that a change to one is appended, and not worth a whole copy
		put.Meters = append(put.Meters, &api.Meter{DevEui: eui + 1, DevAddr: uint32(eui + 1), NwkSKey: make([]byte, 16), AppSKey: make([]byte, 16), Profile: api.Profile_PROFILE_PLAIN})
	}
	key, ref := []byte("the erased key.."), []*control.SessionRef{record.RefOf(put.Meters[0])}
	put.Meters[0].AppSKey = key
	storedAfter := func(command *control.Command) bool {
		l.run(command)
		var image replica.Image
		l.inTurn(func() { image = l.shard.Capture() })
		l.check(image.Save(io.Discard))
		image.Release(true)
		files := must(filepath.Glob(filepath.Join(l.env.tablesDir(0), "*")))
		return len(files) != 1 || bytes.Contains(must(os.ReadFile(files[0])), key)
	}
	storedAfter(&control.Command{Op: &control.Command_Put{Put: &control.Put{Meters: put.Meters[1:]}}}) // these are compressed, and one that comes alone is not
	if !storedAfter(&control.Command{Op: &control.Command_Put{Put: &control.Put{Meters: put.Meters[:1]}}}) || !storedAfter(&control.Command{Op: &control.Command_End{End: &control.SessionRefs{Refs: ref}}}) {
		t.Fatal("the key is gone without an erasure, so this shows nothing")
	}
	if storedAfter(&control.Command{Op: &control.Command_Erase{Erase: &control.Erase{DevEuis: []uint64{1}, Sessions: ref}}}) {
		t.Error("the key is still in the tables")
	}
}
