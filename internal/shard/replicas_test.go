package shard

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/derived/pack"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/view"
	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// follower is a replica with feeds of its own.
type follower struct {
	*State
	readings, verdicts, kept memoryFeed
}

func (f *follower) reset(limits view.Limits) *follower {
	f.State = New(frame.Default(), &f.readings, &f.verdicts)
	f.SetLimits(limits)
	f.KeepIn(&f.kept)
	f.ArchiveInto(archive.New(nil, ""))
	return f
}

// medley does all that can be done to a shard, in any order, with entries under way meanwhile.
// Its few meters share addresses, keys and rows.
type medley struct {
	*rig
	random     *rand.Rand
	unapplied  [][]byte
	steady     *follower // has only ever applied the log
	restarted  *follower // goes through checkpoints and snapshots
	oldOnes    int       // readings of the first level, which gave a frame to each twin in turn
	followed   int       // entries
	halves     []Half    // the steady follower's, and then the restarted one's
	dir        string
	tables     *tablefile.File
	registered map[[3]uint64]meter
	counters   map[frame.Key]uint32
	keys       map[uint64]frame.Key // by session, and no two addresses have the same
	// A medley that only makes traffic gives it to a family, and has more meters.
	family *family
	names  uint64
}

func (w *medley) chance(in int) bool { return w.random.IntN(in) == 0 }

func oneOf[T any](w *medley, of ...T) T { return of[w.random.IntN(len(of))] }

// meter returns a session as it was last registered, or with new settings.
func (w *medley) meter(changed bool) meter {
	name := [3]uint64{w.random.Uint64N(w.names), w.random.Uint64N(w.names), w.random.Uint64N(2)}
	m, known := w.registered[name]
	if known && !changed {
		return m
	}
	m = newMeter(name[0], oneOf(w, frame.Plain, frame.Lean, frame.Strong), 0)
	m.session.Addr, m.session.AppSKey = 0x26000001+frame.DevAddr(name[1]), frame.Key{2}
	m.session.NwkSKey = frame.Key{byte(name[1]), byte(name[2])}
	if w.chance(4) {
		m.session.Profile, m.Profile = frame.Spread, api.Profile_PROFILE_SPREAD
	}
	if w.chance(4) {
		m.OtherFormats = []*api.UplinkFormat{{ReadingBytes: 20, Fport: 7, Confirmed: name[2] == 1}}
	}
	m.Type, m.ReadingBytes = new(oneOf(w, "", "gas", "water")), oneOf[uint32](w, 0, 0, 10, 60)
	m.session.Usual.Confirmed = name[2] == 1
	m.DevAddr, m.NwkSKey, m.AppSKey, m.Confirmed = uint32(m.session.Addr), m.session.NwkSKey[:], m.session.AppSKey[:], name[2] == 1
	m.NextFcnt, m.CounterUnknown = oneOf(w, 0, w.counters[m.session.NwkSKey]), w.chance(8)
	w.registered[name], w.keys[record.SessionID(m.Meter)] = m, m.session.NwkSKey
	return m
}

func (w *medley) command() {
	m := w.meter(false)
	command := &commandpb.Command{UnixMs: w.now.Milliseconds()}
	switch refs := m.refs(); w.random.IntN(18) {
	case 14:
		refs.KeepSettings = true
		command.Op = &commandpb.Command_End{End: refs}
	case 15:
		refs.Refs[0].Contested = w.chance(2)
		command.Op = oneOf(w,
			&commandpb.Command{Op: &commandpb.Command_Wake{Wake: refs}},
			&commandpb.Command{Op: &commandpb.Command_Reprieve{Reprieve: refs}},
			&commandpb.Command{Op: &commandpb.Command_DestroyKeys{DestroyKeys: &commandpb.Meters{DevEuis: []uint64{m.DevEui}, AtUnixMs: oneOf(w, 0, command.UnixMs)}}},
		).Op
	case 0, 1:
		command.Op = &commandpb.Command_End{End: refs}
	case 2:
		command.Op = &commandpb.Command_Supersede{Supersede: refs}
	case 3, 4:
		refs.Refs[0].Pending = w.chance(2)
		command.Op = &commandpb.Command_Enrol{Enrol: refs}
	case 5:
		command.Op = &commandpb.Command_Unlist{Unlist: refs}
	case 7:
		command.Op = &commandpb.Command_Suspend{Suspend: refs}
	case 8:
		command.Op = oneOf(w,
			&commandpb.Command{Op: &commandpb.Command_Register{Register: oneOf(w, "a", "b")}},
			&commandpb.Command{Op: &commandpb.Command_Claim{Claim: &commandpb.Claim{Name: "a", Stream: w.random.Uint64N(2)}}},
			&commandpb.Command{Op: &commandpb.Command_Advance{Advance: &commandpb.Advance{Name: "a", Stream: 1, To: 1000}}},
			&commandpb.Command{Op: &commandpb.Command_Confirm{Confirm: &commandpb.Position{Name: "a", Offset: w.random.Uint64N(100)}}},
		).Op
	case 6:
		command.Op = &commandpb.Command_Strike{Strike: &commandpb.Meters{DevEuis: []uint64{m.DevEui}, Removed: m.DevEui%2 == 0}}
	default:
		command.Op = &commandpb.Command_Put{Put: &commandpb.Put{
			Meters: []*api.Meter{w.meter(true).Meter}, Replaces: []bool{w.chance(2)}, KeepType: []bool{w.chance(2)},
		}}
	}
	w.propose(command)
}

// crowd adds so many meters that the tables grow, and the digests shrink.
func (w *medley) crowd() {
	put := &commandpb.Put{}
	for eui := range uint64(2048) {
		put.Meters = append(put.Meters, newMeter(100+eui, frame.Lean, 0).Meter)
	}
	w.propose(&commandpb.Command{Op: &commandpb.Command_Put{Put: put}})
}

func (w *medley) propose(command *commandpb.Command) {
	if w.family != nil {
		w.family.send(request{command: command})
	} else {
		w.leader.Execute(leader.Nobody, w.prepare(command))
	}
}

func (w *medley) send(r request) {
	if w.family != nil {
		w.family.send(r)
	} else {
		w.serve(leader.Nobody, r)
	}
}

func readingOf(fcnt uint32, length int) []byte {
	return bytes.Repeat(le.AppendUint32(nil, fcnt), length)[:length]
}

// transmit has one frame heard by a few stations, whole, damaged or both.
func (w *medley) transmit() {
	m := w.meter(false)
	next := w.counters[m.session.NwkSKey]
	fcnt := oneOf(w, next, next, next, next+w.random.Uint32N(20), next+w.random.Uint32N(400), w.random.Uint32N(next+1), next-min(next, 2))
	w.counters[m.session.NwkSKey] = max(next, fcnt+1)
	format := frame.Default()
	if len(m.OtherFormats) > 0 && w.chance(2) {
		format = frame.FormatOf(20)
	} else if m.ReadingBytes != 0 {
		format = frame.FormatOf(int(m.ReadingBytes))
	}
	lengths := frame.Lengths{10, 20, frame.DefaultReadingLen, 60}
	data, profile, err := format.Encode(nil, &m.session, frame.Uplink{FCnt: fcnt, Header: m.session.Usual, Payload: readingOf(fcnt, format.ReadingLen())})
	w.must(err)
	for range 1 + w.random.IntN(3) {
		w.reports++
		report, broken := &api.Report{Id: w.reports, Frame: slices.Clone(data), DataRate: 9, RssiDbm: -w.random.Int32N(140)}, w.chance(2)
		if broken {
			report.Frame[w.random.IntN(len(data))] ^= 0x5a
		}
		if profile == frame.Plain {
			report.Crc = map[bool]api.RadioCRC{false: api.RadioCRC_RADIO_CRC_GOOD, true: oneOf(w, api.RadioCRC_RADIO_CRC_BAD, api.RadioCRC_RADIO_CRC_GOOD)}[broken]
		}
		if w.chance(20) {
			report.Frame = report.Frame[:1+w.random.IntN(len(data))]
		}
		if w.chance(4) {
			report.Radio = []byte{8, 1}
		}
		stored := record.KindOf(frame.Default(), lengths, report).AppendReport(nil, report, w.random.Uint64N(3), w.now.Milliseconds())
		w.send(request{report: stored})
		if broken && w.chance(2) {
			candidates := &peerpb.Candidates{Reports: stored, Candidates: []*peerpb.Candidate{{Frame: data, Likely: true, Sure: true}}}
			if w.chance(2) {
				candidates.Expected, candidates.ExpectedSession = readingOf(fcnt, format.ReadingLen()), record.SessionID(m.Meter)
			}
			w.send(request{candidates: candidates})
		}
	}
}

func (w *medley) flush() {
	for entry := w.nextEntry(); entry != nil; entry = w.nextEntry() {
		w.unapplied = append(w.unapplied, entry)
	}
}

// apply commits some of the entries that are under way.
func (w *medley) apply(count int) {
	for range count {
		next := pop(&w.unapplied)
		w.log, w.appliedAt = append(w.log, next), w.now
		w.applyEntry(next)
	}
}

func (w *medley) follow() {
	for _, entry := range w.log[w.followed:] {
		w.must(applyAsFollower(w.steady.State, entry))
		w.must(applyAsFollower(w.restarted.State, entry))
		w.halves = slices.Concat(w.halves, w.steady.TakeHalves(), w.restarted.TakeHalves())
	}
	w.followed = len(w.log)
}

func (w *medley) step() {
	switch n := w.random.IntN(100); {
	case n < 45:
		w.transmit()
	case n < 57:
		w.command()
	case n < 88:
		w.now += oneOf(w, 0, 20*time.Millisecond, 100*time.Millisecond, time.Second)
		w.flush()
		w.apply(oneOf(w, len(w.unapplied), w.random.IntN(len(w.unapplied)+1)))
	case n < 91:
		w.now += oneOf(w, timing.Hold, time.Hour, sessions.Grace, sessions.KeepEnded)
	case n < 93: // what was under way is lost
		w.unapplied = nil
		w.elect()
	case n < 94:
		w.upTo = levels.Newest
		w.leader.Raise(w.upTo)
	case n < 95:
		w.sendSnapshot()
	default:
		w.checkpoint()
	}
}

func (w *medley) sendSnapshot() {
	w.follow()
	snapshot := imageBytes(w.t, w.steady.State)
	w.must(w.restarted.reset(w.limits).Read(bytes.NewReader(snapshot)))
}

// checkpoint may restart from it too.
func (w *medley) checkpoint() {
	w.follow()
	checkpoint := (&rig{t: w.t, state: w.restarted.State}).save(w.tables)
	if w.chance(2) {
		w.tables = tablefile.New(vfs.System, w.dir)
		w.must(w.restarted.reset(w.limits).Load(bytes.NewReader(checkpoint), w.tables))
	}
}

func (w *medley) checkReplicas() {
	w.follow()
	same := func(a, b memoryFeed) bool { return slices.EqualFunc(a, b, bytes.Equal) }
	for name, f := range map[string]*follower{"steady": w.steady, "restarted": w.restarted} {
		if !same(f.readings, w.readings) || !same(f.verdicts, w.verdicts) || !same(f.kept, w.kept) {
			w.t.Fatalf("the %s follower has other feeds", name)
		}
		if !bytes.Equal(imageBytes(w.t, f.State), imageBytes(w.t, w.state)) || !proto.Equal(f.Totals(), w.state.Totals()) || f.Prefixes() != w.state.Prefixes() || f.Digest() != w.state.Digest() {
			w.t.Fatalf("the %s follower has another state, with %v and not %v", name, f.Totals(), w.state.Totals())
		}
	}
}

func (w *medley) checkReadings() {
	type transmission struct {
		key  frame.Key
		fcnt uint32
	}
	seen := map[transmission]bool{}
	for i, reading := range w.delivered() {
		name := transmission{w.keys[reading.Session], reading.Fcnt}
		if seen[name] && i >= w.oldOnes {
			w.t.Fatalf("%v was delivered twice", reading)
		}
		seen[name] = true
		if !bytes.Equal(reading.Payload, readingOf(reading.Fcnt, len(reading.Payload))) {
			w.t.Fatalf("%v is wrong", reading)
		}
	}
	for packing, records := range map[*pack.Packing]memoryFeed{pack.ReadingPacking: w.readings, pack.VerdictPacking: w.verdicts} {
		var back memoryFeed
		packed, _ := packing.Pack(nil, slices.Values(records))
		if err := packing.Unpack(packed, len(records), back.Append); err != nil || !slices.EqualFunc(back, records, bytes.Equal) {
			w.t.Fatalf("a feed does not come back from its pack: %v", err)
		}
	}
	for limit := w.now + time.Hour; w.leader.Retrying(); w.run(time.Second) {
		if w.now > limit {
			w.t.Fatalf("the leader never rests, with %+v", w.state.Kept())
		}
	}
	if w.state.held.Count() > 0 {
		w.t.Fatalf("%d copies have no verdict", w.state.held.Count())
	}
}

func newMedley(t testing.TB, seed uint64) *medley {
	var limits view.Limits
	if seed%5 > 2 {
		limits = view.Limits{UsualGaps: 2, MostGaps: 6, GapsOfOneSession: 3, Digests: 16, LatestDigests: 8, StretchFrames: 2, MostGathered: 8, MostResolved: 3, MostFarFrames: 8, EntryBytes: 300}
	}
	w := &medley{
		rig: (&rig{t: t, limits: limits, upTo: levels.Newest - levels.Level(seed%3%2), archiveAt: uint32(seed % 2), spare: int(seed / 2 % 2)}).start(), random: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(),
		steady: new(follower).reset(limits), restarted: new(follower).reset(limits),
		registered: map[[3]uint64]meter{}, counters: map[frame.Key]uint32{}, keys: map[uint64]frame.Key{}, names: 2,
	}
	w.tables = tablefile.New(vfs.System, w.dir)
	return w
}

var medleys = flag.Uint64("medleys", 9, "how many seeds the replicas must agree on")

func TestReplicasAgreeWhateverIsDoneInAnyOrder(t *testing.T) {
	for seed := range *medleys {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newMedley(t, seed)
			for i := range 600 {
				w.step()
				w.state.Totals() // which a node asks for at any moment
				if i == 300 && seed%4 == 1 {
					w.crowd()
				}
			}
			w.flush()
			w.apply(len(w.unapplied))
			w.wait(timing.HoldAtMost)
			w.checkReplicas()
			w.checkReadings()
			w.must(w.state.Check())
		})
	}
}
