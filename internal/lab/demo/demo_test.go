package demo

import (
	"strings"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/audit"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/lab/play"
)

type screen struct {
	mu sync.Mutex
	strings.Builder
}

func (s *screen) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Builder.Write(p)
}

func TestTheDemoTellsItsStory(t *testing.T) {
	var out screen
	d, err := New(Options{Duration: 2 * time.Second, Profile: frame.Full, Rate: 300, Seed: 1}, &out)
	if err != nil {
		t.Fatal(err)
	}
	if err := d.Run(t.Context(), clustertest.Start(t, localcluster.Config{Shards: 6})); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"http://127.0.0.1:", "A storm breaks", "Killed node 1", "Would be lost today", "kept    1.", "kept    4."} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, out.String())
		}
	}
}

func TestTheSummaryHidesNoFault(t *testing.T) {
	var out screen
	var r play.Result
	r.Violations = []audit.Violation{{Kind: audit.Duplicate, Count: 2}, {Kind: audit.GaveUpEarly, Count: 1200}}
	(&Demo{out: &out}).summarise(r)
	for _, want := range []string{"kept    2.", "BROKEN  3.", "2 times", "1,200 other faults"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, out.String())
		}
	}
}
