package place

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestABucketNeedsAServerAndExplicitKeys(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for address, why := range map[string]string{
		"":                                  "name a directory",
		"s3://bucket/prefix":                "https://HOST/BUCKET",
		"http://127.0.0.1:1":                "names no server and bucket",
		"http://id:secret@127.0.0.1:1/name": "its keys in AWS_ACCESS_KEY_ID",
		"http://127.0.0.1:1/name":           "put the bucket's keys",
	} {
		if _, err := At(address); err == nil || !strings.Contains(err.Error(), why) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: %v", address, err)
		}
	}
}

func TestADirectoryShowsNoUnfinishedFile(t *testing.T) {
	ctx, dir := t.Context(), directory(filepath.Join(t.TempDir(), "new"))
	left := func(d directory) int {
		files, err := d.List(ctx)
		if err != nil {
			t.Fatal(err)
		}
		return len(files)
	}
	err := dir.Put(ctx, "cut", func(io.Writer) error {
		for _, want := range []int{1, 0} {
			if err := dir.Tidy(ctx, func(f File) bool { return want == 0 && !f.Written.IsZero() }); err != nil || left(dir) != 0 || left(dir.unfinished()) != want {
				t.Errorf("%d are listed and %d unfinished, want 0 and %d: %v", left(dir), left(dir.unfinished()), want, err)
			}
		}
		return os.ErrClosed
	})
	if err == nil || left(dir) != 0 {
		t.Errorf("a file that failed is there, or gave %v", err)
	}
}
