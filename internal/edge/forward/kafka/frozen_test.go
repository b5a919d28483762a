package kafka

import (
	"encoding/json"
	"testing"
)

func TestAPositionOfRelease06KeepsAllItsMembers(t *testing.T) {
	const stored = `{"version":1,"cluster":"abcd","cursors":{"2":281474976710660},"eras":{"2":[{"history":"77","cursor":281474976710656}]},` +
		`"marks":{"0":{"next":7,"sum":9,"unix_ms":1799150400250}},"survivors":{"0":{"next":3}},"anchored":29985840}`
	var p position
	err := json.Unmarshal([]byte(stored), &p)
	if again, _ := json.Marshal(p); err != nil || string(again) != stored {
		t.Errorf("it is read as %s: %v", again, err)
	}
}
