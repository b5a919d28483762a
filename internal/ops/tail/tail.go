package tail

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/store/numbering"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Options says what to print.
type Options struct {
	Audit bool
	// Relayed is as in Printer.
	Relayed bool
	Start   client.Start
	Share   client.Share
	// Stations filters as in client.ReadOptions.
	Stations []uint64
	// Selection, if set, is all that is printed. Its meters must be in order.
	Selection *api.Selection
	// Follow waits for more. Without it, each shard is printed to its end as
	// of the start, and perhaps a little further.
	Follow bool
	// CursorsFile, if set, keeps the place between runs. Cluster names the
	// cluster, so that the file is never applied to another.
	CursorsFile, Cluster string
	// AllowRepeats goes on from the cursors file even if the last run may have printed further, and that cannot be read back.
	AllowRepeats bool
	// Subscription, if set, is the name under which the cluster keeps the place.
	Subscription string
	// OnDoubt is told of each span that an earlier holder left in doubt.
	OnDoubt func(*api.Span)
	// Replay prints only the readings that the cursors file lists as in doubt.
	Replay bool
	// OnLoss is told once that the reader goes past a restore or an accepted loss, and OnWithheld that it has readings in doubt for that reason.
	OnLoss, OnWithheld func()
	// OnWait is told that another run has the cursors file, and this one waits for its end.
	OnWait func()
}

// bookmark is the cursors file.
type bookmark struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	Audit   bool   `json:"audit"`
	// Meters are those that were selected, if any. The cursors have passed the others' records.
	Meters []frame.EUI64 `json:"meters,omitempty"`
	// Stations are the same for --station. It is null in a file of release 0.6 or earlier, which takes those of its next run.
	Stations []frame.EUI64 `json:"stations"`
	client.Place
	doubts
	// Unsaved is where lines beyond the cursors may be. The last is that of the run which saved the file, unless it was ending.
	Unsaved []trail `json:"unsaved,omitempty"`
}

var errAtEnd = errors.New("every shard is at its end")

// interruption is what the end of ctx means: nothing for a run that has no other end.
func (o Options) interruption() error {
	if o.Follow && !o.Replay {
		return nil
	}
	return errors.New("interrupted, so the output may be incomplete")
}

// Run prints until the end that its options give, or until ctx ends.
func Run(ctx context.Context, cluster *client.Client, out io.Writer, o Options) (err error) {
	if o.CursorsFile != "" {
		if o.CursorsFile, err = vfs.FollowLink(o.CursorsFile); err != nil {
			return err
		}
		defer lockCursors(ctx, o)()
		if ctx.Err() != nil {
			return o.interruption()
		}
	}
	output, err := NewOutput(interruptible(ctx, out))
	if err != nil {
		return err
	}
	p := &place{path: o.CursorsFile, output: output, mark: bookmark{Version: 1, Cluster: o.Cluster, Audit: o.Audit, Place: client.Place{Cursors: client.Cursors{}}}}
	for _, eui := range slices.Compact(slices.Clone(o.Selection.GetDevEuis())) {
		p.mark.Meters = append(p.mark.Meters, frame.EUI64(eui))
	}
	p.mark.Stations = []frame.EUI64{}
	for _, eui := range slices.Compact(slices.Sorted(slices.Values(o.Stations))) {
		p.mark.Stations = append(p.mark.Stations, frame.EUI64(eui))
	}
	if err := p.load(); err != nil {
		return err
	}
	if o.Replay {
		return p.replayDoubts(ctx, cluster, o)
	}
	if len(p.mark.Cursors) == 0 {
		err = p.begin(ctx, cluster)
	} else {
		_, err = p.retrace(ctx, cluster)
	}
	if err != nil && ctx.Err() == nil {
		return err
	}
	onLoss, onWithheld := sync.OnceFunc(o.OnLoss), sync.OnceFunc(o.OnWithheld)
	if owed, err := p.mark.owedNow(ctx, cluster); err != nil || len(owed) > 0 {
		onWithheld()
	}
	if err := p.resume(inShare(ctx, cluster, o.Share), o.AllowRepeats); err != nil {
		return err
	}
	reading, stop := context.WithCancelCause(ctx)
	var saver sync.WaitGroup
	saver.Go(func() { stop(p.keepSaving(reading)) })

	printer := &Printer{Out: p, Relayed: o.Relayed}
	passed := func(printErr error, end batchEnd) error {
		if printErr == nil {
			p.advance(end)
			p.moveTrail()
		} else if paused, is := errors.AsType[*pausedError](printErr); is {
			p.advance(batchEnd{shard: end.shard, next: paused.Offset, history: end.history})
		}
		return printErr
	}
	readings := func(b *api.ReadingBatch) error {
		for _, span := range b.InDoubt {
			o.OnDoubt(span)
		}
		if p.crossesLoss(b) {
			onLoss()
		}
		rest, withheld := p.withhold(b)
		if withheld || o.Subscription != "" && slices.ContainsFunc(b.Readings, (*api.Reading).GetInDoubt) {
			onWithheld()
		}
		fresh := &api.ReadingBatch{Shard: b.Shard, Replay: b.Replay, Readings: only(o.Selection, unprinted(p.unsaved[b.Shard], rest))}
		return passed(printer.Readings(fresh), batchEnd{b.Shard, b.NextOffset, b.History, b.EarlierCursor, b.EarlierHistory})
	}
	verdicts := func(b *api.VerdictBatch) error {
		fresh := &api.VerdictBatch{Shard: b.Shard, Verdicts: only(o.Selection, unprinted(p.unsaved[b.Shard], b.Verdicts))}
		return passed(printer.Verdicts(fresh), batchEnd{b.Shard, b.NextOffset, b.History, b.EarlierCursor, b.EarlierHistory})
	}
	for again := true; again; {
		options := client.ReadOptions{Cursors: p.mark.Cursors, Eras: p.mark.Eras, Start: o.Start, Share: o.Share, Stations: o.Stations, Selection: o.Selection, ToEnd: !o.Follow, InDoubt: true}
		switch {
		case o.Audit:
			err = cluster.ReadVerdicts(reading, options, verdicts)
		case o.Subscription != "":
			err = cluster.NewSubscription(o.Subscription, client.SubscribeOptions{Share: o.Share, Finish: true, ToEnd: !o.Follow, Sync: output.Sync}).Run(reading, readings)
		default:
			err = cluster.ReadReadings(reading, options, readings)
		}
		if again = status.Code(err) == codes.OutOfRange; again {
			again, _ = p.retrace(reading, cluster) // or else the refusal stands
		}
	}
	stop(cmp.Or(err, errAtEnd))
	saver.Wait()
	switch cause := context.Cause(reading); {
	case errors.Is(err, client.ErrUnfinished):
	case errors.Is(cause, errAtEnd):
		err = nil
	case ctx.Err() != nil:
		err = o.interruption()
	default:
		err = cause
	}
	return errors.Join(err, p.saveLast())
}

// inShare returns a test that fails only for a shard which is known to be another share's.
func inShare(ctx context.Context, cluster *client.Client, share client.Share) func(shard uint32) bool {
	answers := map[uint32]bool{}
	return func(shard uint32) bool {
		if _, asked := answers[shard]; !asked {
			own, err := cluster.InShare(ctx, share, []*api.Span{{Shard: shard}})
			answers[shard] = err != nil || len(own) > 0
		}
		return answers[shard]
	}
}

// lockCursors waits for any other run, which would print the same lines. The cursors file is replaced at each save, so
// the lock is on one beside it. A file system with no locks is no reason to stop, and a bad path shows at the first save.
func lockCursors(ctx context.Context, o Options) (unlock func()) {
	lock := flock.New(o.CursorsFile+".lock", flock.SetPermissions(0o644))
	if locked, err := lock.TryLock(); err == nil && !locked {
		o.OnWait()
		_, _ = lock.TryLockContext(ctx, 100*time.Millisecond) // until ctx ends
	}
	return func() { lock.Close() }
}

// place is how far the output has got. The file never runs ahead of the output, so a crash skips no line.
type place struct {
	path    string
	output  *Output
	unsaved unsaved // belongs to the goroutine that prints, as do the next two
	head    uint32  // of the output, as of the last write
	partial bool    // a failed write has left part of a batch in a file that can be read back

	saving sync.Mutex // keeps an older bookmark from replacing a newer one

	mu    sync.Mutex
	mark  bookmark
	dirty bool
}

// Write prints a batch. If the file is new to this run, or has been emptied, its head is saved first. Or else the
// next run could not tell a file that never had these lines from one that has lost them.
func (p *place) Write(lines []byte) (int, error) {
	if p.path == "" || p.output.path == "" {
		return p.output.Write(lines)
	}
	own := p.output.trail()
	if own.From == 0 {
		own.Head = headOf(bytes.NewReader(lines))
	}
	if own.Head != p.head {
		p.head = own.Head
		p.setTrail(own)
		if err := p.save(); err != nil {
			return 0, err
		}
	}
	n, err := p.output.Write(lines)
	p.partial = p.partial || err != nil && n > 0
	return n, err
}

// advance keeps a cursor in its era until a later one has a record. It means the same there, and a second restore may not know the later era.
// Only a first cursor is the batch's earlier one: any other may be past lost records, which a newer backup has.
func (p *place) advance(to batchEnd) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch was, begun := p.mark.Cursors[to.shard]; {
	case begun && api.Jumps(was, to.next) && to.next == numbering.BaseNear(to.next):
		return
	case !begun && to.earlier != nil:
		to.next, to.history = *to.earlier, to.earlierHistory
	}
	p.mark.Move(to.shard, to.next, to.history)
	p.dirty = true
}

// batchEnd is where a batch of either feed leaves its reader.
type batchEnd struct {
	shard          uint32
	next, history  uint64
	earlier        *uint64
	earlierHistory uint64
}

// retrace takes the cursors out of any history that the cluster does not share, and reports whether one has moved.
func (p *place) retrace(ctx context.Context, cluster *client.Client) (moved bool, _ error) {
	if len(p.mark.Cursors) == 0 {
		return false, nil
	}
	top, err := cluster.Topology(ctx)
	if err != nil {
		return false, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mark.Adopt(top)
	return p.mark.Retrace(top), nil
}

func (p *place) load() error {
	if p.path == "" {
		return nil
	}
	text, err := os.ReadFile(p.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var saved bookmark
	switch err := json.Unmarshal(text, &saved); {
	case err != nil || saved.Version != p.mark.Version || saved.Cursors == nil:
		return fmt.Errorf("%s is not a cursors file of version %d", p.path, p.mark.Version)
	case saved.Cluster != p.mark.Cluster:
		return fmt.Errorf("%s holds cursors of another cluster", p.path)
	case saved.Audit != p.mark.Audit:
		return fmt.Errorf("%s holds cursors of the other feed: readings and --audit each need their own file", p.path)
	case !slices.Equal(saved.Meters, p.mark.Meters) && len(saved.Meters) == 0:
		return fmt.Errorf("%s keeps the place for all meters, and --meter would move it past the others: use another file", p.path)
	case !slices.Equal(saved.Meters, p.mark.Meters):
		return fmt.Errorf("%s keeps the place for the meters %v, and is past the others' records: name just those with --meter, or use another file", p.path, saved.Meters)
	case saved.Stations == nil:
		saved.Stations = p.mark.Stations
	case !slices.Equal(saved.Stations, p.mark.Stations) && len(saved.Stations) == 0:
		return fmt.Errorf("%s keeps the place for all stations, and --station would move it past the others: use another file", p.path)
	case !slices.Equal(saved.Stations, p.mark.Stations):
		return fmt.Errorf("%s keeps the place for the stations %v, and is past the others' records: name just those with --station, or use another file", p.path, saved.Stations)
	}
	p.mark = saved
	return nil
}

// resume reads back what earlier runs left unsaved. It saves this run's trail, which must be on disk before anything is printed.
func (p *place) resume(inShare func(shard uint32) bool, allowRepeats bool) error {
	p.unsaved = unsaved{}
	var readable []trail
	for _, t := range p.mark.Unsaved {
		if err := p.unsaved.readBack(t, p.mark.Audit, p.mark.Cursors, inShare); err == nil {
			readable = append(readable, t)
		} else if !allowRepeats {
			return fmt.Errorf("a run with %s ended without saving its place, and %w. To go on, and print up to a second of its lines again, add --allow-repeats", p.path, err)
		}
	}
	p.mark.Unsaved = append(readable, p.output.trail())
	p.moveTrail()
	return p.save()
}

// moveTrail follows advance, so that the cursors cover every line before the trail. Earlier trails stay until their lines are covered too.
func (p *place) moveTrail() {
	if p.path != "" {
		p.setTrail(p.output.trail())
	}
}

func (p *place) setTrail(own trail) {
	p.mu.Lock()
	defer p.mu.Unlock()
	earlier := p.mark.Unsaved[:len(p.mark.Unsaved)-1]
	if p.unsaved.forgetBefore(p.mark.Cursors); len(p.unsaved) == 0 {
		earlier = earlier[:0]
	}
	p.mark.Unsaved, p.dirty = append(earlier, own), true
}

func (p *place) keepSaving(ctx context.Context) error {
	for {
		select {
		case <-time.After(time.Second):
			if err := p.save(); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// saveLast takes out this run's trail, unless it has printed lines beyond the cursors.
func (p *place) saveLast() error {
	if !p.partial {
		p.mark.Unsaved, p.dirty = p.mark.Unsaved[:len(p.mark.Unsaved)-1], true
	}
	return p.save()
}

func (p *place) save() error {
	p.saving.Lock()
	defer p.saving.Unlock()
	p.mu.Lock()
	text, err := json.Marshal(p.mark)
	dirty := p.dirty
	p.dirty = false
	p.mu.Unlock()
	if p.path == "" || !dirty || err != nil {
		return err
	}
	if err = p.output.Sync(); err == nil {
		err = renameio.WriteFile(p.path, append(text, '\n'), 0o644)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dirty = p.dirty || err != nil
	return err
}
