package node

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"fernmoor.example/reweave/internal/core/shard"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/store/feed"
)

// shardImage is a shard at one entry. Saved or sent, it is the reading feed,
// the verdict feed and then the state. A checkpoint keeps the state's tables in a ledger.
type shardImage struct {
	service            *shardService
	readings, verdicts feed.Image
	state              *shard.Image
}

func (s *shardService) Capture() replica.Image {
	return &shardImage{s, s.readings.Capture(), s.verdicts.Capture(), s.state.Capture()}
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

func (im *shardImage) Save(w io.Writer) error {
	return inOrder(
		func() error { return im.readings.Save(w) },
		func() error { return im.verdicts.Save(w) },
		func() error { return im.state.Save(w, im.service.tables) })
}

func (s *shardService) Load(r io.Reader) error {
	s.appliedAt = s.node.now()
	defer s.renumber()
	return inOrder(
		func() error { return s.readings.Load(r) },
		func() error { return s.verdicts.Load(r) },
		func() error { return s.state.Load(r, s.tables) })
}

func (s *shardService) Have() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.readings.Have()), s.verdicts.Have())
}

func (im *shardImage) Send(w io.Writer, have []byte) error {
	have = append(slices.Clip(have), make([]byte, 16)...) // none is nothing
	return im.service.checkFeed(inOrder(
		func() error { return im.readings.Send(w, binary.LittleEndian.Uint64(have)) },
		func() error { return im.verdicts.Send(w, binary.LittleEndian.Uint64(have[8:])) },
		func() error { return im.state.Write(w) }))
}

func (s *shardService) Receive(r io.Reader) (func(), error) {
	var installReadings, installVerdicts func()
	state := s.newState()
	err := inOrder(
		func() (err error) { installReadings, err = s.readings.Receive(r); return err },
		func() (err error) { installVerdicts, err = s.verdicts.Receive(r); return err },
		func() error { return state.Read(r) })
	return func() {
		s.state, s.appliedAt = state, s.node.now()
		s.renumber()
		installReadings()
		installVerdicts()
	}, err
}

func (im *shardImage) Release(saved bool) {
	im.state.Release()
	if !saved {
		return
	}
	if err := errors.Join(im.readings.Saved(), im.verdicts.Saved(), im.service.tables.Prune()); err != nil {
		im.service.node.Logger.Warn("cannot delete files that only old checkpoints need", "shard", im.service.number, "error", err)
	}
}

func (s *shardService) Reset() error {
	s.generation.Add(1)
	s.damagedUntil.Store(0)
	s.state, s.appliedAt = s.newState(), s.node.now()
	s.summary.Store(&summary{})
	defer s.renumber()
	return errors.Join(s.readings.Reset(), s.verdicts.Reset(), s.tables.Reset())
}
