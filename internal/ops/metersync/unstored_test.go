package metersync

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

func TestSavedJoinsAreReadInOrderWhateverBefallsTheirFile(t *testing.T) {
	bookmark, joins := &Bookmark{path: filepath.Join(t.TempDir(), "state")}, newErrand(byEvent, nil)
	restart := func(apiKey string, want ...uint64) *unstored {
		t.Helper()
		u, _ := newUnstored(bookmark, apiKey)
		answers, err := u.load(joins, joins, slog.New(slog.DiscardHandler))
		var got []uint64
		for _, a := range answers {
			got = append(got, a.eui)
		}
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("got %v and %v, want %v", got, err, want)
		}
		return u
	}
	add := func(u *unstored, euis ...uint64) {
		for _, eui := range euis {
			u.add(answer{errand: joins, device: Device{ID: "a-secret-name"}, sessions: []*api.Meter{{DevEui: eui}}})
		}
	}
	save := func(u *unstored) {
		t.Helper()
		if err := u.save(time.Now()); err != nil {
			t.Fatal(err)
		}
	}
	u := restart("key")
	add(u, 1, 2, 3)
	u.drop(1)
	u.unsaved[0].At = time.Now().Add(-savedFor - time.Hour)
	save(u)
	add(u, 4)
	save(u)
	text, _ := os.ReadFile(u.path)
	if bytes.Contains(text, []byte("secret")) {
		t.Error("the file is not sealed")
	}
	if err := os.WriteFile(u.path, append(text, text[:20]...), 0o600); err != nil {
		t.Fatal(err)
	}
	u = restart("key", 3, 4)
	add(u, 5)
	u.drop(1)
	save(u)
	restart("key", 3, 4, 5)

	save(restart("another key"))
	copies, _ := filepath.Glob(u.path + "*")
	if len(copies) != 1 || os.Rename(copies[0], u.path) != nil {
		t.Fatalf("under another key, the files are %v", copies)
	}
	u = restart("key", 3, 4, 5)
	u.drop(3)
	save(u)
	restart("key")
}

func TestARoundsSavedAnswersTakeNoRoomFromTheJoins(t *testing.T) {
	joins, round := newErrand(byEvent, nil), newErrand(byRound, nil)
	var saved []answer
	for i, e := range []*errand{round, joins, round, joins, round, joins} {
		saved = append(saved, answer{errand: e, eui: uint64(i)})
	}
	for most, first := range map[int]uint64{3: 0, 2: 2, 1: 4} {
		if got := perhapsUnstored(saved, most); got[0].eui != first {
			t.Errorf("with room for %d of each, the first that is kept is number %d, want %d", most, got[0].eui, first)
		}
	}
}
