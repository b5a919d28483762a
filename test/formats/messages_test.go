package formats

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"fernmoor.example/reweave/api"
	_ "fernmoor.example/reweave/internal/cluster/backuppb" // registers what nodes log and send each other
)

func protoFiles() (files []protoreflect.FileDescriptor) {
	protoregistry.GlobalFiles.RangeFiles(func(f protoreflect.FileDescriptor) bool {
		if strings.HasPrefix(string(f.Package()), "reweave.") {
			files = append(files, f)
		}
		return true
	})
	slices.SortFunc(files, func(a, b protoreflect.FileDescriptor) int { return strings.Compare(a.Path(), b.Path()) })
	return files
}

func each[T any](list interface {
	Len() int
	Get(int) T
}) []T {
	all := make([]T, list.Len())
	for i := range all {
		all[i] = list.Get(i)
	}
	return all
}

// schemaText has a line for each call, field and enum value.
func schemaText() string {
	var text strings.Builder
	for _, file := range protoFiles() {
		for _, service := range each(file.Services()) {
			for _, m := range each(service.Methods()) {
				stream := map[bool]string{true: "stream "}
				fmt.Fprintf(&text, "%s(%s%s) returns (%s%s)\n", m.FullName(), stream[m.IsStreamingClient()], m.Input().FullName(), stream[m.IsStreamingServer()], m.Output().FullName())
			}
		}
		for _, message := range each(file.Messages()) {
			for _, f := range each(message.Fields()) {
				fmt.Fprintf(&text, "%s = %d: %s\n", f.FullName(), f.Number(), fieldType(f))
			}
		}
		for _, enum := range each(file.Enums()) {
			for _, v := range each(enum.Values()) {
				fmt.Fprintf(&text, "%s = %d\n", v.FullName(), v.Number())
			}
		}
	}
	return text.String()
}

func fieldType(f protoreflect.FieldDescriptor) string {
	name := f.Kind().String()
	if f.IsMap() {
		return fmt.Sprintf("map<%s, %s>", fieldType(f.MapKey()), fieldType(f.MapValue()))
	}
	if f.Message() != nil {
		name = string(f.Message().FullName())
	} else if f.Enum() != nil {
		name = string(f.Enum().FullName())
	}
	if f.IsList() {
		return "repeated " + name
	} else if oneof := f.ContainingOneof(); oneof != nil {
		return name + " in " + string(oneof.Name())
	}
	return name
}

func TestTheSchemaOnlyGrows(t *testing.T) { inEachVersion(t, theSchemaOnlyGrows) }

func theSchemaOnlyGrows(t *testing.T, golden string) {
	today := slices.Collect(strings.Lines(schemaText()))
	for line := range strings.Lines(string(must(os.ReadFile(filepath.Join(golden, "schema.txt"))))) {
		if !slices.Contains(today, line) {
			t.Errorf("changed or gone: %s", line)
		}
	}
}

// vector is a line of messages.jsonl.
type vector struct {
	Type  protoreflect.FullName `json:"type"`
	Value json.RawMessage       `json:"value"`
	Hex   string                `json:"hex"`
}

func newMessage(name protoreflect.FullName) protoreflect.Message {
	return must(protoregistry.GlobalTypes.FindMessageByName(name)).New()
}

// sampleVectors has each message with every field set, once for each choice of a oneof.
func sampleVectors() []byte {
	var lines bytes.Buffer
	for _, file := range protoFiles() {
		for _, message := range each(file.Messages()) {
			choices := []protoreflect.FieldDescriptor{nil}
			if oneofs := message.Oneofs(); oneofs.Len() > 0 && !oneofs.Get(0).IsSynthetic() {
				choices = each(oneofs.Get(0).Fields())
			}
			for _, choice := range choices {
				m := fill(newMessage(message.FullName()))
				if choice != nil {
					m.Set(choice, sample(choice))
				}
				wire := must(api.Codec{}.Marshal(m.Interface())).Materialize()
				lines.Write(must(json.Marshal(vector{message.FullName(), must(protojson.Marshal(m.Interface())), hex.EncodeToString(wire)})))
				lines.WriteByte('\n')
			}
		}
	}
	return lines.Bytes()
}

func fill(m protoreflect.Message) protoreflect.Message {
	for _, f := range each(m.Descriptor().Fields()) {
		if f.IsMap() {
			m.Mutable(f).Map().Set(sample(f.MapKey()).MapKey(), sample(f.MapValue()))
		} else if f.IsList() {
			m.Mutable(f).List().Append(sample(f))
		} else {
			m.Set(f, sample(f))
		}
	}
	return m
}

// sample gives a value that tells a field from its neighbours.
func sample(f protoreflect.FieldDescriptor) protoreflect.Value {
	n := 1000 + int64(f.Number())
	if f.Message() != nil {
		return protoreflect.ValueOf(fill(newMessage(f.Message().FullName())))
	} else if f.Enum() != nil {
		return protoreflect.ValueOf(f.Enum().Values().Get(f.Enum().Values().Len() - 1).Number())
	}
	return protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.StringKind: string(f.Name()), protoreflect.BytesKind: []byte(f.Name()),
		protoreflect.DoubleKind: float64(n) / 8, protoreflect.FloatKind: float32(n) / 8, protoreflect.Int32Kind: int32(-n), protoreflect.Sint64Kind: -n << 32,
		protoreflect.Sint32Kind: int32(-n), protoreflect.Int64Kind: n << 32,
		protoreflect.Uint32Kind: uint32(n), protoreflect.Fixed32Kind: uint32(n),
		protoreflect.Uint64Kind: uint64(n) << 32, protoreflect.Fixed64Kind: uint64(n) << 32,
	}[f.Kind()])
}

func TestMessagesKeepTheirBytes(t *testing.T) { inEachVersion(t, messagesKeepTheirBytes) }

func messagesKeepTheirBytes(t *testing.T, golden string) {
	for line := range bytes.Lines(must(os.ReadFile(filepath.Join(golden, "messages.jsonl")))) {
		var v vector
		if err := json.Unmarshal(line, &v); err != nil {
			t.Fatal(err)
		}
		want, got := newMessage(v.Type).Interface(), newMessage(v.Type).Interface()
		if err := protojson.Unmarshal(v.Value, want); err != nil {
			t.Fatalf("%s: %v", v.Type, err)
		}
		wire := must(hex.DecodeString(v.Hex))
		if err := (api.Codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(wire)}, got); err != nil || !proto.Equal(got, want) {
			t.Errorf("%s is read as %v (%v), want %v", v.Type, got, err, want)
		}
		if written := must(api.Codec{}.Marshal(want)).Materialize(); !bytes.Equal(written, wire) {
			t.Errorf("%s is written as %x, want %x", v.Type, written, wire)
		}
	}
}
