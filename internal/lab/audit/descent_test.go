package audit

import "testing"

func TestAChildMayNotOvertakeItsAncestors(t *testing.T) {
	type batch struct {
		shard    uint32
		records  int
		children []uint32
	}
	for name, c := range map[string]struct {
		batches []batch
		broken  bool
	}{
		"in order":                 {[]batch{{0, 1, nil}, {0, 1, []uint32{2, 3}}, {2, 1, nil}, {3, 1, nil}}, false},
		"begun again from cursors": {[]batch{{0, 1, []uint32{2, 3}}, {2, 1, nil}, {0, 0, []uint32{2, 3}}, {2, 1, nil}}, false},
		"a child first":            {[]batch{{2, 1, nil}, {0, 1, []uint32{2, 3}}}, true},
		"a grandchild first":       {[]batch{{2, 0, []uint32{4, 5}}, {5, 1, nil}, {0, 1, []uint32{2, 3}}}, true},
		"more after the last":      {[]batch{{0, 1, []uint32{2, 3}}, {0, 1, nil}}, true},
	} {
		a := New(Config{Dir: t.TempDir()})
		r := a.Reader("r")
		for _, b := range c.batches {
			r.checkDescent(b.shard, b.records, b.children)
		}
		if err := a.Finish().Err(); (err != nil) != c.broken {
			t.Errorf("%s: %v", name, err)
		}
	}
}
