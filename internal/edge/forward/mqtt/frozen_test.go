package mqtt

import (
	"encoding/json"
	"testing"
)

func TestANoteOfRelease06KeepsAllItsMembers(t *testing.T) {
	const stored = `{"dropped":4,"uptime":3600,"spans":[{"shard":2,"from":10,"to":18446744073709551615}]}`
	var n note
	err := json.Unmarshal([]byte(stored), &n)
	if again, _ := json.Marshal(n); err != nil || string(again) != stored {
		t.Errorf("it is read as %s: %v", again, err)
	}
}
