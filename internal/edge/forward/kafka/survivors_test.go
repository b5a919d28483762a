package kafka

import (
	"maps"
	"testing"

	"fernmoor.example/reweave/client"
)

func TestCursorsPassTheSurvivorsUpToTheFirstLostReading(t *testing.T) {
	cursors := client.Cursors{0: 5, 1: 5, 2: 5}
	survivors{0: {5, 6, 8}, 1: {6}, 3: {0}}.pass(cursors) // a child gets its cursor only from its parent's last batch
	if want := (client.Cursors{0: 7, 1: 5, 2: 5}); !maps.Equal(cursors, want) {
		t.Errorf("got %v, want %v", cursors, want)
	}
}
