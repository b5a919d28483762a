package report

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/ops/meterlist"
)

// littleGain is the share of the meters below which a report says that repair is worth little.
const littleGain = 0.005

// ReadRate is what a utility is judged on: how many of its meters had a reading within some days.
type ReadRate struct {
	Window
	MeterCount
	// WorthLittle says that repair added under half a point.
	WorthLittle bool `json:"repair_worth_little"`
	// These have the groups with the most unread meters first. A tag's name is NAME=VALUE, and a type's is empty for none.
	Types    []ReadGroup `json:"types"`
	Profiles []ReadGroup `json:"profiles"`
	Tags     []ReadGroup `json:"tags"`
}

// MeterCount counts meters that are registered now.
type MeterCount struct {
	Meters            uint64 `json:"meters"`
	Read              uint64 `json:"read"`
	ReadWithoutRepair uint64 `json:"read_without_repair"`
	// The shares are of Meters.
	Share              float64 `json:"read_share"`
	ShareWithoutRepair float64 `json:"read_share_without_repair"`
}

func (r *MeterCount) add(other MeterCount) {
	r.Meters, r.Read, r.ReadWithoutRepair = r.Meters+other.Meters, r.Read+other.Read, r.ReadWithoutRepair+other.ReadWithoutRepair
}

func (r MeterCount) withShares() MeterCount {
	r.Share, r.ShareWithoutRepair = float64(r.Read)/float64(max(r.Meters, 1)), float64(r.ReadWithoutRepair)/float64(max(r.Meters, 1))
	return r
}

func (r MeterCount) gain() float64 {
	return float64(r.Read-r.ReadWithoutRepair) / float64(max(r.Meters, 1))
}

// ReadGroup is the meters of one type, profile or tag.
type ReadGroup struct {
	Name string `json:"name"`
	MeterCount
}

// standing is what is known of one meter.
type standing uint8

const (
	isRead standing = 1 << iota
	isReadWithoutRepair
	isCounted // since a meter may have a pending session too
)

func (s standing) count() MeterCount {
	return MeterCount{Meters: 1, Read: uint64(s & isRead), ReadWithoutRepair: uint64(s & isReadWithoutRepair / isReadWithoutRepair)}
}

// readGroups has counts by a name, or by a tag's name and value.
type readGroups map[[2]string]*MeterCount

func (gs readGroups) add(name [2]string, one MeterCount) {
	group := gs[name]
	if group == nil {
		group = new(MeterCount)
		gs[name] = group
	}
	group.add(one)
}

func (gs readGroups) rows() []ReadGroup {
	rows := make([]ReadGroup, 0, len(gs))
	for name, group := range gs {
		if name[1] != "" {
			name[0] += "=" + name[1]
		}
		rows = append(rows, ReadGroup{name[0], group.withShares()})
	}
	slices.SortFunc(rows, func(a, b ReadGroup) int {
		return cmp.Or(cmp.Compare(b.Meters-b.Read, a.Meters-a.Read), cmp.Compare(a.Name, b.Name))
	})
	return rows
}

// AskReadRate counts each meter that has a current session, under its present type, profile and tags.
func AskReadRate(ctx context.Context, registry Registry, readings Readings, window Window) (ReadRate, error) {
	top, err := registry.Topology(ctx)
	if err != nil {
		return ReadRate{}, err
	}
	var standings byMeter[standing]
	if err := readings.MetersRead(ctx, window.From, window.To, func(eui uint64, withoutRepair bool) {
		standings.with(eui, func(of map[uint64]standing) {
			if of[eui] |= isRead; withoutRepair {
				of[eui] |= isReadWithoutRepair
			}
		})
	}); err != nil {
		return ReadRate{}, err
	}
	var (
		mu                    sync.Mutex
		total                 MeterCount
		types, profiles, tags = readGroups{}, readGroups{}, readGroups{}
	)
	request := func() *api.ListMetersRequest { return &api.ListMetersRequest{UnlessSuperseded: true} }
	err = eachPageAtOnce(ctx, registry, top, request, func(page *api.MeterPage) error {
		labels, err := labelsOfPage(ctx, registry, page)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for i, listed := range page.Sessions {
			var was standing
			eui := listed.Trouble.GetDevEui()
			if standings.with(eui, func(of map[uint64]standing) { was, of[eui] = of[eui], isCounted }); was == isCounted {
				continue
			}
			one := was.count()
			total.add(one)
			types.add([2]string{listed.Info.GetType()}, one)
			profiles.add([2]string{listed.Info.GetProfile().Name()}, one)
			for _, tag := range labels[i].GetTags() {
				tags.add([2]string{tag.Name, tag.Value}, one)
			}
		}
		return nil
	})
	return ReadRate{window, total.withShares(), total.Meters > 0 && total.gain() < littleGain, types.rows(), profiles.rows(), tags.rows()}, err
}

type readDivision struct {
	by   string
	rows []ReadGroup
}

func (r ReadRate) divisions() []readDivision {
	return []readDivision{{"type", r.Types}, {"profile", r.Profiles}, {"tag", r.Tags}}
}

// verdict says what repair is worth.
func (r ReadRate) verdict() string {
	added := fmt.Sprintf("%s of the meters, or %.2f points", count(r.Read-r.ReadWithoutRepair), 100*r.gain())
	if !r.WorthLittle {
		return "Repair added " + added + "."
	}
	return "Repair is worth little for this window: it added " + added + ". A meter needs only one reading in it, so repair counts for more in a shorter one."
}

// String is the figures as `reweave report --read-within` prints them.
func (r ReadRate) String() string {
	if r.Meters == 0 {
		return "No meter is registered.\n"
	}
	var b strings.Builder
	fmt.Fprintf(&b, "Meters read %s: %s of %s, and %s without repair; %s unread.\n%s\n",
		r.Window, percent(r.Share), count(r.Meters), percent(r.ShareWithoutRepair), count(r.Meters-r.Read), r.verdict())
	for _, d := range r.divisions() {
		if len(d.rows) == 0 {
			continue
		}
		table := newTable(&b)
		fmt.Fprintf(table, "\n%s\tMETERS\tUNREAD\tREAD\tWITHOUT REPAIR\tPOINTS GAINED\n", strings.ToUpper(d.by))
		for _, row := range d.rows[:min(len(d.rows), textRows)] {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%.2f\n", cmp.Or(Printable(row.Name), "(none)"), count(row.Meters), count(row.Meters-row.Read),
				percent(row.Share), percent(row.ShareWithoutRepair), 100*row.gain())
		}
		if table.Flush(); len(d.rows) > textRows {
			fmt.Fprintf(&b, "--json has %s more.\n", count(uint64(len(d.rows)-textRows)))
		}
	}
	return b.String()
}

// WriteCSV writes a row for the total, and one for each type, profile and tag.
func (r ReadRate) WriteCSV(w io.Writer) error {
	out := csv.NewWriter(w)
	_ = out.Write([]string{"by", "name", "meters", "read", "read_without_repair", "read_share", "read_share_without_repair", "since", "until", "time_zone"}) // Error gives any
	for _, d := range append([]readDivision{{"total", []ReadGroup{{MeterCount: r.MeterCount}}}}, r.divisions()...) {
		for _, row := range d.rows {
			_ = out.Write([]string{
				d.by, meterlist.Inert(row.Name), fmt.Sprint(row.Meters), fmt.Sprint(row.Read), fmt.Sprint(row.ReadWithoutRepair),
				strconv.FormatFloat(row.Share, 'f', 5, 64), strconv.FormatFloat(row.ShareWithoutRepair, 'f', 5, 64), r.First, r.Last, r.TimeZone,
			})
		}
	}
	out.Flush()
	return out.Error()
}
