package audit

import (
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
)

func TestLateReadingsOfAnEarlierRun(t *testing.T) {
	const firstOfThisRun = 5
	late := func(s *script, n uint32) *api.Reading {
		s.offered[1] = &api.Report{Id: 1, Frame: []byte("of an earlier run")}
		s.resolve(s.belongs(1, n, recovered))
		return s.reading(n, 1, true)
	}
	for name, c := range map[string]struct {
		history func(*script)
		right   int64
		want    []Kind
	}{
		"right":        {func(s *script) { s.deliver(late(s, 4)) }, 1, nil},
		"twice":        {func(s *script) { s.deliver(late(s, 4)); s.deliver(late(s, 4)) }, 1, []Kind{Duplicate}},
		"not yet sent": {func(s *script) { s.deliver(late(s, firstOfThisRun)) }, 0, []Kind{AnswerUnoffered, Wrong}},
		"other bytes":  {func(s *script) { r := late(s, 4); r.Payload[0]++; s.deliver(r) }, 0, []Kind{Wrong}},
		"clean":        {func(s *script) { r := late(s, 4); r.Recovered = false; s.deliver(r) }, 0, []Kind{Duplicate}},
	} {
		s := newScript(Config{Dir: t.TempDir(), Earlier: func(_ uint64, fcnt uint32) ([]byte, bool) {
			return transmission(fcnt).Payload, fcnt < firstOfThisRun
		}})
		c.history(s)
		result := s.Finish()
		var got []Kind
		for _, v := range result.Violations {
			got = append(got, v.Kind)
		}
		if slices.Sort(got); !slices.Equal(got, c.want) || result.FromEarlierRuns != c.right || result.Delivered != 0 {
			t.Errorf("%s: %d were right and %d counted, with %v", name, result.FromEarlierRuns, result.Delivered, got)
		}
	}
}
