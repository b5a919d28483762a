package stats

import (
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/table"
)

// watches is a ring of the latest mostWatched. Every copy of every reading asks it, and most in vain.
// So its index is chains from newer watches to older, which touch no row that is not sought, and from which nothing is ever removed.
type watches struct {
	rows   *table.Table
	added  uint64
	index  *watchIndex // nil while there is none
	warmed uint32      // keeps the compiler from dropping the reads
}

// A watchIndex names a watch by the low bits of what added became with it.
type watchIndex struct {
	newest [2 * mostWatched]uint32
	links  [mostWatched]struct{ older, hash uint32 }
}

func rowOfWatch(number uint64) table.Row { return table.Row(number % mostWatched) }

// WatchKey is the hash by which a reading's watch is found.
type WatchKey uint64

// KeyOfWatch returns a reading's.
func KeyOfWatch(session uint64, fcnt uint32) WatchKey {
	return WatchKey(codec.Mix(session + uint64(fcnt)))
}

func (x *watchIndex) chain(key WatchKey) (newest *uint32, hash uint32) {
	return &x.newest[key%WatchKey(len(x.newest))], uint32(key >> 32)
}

func (ws *watches) push(fresh watch) {
	ws.rows.Extend(int(rowOfWatch(ws.added)) + 1)
	copy(ws.rows.Edit(rowOfWatch(ws.added)), fresh)
	ws.link(ws.added)
	ws.added++
}

func (ws *watches) link(number uint64) {
	if ws.index == nil {
		ws.index = new(watchIndex)
	}
	w, link := watch(ws.rows.At(rowOfWatch(number))), &ws.index.links[rowOfWatch(number)]
	newest, hash := ws.index.chain(KeyOfWatch(w.session(), w.fcnt()))
	link.older, link.hash, *newest = *newest, hash, uint32(number+1)
}

// of returns a reading's watch for editing, or nil.
func (ws *watches) of(session uint64, fcnt uint32) watch {
	if ws.index == nil {
		return nil
	}
	newest, hash := ws.index.chain(KeyOfWatch(session, fcnt))
	// Ages must rise, or a name from before they wrapped could close a circle.
	for age, least := uint32(ws.added)-*newest, uint32(0); least <= age && age < uint32(ws.rows.Rows()); {
		r := rowOfWatch(ws.added - 1 - uint64(age))
		link := ws.index.links[r]
		if link.hash == hash && watch(ws.rows.At(r)).session() == session && watch(ws.rows.At(r)).fcnt() == fcnt {
			return ws.rows.Edit(r)
		}
		age, least = uint32(ws.added)-link.older, age+1
	}
	return nil
}

// warm reads each key's chain as far as its newest watch. Those three misses depend on one another, so it takes a step for all keys at a time.
func (ws *watches) warm(p *table.Prefetch, keys []WatchKey) {
	if ws.index == nil {
		return
	}
	names := make([]uint32, 0, table.WarmBatch)
	for _, key := range keys {
		newest, _ := ws.index.chain(key)
		names = append(names, *newest)
	}
	var sum uint32
	for _, name := range names {
		if uint32(ws.added)-name < mostWatched {
			r := rowOfWatch(uint64(name - 1))
			sum += ws.index.links[r].hash
			p.AddRow(ws.rows, r)
		}
	}
	p.Read()
	ws.warmed += sum
}

// reindex follows a load, and reports false if the rows are not those of added.
func (ws *watches) reindex() bool {
	rows := uint64(ws.rows.Rows())
	if ws.index = nil; rows != min(ws.added, mostWatched) {
		return false
	}
	for number := ws.added - rows; number < ws.added; number++ {
		ws.link(number)
	}
	return true
}

func (ws *watches) clear() {
	for r := range table.Row(ws.rows.Rows()) {
		clear(ws.rows.Edit(r))
	}
	ws.rows.Truncate(0)
	ws.added, ws.index = 0, nil
}
