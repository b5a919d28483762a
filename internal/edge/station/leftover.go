package station

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/spool"
)

// leftoverSpool is the directory, within the spool's, of the frames that a stopping agent had yet to send again. Agents up to release 0.7
// kept all that the network server had missed there. Each report holds, as its frame, a PUSH_DATA header and one rxpk. No forwarder owes the server those.
const leftoverSpool = "network-server"

// keepLeftover sends what the last run has left, and after close leaves what this one has not sent.
func (r *resender) keepLeftover(ctx context.Context, dir string, log *slog.Logger) {
	r.sendLeftover(ctx, dir, log)
	<-r.closed
	if len(r.waiting) == 0 { // which no longer changes
		return
	}
	if err := r.save(dir); err != nil {
		r.counts.turnedAway.Add(uint64(len(r.waiting)))
		log.Warn("cannot save the frames that the network server has missed", "error", err)
	}
}

func (r *resender) save(dir string) error {
	now, id := time.Now(), leastID+rand.Uint64N(firstIDs)
	s, err := openSpool(dir, math.MaxInt64, now, spool.ThisBoot())
	if s == nil {
		return err
	}
	for _, f := range r.waiting {
		stored := semtech.Datagram{Version: semtech.Version, Gateway: f.gateway, JSON: []byte(f.rxpk)}.Bytes()
		if id++; len(stored) > spool.MaxFrameBytes {
			r.counts.turnedAway.Add(1)
		} else if _, err := s.Append(&api.Report{Id: id, Frame: stored}, now); err != nil {
			return errors.Join(err, s.Close(now))
		}
	}
	return s.Close(now)
}

// sendLeftover sends such a spool, and then removes it. What is unsent when ctx ends stays for the next run.
func (r *resender) sendLeftover(ctx context.Context, dir string, log *slog.Logger) {
	for trouble := newComplaint(); spool.HasSegments(dir); {
		if err := r.drain(ctx, dir); err != nil {
			trouble.log(log, slog.LevelWarn, "trouble with the frames that an earlier run has left", "error", err)
		}
		if !pause(ctx, retryEvery) {
			return
		}
	}
	_ = os.RemoveAll(dir) // it holds no frame, and the next run tries again
}

func (r *resender) drain(ctx context.Context, dir string) error {
	s, err := openSpool(dir, math.MaxInt64, time.Now(), spool.ThisBoot())
	if s == nil {
		return err
	}
	type sent struct {
		*resent
		spool.Handle
	}
	var unanswered []sent
	for running := true; running && (len(unanswered) > 0 || err == nil && s.HasBacklog()); {
		if len(unanswered) < maxResent/2 && err == nil {
			var entries []spool.Entry
			entries, err = s.Backlog(time.Now())
			for _, e := range entries {
				if d, junk := semtech.Parse(e.Report.Frame); junk == nil {
					unanswered = append(unanswered, sent{r.push(d.Gateway, string(d.JSON), true), e.Handle})
				} else {
					r.counts.rejected.Add(1)
					s.Settle(e.Handle)
				}
			}
		}
		running = pause(ctx, tick)
		unanswered = slices.DeleteFunc(unanswered, func(f sent) bool {
			done := f.isDone()
			if done {
				s.Settle(f.Handle)
			}
			return done
		})
		r.counts.turnedAway.Add(s.Destroyed())
		_, untidy := s.Tidy(time.Now()) // nothing is written, so nothing needs a sync
		if err == nil {
			err = untidy
		}
	}
	return errors.Join(err, s.Close(time.Now()))
}

// pause reports false if ctx ends first.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
