package simulation

import (
	"errors"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/timing"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// A snapshot takes the returning node past the entry, so its replicas of the children get no marks.
func TestANodeThatMissedASplitStandsInAtOnce(t *testing.T) {
	var replicas []*api.ReplicaStatus
	c := newCluster(1)
	shortLog(&c.shape)
	c.keepVote = timing.MarksLast
	err := c.run(func() {
		leader, lost, behind := c.trio()
		c.splitUntil(ordered, 1)
		behind.kill()
		c.mustRunTo(splitIsDone, 1)
		c.wait(20 * time.Second)
		c.withoutMajority(func() {
			lost.kill()
			behind.start()
			c.wait(timing.Deadline)
			replicas = c.statusOf(leader).GetReplicas()
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "T4", func() error {
		for _, r := range replicas {
			if r.Leader == 0 {
				return errors.New(r.Waiting)
			}
		}
		return nil
	})
}
