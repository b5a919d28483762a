package replica_test

import (
	"context"
	"testing"
	"time"
)

func TestACopyOfAGroupThatHasStoppedFails(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, smallDisk, 1)
	g := c.nodes[1].groups[0]
	c.stop(1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := g.Copy(ctx, nil, nil); err == nil || ctx.Err() != nil {
		t.Errorf("got %v", err)
	}
}
