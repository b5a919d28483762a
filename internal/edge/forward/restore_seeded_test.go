//go:build integration

package forward_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/pki"
)

// Two sites are lost in turn, each after a backup and some random events. One table is current at each loss, and the other
// has stopped on the way. Each must end with every reading that was sent, once and as it was sent. REWEAVE_RESTORES_SEED draws other stories.
func TestSeededDisastersLeaveEachTableWithWhatWasSent(t *testing.T) {
	t.Parallel()
	seed := must(strconv.ParseUint(cmp.Or(os.Getenv("REWEAVE_RESTORES_SEED"), "1"), 10, 64))
	d := newDisasters(t, seed)
	for range 2 {
		backup := filepath.Join(t.TempDir(), "backup")
		d.c.reweave("backup", backup)
		const events = 120
		stopAt := d.IntN(events / 2)
		for i := range events {
			if i == stopAt {
				check(d.forwarders[behind].Stop(t.Context()))
				d.lags = true
			}
			d.happen()
		}
		d.awaitTable(ahead)
		d.loseAndRestore(backup)
		for _, m := range d.meters {
			d.send(m, false)
		}
		d.awaitTable(ahead)
		d.awaitTable(behind)
	}
}

const ahead, behind = "ahead", "behind"

type disasters struct {
	*rand.Rand
	t          *testing.T
	c          *cluster
	db         *database
	forwarders map[string]*localcluster.Process
	lags       bool
	kill       func()
	memories   [2]*client.Memory
	stations   [2]*client.Station
	reports    uint64
	meters     []*storyMeter
	// sent has every reading by its payload, and what each table may have of it.
	sent map[string]map[string]fate
}

type fate int

const (
	owed fate = iota
	// repairable is owed to a table once the other has it.
	repairable
	allowed
	barred
)

type storyMeter struct {
	eui uint64
	// sessions are all that the operator's list has, oldest first.
	sessions          []*storySession
	rekeyed, disabled bool // with a join or an AppSKey since the last restore, and for good
	erasedAt          string
	erasedForGood     bool
	payloads          []string
	// unread are those that the table which lags cannot have.
	unread []string
}

type storySession struct {
	frame.Session
	next uint32
}

func newDisasters(t *testing.T, seed uint64) *disasters {
	d := &disasters{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, c: startCluster(t), db: startPostgres(t), sent: map[string]map[string]fate{}, forwarders: map[string]*localcluster.Process{}}
	d.kill = func() { d.c.lose() }
	for _, table := range []string{ahead, behind} {
		d.forwarders[table] = d.c.forward("postgres", d.db.url, "--table", table, "--name", consumerName+"/"+table)
	}
	for i := range d.memories {
		d.memories[i] = client.NewMemory(1 << 20)
	}
	d.connect()
	t.Cleanup(d.disconnect)
	for number := range 24 {
		m := &storyMeter{eui: 0x70b3d57ed0a00000 + uint64(number)}
		d.meters = append(d.meters, m)
		d.join(m, []frame.Profile{frame.Plain, frame.Lean, frame.Full}[number%3])
		d.send(m, false)
	}
	return d
}

func (d *disasters) connect() {
	for i, memory := range d.memories {
		d.stations[i] = must(client.NewStation(must(d.c.Issue(pki.StationIdentity(uint64(1+i)))), client.StationOptions{Memory: memory}))
	}
}

func (d *disasters) disconnect() {
	for _, station := range d.stations {
		station.Close()
	}
}

func (d *disasters) key() (key frame.Key) {
	for i := range key {
		key[i] = byte(d.Uint32())
	}
	return key
}

func (m *storyMeter) current() *storySession { return m.sessions[len(m.sessions)-1] }

// put gives a profile only with a meter's first session, so the others must inherit it.
func (d *disasters) put(m *storyMeter, from int) {
	var list []*api.Meter
	for i, s := range m.sessions {
		one := &api.Meter{DevEui: m.eui, DevAddr: uint32(s.Addr), NwkSKey: s.NwkSKey[:], AppSKey: s.AppSKey[:], NextFcnt: s.next}
		if i == 0 {
			one.Profile, one.Fport = api.Profile_PROFILE_PLAIN+api.Profile(s.Profile), uint32(s.Usual.Port)
		}
		list = append(list, one)
	}
	must(d.c.admin.LoadMeters(d.t.Context(), slices.Values(list[from:]), nil))
}

func (d *disasters) join(m *storyMeter, profile frame.Profile) {
	s := frame.Session{Addr: 0x26000000 | frame.DevAddr(d.Uint32N(1<<24)), NwkSKey: d.key(), AppSKey: d.key(), Profile: profile, Usual: frame.Header{Port: 1}}
	m.sessions = append(m.sessions, &storySession{Session: s})
	d.put(m, len(m.sessions)-1)
}

func (d *disasters) happen() {
	switch m, draw := d.meters[d.IntN(len(d.meters))], d.IntN(100); {
	case m.erasedAt != "":
	case draw < 60 || m.disabled:
		d.send(m, false)
	case draw < 75:
		d.send(m, true)
	case draw < 85:
		d.t.Logf("%x joins", m.eui)
		d.awaitTable(ahead)
		d.join(m, m.current().Profile)
		m.rekeyed = true
	case draw < 90 && !m.rekeyed: // a key that is in neither the backup nor the list is gone
		d.t.Logf("%x gets another AppSKey", m.eui)
		d.awaitTable(ahead)
		m.current().AppSKey, m.rekeyed = d.key(), true
		d.put(m, len(m.sessions)-1)
	case draw < 98 && m.rekeyed: // and a disabled device's server gives no key that delivers anything
	case draw < 98:
		d.t.Logf("%x is disabled", m.eui)
		d.awaitTable(ahead)
		must(d.c.admin.DisableMeters(d.t.Context(), m.eui))
		m.disabled = true
	default:
		d.t.Logf("%x is erased", m.eui)
		d.awaitTable(ahead)
		d.c.reweave("meters", "erase", frame.EUI64(m.eui).String())
		m.erasedAt = time.Now().Format(time.RFC3339Nano)
		for _, payload := range m.payloads {
			d.sent[payload][behind] = max(d.sent[payload][behind], allowed)
			d.sent[payload][ahead] = max(d.sent[payload][ahead], allowed)
		}
		for _, payload := range m.unread {
			d.sent[payload][behind] = barred
		}
	}
}

// send has both stations hear a frame with damage in different places, or one hear it clean.
func (d *disasters) send(m *storyMeter, damaged bool) {
	if m.erasedAt != "" {
		return
	}
	s := m.current()
	payload := fmt.Sprintf("%016x session %02d counter %04d", m.eui, len(m.sessions), s.next)
	data, _, err := frame.Default().Encode(nil, &s.Session, frame.Uplink{FCnt: s.next, Header: s.Usual, Payload: []byte(payload)})
	check(err)
	s.next++
	due := owed
	if m.disabled {
		due = barred
	} else if damaged {
		due = repairable
	}
	d.sent[payload], m.payloads = map[string]fate{ahead: due, behind: due}, append(m.payloads, payload)
	if d.lags {
		m.unread = append(m.unread, payload)
	}
	for i, station := range d.stations {
		d.reports++
		report := &api.Report{Id: d.reports, Frame: slices.Clone(data), FrequencyHz: 868_100_000, DataRate: 7}
		if s.Profile == frame.Plain {
			report.Crc = map[bool]api.RadioCRC{false: api.RadioCRC_RADIO_CRC_GOOD, true: api.RadioCRC_RADIO_CRC_BAD}[damaged]
		}
		if damaged {
			report.Frame[14+20*i] ^= byte(1 + d.IntN(255))
		} else if i != int(s.next%2) {
			continue
		}
		check(station.Offer(report, time.Time{}))
	}
	for _, station := range d.stations {
		check(station.Flush(d.t.Context()))
	}
	if damaged { // so that it is judged under the keys of its time
		time.Sleep(300 * time.Millisecond)
	}
}

func (d *disasters) rows(table string) (payloads [][]byte) {
	check(d.db.with(func(ctx context.Context, conn *pgx.Conn) (err error) {
		rows, _ := conn.Query(ctx, "SELECT payload FROM "+table) // CollectRows has the error
		payloads, err = pgx.CollectRows(rows, pgx.RowTo[[]byte])
		return err
	}))
	return payloads
}

func (d *disasters) awaitTable(table string) {
	d.t.Helper()
	var lacking []string
	defer func() {
		if len(lacking) > 0 {
			d.t.Logf("the table %s lacks %q", table, lacking)
		}
	}()
	await.Until(d.t, "the readings of the table "+table, func() bool {
		has, repaired := map[string]bool{}, map[string]bool{}
		for _, payload := range d.rows(ahead) {
			repaired[string(payload)] = true
		}
		for _, payload := range d.rows(table) {
			if fates := d.sent[string(payload)]; fates == nil || fates[table] == barred || has[string(payload)] {
				d.t.Fatalf("the table %s has %q, which is garbage, barred or a repeat", table, payload)
			}
			has[string(payload)] = true
		}
		lacking = nil
		for payload, fates := range d.sent {
			if !has[payload] && (fates[table] == owed || fates[table] == repairable && table == behind && repaired[payload]) {
				lacking = append(lacking, payload)
			}
		}
		return len(lacking) == 0
	})
}

// loseAndRestore takes the manual's steps, and does not force the cluster open.
func (d *disasters) loseAndRestore(backup string) {
	d.disconnect()
	d.kill()
	dir, _, nodes := d.c.restoreShut(backup, "--postgres", d.db.url, "--table", ahead, "--table", behind, "--accept-repeats")
	d.kill = func() {
		for _, n := range nodes {
			n.Kill()
		}
	}
	await.Until(d.t, "the admission", func() bool {
		return exec.CommandContext(d.t.Context(), binary, "credential", "admit", "--all", "--credential", dir.Admin()).Run() == nil
	})
	for _, m := range d.meters {
		switch m.rekeyed, m.unread = false, nil; {
		case m.erasedForGood:
		case m.erasedAt != "":
			d.c.reweave("meters", "erase", frame.EUI64(m.eui).String(), "--at", m.erasedAt)
			m.erasedForGood = true
		case m.disabled:
			must(d.c.admin.DisableMeters(d.t.Context(), m.eui))
		default:
			d.put(m, 0)
		}
	}
	d.c.reweave("cluster", "recovered", "--yes")
	check(d.forwarders[behind].Start())
	d.lags = false
	d.connect()
	await.Until(d.t, "the stations' reports", func() bool {
		return !slices.ContainsFunc(d.memories[:], func(m *client.Memory) bool { return m.Answer() == nil || m.Owes() })
	})
}
