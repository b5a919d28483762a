package registry

import (
	"fmt"
	"testing"

	"fernmoor.example/reweave/internal/lab/knownbug"
)

// shortOf says what is wrong, unless so many readings have come, each with its own payload.
func (d *depot) shortOf(readings int) error {
	if len(d.right) == readings && len(d.garbled) == 0 {
		return nil
	}
	return fmt.Errorf("of %d readings, %d are right and %d are garbage", readings, len(d.right), len(d.garbled))
}

func TestAChangeOfKeysThatNoRoundSeesWholeGivesNoGarbage(t *testing.T) {
	for name, story := range map[string]func(*depot){
		"it is first met halfway": func(d *depot) {
			d.enabled(lean(1, 1, 2))
			d.send(lean(1, 1, 1))
		},
		"a key comes and goes between two rounds": func(d *depot) {
			d.enabled(lean(1, 1, 1))
			d.send(lean(1, 1, 2))
			d.enabled(lean(1, 1, 1))
		},
		"two changes look like one": func(d *depot) {
			d.enabled(lean(1, 1, 1))
			d.enabled(lean(1, 1, 2))
			d.send(lean(1, 1, 2))
			d.enabled(lean(1, 2, 2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "unseen-change-of-keys", func() error {
				d := newDepot(t, 0)
				if story(d); len(d.garbled) == 0 {
					return nil
				}
				return d.shortOf(3)
			})
		})
	}
}
