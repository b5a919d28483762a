package consensus

import "testing"

func FuzzMark(f *testing.F) {
	f.Add((&Mark{Promises: Promises{Term: 7, Vote: 2}, At: 9}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := ParseMark(b)
		if again, againErr := ParseMark(m.AppendTo(nil)); err == nil && (againErr != nil || again != m) {
			t.Fatalf("%+v became %+v, %v", m, again, againErr)
		}
	})
}
