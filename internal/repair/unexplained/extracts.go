package unexplained

import (
	"iter"
	"time"

	"fernmoor.example/reweave/internal/base/lru"
)

// Few verdicts are unexplained, and finding them means unpacking all. Every node's passes ask each shard for
// the same stretch, several times in a round. So a chunk is unpacked once, and its unexplained verdicts are kept for a while.

// extract has the unexplained verdicts of a part of one chunk, in order. It never changes once it is shared.
type extract struct {
	from, to uint64
	index    []struct{ position, end uint32 } // from from, and in verdicts
	verdicts []byte
}

func (e *extract) add(position uint64, verdict []byte) {
	e.verdicts = append(e.verdicts, verdict...)
	e.index = append(e.index, struct{ position, end uint32 }{uint32(position - e.from), uint32(len(e.verdicts))})
}

// between yields those from one position up to another.
func (e *extract) between(from, to uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		var start uint32
		for _, at := range e.index {
			if position := e.from + uint64(at.position); position >= to || position >= from && !yield(position, e.verdicts[start:at.end:at.end]) {
				return
			}
			start = at.end
		}
	}
}

// Extracts keeps those of all a node's Finders.
type Extracts = lru.Cache[chunkName, *extract]

type chunkName struct {
	finder *Finder
	chunk  uint64
}

// NewExtracts returns a place for so many bytes. Its time frees the memory once the passes are done, and bounds how long a report outlasts its erasure here.
func NewExtracts(bytes int) *Extracts { return lru.New[chunkName, *extract](bytes, 2*time.Minute) }
