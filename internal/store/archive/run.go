package archive

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"

	"fernmoor.example/reweave/internal/store/vfs"
)

// A file is named by its number, and never changes. It has its records in order, in blocks:
//
//	| as many whole records as fit, or the last few | zeros | CRC-32C of those, the file's number and the block's (4) |
//
// Its version is the checkpoint's, which also has its extent and its index.
const (
	blockBytes = vfs.Align
	sumAt      = blockBytes - 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sumOf(block []byte, file uint64, number int) uint32 {
	return crc32.Update(uint32(file)*0x9e3779b1+uint32(number), castagnoli, block[:sumAt])
}

// extent says that a run has all records of the batches From and up to To. It may have others too.
type extent struct {
	From, To uint64
	Count    uint64 // of a Set's records, or of a Map's bytes with the padding between them
	File     uint64 // 0 while it is in memory
}

// run is some records in order.
type run struct {
	extent
	unsaved []Record
	index   []uint32 // each block's first key
	damaged atomic.Bool
}

func (r *run) bytes() int64 { return int64(len(r.index)) * blockBytes }

func (a *Archive) path(file uint64) string { return filepath.Join(a.dir, strconv.FormatUint(file, 10)) }

func (a *Archive) newFile() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastFile++
	return a.lastFile
}

// source gives records, in order, until put fails.
type source func(put func(Record) error) error

// write makes a durable run, or leaves nothing.
func (a *Archive) write(files vfs.FS, e extent, records source) (*run, error) {
	if err := vfs.MakeDir(files, a.dir); err != nil {
		return nil, err
	}
	file, err := files.Open(a.path(e.File), vfs.Direct|os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return nil, err
	}
	w := &runWriter{unit: a.format.unit(), run: &run{extent: e}, to: vfs.NewWriter(io.NewOffsetWriter(file, 0))}
	err = records(w.put)
	if err == nil {
		err = errors.Join(w.endBlock(), w.to.Flush())
	}
	if err == nil {
		vfs.MustSync(file)
	}
	err = errors.Join(err, file.Close())
	if err == nil {
		err = errors.Join(vfs.Sync(files, a.dir), vfs.Sync(files, filepath.Dir(a.dir)))
	}
	if err != nil {
		return nil, errors.Join(err, files.RemoveAll(file.Name()))
	}
	return w.run, nil
}

type runWriter struct {
	*run
	to    *vfs.Writer
	block [blockBytes]byte
	used  int
	unit  int
	last  Record
}

func (w *runWriter) put(r Record) error {
	if w.last.Compare(r) >= 0 {
		return fmt.Errorf("%w: its records are out of order", ErrCorrupt)
	}
	if w.used+len(r) > sumAt {
		if err := w.endBlock(); err != nil {
			return err
		}
	}
	if w.used == 0 {
		w.index = append(w.index, r.Key())
	}
	w.used += copy(w.block[w.used:], r)
	w.last = append(w.last[:0], r...)
	w.Count = uint64(len(w.index)-1)*uint64(sumAt/w.unit) + uint64(w.used/w.unit)
	return nil
}

func (w *runWriter) endBlock() error {
	if w.used == 0 {
		return nil
	}
	clear(w.block[w.used:])
	le.PutUint32(w.block[sumAt:], sumOf(w.block[:], w.File, len(w.index)-1))
	w.used = 0
	_, err := w.to.Write(w.block[:])
	return err
}
