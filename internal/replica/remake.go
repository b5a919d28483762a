package replica

import (
	"errors"
	"io"
	"iter"
	"os"

	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/store/vfs"
)

// ErrBusy is why Retrace does nothing just now.
var ErrBusy = errors.New("the replica is being saved, sent or filled")

// Retrace gives follow what a restart would read: the bytes that Image.Save wrote, and the entries that the machine has applied since.
// The checkpoint is nil if the machine began empty. The group serves meanwhile, so follow must use a state of its own.
func (g *Group) Retrace(follow func(checkpoint io.Reader, entries iter.Seq2[[]byte, error]) error) error {
	if !g.loaded.Load() || !g.process.Wait(g.ctx, g.busy, retryInterval) {
		return ErrBusy
	}
	defer g.busy.Release()
	var end consensus.EntryID
	var whole bool
	if g.call(func() { end, whole = g.core.Point().Applied, !g.core.Status().Gap && !g.spoilt }) != nil || !whole || g.unsaved.Load() {
		return ErrBusy
	}
	entries := g.proposals(g.checkpointed.Index, end.Index)
	if g.checkpointed.Index == 0 {
		return follow(nil, entries)
	}
	if err := g.checkCheckpoint(g.saved.Load()); err != nil { // first, since the entries would give other records after another one
		return err
	}
	return g.readCheckpoint(func(checkpoint *frameReader) error { return follow(checkpoint, entries) })
}

// readCheckpoint gives read the machine's bytes.
func (g *Group) readCheckpoint(read func(*frameReader) error) error {
	f, err := g.host.cfg.FS.Open(g.host.checkpointPath(g.id), vfs.Direct|os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	opened, err := g.readPoint(f)
	if err != nil {
		return err
	}
	return read(opened.frames)
}

// proposals yields those after one index and up to another. It takes a turn of the group for each message's worth.
func (g *Group) proposals(after, upTo uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for after < upTo {
			var some [][]byte
			var err error
			stopped := g.call(func() { some, after, err = g.core.Proposals(after, upTo) })
			if err := errors.Join(stopped, err); err != nil {
				yield(nil, err)
				return
			}
			for _, data := range some {
				if !yield(data, nil) {
					return
				}
			}
		}
	}
}
