package feedserver

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/consumers"
)

func TestOnlyAHolderThatHasAttendedCanBeSilent(t *testing.T) {
	const holder, successor = 5<<consumers.HolderTieBits | 77, 6 << consumers.HolderTieBits
	a := &New(Config{}).attendance
	hear := func(now time.Duration) {
		if _, err := a.hear(new(attendee), &api.Forwarder{Name: "ops", Id: 1, Holder: holder}, now); err != nil {
			t.Fatal(err)
		}
	}
	hear(0)
	if a.isSilent("ops", holder, silentAfter-1) || !a.isSilent("ops", holder+3, silentAfter) || a.isSilent("ops", successor, time.Minute) {
		t.Error("the wrong holder is silent, or at the wrong time")
	}
	if hear(time.Minute); a.isSilent("ops", holder, time.Minute) {
		t.Error("its old stream outweighs its new one")
	}
}
