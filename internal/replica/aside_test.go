package replica_test

import (
	"os"
	"testing"
)

func TestAnOverruledReplicaWithNoRoomForItsCopyWaitsForTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, largeDisk, 1, 2, 3)
	c.check(1, 2, 3)
	c.stop(1, 2, 3)
	c.start(2, 3)
	c.awaitStatus("waits for node 1", waitsFor("waiting for node 1:"), 2, 3)
	c.nodes[3].groups[0].Force()
	c.check(2, 3)
	c.must(os.WriteFile(c.path(1, "set-aside"), nil, 0o600)) // so no copy can be written
	c.start(1)
	host := c.nodes[1].Host
	c.await("the copy is tried", func() bool { return host.Overruled() == 1 })
	if c.check(2, 3); host.Overruled() != 1 {
		t.Fatal("the data was discarded with no copy")
	}
	host.WaiveSetAside()
	c.check(1, 2, 3)
}
