package space

import (
	"testing"
	"time"
)

// A node of 16 GB has 18 replicas, and room for the 20 that it gets when one of twelve nodes dies.
func TestAStormDoesNotPutOffARebuildThatFits(t *testing.T) {
	const memory, calm, storm, sessions = 16.5e9, 13.2e9, 0.9e9, 67e6
	var s Surge
	var now time.Duration
	for _, c := range []struct {
		what           string
		lasts          time.Duration
		sessions, used uint64
		fits           bool
	}{
		{"a start", time.Minute, sessions, calm / 2, true},
		{"a calm", time.Hour, sessions, calm, true},
		{"a storm", 30 * time.Minute, sessions, calm + storm, true},
		{"a surge beyond the margin", time.Minute, sessions, calm + 2*storm, false},
		{"a calm", time.Minute, sessions, calm, true},
		{"an import", time.Minute, sessions * 1.07, calm + storm, false},
		{"a removal", time.Hour, sessions, calm, true},
		{"growth that stays", 6 * time.Hour, sessions, calm + storm, false},
	} {
		var most uint32
		for end := now + c.lasts; now < end; now += time.Second {
			most = MostReplicas(memory, s.Lasting(now, memory, c.sessions, c.used), 18)
		}
		if most >= 20 != c.fits {
			t.Errorf("after %s it has room for %d replicas", c.what, most)
		}
	}
}
