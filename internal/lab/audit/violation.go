package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Kind names a way in which a history can break the promises.
type Kind string

// The kinds of violation. test/README.md says which promise each one breaks.
const (
	// Wrong: a reading that is not what a meter sent.
	Wrong Kind = "wrong"
	// Duplicate: a reading at two offsets, or given twice to one consumer.
	Duplicate Kind = "duplicate"
	// CleanMissed: an acknowledged clean copy whose reading never came.
	CleanMissed Kind = "clean_missed"
	// AckedUnresolved: an acknowledged report whose verdict never came.
	AckedUnresolved Kind = "acked_unresolved"
	// ResolvedLate: a verdict more than Deadline after the acknowledgement.
	ResolvedLate Kind = "resolved_late"
	// DeliveredLate: a reading more than Deadline after a clean copy's acknowledgement.
	DeliveredLate Kind = "delivered_late"
	// Unanswered: a report that was neither acknowledged nor refused.
	Unanswered Kind = "unanswered"
	// AnswerUnoffered: a receipt or verdict for a report that no station offered.
	AnswerUnoffered Kind = "answer_unoffered"
	// GaveUpEarly: a damaged copy given up less than Hold after the first copy.
	GaveUpEarly Kind = "gave_up_early"
	// OffsetSkipped: a consumer was taken past a record.
	OffsetSkipped Kind = "offset_skipped"
	// OffsetRepeated: a consumer was taken back, or given a verdict twice.
	OffsetRepeated Kind = "offset_repeated"
	// OutOfOrder: a consumer was given a child's records before the last of its parent's, so a meter's came out of order.
	OutOfOrder Kind = "out_of_order"
	// OffsetChanged: one offset was seen to hold two different records.
	OffsetChanged Kind = "offset_changed"
	// VerdictWrongMeter: a verdict that gives a report to another transmission.
	VerdictWrongMeter Kind = "verdict_wrong_meter"
	// VerdictWithoutReading: a verdict that names a reading that never came.
	VerdictWithoutReading Kind = "verdict_without_reading"
	// FrameChanged: a stored or rebuilt frame that differs from the one sent.
	FrameChanged Kind = "frame_changed"
	// Mislabelled: damaged called clean or the reverse, or a replay not marked so.
	Mislabelled Kind = "mislabelled"
	// HistoryInvalid: the recording is at fault, and proves nothing.
	HistoryInvalid Kind = "history_invalid"
)

// Violation counts the breaches of one kind, and describes each, up to maxExamples.
type Violation struct {
	Kind     Kind     `json:"kind"`
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
	// Evidence has, for each example, all that happened to the transmissions, reports and offsets that it concerns. Only Finish gives it.
	Evidence [][]string `json:"-"`
	// Spells says when, for ResolvedLate and DeliveredLate.
	Spells []Spell `json:"spells,omitzero"`

	findings []finding // one for each example
}

// finding is what an example concerns.
type finding struct{ subjects []subject }

func (v Violation) Error() string { return v.describe(examplesInError) }

func (v Violation) describe(examples int) string {
	lines := []string{fmt.Sprintf("%s: %d, such as", v.Kind, v.Count)}
	for i, example := range v.Examples[:min(len(v.Examples), examples)] {
		lines = append(lines, example)
		if i < len(v.Evidence) && (i == 0 || examples > examplesInError) {
			for _, line := range v.Evidence[i] {
				lines = append(lines, "\t"+line)
			}
		}
	}
	for _, s := range v.Spells {
		lines = append(lines, "spell: "+s.String())
	}
	return strings.Join(lines, "\n\t")
}

// A stall can make millions of verdicts late, and an error is for people to read. It has only its first example's evidence.
const maxExamples, examplesInError = 10_000, 5

type findings struct {
	mu     sync.Mutex
	byKind map[Kind]Violation
}

func (f *findings) add(kind Kind, subjects []subject, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byKind == nil {
		f.byKind = map[Kind]Violation{}
	}
	v := f.byKind[kind]
	v.Kind = kind
	v.Count++
	if v.Count <= maxExamples {
		v.Examples, v.findings = append(v.Examples, fmt.Sprintf(format, args...)), append(v.findings, finding{subjects})
	}
	f.byKind[kind] = v
}

// place gives violations that were added their spells.
func (f *findings) place(spells map[Kind][]Spell) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for kind, all := range spells {
		v := f.byKind[kind]
		v.Spells = all
		f.byKind[kind] = v
	}
}

func (f *findings) list() []Violation {
	f.mu.Lock()
	defer f.mu.Unlock()
	list := []Violation{}
	for _, kind := range slices.Sorted(maps.Keys(f.byKind)) {
		list = append(list, f.byKind[kind])
	}
	return list
}
