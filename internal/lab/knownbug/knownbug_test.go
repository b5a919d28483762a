package knownbug

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestOnlyABugThatIsGoneFailsItsTest(t *testing.T) {
	for _, wrong := range []error{nil, errors.New("a reading is lost")} {
		r := &recorder{TB: t}
		if Expect(r, "example", func() error { return wrong }); r.failed != (wrong == nil) {
			t.Errorf("a scenario gave %v, and its test failed: %t", wrong, r.failed)
		}
	}
}
