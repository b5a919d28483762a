package lru

import (
	"testing"
	"time"
)

func TestWhatWasUsedLongestAgoGoesFirstAndNothingOutlastsItsTime(t *testing.T) {
	c := New[rune, bool](3500_000, time.Minute)
	check := func(want string) {
		t.Helper()
		has := ""
		for key := 'a'; key <= 'e'; key++ {
			if c.byKey[key] != nil {
				has += string(key)
			}
		}
		if has != want {
			t.Errorf("it has %q, and not %q", has, want)
		}
	}
	for _, key := range "abc" {
		c.Put(key, true, 1e6)
	}
	c.Age(time.Minute)
	c.Get('a')
	c.Put('d', true, 1e6)
	check("acd")
	c.Put('c', true, 1e6)
	c.Age(2 * time.Minute)
	check("d")
	c.Put('e', true, 1e7)
	check("")
}
