package shard

import (
	"fmt"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/sessions"
)

func (r *rig) describe(m meter) *api.SessionInfo {
	found := r.state.lifecycle.describe(m.refs().Refs, sessions.NewTombstones()).Sessions
	if len(found) == 0 {
		return nil
	}
	return found[0]
}

func TestKindsAreBoundedAndTheirNumbersUsedAgain(t *testing.T) {
	const maxKinds = 4096
	r := newRig(t)
	typed := func(eui uint64) meter {
		m := newMeter(eui, frame.Lean, 0)
		m.Type = new(fmt.Sprint("type ", eui))
		return m
	}
	for eui := range uint64(maxKinds) {
		r.put(typed(eui))
	}
	last := typed(maxKinds - 1)
	if got := r.describe(last); got.GetState() == api.SessionState_SESSION_STATE_CURRENT {
		t.Fatalf("one kind too many was taken: %v", got)
	}
	r.execute(&commandpb.Command{Op: &commandpb.Command_End{End: typed(7).refs()}})
	r.put(last)
	r.elect()
	for _, m := range []meter{typed(6), typed(8), last} {
		if got := r.describe(m); got.GetType() != *m.Type {
			t.Errorf("got %v, want %s", got, *m.Type)
		}
	}
}
