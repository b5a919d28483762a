package hosted

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"

	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/store/feed"
)

// shardImage is a shard at one entry. Saved or sent, it is the reading feed,
// the verdict feed, the state, and then the feed of kept frames and the archives, each if it has had any.
// The ages of its records come last.
// A checkpoint keeps the state's tables in a table file.
type shardImage struct {
	service            *Shard
	readings, verdicts feed.Image
	state              *shard.Image
	needed             uint64
	kept               feed.Image
	keptState          kept.Summary
	archives           archiveImages
	sealed             bool
	ages               ages
	erased             *erased.List
}

// Capture implements replica.Machine.
func (s *Shard) Capture() replica.Image { return s.imageWith(s.state.Capture()) }

func (s *Shard) imageWith(state *shard.Image) *shardImage {
	return &shardImage{s, s.Readings.Capture(), s.Verdicts.Capture(), state, s.state.Needed(), s.kept.Capture(), s.state.Kept(),
		s.captureArchives(s.state), s.state.Children() != nil, slices.Clone(s.ages), s.state.Erased()}
}

// inOrder runs steps until one fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// onlyIf makes a step of inOrder depend on what the earlier ones did.
func onlyIf(needed func() bool, step func() error) func() error {
	return func() error {
		if !needed() {
			return nil
		}
		return step()
	}
}

func (im *shardImage) hasKept() bool { return im.keptState.End > 0 }

func (im *shardImage) Save(w io.Writer) error {
	if s := im.service; s.purges != im.erased.Purges {
		s.purges = im.erased.Purges
		s.tables.Retire()
	}
	return inOrder(
		func() error { return im.readings.Save(w) },
		func() error { return im.verdicts.Save(w) },
		func() error { return im.state.Save(w, im.service.tables) },
		onlyIf(im.hasKept, func() error { return im.kept.Save(w) }),
		func() error { return im.archives.save(w) },
		func() error { return im.ages.write(w) })
}

// Load implements replica.Machine. A replica that fails to load still takes its turns until
// it is rebuilt, so it must not be left with tables that are partly read or unchecked.
func (s *Shard) Load(r io.Reader) error {
	s.appliedAt = s.env.Process.Now()
	defer s.showChildren()
	defer s.renumber()
	defer s.noteAges()
	defer func() { s.purges = s.state.Erased().Purges }()
	err := inOrder(
		func() error { return s.Readings.Load(r) },
		func() error { return s.Verdicts.Load(r) },
		func() error { return s.state.Load(r, s.tables) },
		onlyIf(s.state.HasKept, func() error { return s.kept.Load(r) }),
		func() error { return s.loadArchives(r, s.state) },
		func() error { return s.ages.read(r) },
		s.removeLeftovers, s.removeOldTables)
	s.trend.Restart()
	if err != nil {
		s.state = s.newState()
	}
	return err
}

// removeOldTables finishes what a crash may have cut short, since an old file may have keys in the clear.
func (s *Shard) removeOldTables() error {
	if err := errors.Join(s.notePruning(s.tables.Prune()), s.dropArchiveIf(s.state.Children() != nil)); err != nil {
		s.env.Logger.Warn("cannot delete tables that only old checkpoints need", "shard", s.number, "error", err)
	}
	return nil
}

// notePruning passes on the outcome of deleting table files.
func (s *Shard) notePruning(err error) error {
	s.unpruned.Store(err != nil && !errors.Is(err, fs.ErrNotExist))
	return err
}

// Unpruned implements replica.Pruner. The next checkpoint tries again.
func (s *Shard) Unpruned() bool { return s.unpruned.Load() }

// dropArchiveIf is for a sealed shard whose checkpoint says so. Its children have the archives.
func (s *Shard) dropArchiveIf(sealed bool) error {
	if !sealed {
		return nil
	}
	return s.resetArchives()
}

func (s *Shard) removeLeftovers() error {
	if err := errors.Join(s.Readings.RemoveLeftovers(), s.Verdicts.RemoveLeftovers(), s.kept.RemoveLeftovers()); err != nil {
		s.env.Logger.Warn("cannot delete what a failed snapshot left", "shard", s.number, "error", err)
	}
	return nil
}

// holding is what a replica tells the sender of a snapshot, little-endian.
type holding struct {
	ReadingBlocks, VerdictBlocks uint64
	// The history that it keeps, in bytes. More might not fit its disk.
	ReadingsRoom, VerdictsRoom                uint64
	KeptBlocks, TombstoneBatches, ColdBatches uint64
}

// Have implements replica.Machine.
func (s *Shard) Have() []byte {
	room := s.copiedRoom()
	have, _ := binary.Append(nil, binary.LittleEndian, holding{
		s.Readings.Have(), s.Verdicts.Have(), room.readings, room.verdicts, s.kept.Have(), s.tombstones.Batches(), s.cold.Batches(),
	}) // its size is fixed
	return have
}

// copiedRoom is the history that the replica asks for in a snapshot.
func (s *Shard) copiedRoom() retentionRoom {
	readings, verdicts := s.env.disk.Load().CopiedRetentionRoom(s.env.RetentionBytes)
	return retentionRoom{s.env.shardsPart(readings), s.env.shardsPart(verdicts)}
}

func parseHolding(have []byte) (h holding) {
	full, _ := binary.Append(nil, binary.LittleEndian, holding{ReadingsRoom: math.MaxUint64, VerdictsRoom: math.MaxUint64})
	copy(full, have)
	_, _ = binary.Decode(full, binary.LittleEndian, &h) // its size is fixed
	return h
}

func (im *shardImage) Send(w io.Writer, have []byte) error { return im.send(w, have, im.state.Write) }

func (im *shardImage) send(w io.Writer, have []byte, writeState func(io.Writer) error) error {
	h := parseHolding(have)
	for _, f := range []*feed.Image{&im.readings, &im.verdicts, &im.kept} {
		f.AwaitsRemaker = len(have) > 0
	}
	return inOrder(
		func() error {
			return im.readings.Send(w, max(h.ReadingBlocks, im.readings.Start(feed.Retention{Needed: im.needed, MaxBytes: h.ReadingsRoom})))
		},
		func() error {
			return im.verdicts.Send(w, max(h.VerdictBlocks, im.verdicts.Start(feed.Retention{Needed: math.MaxUint64, MaxBytes: h.VerdictsRoom})))
		},
		func() error { return writeState(w) },
		onlyIf(im.hasKept, func() error {
			return im.kept.Send(w, max(h.KeptBlocks, im.kept.Start(feed.Retention{Needed: im.keptState.First})))
		}),
		func() error { return im.archives.send(w, h) },
		func() error { return im.ages.write(w) })
}

// Receive implements replica.Machine.
func (s *Shard) Receive(r io.Reader) (func(), error) {
	install, err := s.receive(r)
	return func() {
		install()
		s.summarize()
		s.inspect(nil)
	}, err
}

func (s *Shard) receive(r io.Reader) (install func(), err error) {
	state := s.newState()
	return s.receiveAround(r, state, state.Read)
}

func (s *Shard) receiveAround(r io.Reader, state *shard.State, readState func(io.Reader) error) (install func(), err error) {
	var installReadings, installVerdicts func()
	var ages ages
	var installArchives []func()
	installKept := func() {}
	defer s.copier.Repay()
	err = inOrder(
		func() (err error) { installReadings, err = s.Readings.Receive(r); return err },
		func() (err error) { installVerdicts, err = s.Verdicts.Receive(r); return err },
		func() error { return readState(r) },
		onlyIf(state.HasKept, func() (err error) {
			installKept, err = s.kept.Receive(r)
			return err
		}),
		func() (err error) { installArchives, err = s.receiveArchives(r, state); return err },
		func() error { return ages.read(r) })
	if err != nil {
		return nil, errors.Join(err, s.removeLeftovers())
	}
	return func() {
		s.missSplit(state.Children())
		defer s.showChildren()
		s.state, s.appliedAt, s.ages = state, s.env.Process.Now(), ages
		s.renumber()
		installReadings()
		installVerdicts()
		installKept()
		for _, install := range installArchives {
			install()
		}
		s.noteAges()
	}, nil
}

func (im *shardImage) Release(saved bool) {
	im.state.Release()
	defer im.service.copier.Repay()
	if !saved {
		return
	}
	if err := errors.Join(im.readings.Saved(), im.verdicts.Saved(), im.kept.Saved(), im.service.notePruning(im.service.tables.Prune()), im.archives.saved(), im.service.dropArchiveIf(im.sealed)); err != nil {
		im.service.env.Logger.Warn("cannot delete files that only old checkpoints need", "shard", im.service.number, "error", err)
	}
}

// Reset implements replica.Machine.
func (s *Shard) Reset() error {
	s.generation.Add(1)
	s.mender.reset()
	s.state, s.appliedAt, s.ages = s.newState(), s.env.Process.Now(), nil
	s.summary.Store(&summary{})
	s.showChildren()
	defer s.renumber()
	return errors.Join(s.Readings.Reset(), s.Verdicts.Reset(), s.kept.Reset(), s.notePruning(s.tables.Reset()), s.resetArchives())
}
