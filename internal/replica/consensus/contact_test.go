package consensus

import "testing"

func TestOnlyAGapInExpectedTrafficEarnsPatience(t *testing.T) {
	const gap = 14
	for _, c := range []struct {
		name     string
		expected bool
		want     ticks
	}{
		{"a leader or follower that was late", true, 5 * gap / 2},
		{"a node that had nothing to say", false, silentAfter},
	} {
		var contact Contact
		contact.Tick(true, c.expected)
		for i := 1; i <= gap; i++ {
			contact.Tick(i == gap, c.expected)
		}
		var silence ticks
		for ; !contact.Silent(); silence++ {
			contact.Tick(false, true)
		}
		if silence != c.want {
			t.Errorf("%s: silent after %d ticks, want %d", c.name, silence, c.want)
		}
	}
}
