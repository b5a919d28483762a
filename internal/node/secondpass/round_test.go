package secondpass

import (
	"errors"
	"testing"

	"fernmoor.example/reweave/internal/cluster/peerpb"
)

func TestAPassWaitsAtAPageOnlyIfAnAbsentReplicaMayHaveMoreOfIt(t *testing.T) {
	whole, short, shorter := &peerpb.UnexplainedPage{}, &peerpb.UnexplainedPage{From: 5, Partial: true}, &peerpb.UnexplainedPage{From: 9, Partial: true}
	for name, c := range map[string]struct {
		pages []*peerpb.UnexplainedPage // nil for a node that is down
		want  *peerpb.UnexplainedPage
		more  bool
	}{
		"one has it whole":         {[]*peerpb.UnexplainedPage{short, nil, whole}, whole, false},
		"all have lost a part":     {[]*peerpb.UnexplainedPage{shorter, short, shorter}, short, false},
		"one that is down may not": {[]*peerpb.UnexplainedPage{shorter, nil, short}, short, true},
	} {
		page, more, err := fullest(0, []uint32{0, 1, 2}, func(node uint32) (*peerpb.UnexplainedPage, error) {
			if c.pages[node] == nil {
				return nil, errors.New("no answer")
			}
			return c.pages[node], nil
		})
		if page != c.want || more != c.more || err != nil {
			t.Errorf("%s: got %v, with more to come: %t, and %v", name, page, more, err)
		}
	}
}

func TestAPassDoesNotWaitForItsOwnNodeIfThatHasNoReplica(t *testing.T) {
	short := &peerpb.UnexplainedPage{From: 5, Partial: true}
	page, more, err := fullest(4, []uint32{1, 2, 3}, func(node uint32) (*peerpb.UnexplainedPage, error) {
		if node == 4 {
			return nil, errors.New("no replica")
		}
		return short, nil
	})
	if page != short || more || err != nil {
		t.Errorf("got %v, with more to come: %t, and %v", page, more, err)
	}
}
