package main

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// The fleet is imported, and then again, as each sync does.
func eachCall(enrol func([]*commandpb.SessionRef)) int {
	refs := make([]*commandpb.SessionRef, inCall)
	for i := range refs {
		refs[i] = new(commandpb.SessionRef)
	}
	for from := 0; from < meters; from += inCall {
		for i, ref := range refs {
			hash := codec.Mix(uint64(from + i))
			ref.DevEui, ref.DevAddr, ref.ShortId = 0x70b3d5<<40|hash>>24, uint32(hash), uint32(codec.Mix(hash))>>1
		}
		enrol(refs)
	}
	return meters
}

type ownDirectory struct {
	*sessions.Directory
	dir string
}

func newOwnDirectory(dir string) store { return ownDirectory{sessions.NewDirectory(), dir} }

func (s ownDirectory) fill() int {
	defer func() {
		s.Table().ShrinkToFit()
		s.Table().ShrinkToFit()
		images := table.Tables{s.Table()}.Capture()
		must(images.Save(tablefile.New(vfs.System, s.dir), func(w io.Writer) io.Writer { return w }))
		images.Release()
	}()
	return s.ask()
}

func (s ownDirectory) ask() int {
	return eachCall(func(refs []*commandpb.SessionRef) {
		for _, standing := range s.Enrol(refs).Standings {
			if standing == commandpb.Standing_STANDING_KNOWN {
				found++
			}
		}
	})
}

type pebbleDirectory struct{ db }

func (s pebbleDirectory) fill() int {
	defer func() { check(s.Flush()) }()
	return s.ask()
}

func (s pebbleDirectory) ask() int {
	return eachCall(func(refs []*commandpb.SessionRef) {
		batch := s.NewBatch()
		for _, ref := range refs {
			key := binary.BigEndian.AppendUint64(make([]byte, 0, 8), ref.DevEui)
			if _, closer, err := s.Get(key); errors.Is(err, pebble.ErrNotFound) {
				check(batch.Set(key, binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(ref.DevAddr)<<32|uint64(ref.ShortId)), nil))
			} else {
				check(errors.Join(err, closer.Close()))
				found++
			}
		}
		check(batch.Commit(pebble.NoSync))
	})
}
