package consumers

import (
	"fmt"
	"testing"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func TestOnlyAReusedNameNeedsATicket(t *testing.T) {
	empty := func() *Registry { return New(func() uint64 { return 0 }) }
	s, loaded, child := empty(), empty(), empty()
	useOnce := func(name string) {
		s.Register(name)
		s.NoteRemoval(name)
		s.Unregister(name)
	}
	expect := func(s *Registry, needs map[string]bool) {
		t.Helper()
		for name, want := range needs {
			if s.Register(name); (s.CheckDated(name, nil) != nil) != want || s.CheckDated(name, new(commandpb.Ticket)) != nil {
				t.Errorf("%s is misjudged", name)
			}
		}
	}
	s.Register("steady")
	useOnce("away")
	useOnce("back")
	s.Register("back")
	head := &codec.Cursor{Data: s.Removed.AppendHead(s.AppendMarks(s.AppendHead(nil)))}
	loaded.ReadHead(head)
	loaded.ReadMarks(head)
	loaded.Removed.ReadHead(head)
	s.CopyTo(child)
	for _, s := range []*Registry{s, loaded, child} {
		expect(s, map[string]bool{"steady": false, "new": false, "away": true, "back": true})
	}
	for i := range maxRemoved {
		useOnce(fmt.Sprint(i))
	}
	expect(s, map[string]bool{"steady": false, fmt.Sprint(maxRemoved - 1): true})
}
