package cold

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"strings"

	"fernmoor.example/reweave/internal/store/archive"
)

// A label costs several reads of the archive, and a forwarder needs one for each reading. So a replica that is asked for many
// packs all of its labels into memory. That is its own affair: nothing of it is stored, and no entry's effect depends on it.
// The journal's labels-with-readings.md has what it gains and costs.

const (
	// indexAfter labels have been read from the archive, an index is due.
	indexAfter = 4096
	// A search unpacks up to labelsInGroup.
	labelsInGroup = 16
	// Meters share up to mostTagSets in a shard. Further ones lie with each meter.
	mostTagSets = 1 << 14
	// An index is given up past mostLabelBytes a meter, as when each has long tags of its own, and made anew past so many changes.
	mostLabelBytes, mostLabelChanges = 40, 1 << 16
)

// labelIndex has the archive's labels. What it has in changed is newer than what it has in packed.
type labelIndex struct {
	packed  *packedLabels // nil while it is being made, and for good if that was given up
	changed map[uint64]Label
}

// packedLabels are in the archive's order, and never change. Each follows from the one before it in its group:
//
//	| EUI, XOR the last (uvarint) | bytes that its id shares with the last (1) | the rest, after its length (1) | tag set, from 1 (uvarint) |
//
// After the tag set 0 come the meter's own tags, after their length (uvarint).
type packedLabels struct {
	keys    []uint32 // of each group's first record
	groups  []labelGroup
	data    []byte
	tagSets []string
}

type labelGroup struct {
	first uint64 // EUI
	at    int
}

func (p *packedLabels) find(eui uint64) Label {
	key := idName(eui).key()
	after, _ := slices.BinarySearch(p.keys, key)
	for after < len(p.keys) && p.keys[after] == key && bits.ReverseBytes64(p.groups[after].first) <= bits.ReverseBytes64(eui) {
		after++
	}
	if after == 0 {
		return ""
	}
	group, end := p.groups[after-1], len(p.data)
	if after < len(p.groups) {
		end = p.groups[after].at
	}
	var id [256]byte
	for data, at := p.data[group.at:end], group.first; len(data) > 0; {
		change, n := binary.Uvarint(data)
		shared, rest := int(data[n]), int(data[n+1])
		copy(id[shared:], data[n+2:n+2+rest])
		data = data[n+2+rest:]
		set, n := binary.Uvarint(data)
		var own []byte
		if data = data[n:]; set == 0 {
			size, n := binary.Uvarint(data)
			own, data = data[n:n+int(size)], data[n+int(size):]
		}
		if at ^= change; at == eui && set == 0 {
			return Label(string(id[:shared+rest]) + string(own))
		} else if at == eui {
			return Label(string(id[:shared+rest]) + p.tagSets[set-1])
		}
	}
	return ""
}

// labelPacker makes packedLabels.
type labelPacker struct {
	packedLabels
	count   int
	lastEUI uint64
	lastID  string
	numbers map[string]int // of the tag sets
}

func (p *labelPacker) add(n name, label Label) {
	if p.count%labelsInGroup == 0 {
		p.keys, p.groups = append(p.keys, n.key()), append(p.groups, labelGroup{n.id(), len(p.data)})
		p.lastEUI, p.lastID = n.id(), ""
	}
	id, shared := label.ExternalID(), 0
	for shared < min(len(id), len(p.lastID)) && id[shared] == p.lastID[shared] {
		shared++
	}
	p.data = append(append(binary.AppendUvarint(p.data, n.id()^p.lastEUI), byte(shared), byte(len(id)-shared)), id[shared:]...)
	tags := string(label[len(id):])
	if p.numbers[tags] == 0 && len(p.tagSets) < mostTagSets {
		tags = strings.Clone(tags)
		p.tagSets = append(p.tagSets, tags)
		p.numbers[tags] = len(p.tagSets)
	}
	if p.data = binary.AppendUvarint(p.data, uint64(p.numbers[tags])); p.numbers[tags] == 0 {
		p.data = append(binary.AppendUvarint(p.data, uint64(len(tags))), tags...)
	}
	p.count, p.lastEUI, p.lastID = p.count+1, n.id(), id
}

// IndexIsDue reports true to just one caller, who must then call MakeIndex. It may be called on any goroutine.
func (s *Store) IndexIsDue() bool {
	reads := s.labelsRead.Load()
	if reads < indexAfter || !s.labelsRead.CompareAndSwap(reads, 0) {
		return false
	}
	s.sharing.Lock()
	defer s.sharing.Unlock()
	if s.index != nil || s.split {
		return false
	}
	s.index = &labelIndex{changed: map[uint64]Label{}}
	return true
}

var errIndexOvertaken = errors.New("the index is no longer wanted")

// MakeIndex reads the whole archive, on any goroutine. It gives up if goesOn, which it asks before each page, says so.
func (s *Store) MakeIndex(goesOn func() bool) (err error) {
	s.sharing.RLock()
	index, stored, batches := s.index, s.archive, s.Batches()
	s.sharing.RUnlock()
	isWanted := func() bool {
		s.sharing.RLock()
		defer s.sharing.RUnlock()
		return index != nil && s.index == index
	}
	p := &labelPacker{numbers: map[string]int{}}
	for last, more := archive.Record(nil), true; more && err == nil; {
		var page []byte
		if err = errIndexOvertaken; isWanted() && goesOn() {
			page, err = stored.Page(batches, last)
		}
		more = len(page) > 0
		for r := range archive.Map.Records(page) {
			if last = r; name(r.Name()).kind() == idKind && len(r.Value()) > 0 {
				p.add(name(r.Name()), Label(r.Value()))
			}
		}
		if len(p.data) > mostLabelBytes*max(p.count, mostTagSets) {
			return errors.New("the meters' tags are too many and too long to keep in memory") // and the empty index keeps it from trying again
		}
	}
	packed := &packedLabels{slices.Clone(p.keys), slices.Clone(p.groups), slices.Clone(p.data), p.tagSets} // with no room to spare
	s.sharing.Lock()
	defer s.sharing.Unlock()
	if s.index == index && err != nil {
		s.index = nil
	} else if s.index == index && index != nil {
		index.packed = packed
	}
	return err
}

// noteSpill is for a batch that is about to be archived. After a purge, no index may keep what has been erased.
func (s *Store) noteSpill(batch []archive.Record) {
	if s.index == nil {
		return
	}
	for _, r := range batch {
		if n := name(r.Name()); n.kind() == idKind {
			s.index.changed[n.id()] = Label(r.Value())
		}
	}
	if s.purging || len(s.index.changed) > mostLabelChanges {
		s.index = nil
	}
}

// find reports false if the archive must be read.
func (x *labelIndex) find(eui uint64) (_ Label, known bool) {
	if x == nil {
		return "", false
	} else if label, has := x.changed[eui]; has || x.packed == nil {
		return label, has
	}
	return x.packed.find(eui), true
}
