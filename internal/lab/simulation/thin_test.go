package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/lab/long"
)

// returnOverThinLinks kills a node and has it start again, on links that two nodes' load nearly fills at a rate of 300.
func (c *cluster) returnOverThinLinks(rate float64, start func(*machine)) error {
	c.nodes, c.shards, c.damaged, c.fleetSize = 3, 6, 0.5, 20_000
	c.diskBytes, c.logSizedFor, c.waitingBytes = 1<<30, 8<<20, 64<<20
	c.usualSync, c.latency, c.compareEvery = 2*ms, ms, 1<<20
	return c.run(func() {
		for call := range uint64(10) {
			c.registerSilent(call)
		}
		c.wait(15 * time.Second)
		c.rate = rate
		c.throttle(2)
		c.wait(8 * time.Second)
		c.machine(2).kill()
		start(c.machine(2))
		c.wait(time.Minute)
		c.rate = 10
		c.throttle(1000)
	})
}

// About one seed in ten shows full-link-delays-commits, with or without the restart.
func TestVerdictsOutlastARestartOverThinLinks(t *testing.T) {
	long.Skip(t)
	forSeeds(t, *seeds/100, func(c *cluster) error { return c.returnOverThinLinks(300, (*machine).start) })
}

// requireOnlyLateness takes the error of a run that is expected to miss some deadlines, so that it hides nothing else.
func (c *cluster) requireOnlyLateness(t *testing.T, err error) audit.Result {
	t.Helper()
	result := c.history.Finish()
	if cause, _, _ := strings.Cut(err.Error(), "\n"); !strings.Contains(cause, "_late") || result.Without(audit.ResolvedLate).Without(audit.DeliveredLate).Err() != nil {
		t.Fatal(err)
	}
	return result
}

// someLateVerdicts is for a known issue that says "some", where about one in a thousand is usual. It returns nil if the run passed.
func (c *cluster) someLateVerdicts(t *testing.T, err error) error {
	t.Helper()
	if err == nil {
		return nil
	}
	result := c.requireOnlyLateness(t, err)
	late := result.Count(audit.ResolvedLate)
	if late == 0 { // so only readings were late, which neither known issue allows
		t.Fatal(err)
	}
	harm := fmt.Errorf("%d of %d verdicts were late", late, result.Acked)
	if late > result.Acked/10 {
		t.Fatalf("%v, which is more than some", harm)
	}
	return harm
}

func TestVerdictsOutlastARestartOverBusyThinLinks(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for seed := range uint64(3) {
		c := newCluster(1 + seed)
		if late := c.someLateVerdicts(t, c.returnOverThinLinks(450, (*machine).start)); late != nil {
			t.Errorf("seed %d: %v", 1+seed, late)
		}
	}
}

func TestVerdictsOutlastARebuildOverThinLinks(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	for seed := range uint64(3) {
		if err := newCluster(seed).returnOverThinLinks(300, (*machine).startEmpty); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestVerdictsOutlastARebuildOverFullLinks(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	knownbug.Expect(t, "full-link-delays-commits", func() error {
		for seed := range uint64(10) {
			c := newCluster(seed)
			err := c.returnOverThinLinks(500, (*machine).startEmpty)
			if err == nil {
				continue
			}
			result := c.requireOnlyLateness(t, err)
			if result.ResolveMaxMs > 32_000 {
				t.Fatalf("seed %d: a verdict took %.0f ms, which is twice what is listed", seed, result.ResolveMaxMs)
			}
			return fmt.Errorf("seed %d: a verdict took %.0f ms", seed, result.ResolveMaxMs)
		}
		return nil
	})
}
