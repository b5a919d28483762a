package hosted

import (
	"os"
	"path/filepath"
	"strings"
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

func TestANodeTellsOfChildrenThatNoErasureReaches(t *testing.T) {
	l := newLone(t)
	l.check(measureDisk(l.Set))
	l.Start(2)
	l.Start(3)
	if said := strings.Join(Alerts(l.Set), " "); !strings.Contains(said, "the shards [2 3] of a split") || !EscapesErasure(said) {
		t.Errorf("the alerts are %q", said)
	}
	l.inTurn(func() {
		l.shard.children.Store(&[]uint32{2, 3})
		defer l.shard.children.Store(nil)
		if said := strayAlerts(l.Set); said != nil {
			t.Errorf("while the topology may take them in, the alerts are %q", said)
		}
	})
}
