// Package meterlist reads lists of meters, as network servers export them and
// as spreadsheets then save them.
//
// A list is read twice: Check looks at all of it, and only then does Meters
// yield any, so a bad file changes nothing. Between the two it keeps 24 bytes a
// row, and no key.
package meterlist

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"fernmoor.example/reweave/api"
)

// MaxProblems is how many bad rows a List describes.
const MaxProblems = 20

// Problem is a row that cannot be imported. It never quotes the row.
type Problem struct {
	Line  int
	Cause error
}

func (p Problem) Error() string { return fmt.Sprintf("line %d: %v", p.Line, p.Cause) }

// List is what Check found.
type List struct {
	// Good counts the meters that Meters will yield.
	Good int
	// ByProfile counts them by api.Profile.
	ByProfile [api.Profile_PROFILE_SPREAD + 1]int
	// Lengths are the reading lengths that the rows name, in order.
	Lengths []uint32
	// Repeats are rows that say the same as an earlier one.
	Repeats int
	// NoSession counts devices with no address and no keys, which have not joined.
	NoSession int
	// Bad counts the rows with a problem, and Problems lists the first of them.
	Bad      int
	Problems []Problem
	// HasCounter says whether there is a column for the frame counter.
	HasCounter bool

	defaults Defaults
	skip     map[int]bool // lines that parse, and are left out
	digest   uint64       // of the rows that parse
	err      error
}

// row is the outcome of one line.
type row struct {
	line  int
	cells []string
	meter *api.Meter // reused
	err   error
}

// scan calls visit for each row after the header, until it returns false.
func scan(r io.Reader, d Defaults, visit func(*header, row) bool) error {
	text := bufio.NewReaderSize(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), 1<<20)
	h, err := findHeader(text)
	if err != nil {
		return err
	}
	rows, m := newCSV(text, h.separator), newMeter()
	for {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		line, _ := rows.FieldPos(0)
		if slices.ContainsFunc(cells, swallowsRows) {
			return Problem{h.line + line, errors.New("a quote is not closed, and takes in the rows after it")}
		}
		if !visit(h, row{h.line + line, cells, m, h.parse(cells, d, m)}) {
			return nil
		}
	}
}

var keyOnALaterLine = regexp.MustCompile(`(?s)\n.*([[:xdigit:]]{2}[:\- ]?){16}`)

// swallowsRows tells a cell that ran on from one that has several lines of text.
func swallowsRows(cell string) bool {
	return strings.IndexByte(cell, '\n') >= 0 && keyOnALaterLine.MatchString(cell)
}

// sighting is enough of a row to find the others of the same meter.
type sighting struct {
	eui     uint64
	sender  uint64 // a hash of the address and network key
	line    uint32
	content uint32 // a hash, whose top three bits are the profile
}

var seed = maphash.MakeSeed()

func fingerprint(m *api.Meter) uint64 {
	type format struct {
		length, port   uint32
		confirmed, adr bool
	}
	type content struct {
		eui        uint64
		nwk, app   [16]byte
		addr, next uint32
		profile    api.Profile
		deviceType string
		formats    [1 + maxOtherFormats]format
	}
	c := content{m.DevEui, [16]byte(m.NwkSKey), [16]byte(m.AppSKey), m.DevAddr, m.NextFcnt, m.Profile, m.GetType(), [1 + maxOtherFormats]format{{m.ReadingBytes, m.Fport, m.Confirmed, m.Adr}}}
	for i, f := range m.OtherFormats {
		c.formats[1+i] = format{f.ReadingBytes, f.Fport, f.Confirmed, f.Adr}
	}
	return maphash.Comparable(seed, c)
}

// Check reads a whole list. It returns an error only if the file as a whole
// cannot be read; the List tells of bad rows.
func Check(r io.Reader, d Defaults) (*List, error) {
	l := &List{defaults: d, skip: map[int]bool{}}
	var (
		// Many short lists grow with less slack than one, and sort in the cache.
		seen [1 << 10][]sighting
		// An EUI of 16 decimal digits that ends in 0 may be true, or rounded. It
		// is believed if another EUI shows that the column was kept as text.
		maybeRounded = map[int]bool{}
		keptAsText   bool
	)
	err := scan(r, d, func(h *header, r row) bool {
		l.HasCounter = h.at[lastFCnt] >= 0 || h.at[nextFCnt] >= 0
		switch {
		case r.err == nil:
			sum := fingerprint(r.meter)
			l.digest += sum
			l.Lengths = r.meter.AppendNewLengths(l.Lengths)
			bucket := &seen[maphash.Comparable(seed, r.meter.DevEui)%uint64(len(seen))]
			*bucket = append(*bucket, sighting{r.meter.DevEui, senderOf(r.meter), uint32(r.line), uint32(r.meter.Profile)<<29 | uint32(sum)>>3})
			if text := h.cell(r.cells, devEUI); !keptAsText && allDecimal(text) {
				if keptAsText = !mayBeRounded(text); !keptAsText {
					maybeRounded[r.line] = true
				}
			}
		case errors.Is(r.err, errNoSession):
			l.NoSession++
		case !errors.Is(r.err, errBlank):
			l.reject(r.line, r.err)
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(l.Lengths)
	if keptAsText {
		maybeRounded = nil
	}
	var good bySender
	for i := range seen {
		l.tally(seen[i], maybeRounded, &good)
		seen[i] = nil
	}
	l.countAllButTwins(&good)
	return l, nil
}

var errMaybeRounded = errors.New("dev_eui is all decimal digits and ends in 0, as if a spreadsheet had turned it into a number and rounded it: if it is right, write 0x before it")

// tally adds each meter to good once. Where its rows disagree, none can be believed.
func (l *List) tally(seen []sighting, maybeRounded map[int]bool, good *bySender) {
	slices.SortFunc(seen, func(a, b sighting) int {
		if a.eui != b.eui {
			return cmp.Compare(a.eui, b.eui)
		}
		return cmp.Compare(a.line, b.line)
	})
	for len(seen) > 0 {
		first, n, rival := seen[0], 1, uint32(0)
		for ; n < len(seen) && seen[n].eui == first.eui; n++ {
			if seen[n].content != first.content {
				rival = seen[n].line
			}
		}
		for i, s := range seen[:n] {
			line := int(s.line)
			switch {
			case maybeRounded[line]:
				l.reject(line, errMaybeRounded)
			case rival != 0:
				other := first.line
				if s.content == first.content {
					other = rival
				}
				l.reject(line, fmt.Errorf("the same meter is on line %d, with other values", other))
			case i > 0:
				l.Repeats++
			default:
				good.add(s)
				continue
			}
			l.skip[line] = true
		}
		seen = seen[n:]
	}
}

func (l *List) reject(line int, cause error) {
	l.Bad++
	at, _ := slices.BinarySearchFunc(l.Problems, line, func(p Problem, line int) int { return p.Line - line })
	if at < MaxProblems {
		l.Problems = slices.Insert(l.Problems, at, Problem{line, cause})
		l.Problems = l.Problems[:min(len(l.Problems), MaxProblems)]
	}
}

// Meters yields the good meters from a second reading of the same file, all in
// one Meter. Call Err afterwards.
func (l *List) Meters(r io.Reader) iter.Seq[*api.Meter] {
	return func(yield func(*api.Meter) bool) {
		digest, more := uint64(0), true
		l.err = scan(r, l.defaults, func(_ *header, r row) bool {
			if r.err == nil {
				digest += fingerprint(r.meter)
				more = l.skip[r.line] || yield(r.meter)
			}
			return more
		})
		if l.err == nil && more && digest != l.digest {
			l.err = errors.New("the file changed after it was checked")
		}
	}
}

// Err says why Meters did not yield what Check had seen.
func (l *List) Err() error { return l.err }
