package metersync

import (
	"os"
	"path/filepath"
	"testing"
)

func FuzzBookmark(f *testing.F) {
	f.Add([]byte(`{"version":1,"id":"reweaveABC","application":"water","offset":3000}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		path := filepath.Join(t.TempDir(), "state")
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		b, err := OpenBookmark(path)
		if err != nil {
			return
		}
		if err := b.move(b.at); err != nil {
			t.Fatal(err)
		}
		if again, err := OpenBookmark(path); err != nil || *again != *b || b.at.Offset < 0 {
			t.Fatalf("%+v came back as %+v: %v", b, again, err)
		}
	})
}
