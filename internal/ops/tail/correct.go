package tail

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

// A Corrector decrypts again, with their meters' present AppSKeys, the readings that wrong ones decrypted.
// Corrections go to its output alone, so the feeds still have each counter once.
type Corrector struct {
	Cluster *client.Client
	Printer Printer
	// Meters, if there are any, are the only ones to check.
	Meters map[frame.EUI64]bool
	Since  time.Time
	// Wrong must come from the operator: nothing else tells a wrong key from one that was right until its meter got another.
	Wrong WrongKeys

	mu sync.Mutex
	// Of the readings that were checked, some were corrected, and some are of sessions whose keys are erased.
	Checked, Corrected, Keyless int
	// Spared has the readings that were decrypted with other earlier keys.
	Spared EarlierKeys
}

// fewMeters are looked up one by one, in the feeds' index. For more, one pass over the feeds is quicker.
const fewMeters = 16

// Feeds checks the readings that the cluster still holds.
func (c *Corrector) Feeds(ctx context.Context) error {
	if len(c.Meters) > 0 && len(c.Meters) <= fewMeters {
		readings, complete, err := c.lookUp(ctx)
		if err != nil {
			return err
		}
		if complete {
			return c.checkAll(ctx, readings)
		}
	}
	return c.Cluster.ReadReadings(ctx, client.ReadOptions{Concurrent: true, ToEnd: true, InDoubt: true}, func(b *api.ReadingBatch) error {
		return c.check(ctx, b.Shard, b.Readings)
	})
}

func (c *Corrector) lookUp(ctx context.Context) (readings []*api.Reading, complete bool, err error) {
	for eui := range c.Meters {
		history, err := c.Cluster.GetMeterHistory(ctx, &api.MeterHistoryRequest{DevEui: uint64(eui), SinceUnixMs: max(0, c.Since.UnixMilli())})
		if err != nil || !history.Complete {
			return nil, false, err
		}
		readings = append(readings, history.Readings...)
	}
	return readings, true, nil
}

// Lines checks readings that were printed earlier, and that the cluster may have deleted since.
func (c *Corrector) Lines(ctx context.Context, text io.Reader) error {
	var readings []*api.Reading
	lines := bufio.NewScanner(transform.NewReader(text, unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	for number := 1; lines.Scan(); number++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		r, err := parseReading(lines.Bytes())
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
		readings = append(readings, r)
		if len(readings) == 16*api.MaxCorrected {
			if err := c.checkAll(ctx, readings); err != nil {
				return err
			}
			readings = nil
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("the readings must be one JSON object a line: %w", err)
	}
	return c.checkAll(ctx, readings)
}

// parseReading reads a line of a Printer's. Its standard frame is a stand-in that carries only the ciphertext.
func parseReading(text []byte) (*api.Reading, error) {
	var line reading
	var fields map[string]any
	if err := cmp.Or(json.Unmarshal(text, &fields), json.Unmarshal(text, &line)); err != nil {
		return nil, err
	}
	// A default for any of these would give garbage, and call it a correction.
	for _, name := range []string{"dev_eui", "dev_addr", "session", "fcnt", "ciphertext", "fport"} {
		if fields[name] == nil && (name != "fport" || len(line.Ciphertext) > 0) {
			return nil, fmt.Errorf("the reading has no %s", name)
		}
	}
	if len(line.Ciphertext) > frame.MaxSize || line.FPort != nil && *line.FPort > math.MaxUint8 {
		return nil, errors.New("the ciphertext or the port does not fit a frame")
	}
	const header, mic = 9, 4
	r := &api.Reading{
		Offset: line.Offset, TimeUnixMs: line.Time.UnixMilli(), DevEui: uint64(line.DevEUI), DevAddr: uint32(line.DevAddr), Session: uint64(line.Session),
		Fcnt: line.FCnt, Fport: line.FPort, Confirmed: line.Confirmed, Payload: line.Payload, Recovered: line.Outcome == "recovered", TimeUncertain: line.TimeUncertain,
		AppSKeyFingerprint: line.Fingerprint,
		PhyPayload:         slices.Concat(make([]byte, header), line.Ciphertext, make([]byte, mic)),
		Profile:            api.Profile(api.Profile_value["PROFILE_"+strings.ToUpper(line.Profile)]),
	}
	// A conformant meter's ciphertext begins with its tag. A line with no profile shows that only by its shorter payload.
	if line.Profile == "" && fields["payload"] == nil && len(line.Ciphertext) > 0 {
		return nil, errors.New("the reading has neither a profile nor a payload")
	} else if line.Profile == "" && len(line.Payload) > 0 && len(line.Ciphertext) == len(line.Payload)+frame.PayloadTagLen {
		r.Profile = api.Profile_PROFILE_CONFORMANT
	}
	if fields["shard"] != nil {
		r.Shard = &line.Shard
	}
	for _, station := range line.Stations {
		r.Receptions = append(r.Receptions, &api.Reception{Station: uint64(station)})
	}
	return r, nil
}

// checkAll checks readings of any shards.
func (c *Corrector) checkAll(ctx context.Context, readings []*api.Reading) error {
	t, err := c.Cluster.Topology(ctx)
	if err != nil {
		return err
	}
	shards := shardmap.Of(t)
	byShard := make([][]*api.Reading, shards.Len())
	for _, r := range readings {
		number := shards.OfAddr(frame.DevAddr(r.DevAddr).NwkAddr())
		if r.Shard != nil && slices.Contains(shards.Lineage(number), int(*r.Shard)) { // its offset is of that one
			number = int(*r.Shard)
		}
		byShard[number] = append(byShard[number], r)
	}
	for number, readings := range byShard {
		if err := c.check(ctx, uint32(number), readings); err != nil {
			return err
		}
	}
	return nil
}

func (c *Corrector) check(ctx context.Context, number uint32, readings []*api.Reading) error {
	readings = slices.DeleteFunc(readings, func(r *api.Reading) bool {
		return r.Erased || len(c.Meters) > 0 && !c.Meters[frame.EUI64(r.DevEui)] || r.TimeUnixMs < c.Since.UnixMilli() && !r.TimeUncertain
	})
	// The answer has the present keys' fingerprints.
	decryptedBy := make(map[readingID]KeyName, len(readings))
	for _, r := range readings {
		decryptedBy[readingID{r.Session, r.Fcnt}] = keyNameOf(r)
	}
	found, err := c.Cluster.CorrectReadings(ctx, number, readings)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	due := c.spare(found.Readings, decryptedBy)
	c.Checked, c.Corrected, c.Keyless = c.Checked+len(readings), c.Corrected+len(due), c.Keyless+int(found.Keyless)
	if err := c.label(ctx, due); err != nil {
		return err
	}
	return c.Printer.Readings(&api.ReadingBatch{Shard: number, Readings: due})
}

func (c *Corrector) label(ctx context.Context, readings []*api.Reading) error {
	euis := make([]uint64, len(readings))
	for i, r := range readings {
		euis[i] = r.DevEui
	}
	labels, err := c.Cluster.Labels(ctx, euis...)
	for i := range labels {
		readings[i].Labels = labels[i]
	}
	return err
}

type readingID struct {
	session uint64
	fcnt    uint32
}

// spare drops the corrections of the readings whose keys are not known to have been wrong.
func (c *Corrector) spare(corrections []*api.Reading, decryptedBy map[readingID]KeyName) []*api.Reading {
	return slices.DeleteFunc(corrections, func(r *api.Reading) bool {
		key := decryptedBy[readingID{r.Session, r.Fcnt}]
		if c.Wrong.has(key) {
			return false
		}
		c.Spared.add(r, key)
		return true
	})
}
