package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/backup/place"
	"fernmoor.example/reweave/internal/pki"
)

const (
	// lookEvery is how often a scheduler asks for the topology.
	lookEvery = 2 * time.Second
	// longestBackup ends one whose shelf hangs.
	longestBackup = 4 * time.Hour
	expireEvery   = 10 * time.Minute
)

// Scheduler takes a cluster's backups as its topology says, removes the old ones, and records erasures beside them. It stores no state of its own.
type Scheduler struct {
	Cluster    *client.Client
	Credential *pki.Credential
	Shelf      Shelf
	Log        *slog.Logger

	recorded recorded
}

// Run outlasts any failure of the cluster or the shelf, and returns when ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	s.recorded.names = map[string]bool{}
	var tasks sync.WaitGroup
	tasks.Go(func() { s.recordErasures(ctx) })
	tasks.Go(func() { s.expire(ctx) })
	tasks.Go(func() { s.showLife(ctx) })
	s.takeBackups(ctx)
	tasks.Wait()
}

var errNotSetUp = errors.New("the cluster has no scheduled backups: run 'reweave backups setup'")

func (s *Scheduler) topology(ctx context.Context) (*api.Topology, error) {
	top, err := s.Cluster.Topology(ctx)
	if err == nil && top.Backups == nil {
		return nil, errNotSetUp
	}
	return top, err
}

// recordErasures keeps a call open on every node.
func (s *Scheduler) recordErasures(ctx context.Context) {
	var serving string
	stop := func() {}
	loop.Every(ctx, loop.System, lookEvery, func() {
		top, err := s.topology(ctx) // takeBackups tells of a failure
		if err != nil {
			return
		}
		if wanted := fmt.Sprint(top.Backups.Place, top.Backups.Recipient, top.Nodes, topology.Barred(top)); wanted != serving {
			stop()
			if stop, err = s.serveNodes(ctx, top); err == nil {
				serving = wanted
			}
		}
	})
	stop()
}

func (s *Scheduler) serveNodes(ctx context.Context, top *api.Topology) (stop func(), _ error) {
	conns, err := connect(s.Credential, top)
	ctx, cancel := context.WithCancel(ctx)
	var serving sync.WaitGroup
	for id, conn := range conns {
		serving.Go(func() {
			recorder{s.Shelf, &s.recorded, s.Log}.serve(ctx, id, backuppb.NewSchedulerClient(conn), top)
		})
	}
	return func() {
		cancel()
		serving.Wait()
		conns.close()
	}, err
}

// showLife keeps the shelf from a rehearsal, for as long as the cluster answers.
func (s *Scheduler) showLife(ctx context.Context) {
	complaint := rate.Sometimes{Interval: time.Minute}
	loop.Every(ctx, loop.System, showLifeEvery, func() {
		round, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		asked := time.Now()
		top, err := s.topology(round)
		if err != nil { // takeBackups tells of it
			return
		}
		if err := s.Shelf.showLife(round, top, asked); err != nil && ctx.Err() == nil {
			complaint.Do(func() { s.Log.Warn("cannot note beside the backups that the cluster runs", "error", err) })
		}
	})
}

// expire needs no cluster, so that erased meters' keys leave the shelf in time whatever becomes of that.
func (s *Scheduler) expire(ctx context.Context) {
	old := expiry{s.Shelf, map[string]bool{}}
	for ctx.Err() == nil {
		round, cancel := context.WithTimeout(ctx, longestBackup)
		var l label
		err := s.Shelf.readJSON(round, labelName, &l)
		if err == nil && l.Cluster == s.Credential.Cluster() {
			err = old.run(round, time.Now())
		}
		if cancel(); err != nil && ctx.Err() == nil {
			s.Log.Warn("cannot remove old backups", "error", err)
		}
		loop.Sleep(ctx, loop.System, expireEvery)
	}
}

// timetable says when a backup is due.
type timetable struct {
	// series changes when the earlier backups are no longer of use.
	series       string
	last, failed time.Time
	// history is that of the last backup, or of the one that is owed.
	history uint64
}

func (t *timetable) due(top *api.Topology, now time.Time) bool {
	plan := top.Backups
	if series := fmt.Sprint(plan.Place, plan.Recipient, topology.RestoreName(top)); series != t.series {
		*t = timetable{series: series, last: time.Unix(plan.LastUnix, 0)}
		if topology.OwnHistory(top).GetRecovery().GetBeganUnix() < plan.LastUnix {
			t.history = top.History()
		}
	}
	// A cluster that is restored from before an accepted loss knows neither its history nor its era, which consumers' cursors have.
	if top.History() != t.history && topology.Recovering(top) == nil {
		t.history, t.last = top.History(), time.Time{}
	}
	every := time.Duration(plan.EveryS) * time.Second
	// The cluster's time of the last may be ahead of this clock.
	return (now.Sub(t.last) >= every || t.last.After(now)) && now.Sub(t.failed) >= every/15
}

func (s *Scheduler) takeBackups(ctx context.Context) {
	var times timetable
	var splits SplitWait
	var sealed []byte // the authority that the shelf is known to have
	complaint := rate.Sometimes{Interval: time.Minute}
	loop.Every(ctx, loop.System, lookEvery, func() {
		top, err := s.topology(ctx)
		if err == nil && !bytes.Equal(sealed, top.Backups.SealedAuthority) {
			if err = s.storeAuthority(ctx, top); err == nil {
				sealed = top.Backups.SealedAuthority
			}
		}
		if began := time.Now(); err == nil && times.due(top, began) {
			if err = ready(top, &splits, began); err == nil {
				if err = s.take(ctx, top, began); err == nil {
					times.last = began
				} else {
					times.failed = time.Now()
				}
			}
		}
		if err != nil && ctx.Err() == nil {
			complaint.Do(func() { s.Log.Warn("no backup can be taken now", "error", err) })
		}
	})
}

// ready says what a backup must wait for.
func ready(top *api.Topology, splits *SplitWait, now time.Time) error {
	if recovery := topology.Recovering(top); recovery != nil && topology.IsRestore(recovery) {
		return errors.New("the restored cluster has yet to be opened") // and may be a rehearsal, whose backup would pass for the newest
	} else if splits.Lasts(top, now) {
		return errors.New("some splits are under way")
	}
	return nil
}

func (s *Scheduler) storeAuthority(ctx context.Context, top *api.Topology) error {
	plan := top.Backups
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if _, err := s.Shelf.check(ctx, top); err != nil {
		return err
	}
	if had, err := place.Read(ctx, s.Shelf, authorityName); bytes.Equal(had, plan.SealedAuthority) || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return place.Write(ctx, s.Shelf, authorityName, plan.SealedAuthority)
}

func (s *Scheduler) take(ctx context.Context, top *api.Topology, began time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, longestBackup)
	defer cancel()
	if err := s.Shelf.takeOver(ctx, top); err != nil {
		return err
	}
	conns, err := connect(s.Credential, top)
	defer conns.close()
	if err != nil {
		return err
	}
	s.recorded.clear()
	contents, err := s.Shelf.Contents(ctx)
	if err != nil {
		return err
	}
	name, erasures := contents.nextName(began), contents.erasureNames()
	s.recorded.add(erasures...)
	stored, err := s.Shelf.store(ctx, name, erasures, func(w io.Writer, holed func(uint32)) error {
		return takeScheduled(ctx, w, s.Credential, conns, top, &s.recorded, holed)
	})
	if err != nil {
		return err
	}
	s.Log.Info("stored a backup", "name", name, "bytes", stored.Bytes, "seconds", time.Since(began).Round(time.Millisecond).Seconds())
	if len(stored.Holed) > 0 {
		s.Log.Warn("the backup lacks some readings or kept frames, which are damaged on every replica, so the last one that has them is kept", "shards", stored.Holed)
	}
	if err := s.note(ctx, conns, top.Backups, began); err != nil { // another backup would not help
		s.Log.Warn("the backup does not count, so the cluster will say that its backups are stale", "error", err)
	}
	return nil
}

func (s *Scheduler) note(ctx context.Context, conns connections, plan *api.Backups, began time.Time) error {
	if pki.StepOf(s.Credential.Certificate()) > plan.AuthorityStep {
		return errors.New("its authority is from before the last step of a rotation: run 'reweave backups setup' again")
	}
	return conns.askAny(ctx, func(ctx context.Context, conn *grpc.ClientConn) error {
		_, err := backuppb.NewSchedulerClient(conn).NoteBackup(ctx, &backuppb.NoteBackupRequest{Place: plan.Place, Recipient: plan.Recipient, BeganAgoS: uint32(time.Since(began).Seconds())})
		return err
	})
}
