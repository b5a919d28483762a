package hosted

import (
	"os"
	"path/filepath"
	"testing"

	"fernmoor.example/reweave/internal/replica"
)

func TestASecondProcessLeavesTheFirstItsSpare(t *testing.T) {
	l := newLone(t)
	l.check(l.env.spare.Hold(1<<20, 1<<20))
	if _, err := Open(l.env.Config, replica.Config{Transport: noPeers{}}); err == nil {
		t.Fatal("the data directory was opened twice")
	}
	_, err := os.Stat(filepath.Join(l.env.Dir, "spare"))
	l.check(err)
}
