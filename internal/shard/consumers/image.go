package consumers

import (
	"fmt"
	"slices"

	"fernmoor.example/reweave/internal/shard/codec"
)

// Fields are the position from which readings must stay, and the count of holders, as an image has them.
func (s *Registry) Fields() []*uint64 { return []*uint64{&s.needed, &s.holders} }

func (c *consumer) fields() []*uint64 {
	return []*uint64{&c.confirmed, &c.sent, &c.holder, &c.stream, &c.began}
}

// AppendHead appends a counted list. Each is a name after its length (1), the words of
// consumer.fields, and a counted list of the spans in doubt.
func (s *Registry) AppendHead(head []byte) []byte {
	head = codec.AppendWords(head, uint64(len(s.consumers)))
	for _, c := range s.consumers {
		head = codec.AppendWords(codec.AppendFields(codec.AppendSmall(head, []byte(c.name)), c.fields()...), uint64(len(c.inDoubt)))
		for _, doubt := range c.inDoubt {
			head = codec.AppendWords(head, doubt.from, doubt.to)
		}
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (s *Registry) ReadHead(c *codec.Cursor) {
	c.Counted(func() {
		one := &consumer{name: string(c.Small())}
		c.Words(one.fields()...)
		c.Counted(func() { one.inDoubt = append(one.inDoubt, doubt{span: span{c.U64(), c.U64()}}) })
		s.consumers = append(s.consumers, one)
	})
}

const provisionalBit, unusedBit, reusedBit = 1, 2, 4

// AppendMarks appends a word of those bits for each consumer, in the order of AppendHead, and then the position of the last restore, and the hold.
func (s *Registry) AppendMarks(head []byte) []byte {
	for _, c := range s.consumers {
		var marks uint64
		if c.provisional {
			marks |= provisionalBit
		}
		if c.unused {
			marks |= unusedBit
		}
		if c.reused {
			marks |= reusedBit
		}
		head = codec.AppendWords(head, marks)
	}
	return codec.AppendWords(head, s.restoredAt, uint64(s.hold))
}

// ReadMarks reads what AppendMarks wrote.
func (s *Registry) ReadMarks(from *codec.Cursor) {
	for _, c := range s.consumers {
		marks := from.U64()
		c.provisional, c.unused, c.reused = marks&provisionalBit != 0, marks&unusedBit != 0, marks&reusedBit != 0
	}
	s.restoredAt, s.hold = from.U64(), Hold(from.U64())
}

// Check returns the first broken invariant that it finds.
func (s *Registry) Check() error {
	if from, holds := s.hold.From(); holds && (from < s.needed || from > s.end()) {
		return fmt.Errorf("readings are held from %d, which is not between the needed position and the end", from)
	}
	for _, c := range s.consumers {
		for i, sp := range c.withheld {
			if sp.from < s.needed || sp.to > s.end() || s.Withheld.count(sp) == 0 || i > 0 && c.withheld[i-1].to > sp.from {
				return fmt.Errorf("consumer %q's sparse spans are empty or out of order: %v", c.name, c.withheld)
			}
		}
		places := []uint64{s.needed}
		for _, doubt := range c.inDoubt {
			for _, part := range doubt.parts() {
				places = append(places, part.from, part.to)
			}
		}
		if places = append(places, c.confirmed, c.sent, s.end()); !slices.IsSorted(places) {
			return fmt.Errorf("the needed position, and consumer %q's spans in doubt, confirmed, sent and end are out of order: %v", c.name, places)
		}
	}
	return nil
}
