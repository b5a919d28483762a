package mqtt

import (
	"strings"
	"testing"
)

func TestBadSettingsAreRefusedWithoutThePassword(t *testing.T) {
	for _, config := range []Config{
		{URL: "localhost:1883", Application: "a"},
		{URL: "http://me:secret@localhost", Application: "a"},
		{URL: "mqtt://me:secret@localhost:port", Application: "a"},
		{URL: "mqtt://localhost", Application: "a/b"},
		{URL: "mqtt://localhost", Application: "#"},
	} {
		if _, err := New(config); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%+v: got %v", config, err)
		}
	}
}

func TestTheTopicIsChirpStacks(t *testing.T) {
	if got, want := topicOf("meters", 0x70b3d57ed0000001), "application/meters/device/70b3d57ed0000001/event/up"; got != want {
		t.Errorf("got %s", got)
	}
}
