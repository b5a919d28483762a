package feed

import (
	"time"

	"fernmoor.example/reweave/internal/base/lru"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Unpacked has the blocks of the packs that several of a node's consumers have lately read. They never change.
// A pack is known by its header, which has its checksums, so one that is mended or redacted is simply another.
// One that a single reader has seen has no blocks here: that reader uses its own memory again and again.
type Unpacked = lru.Cache[packName, []byte]

type packName struct {
	dir    string
	header packHeader
}

// NewUnpacked returns a place for so many bytes.
func NewUnpacked(bytes int) *Unpacked { return lru.New[packName, []byte](bytes, time.Minute) }

// unpackOnce is unpack, by way of the window's Unpacked if it has one.
func (d files) unpackOnce(number uint64, w *window) error {
	if w.unpacked == nil {
		return d.unpack(number, w)
	}
	name := packName{dir: d.dir}
	if err := d.withPacks(number, func(file vfs.File) (err error) {
		name.header, _, err = seekPack(file, number)
		return err
	}); err != nil {
		return err
	}
	blocks, seen := w.unpacked.Get(name)
	if blocks != nil {
		w.first, w.blocks, w.shared = name.header.Number, blocks, true
		return nil
	}
	if err := d.unpack(number, w); err != nil {
		return err
	}
	if w.shared = seen; seen {
		blocks = w.blocks
	}
	w.unpacked.Put(name, blocks, cap(blocks))
	return nil
}
