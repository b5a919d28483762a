package shard

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// Each commit wrote an entry that puts one meter, and the image that follows it.
func TestDraftsOfTheSecondLevelOpen(t *testing.T) {
	open := map[string]func(*State, []byte) error{
		".entry": (*State).Follow,
		".image": func(s *State, data []byte) error { return s.Read(bytes.NewReader(data)) },
	}
	for _, commit := range []string{"8d0579b", "abef19f", "6699bf9"} {
		for kind, read := range open {
			knownbug.Expect(t, "drafts-of-level-2", func() error {
				data, err := os.ReadFile("testdata/drafts/" + commit + kind)
				if err != nil {
					t.Fatal(err)
				}
				if err = read(New(frame.Default(), new(memoryFeed), new(memoryFeed)), data); err != nil && !errors.Is(err, errors.ErrUnsupported) {
					t.Errorf("%s%s is taken for damage: %v", commit, kind, err)
				}
				return err
			})
		}
	}
}
