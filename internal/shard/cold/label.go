package cold

import (
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/store/archive"
)

// Label is a meter's external id and its tags, as the one value that its home stores. So one read gives both, and one deletion erases both.
//
//	| external id | and for each tag, in the order of their names | 0 (1) | name | "=" | value |
type Label string

const tagMark = "\x00"

// LabelOf takes tags that are in order.
func LabelOf(externalID string, tags []*api.Tag) Label {
	if len(tags) == 0 {
		return Label(externalID)
	}
	label := append(make([]byte, 0, 128), externalID...)
	for _, t := range tags {
		label = append(append(append(append(label, tagMark...), t.Name...), '='), t.Value...)
	}
	return Label(label)
}

// ExternalID returns "" for none.
func (l Label) ExternalID() string {
	id, _, _ := strings.Cut(string(l), tagMark)
	return id
}

// Tags returns them in order.
func (l Label) Tags() []*api.Tag {
	_, rest, more := strings.Cut(string(l), tagMark)
	if !more {
		return nil
	}
	all := make([]api.Tag, 1+strings.Count(rest, tagMark))
	tags := make([]*api.Tag, len(all))
	for i := range all {
		var tag string
		tag, rest, _ = strings.Cut(rest, tagMark)
		all[i].Name, all[i].Value, _ = strings.Cut(tag, "=")
		tags[i] = &all[i]
	}
	return tags
}

// Message returns its parts.
func (l Label) Message() *api.Labels { return &api.Labels{ExternalId: l.ExternalID(), Tags: l.Tags()} }

// AppendMessage appends Message's encoding, and allocates nothing.
func (l Label) AppendMessage(dst []byte) []byte {
	text := func(dst []byte, field protowire.Number, value string) []byte {
		return protowire.AppendString(protowire.AppendTag(dst, field, protowire.BytesType), value)
	}
	id, rest, more := strings.Cut(string(l), tagMark)
	for dst = text(dst, 1, id); more; {
		var tag string
		tag, rest, more = strings.Cut(rest, tagMark)
		name, value, _ := strings.Cut(tag, "=")
		size := 2*protowire.SizeTag(2) + protowire.SizeBytes(len(name)) + protowire.SizeBytes(len(value))
		dst = text(text(protowire.AppendVarint(protowire.AppendTag(dst, 2, protowire.BytesType), uint64(size)), 1, name), 2, value)
	}
	return dst
}

// ErrSplit says that a store's records have gone to two others.
var ErrSplit = errors.New("the shard has been split")

// HasLabels reports whether any meter here has ever had one. It may be called on any goroutine.
func (s *Store) HasLabels() bool {
	s.sharing.RLock()
	defer s.sharing.RUnlock()
	return s.anyID
}

// Labels returns those of some meters whose home this is, or nil if it has never had any. It may be called on any goroutine, and reads the archive without holding up Apply.
func (s *Store) Labels(euis []uint64) ([]Label, error) {
	s.sharing.RLock()
	stored, batches, split := s.archive, s.Batches(), s.split
	if !s.anyID && !split {
		s.sharing.RUnlock()
		return nil, nil
	}
	labels, archived := make([]Label, len(euis)), map[uint64]labelInBatch{}
	var keys []uint32
	for i, eui := range euis {
		if value, has := s.find(idName(eui)); has {
			labels[i] = Label(value)
		} else if labels[i], has = s.index.find(eui); !has && batches > 0 {
			archived[eui], keys = labelInBatch{}, append(keys, idName(eui).key())
		}
	}
	s.sharing.RUnlock()
	if split {
		return nil, ErrSplit
	} else if len(keys) == 0 {
		return labels, nil
	}
	s.labelsRead.Add(int64(len(keys)))
	slices.Sort(keys)
	err := stored.Find(batches, slices.Compact(keys), func(r archive.Record) {
		if n := name(r.Name()); n.kind() == idKind {
			if last, wanted := archived[n.id()]; wanted && r.Batch() >= last.batch {
				archived[n.id()] = labelInBatch{Label(r.Value()), r.Batch()}
			}
		}
	})
	for i, eui := range euis {
		if last, wanted := archived[eui]; wanted {
			labels[i] = last.label
		}
	}
	return labels, err
}

type labelInBatch struct {
	label Label
	batch uint64
}
