package cold

import (
	"errors"
	"maps"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/store/archive"
)

// Concerns reports whether what a command does may depend on the archive. A put reads no label, and an import
// with labels spills every second, which would make all its puts in flight stale.
func (v *View) Concerns(command *commandpb.Command, level levels.Level) bool {
	onlyLabels := v.prefixes == [len(v.prefixes)]uint64{} && !v.anyErasure
	return command.AsksAboutCold() && (command.GetPut() == nil || !onlyLabels || !level.Has(levels.ShortImports))
}

// Sought is what a Search looks for.
type Sought struct {
	Addrs []frame.DevAddr
	// SessionsOf are the meters whose pointers are followed, and the others those whose erasures and removals are wanted.
	SessionsOf, ErasuresOf, RemovalsOf []uint64
	// IDs are only for Recalls.
	IDs *commandpb.ReadIDs
}

// Search finds records as they were when it was made. It shares nothing with its View that may change.
type Search struct {
	records
	archive Archive
	secrets
	own      codec.Range
	addrs    []uint32
	followed []meter
	ended    []meter // whose erasures or removals are wanted
	ids      *commandpb.ReadIDs
	stored   []archive.Record // those of records that came from the archive, as it has them
}

// Search is for the shard with some range.
func (v *View) Search(own codec.Range, sought Sought) *Search {
	q := &Search{records: records{}, archive: v.archive, secrets: v.secrets, own: own, ids: sought.IDs}
	// What was recalled is read again, since a spill may drop it before the command's turn, and add no batch that would show that.
	take := func(key uint32) {
		if all := v.records[key]; all != nil {
			q.records[key] = slices.DeleteFunc(slices.Clone(all), wasRecalled)
		}
	}
	for _, addr := range sought.Addrs {
		if v.MayHave(addr) {
			q.addrs = append(q.addrs, uint32(addr))
			take(uint32(addr))
		}
	}
	for _, eui := range sought.SessionsOf {
		q.followed = append(q.followed, meterOf(eui))
		take(q.followed[len(q.followed)-1].key)
	}
	if v.anyErasure {
		for _, eui := range sought.ErasuresOf {
			q.ended = append(q.ended, meterOf(eui))
		}
	}
	if v.anyRemoval {
		for _, eui := range sought.RemovalsOf {
			q.ended = append(q.ended, meterOf(eui))
		}
	}
	return q
}

// Narrow leaves out the addresses that are no longer wanted.
func (q *Search) Narrow(wanted func(frame.DevAddr) bool) {
	q.addrs = slices.DeleteFunc(q.addrs, func(addr uint32) bool { return !wanted(frame.DevAddr(addr)) })
}

// Run reads the archive, on any goroutine.
func (q *Search) Run() error {
	var meters []uint32
	for _, m := range slices.Concat(q.followed, q.ended) {
		meters = append(meters, m.key)
	}
	if err := errors.Join(q.read(meters, isOfSessions), q.readIDs()); err != nil {
		return err
	}
	for _, m := range q.followed {
		for _, addr := range q.pointedAt(m) {
			q.addrs = append(q.addrs, uint32(addr))
		}
	}
	return q.read(q.addrs, isOfSessions)
}

func isOfSessions(n name) bool { return n.kind() < idKind || n.kind() == removalKind }

func (q *Search) readIDs() error {
	keys, asked := slices.Clone(q.ids.GetHashes()), map[name]bool{}
	for _, eui := range q.ids.GetDevEuis() {
		keys, asked[idName(eui)] = append(keys, idName(eui).key()), true
	}
	for _, eui := range q.ids.GetBearers() {
		keys = append(keys, meterOf(eui).key)
	}
	return q.read(keys, func(n name) bool { return asked[n] || n.kind() == bearerKind || n.kind() == borneKind })
}

func (q *Search) read(keys []uint32, wanted func(name) bool) error {
	if len(keys) == 0 || q.Batches() == 0 {
		return nil
	}
	last := map[archive.Name]archive.Record{}
	err := q.archive.Find(q.Batches(), slices.Compact(slices.Sorted(slices.Values(keys))), func(r archive.Record) {
		if !wanted(name(r.Name())) {
			return
		}
		if other := last[r.Name()]; r.Batch() < q.Batches() && (other == nil || other.Batch() < r.Batch()) && Belongs(q.own, r) {
			last[r.Name()] = slices.Clone(r)
		}
	})
	if err != nil {
		return err
	}
	for _, r := range slices.SortedFunc(maps.Values(last), archive.Record.Compare) {
		if _, has := q.find(name(r.Name())); !has && len(r.Value()) > 0 {
			q.put(q.decrypt(r))
			q.stored = append(q.stored, r)
		}
	}
	return nil
}

// Recalls returns the commands, end to end, that bring into memory what it has read under the wanted keys.
func (q *Search) Recalls(wanted func(key uint32) bool) (commands []byte) {
	const mostBytes = 256 << 10
	var pages [][]byte
	for _, r := range q.stored {
		if !wanted(r.Key()) {
			continue
		}
		if len(pages) == 0 || len(pages[len(pages)-1]) >= mostBytes {
			pages = append(pages, nil)
		}
		pages[len(pages)-1] = append(pages[len(pages)-1], r...)
	}
	for _, page := range pages {
		commands = append(commands, commandpb.Encode(&commandpb.Command{Op: &commandpb.Command_Recall{Recall: &commandpb.Recall{Batches: q.Batches(), Records: page}}})...)
	}
	return commands
}
