package pilot

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"fernmoor.example/reweave/api"
)

const (
	// fringe is read on each side of a window, for late copies and a first retransmission.
	fringe = 8 * time.Second
	// A window lasts at least this long, without its fringes.
	shortestWindow = fringe
	mostWindows    = 24
	mostAtOnce     = 3_000_000 // reports in a window
	mostReadings   = 400_000
)

// reception is an even sample of the plain readings that stations heard.
type reception struct {
	readings []*reading
	offered  int // to the sample
	reports  int // read
	windows  int
	seconds  float64 // in which the offered readings came
	whole    bool    // nothing of the time was left out
	prefixes prefixes
	// strays counts the damaged copies that seem to be of no meter, in all that was read.
	strays map[stray]int
}

type stray struct{ size, marginDB int }

// listen reads every shard, since a copy whose address was hit lies in another shard than
// its siblings. If that is too much, it reads windows of time, evenly spaced by traffic.
func listen(ctx context.Context, f feed[*api.Verdict], o Options) (*reception, error) {
	spans := make([]span, len(f.forks))
	err := f.eachShard(ctx, func(ctx context.Context, shard uint32) (err error) {
		spans[shard], err = f.held(ctx, shard, o.From.Add(-fringe), o.To.Add(fringe), min(o.Reports, mostAtOnce)/len(f.shards.All()))
		return err
	})
	if err != nil {
		return nil, err
	}
	windows, whole, err := plan(ctx, f, spans, o)
	if err != nil {
		return nil, err
	}
	rec, dice := &reception{windows: len(windows), whole: whole, strays: map[stray]int{}}, streamReservoir.rand(o.Seed)
	for i, w := range windows {
		o.Logf("reading reports: window %d of %d", i+1, len(windows))
		var mu sync.Mutex
		m, read := newMatcher(), 0
		err := f.eachShard(ctx, func(ctx context.Context, shard uint32) (err error) {
			s := spans[shard]
			if !whole {
				s, err = f.during(ctx, shard, s, w.from.Add(-fringe), w.to.Add(fringe))
				s.to = min(s.to, s.from+2*mostAtOnce+1) // if times are in disorder
			}
			if err != nil {
				return err
			}
			return f.each(ctx, shard, s, func(v *api.Verdict) {
				mu.Lock()
				defer mu.Unlock()
				read++
				if read <= 2*mostAtOnce {
					m.add(v)
				}
			})
		})
		if err != nil {
			return nil, err
		}
		rec.reports += read
		if read > 2*mostAtOnce {
			o.Logf("the window is left out: it has %d reports, which is too many to hold", read)
			continue
		}
		var first, last time.Time
		for _, r := range m.finish(&rec.prefixes) {
			if at := r.copies[0].time(); !at.Before(w.from) && at.Before(w.to) {
				rec.offer(dice, r)
				first, last = cmp.Or(first, at), at
			}
		}
		rec.seconds += last.Sub(first).Seconds()
		for _, h := range m.strays {
			if !h.time().Before(w.from) && h.time().Before(w.to) {
				rec.strays[stray{len(h.damaged), int(math.Ceil(h.margin()))}]++
			}
		}
	}
	slices.SortFunc(rec.readings, compareReadings)
	return rec, nil
}

func (rec *reception) offer(dice *rand.Rand, r *reading) {
	rec.offered++
	if len(rec.readings) < mostReadings {
		rec.readings = append(rec.readings, r)
	} else if i := dice.IntN(rec.offered); i < mostReadings {
		rec.readings[i] = r
	}
}

type window struct{ from, to time.Time }

// plan chooses windows by the shard with the most reports. They have equal numbers
// of reports, so a reading at a busy hour is as likely to be in one as any other.
func plan(ctx context.Context, f feed[*api.Verdict], spans []span, o Options) (windows []window, whole bool, err error) {
	var total uint64
	for _, s := range spans {
		total += s.len()
	}
	if total <= uint64(min(o.Reports, mostAtOnce)) {
		return []window{{o.From, o.To}}, true, nil
	}
	ruler, err := newRuler(ctx, f, spans, o)
	timeAt := func(share float64) time.Time {
		var at time.Time
		if err == nil {
			at, err = ruler.timeAt(ctx, f, share)
		}
		if at.Before(o.From) {
			return o.From
		}
		return slices.MinFunc([]time.Time{at, o.To}, time.Time.Compare)
	}
	first, last := timeAt(0), timeAt(1)
	taken := min(float64(o.Reports)/float64(total), 1)
	seconds := taken * last.Sub(first).Seconds()
	if least := (shortestWindow + 2*fringe).Seconds(); err == nil && taken < 1 && seconds < least {
		return nil, false, fmt.Errorf("%w: %d reports span only %.0f s, which is too short to find each reading's copies. Allow %.0f with --reports",
			ErrTooLittle, o.Reports, seconds, min(1.05*float64(o.Reports)*least/max(seconds, 1e-3), float64(total)))
	}
	n := min(max(int(seconds/(shortestWindow+2*fringe).Seconds()), int(math.Ceil(taken*float64(total)/mostAtOnce))), mostWindows)
	inner := max(1-float64(n)*2*fringe.Seconds()/seconds, 0.25) // the share that is not fringes
	for i := range n {
		middle, half := (float64(i)+0.5)/float64(n), inner*taken/float64(n)/2
		windows = append(windows, window{timeAt(middle - half), timeAt(middle + half)})
	}
	return windows, false, err
}
