package searcher

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/repair/predict"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// A copy with a damaged address may be from a meter of any shard, and a node of a large cluster holds
// few of them. So once a pulse it sends one list of the copies whose senders it does not know, to peers that cover the other shards.
// Each looks only for the shards that it is asked about, so that a copy is referred once.
//
// A mesh.Wanted is any number of these, little-endian:
//
//	| shard that holds the copy (4) | its number there (8) | size of the rest (2) | report | epoch (4) | seconds waited (4) |
//
// It ends with a header whose size is listEnd, and the shardSet that its receiver is asked about.
// A node of release 0.7 takes that for a copy that is cut short. It sends no such end, and means the shards that the receiver leads.
const wantedHeader, wantedAge, listEnd = 14, 8, 0xffff

// mostWanted bytes make a list that goes without waiting for the pulse.
const mostWanted = 64 << 10

// wanted is the list for the next pulse.
type wanted struct {
	mu      sync.Mutex
	list    []byte
	asks    atomic.Pointer[[]ask] // as of the last Review
	covered []holders             // by those; only Review uses it
}

// partial reports whether peers know of shards that this node cannot answer for.
func (w *wanted) partial() bool { return len(*w.asks.Load()) > 0 }

func appendEnd(list []byte, shards shardSet) []byte {
	return append(binary.LittleEndian.AppendUint16(append(list, make([]byte, wantedHeader-2)...), listEnd), shards...)
}

func appendWanted(list []byte, stray *peerpb.Stray) []byte {
	le := binary.LittleEndian
	list = le.AppendUint64(le.AppendUint32(list, stray.Shard), stray.Held)
	list = append(le.AppendUint16(list, uint16(len(stray.Report)+wantedAge)), stray.Report...)
	return le.AppendUint32(le.AppendUint32(list, stray.Epoch), stray.WaitedS)
}

// wantedCopy is one of a list, and shares its memory.
type wantedCopy struct {
	shard  uint32
	held   uint64
	report record.Report
	age    record.Age
}

// parseWanted appends a list's copies, up to any that is malformed, and returns its shards if it names any.
func parseWanted(copies []wantedCopy, list []byte) ([]wantedCopy, shardSet) {
	for le := binary.LittleEndian; len(list) >= wantedHeader; {
		size := int(le.Uint16(list[12:]))
		if size == listEnd {
			return copies, list[wantedHeader:]
		}
		end := wantedHeader + size
		if end > len(list) {
			break
		}
		c := codec.Cursor{Data: list[wantedHeader:end]}
		if r := record.NextReport(&c); !c.Short {
			copies = append(copies, wantedCopy{le.Uint32(list), le.Uint64(list[4:]), r, record.Age{Epoch: record.Epoch(c.U32()), WaitedS: c.U32()}})
		}
		list = list[end:]
	}
	return copies, nil
}

func (s *Searcher) advertise(stray *peerpb.Stray) {
	s.wanted.mu.Lock()
	s.wanted.list = appendWanted(s.wanted.list, stray)
	full := len(s.wanted.list) >= mostWanted
	s.wanted.mu.Unlock()
	if full {
		s.SendWanted()
	}
}

// SendWanted passes on the copies that have been advertised. It is due once a pulse.
func (s *Searcher) SendWanted() {
	s.wanted.mu.Lock()
	defer s.wanted.mu.Unlock()
	size := len(s.wanted.list)
	if size == 0 {
		return
	}
	for _, a := range *s.wanted.asks.Load() {
		s.wanted.list = appendEnd(s.wanted.list[:size], a.shards)
		s.node.Router.Enclose(a.peer, mesh.Wanted, s.wanted.list)
	}
	s.wanted.list = s.wanted.list[:0]
}

// HearWanted refers each copy of a peer's list to any shard, of those asked about, that has delivered its frame or expects it.
func (s *Searcher) HearWanted(list []byte) {
	copies, shards := parseWanted(make([]wantedCopy, 0, 8*lookUpAtOnce), list)
	asked := shards.has
	if shards == nil {
		asked = s.node.Router.Leads
	}
	s.node.Metrics.LookedUp(len(copies))
	for some := range slices.Chunk(copies, lookUpAtOnce) {
		s.lookUp(some, asked)
	}
}

// lookUpAtOnce copies have their cache misses overlap.
const lookUpAtOnce = 16

func (s *Searcher) lookUp(copies []wantedCopy, asked func(shard int) bool) {
	index, lengths := s.node.Predictor.Index, s.node.Intake.Lengths()
	hashes, queries := make([]uint64, 0, 2*lookUpAtOnce), make([]predict.Query, 0, 16*lookUpAtOnce)
	var ends [lookUpAtOnce + 1]int // of each copy's queries
	for i, c := range copies {
		hashes = arrivals.AppendHashes(hashes, c.report.Frame())
		if s.node.Predictor.Predicts() {
			queries = search.Queries(queries, index, lengths, s.cfg.Arrivals.Styles(), c.report)
		}
		ends[i+1] = len(queries)
	}
	s.cfg.Arrivals.Warm(hashes)
	index.Warm(queries)
	for i, c := range copies {
		layout := c.report.Layout(s.cfg.Format)
		if layout == nil {
			continue
		}
		senders := index.Senders(make([]frame.NwkAddr, 0, 4), queries[ends[i]:ends[i+1]])
		if addr, delivered := s.cfg.Arrivals.Sender(layout, c.report.Frame()); delivered && !slices.Contains(senders, addr) {
			senders = append(senders, addr)
		}
		for _, addr := range senders {
			if asked(s.cfg.Shards().OfAddr(addr)) {
				s.refer(&peerpb.Stray{Shard: c.shard, Held: c.held, Report: c.report, Sender: uint32(addr), WaitedS: c.age.WaitedS, Epoch: uint32(c.age.Epoch)})
			}
		}
	}
}
