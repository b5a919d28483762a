package mqtt

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/reweave/internal/forward"
)

// In a script, "p" publishes the next reading, "|" ends an interval, and a number is the broker's count.
func TestADropNamesWhatWasPublishedSinceTheCountStoodStill(t *testing.T) {
	for script, want := range map[string]string{
		"7 p | p | 7":       "",    // the drops came before the forwarder
		"7 p | 0":           "",    // the broker has restarted
		"p | | | 3":         "",    // they were of another publisher
		"7 p | 2":           "0-1", // it has restarted, and dropped more
		"p | p | p | p 1":   "1-4", // it tells no count while that stands still
		"p | 1 | | | p | 2": "0-1",
	} {
		var watch dropWatch
		items := ofMeters(10)
		for step := range strings.FieldsSeq(script) {
			switch step {
			case "p":
				watch.note(items[:1])
				items = items[1:]
			case "|":
				watch.hear(&packets.Publish{Topic: uptimeTopic})
			default:
				watch.hear(&packets.Publish{Topic: droppedTopic, Payload: []byte(step)})
			}
		}
		got := ""
		if dropped, is := errors.AsType[*forward.DroppedError](watch.err()); is {
			got = fmt.Sprint(dropped.Spans[0].From, "-", dropped.Spans[0].To)
		}
		if got != want {
			t.Errorf("%s: it names %q, want %q", script, got, want)
		}
	}
}
