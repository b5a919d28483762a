package audit

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
)

// subject is something that a violation concerns: a transmission, a report or an offset.
type subject struct {
	kind          subjectKind
	where, number uint64
}

type subjectKind uint8

const (
	aboutTransmission subjectKind = iota
	aboutReport
	aboutReading
	aboutVerdict
)

func transmissionOf(o Origin) subject { return subject{aboutTransmission, 0, uint64(o)} }

func reportOf(station, id uint64) subject { return subject{aboutReport, station, id} }

func readingAt(shard uint32, offset uint64) subject {
	return subject{aboutReading, uint64(shard), offset}
}

// about lists a violation's subjects.
func about(subjects ...subject) []subject { return subjects }

// subjects returns all that an event concerns.
func (e *event) subjects(stations []*station) [3]subject {
	n, all := &e.numbers, [3]subject{transmissionOf(e.origin)}
	switch e.kind {
	case eventOffered, eventAcked, eventRefused:
		all[1] = reportOf(stations[n[0]].eui, n[1])
	case eventReading, eventOtherReading:
		all[1] = subject{aboutReading, n[1], n[2]}
	case eventVerdict:
		all[1], all[2] = subject{aboutVerdict, n[1], n[2]}, reportOf(stations[n[3]].eui, n[4])
	}
	return all
}

// readDiaries visits every event, with its subjects. It stops at the first error.
func (a *Auditor) readDiaries(visit func(*event, [3]subject)) error {
	for i := range a.diaries {
		if err := a.readDiary(&a.diaries[i], visit); err != nil {
			return err
		}
	}
	return nil
}

func (a *Auditor) readDiary(d *diary, visit func(*event, [3]subject)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	stations := a.stations.list()
	for chunk, err := range d.tape.all(a.archive) {
		if err != nil {
			return err
		}
		for e := range eventsIn(chunk) {
			visit(e, e.subjects(stations))
		}
	}
	return nil
}

// gather returns the events that bear on each finding, in order. They are those of its
// subjects, and of every transmission that one of those belongs to.
func (a *Auditor) gather(findings []finding) ([][]event, error) {
	wanted := map[subject][]int{}
	want := func(s subject, i int) {
		// A stall makes thousands of findings about one offset, and a few of them tell all.
		if s != transmissionOf(Noise) && len(wanted[s]) < examplesOfASubject && !slices.Contains(wanted[s], i) {
			wanted[s] = append(wanted[s], i)
		}
	}
	for i, f := range findings {
		for _, s := range f.subjects {
			want(s, i)
		}
	}
	err := a.readDiaries(func(_ *event, subjects [3]subject) {
		for _, s := range subjects[1:] {
			for _, i := range wanted[s] {
				want(subjects[0], i)
			}
		}
	})
	events := make([][]event, len(findings))
	err = cmp.Or(err, a.readDiaries(func(e *event, subjects [3]subject) {
		all := slices.Concat(wanted[subjects[0]], wanted[subjects[1]], wanted[subjects[2]])
		slices.Sort(all)
		for _, i := range slices.Compact(all) {
			kept := *e
			kept.bytes = [2][]byte{slices.Clone(e.bytes[0]), slices.Clone(e.bytes[1])}
			events[i] = append(events[i], kept)
		}
	}))
	for _, some := range events {
		slices.SortStableFunc(some, func(x, y event) int { return cmp.Or(cmp.Compare(x.at, y.at), cmp.Compare(x.kind, y.kind)) })
	}
	return events, err
}

const examplesOfASubject = 64

// tell puts an event into words.
func (a *Auditor) tell(e *event) string {
	var sent truth
	var frame []byte
	of := "noise"
	if e.origin != Noise {
		a.withFrame(e.origin, func(t *truth, stored []byte) { sent, frame = *t, slices.Clone(stored) })
		of = sent.String()
	}
	n, at := &e.numbers, a.clock(e.at)
	switch e.kind {
	case eventSent:
		return fmt.Sprintf("%s of session %016x was sent as frame %x, with payload %x and standard frame %x", of, sent.session, frame, e.bytes[0], e.bytes[1])
	case eventOffered:
		s, heard := a.stations.list()[n[0]], slices.Concat(frame[:n[4]], e.bytes[0], frame[uint64(len(frame))-n[5]:])
		if e.origin != Noise {
			of = map[bool]string{true: "an exact copy of ", false: "a damaged copy of "}[slices.Equal(heard, frame)] + of
		}
		return fmt.Sprintf("%s station %016x offered report %d%s, %s: frame %x, marks %#x, %v", at, s.eui, n[1], s.via(" to ", e.at), of, heard, n[3], api.RadioCRC(n[2]))
	case eventAcked:
		s := a.stations.list()[n[0]]
		return fmt.Sprintf("%s station %016x had report %d acknowledged%s", at, s.eui, n[1], s.via(" by ", e.at))
	case eventRefused:
		s := a.stations.list()[n[0]]
		return fmt.Sprintf("%s or later, station %016x had report %d refused", at, s.eui, n[1])
	case eventReading:
		return fmt.Sprintf("%s %s got shard %d offset %d: %s, with the bytes that were sent, recovered %t", at, a.sources.name(n[0]), n[1], n[2], of, n[3] != 0)
	case eventOtherReading:
		return fmt.Sprintf("%s %s got shard %d offset %d: meter %016x counter %d of session %016x, payload %x, standard frame %x, recovered %t",
			at, a.sources.name(n[0]), n[1], n[2], n[4], n[6], n[5], e.bytes[0], e.bytes[1], n[3] != 0)
	default:
		return fmt.Sprintf("%s %s got shard %d verdict %d: station %016x report %d is %v %v", at, a.sources.name(n[0]), n[1], n[2], a.stations.list()[n[3]].eui, n[4], api.Outcome(n[5]), api.Reason(n[6]))
	}
}

// saveEvidence gives each example of the violations its evidence, and writes all to a new file.
func (a *Auditor) saveEvidence(violations []Violation) (path string, err error) {
	var findings []finding
	for _, v := range violations {
		findings = append(findings, v.findings...)
	}
	events, unread := a.gather(findings)
	for i := range violations {
		v := &violations[i]
		for range v.findings {
			var lines []string
			for _, e := range events[0] {
				lines = append(lines, a.tell(&e))
			}
			v.Evidence, events = append(v.Evidence, lines), events[1:]
		}
	}
	file, err := os.CreateTemp(a.config.Dir, "reweave-evidence-*.txt")
	if err != nil {
		return "", errors.Join(unread, err)
	}
	out := bufio.NewWriter(file)
	_, _ = fmt.Fprintf(out, "Times are UTC, from %s on.\n", a.start.UTC().Format(time.DateTime)) // Flush gives the error
	for _, v := range violations {
		_, _ = fmt.Fprintln(out, v.describe(len(v.Examples)))
	}
	return file.Name(), errors.Join(unread, out.Flush(), file.Close())
}

// connection is the node that a station has used since some time.
type connection struct {
	since instant
	node  string
}

// Connected records the node to which a station offers its reports from now on.
func (a *Auditor) Connected(at time.Time, eui uint64, node string) {
	s := a.stations.findOrAdd(eui)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.connections = append(s.connections, connection{a.instant(at), node})
}

// via names the node that a station used at some time, if that is known.
func (s *station) via(preposition string, at instant) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range slices.Backward(s.connections) {
		if c.since <= at {
			return preposition + c.node
		}
	}
	return ""
}
