package postgres

import (
	"testing"
	"time"
)

func TestADroppedHookIsForgottenAWhileAfterItWasFirstMissed(t *testing.T) {
	missed := time.Now()
	known := hooks(nil).with([]string{"rule a", "rule b"}, missed.Add(-time.Hour)).with([]string{"rule b"}, missed)
	if known = known.with([]string{"rule b"}, missed.Add(forgetHookAfter/2)); len(known) != 2 {
		t.Errorf("soon after, it knows %v", known)
	}
	if known = known.with([]string{"rule b"}, missed.Add(forgetHookAfter)); len(known) != 1 {
		t.Errorf("later, it knows %v", known)
	}
}
