// Package meterlist reads lists of meters, as network servers export them, in
// CSV or JSON, and as spreadsheets then save them.
//
// A list is read twice: Check looks at all of it, and only then does Meters
// yield any, so a bad file changes nothing. Between the two it keeps 24 bytes a
// row, or 40 with an external id, and no key.
package meterlist

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// MaxProblems is how many bad rows a List describes.
const MaxProblems = 20

// Problem is a row that cannot be imported. It never quotes the row.
type Problem struct {
	unit  string
	row   int
	Cause error
}

func (p Problem) Error() string { return fmt.Sprintf("%s %d: %v", p.unit, p.row, p.Cause) }

// List is what Check found.
type List struct {
	// Good counts the meters that Meters will yield.
	Good int
	// Pending counts those with a pending session, NoCounter those whose counter is unknown, and NoAppSKey those that lack that key.
	Pending, NoCounter, NoAppSKey int
	// ByProfile counts them by api.Profile.
	ByProfile [api.Profile_PROFILE_CONFORMANT + 1]int
	// Lengths are the reading lengths that the rows name, in order.
	Lengths []uint32
	// Kerlink says that the list was read as an export of Kerlink's Wanesy.
	Kerlink bool
	// HasIDs says that some row gives an external id. With SettingsOnly, HasSettings says that some row gives anything.
	HasIDs, HasSettings bool
	// With Rules, NoRule counts the good meters that get none, and Untyped has the meters whose rows give no type.
	NoRule  int
	Untyped []uint64
	// Repeats are rows that say the same as an earlier one.
	Repeats int
	// NoSession counts devices with no address and no keys, which have not joined.
	NoSession int
	// Unsupported counts the devices that are left out for what they are, and the good ones that may restart their counters.
	Unsupported [unsupportedKinds]int
	// Restarting has the lowest EUIs of the latter, up to MaxProblems of them.
	Restarting []frame.EUI64
	// Bad counts the rows with a problem, and Problems lists the first of them.
	Bad      int
	Problems []Problem

	defaults Defaults
	unit     string       // what its rows are called
	skip     map[int]bool // lines that parse, and are left out
	digest   uint64       // of the rows that parse
	err      error
}

// row is the outcome of a CSV row or a JSON device.
type row struct {
	*device // reused
	// line is a JSON device's place in the file, since a whole list may be on one line.
	line int
	// typed is empty unless it may have been through a spreadsheet.
	typed typed
	err   error
}

// scan calls visit for each row, until it returns false.
func (l *List) scan(r io.Reader, visit func(row) bool) error {
	text, err := Text(r)
	if err != nil {
		return err
	}
	if isJSON(text) {
		dev := newDevice()
		l.unit = "device"
		return scanJSON(text, &l.defaults, func(number int, cells []string, err error) bool {
			if err == nil {
				err = fields.parse(cells, &l.defaults, dev)
			}
			return visit(row{dev, number, typed{}, err})
		})
	}
	l.unit = "line"
	t, err := findHeader(text, devEUI)
	if errors.Is(err, errNoHeader) {
		columns := map[bool]string{false: "columns dev_eui, dev_addr, nwk_s_key and app_s_key", true: "column dev_eui and some settings"}[l.defaults.SettingsOnly]
		return fmt.Errorf("%w: a line near the top must name the %s, between commas, semicolons or tabs; JSON must have nothing before it", err, columns)
	} else if err != nil {
		return err
	}
	if err = cmp.Or(t.readIDsFrom(l.defaults.IDColumn), t.readTagsFrom(l.defaults.TagColumns)); err == nil && !l.defaults.SettingsOnly {
		err = t.needSession(&l.defaults)
	}
	if err != nil {
		return fmt.Errorf("line %d: %w", t.line, err)
	}
	l.Kerlink = t.kerlink
	typedIn := t.typedCells()
	return parseAhead(t.rows, func(r *row, cells []string) { r.typed, r.err = typedIn(cells), t.parse(cells, &l.defaults, r.device) }, visit)
}

// sighting is enough of a row to find the others of the same meter.
type sighting struct {
	eui     uint64
	sender  uint64 // a hash of the address and network key
	line    uint32
	content uint32 // a hash, under the profile and the five flags
}

const profileShift, hasPending, lacksCounter, mayRestart, lacksAppSKey, lacksRule = 29, 1 << 28, 1 << 27, 1 << 26, 1 << 25, 1 << 24

// sightingOf also returns the whole hash of a row's content.
func sightingOf(r row, d *Defaults) (_ sighting, sum uint64) {
	m := r.sessions[0]
	content := uint32(m.Profile) << profileShift
	for _, session := range r.sessions {
		sum += fingerprint(session)
		if session.Pending {
			content |= hasPending
		}
	}
	if m.CounterUnknown {
		content |= lacksCounter
	}
	if r.restartsCounter {
		content |= mayRestart
	}
	if m.NoAppSKey {
		content |= lacksAppSKey
	}
	if d.LacksRule(m) {
		content |= lacksRule
	}
	return sighting{m.DevEui, senderOf(m), uint32(r.line), content | uint32(sum)%lacksRule}, sum
}

// count adds a meter to the good ones.
func (l *List) count(s sighting) {
	l.Good++
	l.ByProfile[s.content>>profileShift]++
	if s.content&hasPending != 0 {
		l.Pending++
	}
	if s.content&lacksCounter != 0 {
		l.NoCounter++
	}
	if s.content&lacksAppSKey != 0 {
		l.NoAppSKey++
	}
	if s.content&lacksRule != 0 {
		l.NoRule++
	}
	if s.content&mayRestart != 0 {
		l.Unsupported[RestartsCounter]++
		at, _ := slices.BinarySearch(l.Restarting, frame.EUI64(s.eui))
		l.Restarting = slices.Insert(l.Restarting, at, frame.EUI64(s.eui))[:min(len(l.Restarting)+1, MaxProblems)]
	}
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
		appPrint   [16]byte
		addr, next uint32
		profile    api.Profile
		deviceType string
		externalID string
		tags       uint64
		intervalS  uint32
		version    uint32
		formats    [1 + maxOtherFormats]format
		kept       [7]bool
	}
	c := content{m.DevEui, keyOf(m.NwkSKey), keyOf(m.AppSKey), keyOf(m.AppSKeyFingerprint), m.DevAddr, m.NextFcnt, m.Profile, m.GetType(), m.GetExternalId(), hashOfTags(m.Tags), m.GetIntervalS(), m.FrameVersion,
		[1 + maxOtherFormats]format{{m.ReadingBytes, m.Fport, m.Confirmed, m.Adr}},
		[7]bool{m.KeepFport, m.KeepConfirmed, m.KeepAdr, m.KeepOtherFormats, m.KeepProfile, m.KeepAppSKey, m.ExternalId == nil}}
	for i, f := range m.OtherFormats {
		c.formats[1+i] = format{f.ReadingBytes, f.Fport, f.Confirmed, f.Adr}
	}
	return maphash.Comparable(seed, c)
}

// keyOf gives zeros for a key that is left out.
func keyOf(given []byte) (key [16]byte) {
	copy(key[:], given)
	return key
}

// Check reads a whole list. It returns an error only if the file as a whole
// cannot be read; the List tells of bad rows.
func Check(r io.Reader, d Defaults) (*List, error) {
	if err := cmp.Or(mayGiveIDs(d.IDColumn), d.checkTags()); err != nil {
		return nil, err
	}
	l := &List{defaults: d, skip: map[int]bool{}}
	var (
		ids        bearers
		filledTags uint
		// Many short lists grow with less slack than one, and sort in the cache.
		seen    [1 << 10][]sighting
		sheet   = newSheetCheck()
		pending = map[uint32]uint64{} // the senders of those sessions, by line
	)
	err := l.scan(r, func(r row) bool {
		sheet.note(r)
		if r.err != nil {
			l.leaveOut(r.line, r.err)
			return true
		}
		s, sum := sightingOf(r, &d)
		m := r.sessions[0]
		if d.Rules != nil && m.Type == nil {
			l.Untyped = append(l.Untyped, m.DevEui)
		}
		l.digest += sum
		ids.note(r)
		filledTags |= r.filledTags()
		l.HasIDs, l.HasSettings = l.HasIDs || m.ExternalId != nil, l.HasSettings || r.hasSettings
		if len(r.sessions) > 1 {
			pending[s.line] = senderOf(r.sessions[1])
		}
		l.Lengths = m.AppendNewLengths(l.Lengths)
		bucket := &seen[maphash.Comparable(seed, s.eui)%uint64(len(seen))]
		*bucket = append(*bucket, s)
		return true
	})
	if err != nil {
		return nil, err
	}
	if d.IDColumn != "" && !l.HasIDs && l.Bad == 0 {
		return nil, fmt.Errorf("no %s has a value for %q, which --id-column names", l.unit, d.IDColumn)
	}
	if err := l.checkFilled(filledTags); err != nil {
		return nil, err
	}
	slices.Sort(l.Lengths)
	doubtful := sheet.doubtful()
	sortEach(seen[:], func(a, b sighting) int { return byKeyAndLine(a.eui, b.eui, a.line, b.line) })
	var good bySender
	for i := range seen {
		l.tally(seen[i], doubtful, &good)
		seen[i] = nil
	}
	l.rejectSharedIDs(&ids)
	l.countAllButTwins(&good, pending)
	return l, nil
}

func (l *List) leaveOut(line int, cause error) {
	kind, unsupported := errors.AsType[Unsupported](cause)
	switch {
	case unsupported:
		l.Unsupported[kind]++
	case errors.Is(cause, ErrNoSession):
		l.NoSession++
	case !errors.Is(cause, errBlank):
		l.reject(line, cause)
	}
}

func byKeyAndLine(a, b uint64, lineOfA, lineOfB uint32) int {
	if a != b {
		return cmp.Compare(a, b)
	}
	return cmp.Compare(lineOfA, lineOfB)
}

// tally takes sightings in order, and adds each meter to good once. Where its rows disagree, none can be believed.
func (l *List) tally(seen []sighting, doubtful map[int]error, good *bySender) {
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
			case doubtful[line] != nil:
				l.reject(line, doubtful[line])
			case rival != 0:
				other := first.line
				if s.content == first.content {
					other = rival
				}
				l.reject(line, fmt.Errorf("the same meter is on %s %d, with other values", l.unit, other))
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
	at, _ := slices.BinarySearchFunc(l.Problems, line, func(p Problem, line int) int { return p.row - line })
	if at < MaxProblems {
		l.Problems = slices.Insert(l.Problems, at, Problem{l.unit, line, cause})
		l.Problems = l.Problems[:min(len(l.Problems), MaxProblems)]
	}
}

// Meters yields the good meters' sessions from a second reading of the same file,
// in Meters that it reuses. A pending session follows the current one. Call Err afterwards.
func (l *List) Meters(r io.Reader) iter.Seq[*api.Meter] {
	return func(yield func(*api.Meter) bool) {
		digest, more := uint64(0), true
		l.err = l.scan(r, func(r row) bool {
			if r.err != nil {
				return true
			}
			for _, m := range r.sessions {
				digest += fingerprint(m)
				more = more && (l.skip[r.line] || yield(m))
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
