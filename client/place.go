package client

import (
	"maps"
	"slices"

	"fernmoor.example/reweave/api"
)

// Place is what a reader stores between runs, for example as JSON. After a restore or an accepted loss, the cluster
// takes a cursor only with the name of its history, since another history may have given the same offsets to other records.
type Place struct {
	Cursors Cursors `json:"cursors"`
	Eras    Eras    `json:"eras,omitempty"`
}

// Eras lists, by shard, those that a reader has been in. The last is its cursor's. A shard that has not left era 0 has none.
type Eras map[uint32][]Era

// Era is a reader's stay in one.
type Era struct {
	History uint64 `json:"history,string"`
	// Cursor is where the reader left it. Until then it is any cursor of that era.
	Cursor uint64 `json:"cursor"`
}

func (e Era) has(offset uint64) bool { return e.Cursor>>api.EraShift == offset>>api.EraShift }

// History returns the name that goes with a shard's cursor.
func (p Place) History(shard uint32) uint64 {
	if !p.named(shard) {
		return 0
	}
	return p.Eras[shard][len(p.Eras[shard])-1].History
}

func (p Place) named(shard uint32) bool {
	eras := p.Eras[shard]
	return len(eras) > 0 && eras[len(eras)-1].has(p.Cursors[shard])
}

// soFar returns a copy of a shard's eras in which the last ends at the cursor.
func (p Place) soFar(shard uint32) []Era {
	var left []Era
	if p.named(shard) {
		left = p.Eras[shard][:len(p.Eras[shard])-1]
	}
	return append(slices.Clone(left), Era{p.History(shard), p.Cursors[shard]})
}

// Clone returns a place that shares no map with p, and has both.
func (p Place) Clone() Place {
	clone := Place{Cursors{}, Eras{}}
	maps.Copy(clone.Cursors, p.Cursors)
	maps.Copy(clone.Eras, p.Eras) // no list is changed in place
	return clone
}

func (p *Place) setEras(shard uint32, eras []Era) {
	if p.Eras == nil {
		p.Eras = Eras{}
	}
	p.Eras[shard] = eras
}

// Move takes a batch's Shard, NextOffset and History.
func (p *Place) Move(shard uint32, next, history uint64) {
	if era := (Era{history, next}); !era.has(p.Cursors[shard]) || history != p.History(shard) {
		p.setEras(shard, append(p.soFar(shard), era))
	}
	if p.Cursors == nil {
		p.Cursors = Cursors{}
	}
	p.Cursors[shard] = next
}

// Adopt takes the cursors that have no history to be of a topology's cluster.
// It is for those that the cluster has just given, and those that an earlier release stored.
// The cluster still refuses one that it knows to be of a restore which it replaced.
func (p *Place) Adopt(t *api.Topology) {
	for shard, cursor := range p.Cursors {
		if !p.named(shard) && api.Jumps(0, cursor) {
			p.setEras(shard, []Era{{t.HistoryAt(cursor), cursor}})
		}
	}
}

// Retrace moves the cursor in each shard to the furthest that the reader has had in the histories of a topology's cluster,
// and reports whether any has moved. After the restore of another backup, the reader so gets just the records that it lacks.
func (p *Place) Retrace(t *api.Topology) (moved bool) {
	for shard := range p.Eras {
		moved = p.goToFurthest(shard, func(era Era) bool { return t.Shares(era.Cursor, era.History) }) || moved
	}
	return moved
}

// reenter reports whether a batch jumps into an era that the reader has been in before, and then moves the cursor to where it left that.
// This mends a Retrace by a topology that was out of date, such as that of a node which has been given up.
func (p *Place) reenter(shard uint32, next, history uint64) bool {
	return history != 0 && api.Jumps(p.Cursors[shard], next) &&
		p.goToFurthest(shard, func(era Era) bool { return era.History == history && era.has(next) })
}

func (p *Place) goToFurthest(shard uint32, wanted func(Era) bool) (moved bool) {
	eras, best := p.soFar(shard), -1
	for i, era := range eras {
		if wanted(era) && (best < 0 || era.Cursor >= eras[best].Cursor) {
			best = i
		}
	}
	if best < 0 || best == len(eras)-1 {
		return false
	}
	era := eras[best]
	p.Cursors[shard], p.Eras[shard] = era.Cursor, append(slices.Delete(eras, best, best+1), era)
	return true
}
