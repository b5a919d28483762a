package shard

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/core/levels"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/erased"
	"fernmoor.example/reweave/internal/core/shard/kept"
	"fernmoor.example/reweave/internal/core/shard/sessions"
	"fernmoor.example/reweave/internal/core/shard/stats"
)

// sections end a head from the fifth level on, and take all that is new. A tag is never used for anything else.
func (p *parts) sections() codec.Sections {
	return codec.Sections{
		{Tag: 1, Append: p.appendSplit, Read: p.readSplit},
		{Tag: 20, Append: p.passes.AppendHead, Read: p.passes.ReadHead},
		{Tag: 21, Append: p.erased.Epochs().AppendHead, Read: p.erased.Epochs().ReadHead},
		erased.LimitsSection(22, p.erased),
		{Tag: 30, Append: p.cold.AppendHead, Read: p.cold.ReadHead},
		{Tag: 31, Append: p.sessions.Lapses().AppendHead, Read: sessions.ChillOf(p.sessions).ReadHead},
		{Tag: 32, Append: p.sessions.FormerKeys().AppendHead, Read: p.sessions.FormerKeys().ReadHead},
		{Tag: 38, Append: kept.RangesOf(p.kept).AppendHead, Read: kept.RangesOf(p.kept).ReadHead},
		{Tag: 39, Append: p.kept.ShutOut().AppendHead, Read: p.kept.ShutOut().ReadHead},
		{Tag: 40, Append: p.counters.AppendPace, Read: p.counters.ReadPace},
		{Tag: 41, Append: p.accounts.Bequests.AppendHead, Read: p.accounts.Bequests.ReadHead},
		{Tag: 42, Append: p.accounts.Retries.AppendHead, Read: p.accounts.Retries.ReadHead},
		{Tag: 43, Append: p.accounts.Schedule.Present.AppendHead, Read: p.accounts.Schedule.Present.ReadHead},
		{Tag: 90, Append: p.consumers.Removed.AppendHead, Read: p.consumers.Removed.ReadHead},
		{Tag: 91, Append: p.repeats.AppendHead, Read: p.repeats.ReadHead},
		{Tag: 92, Append: p.consumers.Withheld.AppendHead, Read: p.consumers.Withheld.ReadHead},
		{Tag: 93, Append: p.repeats.AppendAppKeys, Read: p.repeats.ReadAppKeys},
		{Tag: 94, Append: sessions.RecoveryOf(p.sessions).Reimports().AppendHead, Read: sessions.RecoveryOf(p.sessions).Reimports().ReadHead},
		{Tag: 95, Append: p.firstHold.appendHead, Read: p.firstHold.readHead},
	}
}

// fields are the words that follow the clock. The counts of live sessions and held copies follow from the rest.
func (p *parts) fields(v variant) []*uint64 {
	reasons := stats.Reasons
	if v.level == levels.First {
		reasons = stats.FirstReasons
	}
	return slices.Concat(p.consumers.Fields(), []*uint64{new(p.sessions.Live()), new(uint64(p.held.Count()))}, p.totals.Fields(reasons))
}

func (p *parts) thirdLevelFields() []*uint64 {
	return slices.Concat([]*uint64{&p.tombstones.Batches, &p.totals.AppKeyChanges}, p.kept.ThirdLevelFields(), p.counters.ThirdLevelFields())
}

// appendHead appends all but the tables. Each variant begins as the one before it.
func (p *parts) appendHead(head []byte, v variant) []byte {
	head = codec.AppendFields(codec.AppendWords(head, uint64(p.clock)), p.fields(v)...)
	head = p.held.AppendHead(p.consumers.AppendHead(p.sessions.AppendExpiries(head)))
	if !v.forks {
		return head
	}
	head = codec.AppendWords(head, uint64(len(p.readingForks)))
	for i, fork := range p.readingForks {
		head = codec.AppendWords(head, fork.Base, fork.At, p.verdictForks[i].At)
	}
	if v.level == levels.First {
		return head
	}
	for _, part := range p.headParts() {
		head = part.append(head)
	}
	if v.level >= levels.Third {
		head = p.accounts.Schedule.AppendHead(p.sessions.AppendIntervals(head))
		head = p.erased.AppendHead(p.appendRange(codec.AppendFields(head, p.thirdLevelFields()...)))
		for _, part := range p.fourthLevelParts(v) {
			head = part.append(head)
		}
		return p.lastPart(v).append(head)
	}
	if p.tombstones.Batches > 0 {
		head = codec.AppendWords(head, p.tombstones.Batches)
	}
	return head
}

type headPart struct {
	append func([]byte) []byte
	read   func(*codec.Cursor)
}

// headParts are those that the second level added.
func (p *parts) headParts() []headPart {
	return []headPart{
		{p.sessions.AppendKinds, p.sessions.ReadKinds},
		{p.kept.AppendHead, p.kept.ReadHead},
		{p.counters.AppendOpenToKept, p.counters.ReadOpenToKept},
		{p.kept.AppendUnconfirmed, p.kept.ReadUnconfirmed},
		{p.counters.AppendHead, p.counters.ReadHead},
		{p.accounts.AppendHead, p.accounts.ReadHead},
		{p.traces.AppendHead, p.traces.ReadHead},
		{p.log.AppendHead, p.log.ReadHead},
	}
}

func (p *parts) fourthLevelParts(v variant) []headPart {
	if v.level < levels.Fourth {
		return nil
	}
	return []headPart{
		{p.sessions.Doubts().AppendHead, p.sessions.Doubts().ReadHead},
		{p.consumers.AppendMarks, p.consumers.ReadMarks},
		{p.kept.Rebuilt().AppendHead, p.kept.Rebuilt().ReadHead},
		{p.accounts.AppendTimes, p.accounts.ReadTimes},
		{p.erased.AppendTimes, p.erased.ReadTimes},
		{func(head []byte) []byte { return codec.AppendWords(head, p.regainedFor) }, func(c *codec.Cursor) { c.Words(&p.regainedFor) }},
	}
}

// lastPart takes all the bytes that are left.
func (p *parts) lastPart(v variant) headPart {
	if v.level < levels.Fifth {
		return headPart{p.appendSplit, p.readSplit}
	}
	return headPart{p.sections().Append, p.sections().Read}
}

func (p *parts) readHead(c *codec.Cursor, v variant) error {
	p.clock = time.Duration(c.U64())
	c.Words(p.fields(v)...)
	p.sessions.ReadExpiries(c)
	p.consumers.ReadHead(c)
	p.held.ReadHead(c)
	if v.forks {
		c.Counted(func() { p.addFork(c.U64(), c.U64(), c.U64()) })
	}
	if v.level == levels.First {
		return c.Err()
	}
	for _, part := range p.headParts() {
		part.read(c)
	}
	if v.level >= levels.Third {
		p.sessions.ReadIntervals(c)
		p.accounts.Schedule.ReadHead(c)
		c.Words(p.thirdLevelFields()...)
		p.readRange(c)
		p.erased = erased.ReadHead(c)
		for _, part := range p.fourthLevelParts(v) {
			part.read(c)
		}
		p.lastPart(v).read(c)
	} else if len(c.Data) > 0 {
		p.tombstones.Batches = c.U64()
	}
	return c.Err()
}
