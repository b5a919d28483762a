package intake

import (
	"bytes"
	"testing"
)

func TestRadioDetailsWaitUntilEveryNodeCanReadThem(t *testing.T) {
	radio := []byte("radio details")
	for _, upgraded := range []bool{false, true} {
		r := newRig(t, 1e9)
		var stored []byte
		r.cfg.KeepsRadio = func() bool { return upgraded }
		r.cfg.Store = func(_ int, reports []byte, _ func(Outcome)) { stored = append(stored, reports...) }
		batch := r.batch(1, 0)
		batch.Reports[0].Radio = radio
		r.admit(r.connect(1), batch)
		r.Gather()
		if len(stored) == 0 || bytes.Contains(stored, radio) != upgraded {
			t.Errorf("upgraded %v: stored %q", upgraded, stored)
		}
	}
}
