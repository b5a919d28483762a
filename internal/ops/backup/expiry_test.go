package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/ops/backup/place"
)

type testShelf struct {
	*testing.T
	Shelf
	now time.Time
}

func newShelf(t *testing.T) testShelf {
	t.Parallel()
	return testShelf{t, must(ShelfAt(t.TempDir())), time.Now().Truncate(time.Hour)}
}

func (s testShelf) add(age time.Duration, holed ...uint32) string {
	contents := must(s.Contents(s.Context()))
	name := contents.nextName(s.now.Add(-age))
	must(s.store(s.Context(), name, contents.erasureNames(), func(w io.Writer, tell func(uint32)) error {
		for _, shard := range holed {
			tell(shard)
		}
		_, err := io.WriteString(w, name)
		return err
	}))
	return name
}

func (s testShelf) path(name string) string { return filepath.Join(s.String(), name) }

func (s testShelf) rot(name string) {
	must(0, os.WriteFile(s.path(name), make([]byte, len(name)), 0o600))
}

func (s testShelf) erase(age time.Duration) string {
	name := erasureName(fmt.Append(nil, age))
	must(0, place.Write(s.Context(), s.Place, name, nil))
	must(0, os.Chtimes(s.path(name), s.now, s.now.Add(-age)))
	return name
}

func (s testShelf) wantLeft(want ...string) {
	s.Helper()
	must(0, (&expiry{s.Shelf, map[string]bool{}}).run(s.Context(), s.now))
	contents := must(s.Contents(s.Context()))
	got := contents.erasureNames()
	for _, b := range contents.Backups {
		got = append(got, b.Name)
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		s.Errorf("left %v, want %v", got, want)
	}
}

const day = 24 * time.Hour

func TestOldBackupsGoAndOthersFilesStay(t *testing.T) {
	s := newShelf(t)
	must(0, place.Write(t.Context(), s.Place, "prod.backup", nil))
	s.add(day)
	s.add(-30 * day)
	hourly := s.add(2 * time.Hour)
	s.add(105 * time.Minute)
	s.wantLeft(hourly, s.add(30*time.Minute), s.add(15*time.Minute))
	if files := must(s.List(t.Context())); len(files) != 7 {
		t.Errorf("left %v, want three backups, their manifests, and the other file", files)
	}
}

func TestTheLastGoodBackupStaysHoweverOld(t *testing.T) {
	s := newShelf(t)
	s.add(9 * day)
	whole := s.add(8 * day)
	s.add(7*day, 3)
	holed := s.add(6*day, 3)
	s.rot(s.add(5 * day))
	must(0, os.Truncate(s.path(s.add(4*day)), 3))
	must(0, os.Remove(s.path(Stored{Name: s.add(3 * day)}.manifestName())))
	fresh := s.add(0)
	s.rot(fresh)
	s.wantLeft(whole, holed, fresh)
}

func TestNoBackupOutlastsAnErasureByADay(t *testing.T) {
	s := newShelf(t)
	before := s.add(3 * day)
	s.erase(2 * day)
	knownbug.Expect(t, "last-backup-outlasts-erasure", func() error {
		must(0, (&expiry{s.Shelf, map[string]bool{}}).run(s.Context(), s.now))
		if slices.ContainsFunc(must(s.Contents(s.Context())).Backups, func(b Stored) bool { return b.Name == before }) {
			return errors.New("two days after an erasure, a backup from before it is still there")
		}
		return nil
	})
}

func TestNothingGoesIfNoBackupIsGood(t *testing.T) {
	s := newShelf(t)
	first, second := s.add(3*day), s.add(2*day)
	s.rot(first)
	s.rot(second)
	s.wantLeft(first, second)
}

func TestAnErasureStaysWhileABackupMayLackIt(t *testing.T) {
	s := newShelf(t)
	early := s.erase(5 * day)
	s.wantLeft(early)
	only, late := s.add(4*day), s.erase(3*day)
	s.wantLeft(only, late)
	recent := s.erase(time.Hour)
	s.wantLeft(s.add(0), recent)
}

func TestAtAnyIntervalFewStayAndNoneForADay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		every := time.Duration(rapid.IntRange(5, 720).Draw(t, "minutes")) * time.Minute
		now := time.Unix(rapid.Int64Range(1e9, 2e9).Draw(t, "start"), 0)
		var backups []Stored
		for end, last := now.Add(2*day), (time.Time{}); now.Before(end); now = now.Add(expireEvery) {
			if now.Sub(last) >= every {
				backups, last = slices.Insert(backups, 0, Stored{Name: now.String(), Began: now}), now
			}
			doomed := due(backups, now)
			if doomed[backups[0].Name] && now.Sub(last) < keepAllFor {
				t.Fatal("the newest is due")
			}
			newest := backups[0].Name
			backups = slices.DeleteFunc(backups, func(b Stored) bool { return doomed[b.Name] && b.Name != newest })
			if oldest := now.Sub(backups[len(backups)-1].Began); oldest+expireEvery > day || len(backups) > 25+int(time.Hour/every) {
				t.Fatalf("%d are left, of which one is %v old", len(backups), oldest)
			}
		}
	})
}

func TestABackupThatRotsAfterItWasReadBackIsNotTheLastGoodOne(t *testing.T) {
	s := newShelf(t)
	s.add(day)
	good, newest := s.add(3*time.Hour), s.add(2*time.Hour)
	old := expiry{s.Shelf, map[string]bool{}}
	must(0, old.run(t.Context(), s.now))
	s.rot(newest)
	must(0, old.run(t.Context(), s.now.Add(day)))
	if _, err := os.Stat(s.path(good)); err != nil {
		t.Error(err)
	}
}

func TestThinningSparesTheBackupBeforeARottenOne(t *testing.T) {
	s := newShelf(t)
	first, good, newest := s.add(2*time.Hour), s.add(105*time.Minute), s.add(50*time.Minute)
	s.rot(newest)
	s.wantLeft(first, good, newest)
}

// locked is a place that will not remove one file.
type locked struct {
	place.Place
	name string
}

func (p locked) Remove(ctx context.Context, name string) error {
	if name == p.name {
		return os.ErrPermission
	}
	return p.Place.Remove(ctx, name)
}

func TestABackupThatCannotBeRemovedKeepsNoOlderOne(t *testing.T) {
	s := newShelf(t)
	older, stuck := s.add(3*day), s.add(2*day)
	s.add(0)
	if err := (&expiry{Shelf{locked{s.Place, stuck}}, map[string]bool{}}).run(t.Context(), s.now); !errors.Is(err, os.ErrPermission) {
		t.Errorf("the round ended with %v", err)
	}
	if _, err := os.Stat(s.path(older)); err == nil {
		t.Error("the older one is still there")
	}
}

// unfetchable is a place that will not open some backups' manifests.
type unfetchable struct {
	place.Place
	backups []string
}

func (p unfetchable) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if slices.ContainsFunc(p.backups, func(b string) bool { return Stored{Name: b}.manifestName() == name }) {
		return nil, os.ErrPermission
	}
	return p.Place.Open(ctx, name)
}

func TestAManifestThatCannotBeFetchedKeepsNoOtherBackup(t *testing.T) {
	s := newShelf(t)
	oldest, outdone := s.add(6*day), s.add(5*day)
	whole, mayBeWhole, holed, mayBeNewest := s.add(4*day), s.add(3*day), s.add(2*day, 3), s.add(day)
	old := expiry{Shelf{unfetchable{s.Place, []string{outdone, mayBeWhole, mayBeNewest}}}, map[string]bool{}}
	if err := old.run(t.Context(), s.now); !errors.Is(err, os.ErrPermission) {
		t.Errorf("the round ended with %v", err)
	}
	for name, stays := range map[string]bool{oldest: false, outdone: false, whole: true, mayBeWhole: true, holed: true, mayBeNewest: true} {
		if _, err := os.Stat(s.path(name)); stays != (err == nil) {
			t.Errorf("%s is to stay: %t, and gives %v", name, stays, err)
		}
	}
}
