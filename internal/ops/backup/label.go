package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/backup/place"
	"fernmoor.example/reweave/internal/pki"
)

// label says whose a shelf is. It keeps backups from going to another cluster's shelf, or to the empty mount point of a share.
// It also outlasts the cluster, so it knows what a restored topology may have forgotten.
type label struct {
	Cluster string `json:"cluster"`
	// Place is as in api.Backups.
	Place uint64 `json:"place,string"`
	// Restore is topology.RestoreOf the one cluster that may write here. A restore takes the newest backup, whichever stored it.
	Restore int64 `json:"restore,omitempty"`
	// Key is the fingerprint of the last key that was set up. An earlier one may have been stolen, or destroyed.
	Key string `json:"key,omitempty"`
}

// signOfLife tells a rehearsal from a loss, after which the cluster that has the label no longer answers.
type signOfLife struct {
	AnsweredUnix int64 `json:"answered_unix"`
}

const (
	showLifeEvery = 4 * time.Second
	// silentAfter is how long after a restore a cluster that still runs has surely shown it.
	silentAfter = 3 * showLifeEvery
)

// claim labels a shelf as a cluster's, unless it is so already.
func (s Shelf) claim(ctx context.Context, cluster string) (l label, _ error) {
	switch err := s.readJSON(ctx, labelName, &l); {
	case errors.Is(err, fs.ErrNotExist):
		l = label{Cluster: cluster, Place: 1 + rand.Uint64N(math.MaxUint64)}
		return l, s.writeJSON(ctx, labelName, l)
	case err != nil:
		return l, err
	case l.Cluster != cluster:
		return l, fmt.Errorf("%s has the backups of another cluster", s)
	}
	return l, nil
}

// Prepare labels a shelf if it is new. It fails if that cannot be the cluster's, refuses something that a scheduler
// must do, or cannot go on under the key that is to be kept, if any.
func (s Shelf) Prepare(ctx context.Context, cluster, keptRecipient string) error {
	l, err := s.claim(ctx, cluster)
	if err == nil && keptRecipient != "" && l.Key != "" && l.Key != pki.Fingerprint(keptRecipient) {
		return s.otherKey()
	} else if err != nil {
		return err
	}
	return s.try(ctx)
}

// try does with a small file all that a scheduler does with a backup.
func (s Shelf) try(ctx context.Context) error {
	const name, content = "trial", "This file shows that backups can be stored here.\n"
	listed := func(want bool) error {
		files, err := s.List(ctx)
		if err == nil && slices.ContainsFunc(files, func(f place.File) bool { return f.Name == name }) != want {
			err = errors.New("the list is untrue")
		}
		return err
	}
	for _, step := range []struct {
		what string
		do   func() error
	}{
		{"write a file", func() error { return place.Write(ctx, s, name, []byte(content)) }},
		{"list its files (a bucket's name belongs in the path, and not in the host)", func() error { return listed(true) }},
		{"read a file back", func() error {
			got, err := place.Read(ctx, s, name)
			if err == nil && string(got) != content {
				err = errUnreadable
			}
			return err
		}},
		{"delete a file", func() error { return cmp.Or(s.Remove(ctx, name), listed(false)) }},
		{"list unfinished uploads", func() error { return s.Tidy(ctx, func(place.File) bool { return false }) }},
	} {
		if err := step.do(); err != nil {
			return fmt.Errorf("backups cannot be kept in %s, since it is not possible to %s: %w", s, step.what, err)
		}
	}
	return nil
}

func (s Shelf) otherKey() error {
	return fmt.Errorf("%s was last set up with another key than this cluster has, as when a restore goes back before a change of the key: "+
		"run 'reweave backups setup' with --new-key or --recipient", s)
}

// check must come before anything is written. A restored cluster passes it if the one before it has been silent since the restore.
func (s Shelf) check(ctx context.Context, top *api.Topology) (l label, _ error) {
	const takeIt = "If this is the cluster in use, stop the other's scheduler and run 'reweave backups setup'"
	restore := topology.RestoreOf(top)
	switch err := s.readJSON(ctx, labelName, &l); {
	case errors.Is(err, fs.ErrNotExist) || err == nil && l.Place != top.Backups.Place:
		return l, fmt.Errorf("%s is not where this cluster's backups were set up: correct the address, mount it, or run 'reweave backups setup' on it", s)
	case err != nil:
		return l, err
	case l.Restore > restore:
		return l, fmt.Errorf("%s now belongs to a cluster that was restored later than this one began. %s", s, takeIt)
	case l.Key != pki.Fingerprint(top.Backups.Recipient):
		return l, s.otherKey()
	case l.Restore == restore:
		return l, nil
	}
	if !loop.Sleep(ctx, loop.System, min(time.Until(time.Unix(restore, 0).Add(silentAfter)), silentAfter)) {
		return l, ctx.Err()
	}
	contents, err := s.Contents(ctx)
	if err != nil {
		return l, err
	}
	var life signOfLife
	switch err := s.readJSON(ctx, lifeName, &life); {
	case slices.ContainsFunc(contents.Backups, func(b Stored) bool { return b.Began.Unix() > restore }):
		return l, fmt.Errorf("another cluster has stored a backup since this one was restored, in %s. %s", s, takeIt)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return l, fmt.Errorf("%w. %s", err, takeIt)
	case life.AnsweredUnix > restore:
		return l, fmt.Errorf("the cluster whose backups are in %s has been running since this one was restored. %s", s, takeIt)
	}
	return l, nil
}

// showLife writes nothing for a cluster that does not have the label. check says why.
func (s Shelf) showLife(ctx context.Context, top *api.Topology, answered time.Time) error {
	var l label
	switch err := s.readJSON(ctx, labelName, &l); {
	case errors.Is(err, fs.ErrNotExist) || err == nil && (l.Place != top.Backups.Place || l.Restore != topology.RestoreOf(top)):
		return nil
	case err != nil:
		return err
	}
	return s.writeJSON(ctx, lifeName, signOfLife{answered.Unix()})
}

// takeOver is check for a backup. It shuts out the cluster that a restored one replaces, whose site may get its power back.
func (s Shelf) takeOver(ctx context.Context, top *api.Topology) error {
	l, err := s.check(ctx, top)
	if err != nil || l.Restore == topology.RestoreOf(top) {
		return err
	}
	l.Restore = topology.RestoreOf(top)
	return s.writeJSON(ctx, labelName, l)
}
