package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/leader/retry"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/view"
	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/verify"
)

var le = binary.LittleEndian

func pop[T any](queue *[]T) T {
	first := (*queue)[0]
	*queue = (*queue)[1:]
	return first
}

type memoryFeed [][]byte

func (f *memoryFeed) Append(record []byte) { *f = append(*f, slices.Clone(record)) }

// rig is one shard whose entries commit as soon as they are flushed.
type rig struct {
	fleetKey *frame.FleetKey // of the next leader

	t                  rapid.TB
	state              *State
	leader             *leader.Alone
	readings, verdicts memoryFeed
	kept               memoryFeed
	log                [][]byte
	now, appliedAt     time.Duration
	searches           []*leader.SearchRequest
	faint              int // see lobbied
	lookUpGives        leader.Lead
	answers            []leader.Answer
	gather             func(*retry.Round)
	reports            uint64
	archive, cold      *archive.Archive // never saved
	limits             view.Limits
	archiveAt          uint32
	spare              int
	ample              bool         // it keeps any frame, can pay for any trial and sweeps all rows at once, so that no address depends on another
	upTo               levels.Level // to which its leaders raise it, if not the newest
}

func newRig(t rapid.TB) *rig { return (&rig{t: t}).start() }

func (r *rig) start() *rig {
	r.archive = archive.New(nil, "")
	r.state = New(frame.Default(), &r.readings, &r.verdicts)
	r.state.SetLimits(r.limits)
	r.elect()
	return r
}

func (r *rig) must(err error) {
	if err != nil {
		r.t.Helper()
		r.t.Fatal(err)
	}
}

// elect starts a new term, on a state that has been through an image.
func (r *rig) elect() {
	image := imageBytes(r.t, r.state)
	r.state = New(frame.Default(), &r.readings, &r.verdicts)
	r.state.SetLimits(r.limits)
	r.state.KeepIn(&r.kept)
	r.must(r.state.Read(bytes.NewReader(image)))
	r.lead()
}

func (r *rig) lead() {
	r.state.ArchiveInto(r.archive)
	r.cold = cmp.Or(r.cold, archive.NewMap(nil, ""))
	ChillInto(r.state, r.cold)
	budget, sweep := verify.NewBudget(r.now, 1000), time.Duration(0)
	if r.ample {
		budget, sweep = verify.NewBudget(r.now-time.Hour, 1e12), time.Millisecond
	}
	r.leader = leader.NewAlone(r.state, r.appliedAt, r.now, leader.Settings{
		FleetKey:     r.fleetKey,
		KeepSettings: r.keepSettings(), Sweeping: leader.Sweeping{Sweep: sweep, ArchiveAt: r.archiveAt, Spare: r.spare},
		Budget: budget, MaxHeld: 1000, IgnoreDrift: r.ample,
		Noise: func(record.Report, *frame.Layout) bool { return false },
		LookUp: func(_ *leader.SearchRequest, _ record.Age, look leader.Look) leader.Lead {
			if look == leader.LookHere {
				r.faint++
			}
			return max(r.lookUpGives, leader.NoLead)
		},
	})
	index := new(retry.Index)
	r.gather = func(round *retry.Round) { r.must(index.Gather(round, r.kept.read, 0)) }
	r.carryOut()
	r.leader.Raise(cmp.Or(r.upTo, levels.Newest))
	r.commit()
}

func imageBytes(t rapid.TB, s *State) []byte {
	var buf bytes.Buffer
	image := s.Capture()
	defer image.Release()
	if err := image.Write(&buf); err != nil {
		t.Fatal(err)
	}
	return buf.Bytes()
}

// mustTake is the id of a request of which no report may be refused.
const mustTake leader.RequestID = 1

func (r *rig) carryOut() {
	out := r.leader.Output()
	r.searches = append(r.searches, out.Searches...)
	for _, a := range out.Answers {
		if a.To != mustTake {
			r.answers = append(r.answers, a)
		} else if len(a.Refused) > 0 {
			r.t.Fatalf("a report was refused: %v", a.Refused)
		}
	}
	if out.Retry != nil {
		r.gather(out.Retry)
	}
}

// nextEntry ticks and flushes.
func (r *rig) nextEntry() []byte {
	r.leader.Tick(r.now)
	r.carryOut()
	return r.leader.Flush(r.now)
}

// inject commits an entry that no leader wrote, and starts a new term.
func (r *rig) inject(write func(*entry.Writer)) {
	w := r.state.log.NewWriter(entry.UsualBytes)
	write(w)
	r.log = append(r.log, w.Flush(r.state.level, r.state.clock))
	r.must(r.state.Follow(r.log[len(r.log)-1]))
	r.elect()
}

// due returns how many addresses are.
func (r *rig) due() uint64 {
	first, end := r.state.kept.DuePositions()
	return end - first
}

// checkedRows is the most for which a rig checks the shard's invariants after every entry.
const checkedRows = 20

func (r *rig) applyEntry(entry []byte) {
	r.must(r.state.Apply(entry, r.leader.Listener()))
	if r.state.sessions.Rows() <= checkedRows && r.state.totals.Verdicts() < 1000 {
		r.must(r.state.Check())
	}
	r.leader.Applied()
	r.carryOut()
}

func applyAsFollower(s *State, entry []byte) error {
	return s.Follow(entry)
}

// refusals stores reports, and returns how many were refused.
func (r *rig) refusals(reports []byte) int {
	r.leader.Admit(r.now, mustTake+1, reports)
	r.commit()
	return len(pop(&r.answers).Refused)
}

func (r *rig) commit() {
	for entry := r.nextEntry(); entry != nil; entry = r.nextEntry() {
		r.log, r.appliedAt = append(r.log, entry), r.now
		r.applyEntry(entry)
	}
}

func (r *rig) wait(d time.Duration) {
	r.now += d
	r.commit()
}

// prepare encodes a command, with what the archive has for it.
func (r *rig) prepare(command *commandpb.Command) []byte {
	encoded, err := command.MarshalVT()
	r.must(err)
	if inquiry := r.leader.Inquire(encoded); inquiry != nil {
		encoded, err = inquiry.Answer(r.archive)
		r.must(err)
	}
	return encoded
}

func (r *rig) execute(command *commandpb.Command) {
	encoded := r.prepare(command)
	r.leader.Execute(leader.Nobody, encoded)
	r.commit()
}

type meter struct {
	*api.Meter
	session frame.Session
}

func newMeter(eui uint64, profile frame.Profile, next uint32) meter {
	s := frame.Session{Addr: 0x26000000 + frame.DevAddr(eui), NwkSKey: frame.Key{byte(eui), 1}, AppSKey: frame.Key{byte(eui), 2}, Profile: profile, Usual: frame.Header{Port: 7}}
	return meter{&api.Meter{
		DevEui: eui, DevAddr: uint32(s.Addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:], Profile: record.APIProfile(profile), Fport: 7, NextFcnt: next, Handover: true,
	}, s}
}

func (m meter) refs() *commandpb.SessionRefs {
	return &commandpb.SessionRefs{Refs: []*commandpb.SessionRef{{DevEui: m.DevEui, DevAddr: m.DevAddr, ShortId: record.ShortID(record.SessionID(m.Meter))}}}
}

func (r *rig) put(m meter) {
	r.execute(&commandpb.Command{Op: &commandpb.Command_Put{Put: &commandpb.Put{Meters: []*api.Meter{m.Meter}}}})
}

func payload(fcnt uint32, salt byte) []byte {
	return bytes.Repeat(append(le.AppendUint32(nil, fcnt), salt), frame.DefaultReadingLen/5)
}

// heard returns a clean report of a transmission.
func (r *rig) heard(m meter, fcnt uint32, salt byte) *api.Report {
	data, profile, err := frame.Default().Encode(nil, &m.session, frame.Uplink{FCnt: fcnt, Header: m.session.Usual, Payload: payload(fcnt, salt)})
	r.must(err)
	report := &api.Report{Frame: data, DataRate: 9}
	if profile == frame.Plain {
		report.Crc = api.RadioCRC_RADIO_CRC_GOOD
	}
	return report
}

func damaged(report *api.Report) *api.Report {
	report.Frame = slices.Clone(report.Frame)
	report.Frame[20] ^= 0x5a
	if report.Crc == api.RadioCRC_RADIO_CRC_GOOD {
		report.Crc = api.RadioCRC_RADIO_CRC_BAD
	}
	return report
}

// admit adds a report to the next entry.
func (r *rig) admit(report *api.Report) {
	r.reports++
	report.Id = r.reports
	r.leader.Admit(r.now, mustTake, record.AppendReport(nil, report, 1, 0))
}

// offer stores a report, and returns its verdict if it has one yet.
func (r *rig) offer(report *api.Report) *api.Verdict {
	r.admit(report)
	r.commit()
	return r.verdictOf(report)
}

func (r *rig) verdictOf(report *api.Report) *api.Verdict {
	var d record.Decoder
	for offset, stored := range r.verdicts {
		stored, finding, err := record.ParseVerdict(stored)
		r.must(err)
		if stored.ID() == report.Id {
			d.Verdict(uint64(offset), stored, &finding)
			return d.Verdicts()[0]
		}
	}
	return nil
}

func (r *rig) delivered() (all []*api.Reading) {
	var d record.Decoder
	for offset, stored := range r.readings {
		reading, err := d.Reading(uint64(offset), stored)
		r.must(err)
		all = append(all, reading)
	}
	return all
}
