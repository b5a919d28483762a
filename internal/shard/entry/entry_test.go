package entry

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

func drawReport(t *rapid.T, heard []byte) record.Report {
	return record.AppendReport(nil, &api.Report{
		Id: rapid.Uint64().Draw(t, "id"), Frame: heard, Marks: uint32(rapid.Uint16().Draw(t, "marks")),
		Crc: api.RadioCRC(rapid.IntRange(0, 2).Draw(t, "crc")), FrequencyHz: rapid.Uint32().Draw(t, "frequency"),
		DataRate: uint32(rapid.Byte().Draw(t, "rate")), Tmst: rapid.Uint32().Draw(t, "tmst"),
		RssiDbm: int32(rapid.Int16().Draw(t, "rssi")), SnrQuarterDb: int32(rapid.Int16().Draw(t, "snr")),
		Radio: rapid.SliceOfN(rapid.Byte(), 0, 3).Draw(t, "radio"),
	}, rapid.Uint64Range(0, 2).Draw(t, "station"), rapid.Int64().Draw(t, "time"))
}

// describe gives the fields that an operation's code has.
func describe(op *Op) string {
	return fmt.Sprint(op.Code, map[Code][]any{
		Clean: {op.Proof, op.Reports}, Recovered: {op.Proof, op.Frame, op.Reports, op.Expected, op.Came}, Judged: {op.Reports, op.Data},
		Hold: {op.Reason, op.Reports}, Resolve: {op.Number, op.Data}, GiveUp: {op.Number}, CleanHeld: {op.Proof, op.Number},
		Command: {op.Data}, Kept: {op.Data},
	}[op.Code])
}

// writeAny returns what it has written.
func writeAny(t *rapid.T, w *Writer, frames [][]byte) Op {
	some := func() []byte {
		data := slices.Clone(rapid.SampledFrom(frames).Draw(t, "frame"))
		if len(data) > 0 && rapid.Bool().Draw(t, "damaged") {
			data[rapid.IntRange(0, len(data)-1).Draw(t, "at")]++
		}
		return data
	}
	number := rapid.Uint64().Draw(t, "number")
	f := &record.Finding{Reason: api.Reason(number % 2), EUI: number % 3, Session: 7, FCnt: 9, Frame: some(), Repeat: some()}
	if l := frame.LayoutOf(repeatProfiles[number%3], len(f.Frame)); l != nil && number%5 > 0 {
		f.Repeat = l.AppendPHYPayload(nil, f.Frame, &frame.Session{Addr: frame.DevAddr(number), Profile: l.Profile()}, 9)
	}
	op := Op{
		Code:  rapid.SampledFrom([]Code{Clean, Recovered, Judged, Hold, Resolve, GiveUp, Command, CleanHeld, Kept}).Draw(t, "code"),
		Proof: Proof{table.Row(number), uint32(number >> 32), record.Usual{1, 2}}, Number: number, Reason: api.Reason(number % 16),
		Reports: drawReport(t, some()), Data: some(), Frame: some(), Expected: some(),
		Came: Came{record.Epoch(number % 3 * number), time.Duration(number % 2 * number)},
	}
	switch op.Code {
	case Clean:
		w.Clean(op.Proof, op.Reports)
	case Recovered:
		op.Reports = append(op.Reports, drawReport(t, some())...)
		w.Recovered(op.Proof, op.Frame, op.Reports, op.Expected, op.Came)
	case Judged:
		op.Data = f.Append(slices.Clone(op.Reports))
		w.Judged(op.Reports, f)
	case Hold:
		w.Hold(op.Reports, op.Reason)
	case Resolve:
		op.Data = f.Append(nil)
		w.Resolve(number, f)
	case GiveUp:
		w.GiveUp(number)
	case Command:
		w.Command(op.Data)
	case CleanHeld:
		w.CleanHeld(op.Proof, number)
	default:
		step := Step{Code: DeliverFrame, Number: number, Proof: op.Proof, Report: op.Reports, Data: []byte{}}
		if op.Came != (Came{}) {
			step = Step{Code: KeepAgain, Came: op.Came, Report: op.Reports, Data: []byte{}}
		}
		w.Step(&step)
		op.Data = step.append(nil)
		if back, err := ReadStep(op.Data); err != nil || !reflect.DeepEqual(back, step) {
			t.Fatalf("the step %v came back as %v: %v", step, back, err)
		}
	}
	return op
}

func readAll(r *Reader, entry []byte) (all []string, err error) {
	_, err = r.Open(entry)
	for ops := []Op{{}}; err == nil && len(ops) > 0; {
		ops, err = r.Next()
		for i := range ops {
			all = append(all, describe(&ops[i]))
		}
	}
	return all, err
}

// The ring is so small that it wraps all the time, entries fill up, and both writers and readers change.
func TestOperationsAreReadAsTheyWereWritten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		frames := append(rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 255), 1, 4).Draw(t, "frames"), nil)
		small, target := phrases{size: 4 * rapid.IntRange(64, 300).Draw(t, "size")}, rapid.SampledFrom([]int{300, UsualBytes}).Draw(t, "target")
		r := &Reader{frames: small}
		w := r.NewWriter(target)
		for range rapid.IntRange(1, 6).Draw(t, "rounds") {
			var want, got []string
			for range rapid.SampledFrom([]int{1, 2, 8, 70}).Draw(t, "operations") {
				want = append(want, describe(new(writeAny(t, w, frames))))
			}
			for entry := w.Flush(levels.Newest, 0); entry != nil; entry = w.Flush(levels.Newest, 0) {
				some, err := readAll(r, entry)
				if got = append(got, some...); err != nil {
					t.Fatal(err)
				}
				w.Recycle(entry)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("was %v\nis  %v", want, got)
			}
			switch rapid.IntRange(0, 3).Draw(t, "change") {
			case 0:
				w = r.NewWriter(target)
			case 1:
				head := codec.Cursor{Data: r.AppendHead(nil)}
				r = &Reader{frames: small}
				r.ReadHead(&head)
			}
		}
	})
}

func TestHeadersComeBackFromMoreStationsAndChannelsThanAreRemembered(t *testing.T) {
	var w headerWriter
	var h headers
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 { // more than the turns
		var want, got []byte
		for range random.IntN(600) {
			r := &api.Report{Id: random.Uint64() >> random.IntN(64), Tmst: random.Uint32(), FrequencyHz: random.Uint32N(mostChannels + 20), Marks: random.Uint32N(3)}
			want = record.AppendReport(want, r, random.Uint64N(2*mostStations), random.Int64())
		}
		w.pending = slices.Clone(want)
		c := codec.Cursor{Data: w.appendHeaders(nil)}
		reader := h.newReader(&c)
		for len(reader.names) > 0 {
			got = reader.appendNext(got)
		}
		if c.Short || reader.rest.Short || !bytes.Equal(got, want) || len(h.stations) > mostStations {
			t.Fatalf("at turn %d, with %d stations, the headers did not come back", h.turn, len(h.stations))
		}
	}
}
