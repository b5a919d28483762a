package audit

import (
	"errors"
	"iter"
	"os"
	"sync"
	"sync/atomic"
)

// chunkBytes is more than any record, since none has over three frames.
const chunkBytes = 64 << 10

// tape is a list of records that only grows. It keeps its newest chunks in memory and the
// rest in an archive, so a short run never touches the disk. Its owner must lock it.
type tape struct {
	chunks []chunk
	// archived counts the oldest chunks, which are no longer in memory.
	archived int
	scratch  []byte
}

type chunk struct {
	data []byte // nil once it is archived
	at   int64  // in the archive
	size int
}

// place is where a record lies on its tape: | chunk (32 bits) | start (16) | length (16) |.
type place uint64

// add appends a record. If the archive fails, the tape grows in memory, so nothing is lost.
func (t *tape) add(record []byte, inMemory int, to *archive) place {
	if n := len(t.chunks); n == 0 || t.chunks[n-1].size+len(record) >= chunkBytes {
		var spare []byte
		if n-t.archived >= inMemory {
			oldest := &t.chunks[t.archived]
			if at, err := to.write(oldest.data); err == nil {
				spare, oldest.data, oldest.at = oldest.data[:0], nil, at
				t.archived++
			}
		}
		if spare == nil && n > 0 {
			spare = make([]byte, 0, chunkBytes)
		}
		t.chunks = append(t.chunks, chunk{data: spare})
	}
	last := &t.chunks[len(t.chunks)-1]
	at := place(len(t.chunks)-1)<<32 | place(last.size)<<16 | place(len(record))
	last.data = append(last.data, record...)
	last.size = len(last.data)
	return at
}

// get returns a record, which is valid until the tape is used again.
func (t *tape) get(p place, from *archive) ([]byte, error) {
	return t.read(int(p>>32), int(uint16(p>>16)), int(uint16(p)), from)
}

func (t *tape) read(number, start, length int, from *archive) ([]byte, error) {
	c := t.chunks[number]
	if number >= t.archived {
		return c.data[start : start+length], nil
	}
	t.scratch = append(t.scratch[:0], make([]byte, length)...)
	return t.scratch, from.read(t.scratch, c.at+int64(start))
}

// all yields each chunk's records, end to end.
func (t *tape) all(from *archive) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for number, c := range t.chunks {
			if !yield(t.read(number, 0, c.size, from)) {
				return
			}
		}
	}
}

// archive is a file with no name, which goes when the program ends. It is never synced.
type archive struct {
	open func() (*os.File, error)
	end  atomic.Int64
}

func newArchive(dir string) *archive {
	return &archive{open: sync.OnceValues(func() (*os.File, error) {
		file, err := os.CreateTemp(dir, "reweave-audit-")
		if err != nil {
			return nil, err
		}
		return file, os.Remove(file.Name())
	})}
}

func (a *archive) write(data []byte) (at int64, err error) {
	file, err := a.open()
	if err != nil {
		return 0, err
	}
	at = a.end.Add(int64(len(data))) - int64(len(data))
	_, err = file.WriteAt(data, at)
	return at, err
}

func (a *archive) read(into []byte, at int64) error {
	file, err := a.open()
	if err == nil {
		_, err = file.ReadAt(into, at)
	}
	if err != nil {
		return errors.Join(errors.New("the audit cannot read its own record"), err)
	}
	return nil
}
