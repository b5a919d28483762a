package feed

import (
	"bytes"
	"errors"
	"os"
	"testing"
)

func TestRecentRecordsNeedNoDisk(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	written := New(dir, Options{SegmentBlocks: 4})
	for written.Have() < 3 {
		fill(written, 1)
	}
	saved := checkpoint(t, written)
	written.Close()
	f := New(dir, Options{SegmentBlocks: 4})
	defer f.Close()
	must(t, errors.Join(f.Load(bytes.NewReader(saved)), os.RemoveAll(dir)))
	if run := f.NewReader().Recent(0); run.First == 0 || run.First == run.End || run.End != f.End() || f.Damaged() {
		t.Errorf("it gave %d to %d of %d records; it looked for the files: %t", run.First, run.End, f.End(), f.Damaged())
	}
}
