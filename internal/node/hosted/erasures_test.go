package hosted

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// With no storage key the tables are in the clear, so the test can search them.
func TestAnErasedMetersKeysLeaveTheTablesAtTheNextCheckpoint(t *testing.T) {
	l := newLone(t)
	put := &commandpb.Put{}
	for eui := range uint64(5000) { // so many that a change to one is appended, and not worth a whole copy
		put.Meters = append(put.Meters, &api.Meter{DevEui: eui + 1, DevAddr: uint32(eui + 1), NwkSKey: make([]byte, 16), AppSKey: make([]byte, 16), Profile: api.Profile_PROFILE_PLAIN})
	}
	key, ref := []byte("the erased key.."), []*commandpb.SessionRef{record.RefOf(put.Meters[0])}
	put.Meters[0].AppSKey = key
	storedAfter := func(command *commandpb.Command) bool {
		l.run(command)
		var image replica.Image
		l.inTurn(func() { image = l.shard.Capture() })
		l.check(image.Save(io.Discard))
		image.Release(true)
		files := must(filepath.Glob(filepath.Join(l.env.tablesDir(0), "*")))
		return len(files) != 1 || bytes.Contains(must(os.ReadFile(files[0])), key)
	}
	storedAfter(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: put.Meters[1:]}}}) // these are compressed, and one that comes alone is not
	if !storedAfter(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: put.Meters[:1]}}}) || !storedAfter(&commandpb.Command{Op: &commandpb.Command_End{End: &commandpb.SessionRefs{Refs: ref}}}) {
		t.Fatal("the key is gone without an erasure, so this shows nothing")
	}
	if storedAfter(&commandpb.Command{Op: &commandpb.Command_Erase{Erase: &commandpb.Erase{DevEuis: []uint64{1}, Sessions: ref}}}) {
		t.Error("the key is still in the tables")
	}
}
