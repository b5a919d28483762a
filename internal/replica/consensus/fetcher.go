package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// A replica that no leader feeds fetches entries by itself, if it may be the only one that can apply them:
//
//   - After a loss, one survivor may have the beginning of the log, and another its end, behind a gap. They may be
//     unable to elect a leader that would join the two. So the one that is to begin a lineage first fetches that end.
//   - The survivor with the best log may have damaged side files, and the others would be rebuilt with its holes. So a sound
//     one fetches that log, and begins the lineage in its place.
//   - A former member may have the last sound side files. It fetches up to its removal, so that damaged members can mend theirs.
//   - A leader beside a gap may be unable to read both its log and its side files, and so can send neither entries nor a snapshot.
//     A whole follower whose snapshot fails therefore borrows the entries from the one with the gap, and can then mend the leader.
//
// It may yet vote, so its log must stay one that Raft could have made. That only ever becomes a prefix
// of the other's, no entry is overwritten but by a committed one, and nothing is acknowledged to anyone.

const (
	// fetchAgainAfter is the least time before a request is repeated.
	fetchAgainAfter = second / 2
	// gatherFor is how long a source may neither answer nor greet. A Force then ends undone, since the operator counted on that survivor.
	gatherFor = 10 * second
	// yieldFor is how long a damaged survivor waits for a sound one's next request, before it goes on itself.
	yieldFor = 3 * gatherFor
)

type fetcher struct {
	core *Core
	// borrowsUntil is when it stops fetching entries from another that has a gap.
	borrowsUntil ticks
	gathering
}

// gathering begins afresh with each Force.
type gathering struct {
	source NodeID
	// shared is the last entry that both logs are known to have.
	shared uint64
	// askedAt has the time of each try of the request for what follows shared. A reply says which it answers.
	askedAt    []ticks
	answeredAt ticks
	// slack is added to fetchAgainAfter. It grows with the time that replies take, or their copies would fill a slow link.
	slack     ticks
	exhausted []NodeID
	// reached has the last entry that each of those has shown. One with a gap greets with the last before that.
	reached map[NodeID]EntryID
	// yields says that this replica was damaged when a Force began. It stays so, or the survivors might disagree on who is to go on.
	yields bool
	lentAt ticks
	// awaited is the last sound survivor that this one has seen since it began to yield.
	awaited NodeID
}

type gathered uint8

const (
	gatheredSome gathered = iota
	gatheredAll
	sourceSilent
)

// gather should be called at each tick.
func (f *fetcher) gather() gathered {
	c := f.core
	if f.source == 0 {
		f.shared, f.askedAt, f.answeredAt, f.slack = c.commit, nil, c.now, 0
		f.source = quorum.First(c.known(), func(id NodeID) bool {
			return f.offersEntries(id) && !slices.Contains(f.exhausted, id)
		})
	}
	switch {
	case f.source == 0:
		return gatheredAll
	case len(c.unsynced) > 0:
		f.answeredAt = c.now
	case c.now-f.answeredAt >= gatherFor && !f.offersEntries(f.source):
		f.source = 0
		return sourceSilent
	case f.askedAt == nil || c.now-f.askedAt[len(f.askedAt)-1] >= fetchAgainAfter+f.slack:
		if f.askedAt != nil {
			f.slack = 2*f.slack + fetchAgainAfter
		}
		try := Flags(min(len(f.askedAt)*int(flagTry), int(flagsTry)))
		f.askedAt = append(f.askedAt, c.now)
		c.send(f.source, Message{Kind: Fetch, Flags: try, Term: c.Term, Hint: f.shared, Config: EntryID{Term: c.termInDoubt()}})
	}
	return gatheredSome
}

// offersEntries allows for greetings that wait behind the entries which other groups are fetching.
func (f *fetcher) offersEntries(id NodeID) bool {
	c := f.core
	return c.peer(id).lends && c.now-c.peer(id).greeted < gatherFor
}

// awaitsFetch says whether this replica yields, and a sound survivor may yet fetch the rest of its log.
func (f *fetcher) awaitsFetch() bool {
	return f.yields && f.core.now-f.lentAt < yieldFor && f.soundSurvivor() != 0
}

// soundSurvivor returns one that could fetch the rest of this replica's log, or 0.
func (f *fetcher) soundSurvivor() NodeID {
	c := f.core
	return quorum.First(c.known(), func(id NodeID) bool {
		p := c.peer(id)
		return !p.lends && c.now-p.greeted < gatherFor && p.last.Index > 0 && !p.last.Before(c.log.base)
	})
}

// watchSoundSurvivor returns false once the one that this replica yields to has gone.
// The time for its fetch does not run out while it is silent, or its disk takes no writes.
func (f *fetcher) watchSoundSurvivor() bool {
	c := f.core
	id := f.soundSurvivor()
	if id == 0 {
		return f.awaited == 0 || c.now-c.peer(f.awaited).greeted < gatherFor
	}
	f.awaited = id
	if p := c.peer(id); p.flags&flagStalled != 0 || c.now-p.greeted >= gatherFor/2 {
		f.lentAt = c.now
	}
	return true
}

func (f *fetcher) tickFormerMember() {
	c := f.core
	if !c.outsider || c.survivor.forceAt != 0 || c.gap != nil || c.log.lastIndex() == 0 {
		return
	}
	if slices.ContainsFunc(c.known(), func(id NodeID) bool { return c.peer(id).lends && c.commit < c.peer(id).config.Index }) {
		f.gather()
	}
}

// beginBorrowing follows a snapshot that did not arrive.
func (f *fetcher) beginBorrowing() {
	c := f.core
	if c.survivor.forceAt == 0 && slices.ContainsFunc(c.known(), f.offersEntries) {
		f.borrowsUntil, f.source, f.exhausted = c.now+gatherFor, 0, nil
	}
}

// borrows says whether the replica takes no snapshot meanwhile, since it could store nothing during one.
func (f *fetcher) borrows() bool {
	c := f.core
	return c.now < f.borrowsUntil && c.survivor.forceAt == 0 && c.gap == nil && !c.disk.standsAside()
}

func (f *fetcher) tickBorrowing() {
	if f.borrows() && f.gather() != gatheredSome {
		f.borrowsUntil = 0
	}
}

func (f *fetcher) onFetch(from NodeID, m *Message) {
	c := f.core
	after := min(max(m.Hint, c.log.base.Index), c.log.lastIndex())
	entries, _ := storage{c}.Entries(after+1, c.log.lastIndex()+1, maxAppendBytes) // if they cannot be read, it has no more to give
	if len(entries) > 0 {
		f.lentAt = c.now
	}
	c.send(from, Message{
		Kind: FetchReply, Flags: m.Flags & flagsTry, Term: c.Term, Echo: m.Boot, Hint: m.Hint, Config: c.endOf(m.Config.Term),
		Log: c.log.id(after), Commit: c.commit, Entries: entries,
	})
}

// onFetchReply waits for the disk, so that all is stored here before a new lineage has the source drop its log.
func (f *fetcher) onFetchReply(from NodeID, m *Message) {
	c := f.core
	if from != f.source || m.Echo != c.boot || m.Hint != f.shared || c.receiving || c.gap != nil || len(c.unsynced) > 0 {
		return
	}
	if commit := c.committedBy(m.Config); commit > c.commit {
		c.commit = commit
		c.restartRaft()
	}
	if len(m.Entries) > 0 && c.log.holds(m.Log) && f.join(m.Log, m.Entries, m.Commit) {
		if try := int(m.Flags & flagsTry / flagTry); try < len(f.askedAt) {
			f.slack = 2 * (c.now - f.askedAt[try])
		}
		f.shared, f.askedAt, f.answeredAt = m.Log.Index+uint64(len(m.Entries)), nil, c.now
	} else {
		f.source, f.exhausted = 0, append(f.exhausted, from)
		if f.reached == nil {
			f.reached = map[NodeID]EntryID{}
		}
		f.reached[from] = m.Log
	}
}

// join stores the entries that follow prev in a log which is committed so far. It returns false if they may not replace this log's.
func (f *fetcher) join(prev EntryID, entries []*pb.Entry, committed uint64) bool {
	c := f.core
	for len(entries) > 0 && c.log.holds(idOf(entries[0])) {
		prev, entries = idOf(entries[0]), entries[1:]
	}
	if len(entries) == 0 {
		return true
	}
	if prev.Index < c.log.lastIndex() && (prev.Index < c.commit || committed <= prev.Index) {
		return false
	}
	last := idOf(entries[len(entries)-1])
	if c.Term < last.Term {
		c.Term, c.Vote = last.Term, 0
	}
	c.commit = max(c.commit, min(committed, last.Index))
	c.write(prev, entries)
	c.env.Grew()
	c.restartRaft()
	return true
}
