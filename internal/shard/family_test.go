package shard

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/view"
	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// request is one of the three things that a leader is asked.
type request struct {
	report     record.Report
	candidates *peerpb.Candidates
	command    *commandpb.Command
}

// key returns what routes a request, and false if it is for every shard.
func (r request) key() (uint64, bool) {
	ofAddr := func(addr uint32) uint64 { return uint64(frame.DevAddr(addr).NwkAddr()) }
	switch c := r.command; {
	case r.candidates != nil:
		data := r.candidates.Candidates[0].Frame
		if layout := record.RebuiltLayout(frame.Default(), data, r.candidates.Reports); layout != nil {
			return uint64(layout.NwkAddr(data)), true
		}
		return 0, true
	case c == nil:
		if layout := r.report.Layout(frame.Default()); layout != nil {
			return uint64(layout.NwkAddr(r.report.Frame())), true
		}
		return r.report.ID(), true
	case c.GetPut() != nil:
		return ofAddr(c.GetPut().Meters[0].DevAddr), true
	case c.GetStrike() != nil:
		return c.GetStrike().DevEuis[0], true
	}
	if refs := cmp.Or(r.command.GetEnrol(), r.command.GetUnlist()); refs != nil {
		return refs.Refs[0].DevEui, true
	}
	if refs := cmp.Or(r.command.GetEnd(), r.command.GetSupersede(), r.command.GetSuspend(), r.command.GetDescribe()); refs != nil {
		return ofAddr(refs.Refs[0].DevAddr), true
	}
	return 0, false
}

// serve reports whether an answer will come.
func (r *rig) serve(id leader.RequestID, asked request) bool {
	switch {
	case asked.command != nil:
		r.leader.Execute(id, r.prepare(asked.command))
	case asked.candidates != nil:
		return r.leader.Try(r.now, id, asked.candidates)
	default:
		r.leader.Admit(r.now, id, asked.report)
	}
	return true
}

// member is a shard of a family, with its two followers.
type member struct {
	*medley
	hashes    codec.Range
	splitting bool
	children  []*member
}

// family is a shard and all that have come from it, with a router that sends again what has moved.
type family struct {
	t        testing.TB
	members  []*member // parents first
	twin     *family   // gets all that this one is sent, unless it is nil
	asked    map[leader.RequestID]request
	lastID   leader.RequestID
	stored   map[uint64]bool     // the reports that were acknowledged
	results  []*commandpb.Result // of the commands on meters
	erasures map[leader.RequestID]*familyErasure
}

func newFamily(t testing.TB, seed uint64, limits view.Limits) *family {
	f := &family{t: t, asked: map[leader.RequestID]request{}, lastID: mustTake, stored: map[uint64]bool{}, erasures: map[leader.RequestID]*familyErasure{}}
	r := (&rig{t: t, limits: limits, ample: true, archiveAt: uint32(seed % 2), spare: int(seed / 2 % 2)}).start()
	f.add(r, codec.Range{Of: 1}, rand.New(rand.NewPCG(seed, 1)), new(follower).reset(limits), new(follower).reset(limits))
	return f
}

func (f *family) add(r *rig, hashes codec.Range, random *rand.Rand, steady, restarted *follower) *member {
	w := &medley{rig: r, random: random, dir: f.t.TempDir(), steady: steady, restarted: restarted}
	w.tables = tablefile.New(vfs.System, w.dir)
	f.members = append(f.members, &member{medley: w, hashes: hashes})
	return f.members[len(f.members)-1]
}

func (f *family) owner(key uint64) *member {
	m := f.members[0]
	for m.children != nil {
		m = m.children[m.hashes.SideOf(key)]
	}
	return m
}

func (f *family) live() []*member {
	return slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m.children != nil })
}

func (f *family) send(r request) {
	if f.twin != nil {
		f.twin.send(r)
	}
	f.route(r)
}

// epoch is the latest that any live member is in.
func (f *family) epoch() (latest record.Epoch) {
	for _, m := range f.live() {
		latest = max(latest, m.epoch())
	}
	return latest
}

func erasing(e *commandpb.Erase) request {
	return request{command: &commandpb.Command{Op: &commandpb.Command_Erase{Erase: e}}}
}

// familyErasure is one that waits for the members that were live.
type familyErasure struct {
	relayed *commandpb.Erase
	sealed  []*member
	waiting int
}

// erase ends the same epoch in every member, and takes the sealed ones last, as the registry does.
func (f *family) erase(asked *commandpb.Erase) {
	e := proto.CloneOf(asked)
	e.Epoch = uint32(f.epoch())
	one := &familyErasure{relayed: proto.CloneOf(e)}
	for _, m := range f.members {
		if m.children != nil {
			one.sealed = append(one.sealed, m)
			continue
		}
		f.lastID++
		f.erasures[f.lastID] = one
		one.waiting++
		m.serve(f.lastID, erasing(e))
	}
}

// relayErasure tells the sealed members of the keys, and of the addresses that only a live one knew, such as those of its cold sessions.
func (e *familyErasure) relayErasure(found *commandpb.Result) {
	e.relayed.Sessions = append(e.relayed.Sessions, found.GetRefs()...)
	// as in the registry, since release 0.6 would apply the entry without them
	e.relayed.Keys = append(e.relayed.Keys, found.GetErasedKeys()...)
	if e.waiting--; e.waiting == 0 {
		for _, m := range e.sealed {
			m.serve(leader.Nobody, erasing(e.relayed))
		}
	}
}

func (f *family) route(r request) {
	if erase := r.command.GetErase(); erase != nil {
		f.erase(erase)
		return
	}
	if r.candidates != nil && r.candidates.Epochs == nil { // as a search does, since another shard may hold the one copy
		r.candidates = proto.CloneOf(r.candidates)
		r.candidates.Epochs = []uint32{uint32(f.epoch())}
	}
	if key, one := r.key(); one {
		f.lastID++
		if f.owner(key).serve(f.lastID, r) {
			f.asked[f.lastID] = r
		}
		return
	}
	for _, m := range f.members {
		m.serve(leader.Nobody, r)
	}
}

func splitOf(hashes codec.Range, children ...uint32) *commandpb.Command {
	return &commandpb.Command{Op: &commandpb.Command_Split{Split: &commandpb.Split{Range: &api.HashRange{Part: uint32(hashes.Part), Of: uint32(hashes.Of)}, Children: children}}}
}

func sideBySide(jobs ...func()) {
	var running sync.WaitGroup
	for _, job := range jobs {
		running.Go(job)
	}
	running.Wait()
}

func (m *member) askToSplit() {
	m.splitting = true
	m.state.SetWorkers(sideBySide) // and its followers have none
	m.serve(leader.Nobody, request{command: splitOf(m.hashes, uint32(2*m.hashes.Of+2*m.hashes.Part), uint32(2*m.hashes.Of+2*m.hashes.Part+1))})
}

// advance lets time pass, and commits as many of each member's entries as count says.
func (f *family) advance(d time.Duration, count func(unapplied int) int) {
	for _, m := range f.members {
		m.now += d
	}
	for _, m := range f.members {
		m.flush()
		m.apply(count(len(m.unapplied)))
		if halves := m.state.TakeHalves(); halves != nil {
			f.beginChildren(m, halves)
		}
		f.hearAnswers(m)
	}
}

func everyEntry(unapplied int) int { return unapplied }

// rest runs until no member has work.
func (f *family) rest() {
	busy := func(m *member) bool { m.flush(); return len(m.unapplied) > 0 || m.leader.Retrying() }
	for f.advance(0, everyEntry); slices.ContainsFunc(f.members, busy); {
		f.advance(100*time.Millisecond, everyEntry)
	}
}

func (f *family) hearAnswers(m *member) {
	for len(m.answers) > 0 {
		a := pop(&m.answers)
		switch r := f.asked[a.To]; {
		case f.erasures[a.To] != nil:
			f.erasures[a.To].relayErasure(a.Result)
		case a.Moved || a.Result == Moved || a.Result == sessions.Stale:
			f.route(r)
		case r.report != nil && len(a.Refused) == 0:
			f.stored[r.report.ID()] = true
		case r.command != nil:
			f.results = append(f.results, a.Result)
		}
		delete(f.asked, a.To)
	}
}

// copyOf gives an empty archive the same batches, of which the first has all records.
func copyOf(t rapid.TB, from, to *archive.Archive) *archive.Archive {
	page, err := from.Page(0, archive.Record{})
	if err != nil {
		t.Fatal(err)
	}
	for to.Batches() < from.Batches() {
		to.Add(slices.Collect(to.Capture().Format().Records(page)))
		page = nil
	}
	return to
}

// beginChildren starts each replica of each child from its own replica of the parent.
func (f *family) beginChildren(parent *member, halves []Half) {
	parent.checkReplicas()
	parent.must(parent.state.Check())
	for side, half := range halves {
		r := &rig{
			t: f.t, limits: parent.limits, ample: true, archiveAt: parent.archiveAt, spare: parent.spare,
			reports: parent.reports + uint64(len(f.members))<<32,
			now:     parent.now, appliedAt: parent.appliedAt, kept: slices.Clone(parent.kept),
			archive: copyOf(f.t, parent.archive, archive.New(nil, "")), cold: copyOf(f.t, parent.cold, archive.NewMap(nil, "")),
		}
		r.state = half.State(&r.readings, &r.verdicts)
		r.state.KeepIn(&r.kept)
		var followers [2]*follower
		for i := range followers {
			one := &follower{kept: slices.Clone(parent.kept)}
			one.State = parent.halves[2*i+side].State(&one.readings, &one.verdicts)
			one.KeepIn(&one.kept)
			one.ArchiveInto(archive.New(nil, ""))
			if followers[i] = one; !bytes.Equal(imageBytes(f.t, one.State), imageBytes(f.t, r.state)) {
				f.t.Fatalf("follower %d begins another child", i)
			}
		}
		r.must(r.state.Check())
		r.lead()
		parent.children = append(parent.children, f.add(r, parent.hashes.Half(codec.Side(side)), parent.random, followers[0], followers[1]))
	}
}

// totals returns the sum over all members, of what is a number.
func (f *family) totals() *api.ShardTotals {
	sum := new(api.ShardTotals)
	for _, m := range f.members {
		one := m.state.Totals()
		fields := one.ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			if n, ok := one.ProtoReflect().Get(fields.Get(i)).Interface().(uint64); ok {
				sum.ProtoReflect().Set(fields.Get(i), protoreflect.ValueOfUint64(sum.ProtoReflect().Get(fields.Get(i)).Uint()+n))
			}
		}
	}
	return sum
}

// readings returns them by address, as a consumer gets them that finishes a parent before its children.
func (f *family) readings() map[uint32][]*api.Reading {
	all := map[uint32][]*api.Reading{}
	for _, m := range f.members {
		for position, reading := range m.delivered() {
			if !m.state.Erased().HasReading(uint64(position), m.readings[position]) {
				reading = proto.CloneOf(reading)
				reading.Offset = 0
				all[reading.DevAddr] = append(all[reading.DevAddr], reading)
			}
		}
	}
	return all
}

// verdicts returns them by their reports' ids.
func (f *family) verdicts() map[uint64][]byte {
	all := map[uint64][]byte{}
	for _, m := range f.members {
		for position, verdict := range m.verdicts {
			id := record.Report(verdict).ID()
			if _, twice := all[id]; twice {
				f.t.Fatalf("report %d has two verdicts", id)
			}
			if all[id] = verdict; m.state.Erased().HasVerdict(uint64(position), verdict, frame.Default()) {
				all[id] = nil
			}
		}
	}
	return all
}

func (f *family) check() {
	for _, m := range f.members {
		m.checkReplicas()
		m.must(m.state.Check())
	}
}
