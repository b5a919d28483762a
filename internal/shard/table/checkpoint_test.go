package table

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// A node holds room for a copy of the size that the file has.
func TestACheckpointOnAFillingDiskTakesLittleMoreRoomThanTheLast(t *testing.T) {
	const rows, width = 20_000, 64
	files, random := fake.New(1).Mount(loop.System), rand.New(rand.NewPCG(1, 0))
	live, file := New(width, nil), tablefile.New(files, "/tables")
	file.Filling = func() bool { return true }
	change := func(rows Row) {
		for r := range rows {
			le.PutUint64(live.Edit(r), random.Uint64())
		}
	}
	save := func() int64 {
		images, loaded := Tables{live}.Capture(), Tables{New(width, nil)}
		defer images.Release()
		mark, err := images.Save(file, func(w io.Writer) io.Writer { return w })
		var want, got bytes.Buffer
		err = errors.Join(err, loaded.Load(tablefile.New(files, "/tables"), mark), images.Write(&want), loaded.Write(&got))
		if err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Fatalf("the table did not load as it was saved: %v", err)
		}
		return file.Bytes()
	}
	live.Extend(rows)
	change(rows)
	save()
	file.Retire()
	most := save() + rows*width/16

	change(rows * 3 / 4)
	if size := save(); size > most {
		t.Errorf("after a change of most rows, the file has %d bytes, want at most %d", size, most)
	}
	clear(live.Edit(rows - 1))
	live.Truncate(rows - 1)
	if size := save(); size > most {
		t.Errorf("after the loss of a row, the file has %d bytes, want at most %d", size, most)
	}
}
