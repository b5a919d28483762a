package backup

import (
	"context"
	"io/fs"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/ops/backup/place"
)

type unlistable struct{ place.Place }

func (unlistable) List(context.Context) ([]place.File, error) { return nil, fs.ErrNotExist }

func TestSetupRefusesAPlaceInWhichTheSchedulerCouldNotWork(t *testing.T) {
	s := newShelf(t)
	for why, p := range map[string]place.Place{"list its files": unlistable{s.Place}, "delete a file": locked{s.Place, "trial"}} {
		if err := (Shelf{p}).Prepare(t.Context(), "cluster", ""); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("where it cannot %s, it gave %v", why, err)
		}
	}
	if err := s.Prepare(t.Context(), "cluster", ""); err != nil || len(must(s.List(t.Context()))) != 1 {
		t.Errorf("a sound place gave %v, and has more than its label", err)
	}
}
