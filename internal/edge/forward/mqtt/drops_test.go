package mqtt

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"fernmoor.example/reweave/internal/edge/forward"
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

func TestASuccessorGoesOnFromTheNotes(t *testing.T) {
	tell := func(w *dropWatch, topic, text string) {
		w.hear(&packets.Publish{Topic: topic, Payload: []byte(text), Retain: true})
	}
	var killed dropWatch
	tell(&killed, uptimeTopic, "100 seconds")
	tell(&killed, droppedTopic, "7")
	killed.note(ofMeters(3))
	notes, _ := killed.uncounted(true)
	for name, c := range map[string]struct {
		uptime, count, later string
		dropped, unknown     bool
	}{
		"no drop":                    {uptime: "900", count: "7"},
		"a drop in between":          {uptime: "110", count: "8", dropped: true},
		"one that is counted later":  {uptime: "100", count: "7", later: "8", dropped: true},
		"an old count has expired":   {uptime: "110"},
		"a new one may have expired": {uptime: "170", unknown: true},
		"the broker has restarted":   {uptime: "5", count: "0", unknown: true},
	} {
		var next dropWatch
		tell(&next, uptimeTopic, c.uptime+" seconds")
		tell(&next, droppedTopic, c.count)
		unknown := next.inherit(notes)
		if tell(&next, droppedTopic, c.later); (next.err() != nil) != c.dropped || (len(unknown) > 0) != c.unknown {
			t.Errorf("%s: it gives %v, and cannot tell of %q", name, next.err(), unknown)
		}
	}
}
