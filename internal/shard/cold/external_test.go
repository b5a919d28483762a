package cold

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/store/vfs"
)

func TestAnErasedIDLeavesBackupsAtOnceAndTheDiskAtTheNextSpill(t *testing.T) {
	dir := t.TempDir()
	s, files := New(), archive.NewMap(vfs.System, dir)
	s.ArchiveInto(files)
	onDisk := func() (all []byte) {
		s.Spill()
		image := files.Capture()
		image.PurgeBefore = s.PurgeBefore()
		err := errors.Join(image.Save(io.Discard), image.Saved())
		names, _ := filepath.Glob(dir + "/*")
		for _, name := range names {
			data, unread := os.ReadFile(name)
			all, err = append(all, data...), errors.Join(err, unread)
		}
		if err != nil {
			t.Fatal(err)
		}
		return all
	}
	const meters, erased = 1000, 0x70b3d57ed0000007
	for i := range uint64(meters) {
		id := fmt.Sprintf("serial-%04d", i)
		s.SetExternalID(erased-7+i, id, false, 1)
		s.AddBearer(HashOfID(id), erased-7+i, 1)
	}
	has := func(data []byte) (id, eui, others bool) {
		return bytes.Contains(data, []byte("serial-0007")), bytes.Contains(data, le.AppendUint64(nil, erased)), bytes.Count(data, []byte("serial-")) >= meters-1
	}
	if id, eui, others := has(onDisk()); !id || !eui || !others {
		t.Fatal("the ids are not on disk")
	}

	s.DropBearer(HashOfID("serial-0007"), erased, 2)
	s.SetExternalID(erased, "", true, 2)
	var backup bytes.Buffer
	image, deleted := files.Capture(), s.Deleted()
	image.Wants = func(r archive.Record) bool { return !deleted[r.Name()] }
	if err := image.Send(&backup, 0); err != nil || !s.SpillDue(meters, 2+SpillAfter) {
		t.Fatalf("%v, or no spill is due", err)
	}
	for where, data := range map[string][]byte{"a backup": backup.Bytes(), "the disk": onDisk()} {
		if id, eui, others := has(data); id || eui || !others {
			t.Errorf("%s has the id: %t, the EUI: %t, and the others: %t", where, id, eui, others)
		}
	}
}
