package predict

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/shard/record"
)

func saved(t testing.TB, ms *Models) []byte {
	data, err := ms.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func sealed(body []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clone(body), crc32.ChecksumIEEE(body))
}

func TestModelsAndIndexOutlastARestart(t *testing.T) {
	f := newFleet(1, 100, shiftedLog, short)
	old, n := trained(f, 1200), newNode()
	data := saved(t, old.models)
	if err := n.models.UnmarshalBinary(data); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(saved(t, n.models), data) {
		t.Error("saving again gives other bytes")
	}
	if !n.models.Fit() {
		t.Error("no refill was asked for")
	}
	n.traces = old.traces
	for _, h := range f.homes {
		s := sent{meter: h.id, reading: n.traces[h.id].Last()}
		addr, key := s.session()
		n.scribe.Enter(s.kind(), addr, keyStream(addr, key), h.fcnt+1, nil, n.traces[h.id])
	}
	n.scribe.Flush()
	var got, want score
	for _, s := range f.send(90) {
		n.ask(&got, s)
		old.ask(&want, s)
	}
	if got.surprise() > want.surprise()+0.5 || got.found < want.found-1 || got.share(got.found) < 0.9 {
		t.Errorf("%v, after %v", got, want)
	}
}

func TestLoadingKeepsWhatIsBetterKnown(t *testing.T) {
	n := trained(newFleet(1, 10, short), 200)
	want := saved(t, n.models)
	if err := n.models.UnmarshalBinary(saved(t, trained(newFleet(2, 10, short), 50).models)); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(saved(t, n.models), want) {
		t.Error("a smaller sample replaced a larger")
	}
}

// The layout is stored, so it must not change.
func TestSavedFormat(t *testing.T) {
	ms, trace := NewModels(), make(record.Trace, record.TraceSize(1))
	trace.Push(5, []byte{7})
	ms.Learn(record.ReadingKind{Type: "gas", Len: 1, Port: 9}, 0, trace, 7, []byte{8})
	want := sealed([]byte{1, 1, 9, 3, 0, 1, 0, 'g', 'a', 's', 0, 0, 0, 0, 2, 0, 5, 0, 0, 1, 7, 0, 0, 0, 8})
	if got := saved(t, ms); !bytes.Equal(got, want) {
		t.Errorf("saved %v, want %v", got, want)
	}
}

func TestDamagedOrNewerModelsAreRefused(t *testing.T) {
	data := saved(t, trained(newFleet(1, 5, short), 10).models)
	ms := NewModels()
	for i := range data {
		flipped := slices.Clone(data)
		flipped[i] ^= 1
		if ms.UnmarshalBinary(flipped) == nil || ms.UnmarshalBinary(data[:i]) == nil {
			t.Fatalf("damage at byte %d was not noticed", i)
		}
	}
	if err := ms.UnmarshalBinary(sealed([]byte{2})); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("a newer version gives %v", err)
	}
	if len(*ms.learners.Load()) > 0 {
		t.Error("something was loaded")
	}
}

// Whatever loads must also fit and predict.
func FuzzSavedModels(f *testing.F) {
	for _, layout := range []*testLayout{short, shiftedLog} {
		data := saved(f, trained(newFleet(1, 5, layout), 40).models)
		f.Add(data[:len(data)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		ms := NewModels()
		if ms.UnmarshalBinary(sealed(body)) != nil {
			return
		}
		ms.Fit()
		var p Prediction
		for kind, l := range *ms.learners.Load() {
			for k, s := range l.samples() {
				trace := record.Trace(s.data[:record.TraceSize(kind.Len)])
				if m := ms.For(kind, trace); m != nil && k < 3 {
					m.Predict(&p, trace, uint32(s.gap))
					m.Refine(&p, trace, trace.Last())
					m.Likeness(trace, uint32(s.gap), trace.Last())
					for i := range p.Bytes {
						checkByte(t, &p.Bytes[i])
					}
				}
			}
		}
	})
}
