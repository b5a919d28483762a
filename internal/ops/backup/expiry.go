package backup

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"fernmoor.example/reweave/internal/ops/backup/place"
)

const (
	// keepFor leaves an hour to spare of the day within which an erased meter's keys must go.
	keepFor = 23 * time.Hour
	// Of the backups that are older than keepAllFor, only each hour's first stays.
	keepAllFor = time.Hour
)

// expiry removes old backups from a shelf. These must stay true:
//
//  1. The newest backup that is good stays, and so does the newest good one with no holes, which may have the last copy of some readings.
//     Before any backup goes, those have been read back.
//  2. An erasure's record stays for as long as any backup that may lack the erasure.
//  3. A backup whose manifest cannot be fetched may be either of those, so it stays until both are newer. It keeps no other.
type expiry struct {
	shelf Shelf
	// damaged has the backups that differed when they were read back. That one was sound is not kept, since it may rot later.
	damaged map[string]bool
}

// due returns the backups that their times alone would remove.
func due(backups []Stored, now time.Time) map[string]bool {
	names, hours := map[string]bool{}, map[int64]bool{}
	for _, b := range slices.Backward(backups) {
		hour := b.Began.Unix() / 3600
		if age := b.age(now); age > keepFor || age > keepAllFor && hours[hour] {
			names[b.Name] = true
		}
		hours[hour] = true
	}
	return names
}

// age counts either way. A backup from a clock that was far ahead would otherwise stay until that day.
func (s Stored) age(now time.Time) time.Duration { return now.Sub(s.Began).Abs() }

func (e *expiry) run(ctx context.Context, now time.Time) error {
	contents, err := e.shelf.Contents(ctx)
	if err != nil {
		return err
	}
	manifests, unfetched := e.manifests(ctx, contents.Backups)
	doomed, err := e.doomed(ctx, contents.Backups, manifests, unfetched, now)
	if err != nil {
		return err
	}
	err = errors.Join(slices.Collect(maps.Values(unfetched))...)
	left := map[string]bool{}
	for _, b := range contents.Backups {
		if !doomed[b.Name] {
			left[b.Name] = true
		} else if stuck := e.shelf.Remove(ctx, b.Name); stuck != nil { // the older ones must still go, with their erased meters' keys
			left[b.Name], err = true, errors.Join(err, stuck)
		} else {
			delete(e.damaged, b.Name)
		}
	}
	for _, m := range contents.manifests {
		if !left[m.Name] && m.age(now) > keepAllFor { // a younger one's backup may have come too late for the list
			err = errors.Join(err, e.shelf.Remove(ctx, m.manifestName()))
		}
	}
	haveIt := map[string]int{}
	for name := range left {
		for _, erasure := range manifests[name].Erasures {
			haveIt[erasure]++
		}
	}
	for _, file := range contents.Erasures {
		if len(left) > 0 && haveIt[file.Name] == len(left) && now.Sub(file.Written) > keepFor { // by when no older backup is still being written
			err = errors.Join(err, e.shelf.Remove(ctx, file.Name))
		}
	}
	return errors.Join(err, e.shelf.Tidy(ctx, func(file place.File) bool {
		if b, is := parseStored(file, backupSuffix); is {
			file.Written = b.Began
		}
		return !file.Written.IsZero() && now.Sub(file.Written) > longestBackup // a bucket may have others' uploads
	}))
}

// manifests lacks those that are missing or damaged, and those that could not be fetched.
func (e *expiry) manifests(ctx context.Context, backups []Stored) (all map[string]manifest, unfetched map[string]error) {
	all, unfetched = map[string]manifest{}, map[string]error{}
	for _, b := range backups {
		var m manifest
		if err := e.shelf.readJSON(ctx, b.manifestName(), &m); err == nil {
			all[b.Name] = m
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errUnreadable) {
			unfetched[b.Name] = err
		}
	}
	return all, unfetched
}

// doomed returns the backups to remove. It reads the last good ones back only if another is about to go.
func (e *expiry) doomed(ctx context.Context, backups []Stored, manifests map[string]manifest, unfetched map[string]error, now time.Time) (map[string]bool, error) {
	for {
		doomed, good := due(backups, now), e.lastGood(backups, manifests)
		if len(good) == 0 {
			return nil, nil
		}
		for _, name := range good {
			delete(doomed, name)
		}
		for _, b := range backups {
			if b.Name == good[len(good)-1] && len(manifests[b.Name].Holed) == 0 {
				break
			} else if unfetched[b.Name] != nil {
				delete(doomed, b.Name)
			}
		}
		if len(doomed) == 0 {
			return doomed, nil
		}
		known := len(e.damaged)
		for _, name := range good {
			if sound, err := e.shelf.matches(ctx, name, manifests[name]); err != nil {
				return nil, err
			} else if !sound {
				e.damaged[name] = true
			}
		}
		if len(e.damaged) == known {
			return doomed, nil
		}
	}
}

// lastGood returns the newest backup that is not known to be damaged and, if that has holes, the newest such with none.
func (e *expiry) lastGood(backups []Stored, manifests map[string]manifest) (names []string) {
	for _, b := range backups {
		m, has := manifests[b.Name]
		if !has || m.Bytes != b.Bytes || e.damaged[b.Name] || len(names) > 0 && len(m.Holed) > 0 {
			continue
		}
		if names = append(names, b.Name); len(m.Holed) == 0 {
			break
		}
	}
	return names
}
