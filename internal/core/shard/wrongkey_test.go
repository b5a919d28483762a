package shard

import (
	"bytes"
	"fmt"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func TestNoReadingIsDeliveredUnderAWrongAppSKey(t *testing.T) {
	knownbug.Expect(t, "U5", func() error {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		r.put(mistyped(m))
		r.offer(r.heard(m, 0, 0))
		for _, reading := range r.delivered() {
			if !bytes.Equal(reading.Payload, payload(0, 0)) {
				return fmt.Errorf("the payload %x was delivered", reading.Payload)
			}
		}
		return nil
	})
}
