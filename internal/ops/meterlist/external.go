package meterlist

import (
	"errors"
	"fmt"
	"hash/maphash"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"fernmoor.example/reweave/api"
)

// reformatted is what a spreadsheet makes of a serial number: 1.23457E+11, 1234567.0 or 1,234,567.
var reformatted = regexp.MustCompile(`^(\d([.,]\d+)?[eE]\+\d+|\d+[.,]00?|[1-9]\d{0,2}(,\d{3})+)$`)

// failedFormula is what a lookup of serial numbers leaves where it finds none.
var failedFormula = regexp.MustCompile(`^#(N/A|NV|NAME\?|[A-Z/0]+!)$`)

// ParseExternalID reads a cell or a flag. It gives nil for an empty one, and "none" takes a meter's id away.
func ParseExternalID(text string) (*string, error) {
	inner, guarded := strings.CutPrefix(text, `="`) // as users keep a spreadsheet from dropping zeros
	if guarded {
		inner = strings.TrimSuffix(inner, `"`)
	} else {
		inner, guarded = strings.CutPrefix(text, "'")
	}
	switch id := api.TidyExternalID(inner); {
	case id == "":
		return nil, nil
	case strings.EqualFold(id, "none"):
		return new(""), nil
	case !utf8.ValidString(text):
		return nil, errors.New("is not UTF-8: save the file as CSV UTF-8")
	case !guarded && strings.ContainsAny(id, "+.,") && reformatted.MatchString(id):
		return nil, fmt.Errorf("%w. If the id is right, write ' before it", errNumber)
	case !guarded && id[0] == '#' && failedFormula.MatchString(id):
		return nil, errors.New("is a spreadsheet's error. If the id is right, write ' before it")
	default:
		return &id, api.CheckExternalID(id)
	}
}

// readIDsFrom takes the external ids from the column with some name, if one is given.
func (h *header) readIDsFrom(name string) error {
	if name == "" {
		return nil
	}
	at := slices.IndexFunc(h.names, func(other string) bool { return bare(other) == bare(name) })
	if at < 0 {
		return fmt.Errorf("the header has no column %q, which --id-column names", name)
	}
	h.at[externalID], h.needed, h.idColumn = at, max(h.needed, at+1), name
	return nil
}

// mayGiveIDs refuses a column whose cells would be served to viewers although they are keys.
func mayGiveIDs(name string) error {
	if strings.HasSuffix(bare(name), "key") {
		return fmt.Errorf("--id-column names %q, and a key must not be an id", name)
	}
	return nil
}

// bearers holds a hash of each row's id, in short lists.
type bearers [1 << 10][]bearer

type bearer struct {
	id   uint64
	line uint32
}

func (b *bearers) note(r row) {
	if id := r.sessions[0].GetExternalId(); id != "" {
		hash := maphash.String(seed, api.FoldExternalID(id))
		bucket := &b[hash%uint64(len(b))]
		*bucket = append(*bucket, bearer{hash, uint32(r.line)})
	}
}

// rejectSharedIDs must follow the tally, which leaves one row of each meter.
func (l *List) rejectSharedIDs(all *bearers) {
	sortEach(all[:], func(a, b bearer) int { return byKeyAndLine(a.id, b.id, a.line, b.line) })
	for i, bucket := range all {
		bucket = slices.DeleteFunc(bucket, func(b bearer) bool { return l.skip[int(b.line)] })
		for j := 1; j < len(bucket); j++ {
			if a, b := bucket[j-1], bucket[j]; a.id == b.id {
				l.rejectPair(a.line, b.line, "external id")
			}
		}
		all[i] = nil
	}
}
