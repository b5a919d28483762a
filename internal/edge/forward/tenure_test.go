package forward

import (
	"testing"
	"time"
)

func TestAForwarderThatWakesIsUnsureUntilItHasHeardTheNodesForAWhile(t *testing.T) {
	var held tenure
	began := time.Now()
	if held.begin(began); !held.isAssured(began) {
		t.Error("it is unsure at its start")
	}
	woke := began.Add(3 * time.Second)
	for now := woke; now.Sub(woke) < 2*assuredFor; now = now.Add(reviewEvery) {
		if got, want := held.isAssured(now), now.Sub(woke) >= assuredFor; got != want {
			t.Fatalf("%v after it woke, it is assured: %t", now.Sub(woke), got)
		}
		held.renew(now)
	}
}
