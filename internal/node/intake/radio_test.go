package intake

import (
	"bytes"
	"testing"
)

func TestRadioDetailsAreStored(t *testing.T) {
	radio := []byte("radio details")
	r := newRig(t, 1e9)
	var stored []byte
	r.cfg.Store = func(_ int, reports []byte, _ func(Outcome)) { stored = append(stored, reports...) }
	batch := r.batch(1, 0)
	batch.Reports[0].Radio = radio
	r.admit(r.connect(1), batch)
	r.Gather()
	if !bytes.Contains(stored, radio) {
		t.Errorf("stored %q", stored)
	}
}
