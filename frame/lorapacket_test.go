//go:build integration

package frame_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"fernmoor.example/reweave/frame"
)

var saveVectors = flag.String("save-vectors", "", "write lora-packet's first 60 frames to this file")

func randomVector(r *rand.Rand) vector {
	random := func(n int) hexBytes {
		b := make(hexBytes, n)
		for i := range b {
			b[i] = byte(r.Uint32())
		}
		return b
	}
	oneIn := func(n int) bool { return r.IntN(n) == 0 }
	v := vector{
		Addr: frame.DevAddr(r.Uint32()), NwkSKey: random(16), AppSKey: random(16), FCnt: r.Uint32() >> (8 * r.IntN(4)),
		Header:    frame.Header{Confirmed: oneIn(2), ADR: oneIn(2), ACK: oneIn(2), Port: uint8(r.IntN(4) * 70)},
		ADRACKReq: oneIn(10), ClassB: oneIn(10),
		// Lengths about a block's end are where a CMAC goes wrong.
		Payload: random([]int{6, 7, 8, 16, 23, 40, 1 + r.IntN(227)}[r.IntN(7)]),
	}
	if oneIn(5) && v.Port != 0 {
		v.FOpts = random(1 + r.IntN(15))
	}
	if oneIn(10) {
		v.NoPort, v.Port, v.Payload = true, 0, nil
	}
	return v
}

// TestAgainstLoraPacket needs node and npm.
func TestAgainstLoraPacket(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/lorapacket")); err != nil {
		t.Fatal(err)
	}
	var input bytes.Buffer
	run := func(name string, args ...string) []byte {
		cmd := exec.CommandContext(t.Context(), name, args...)
		cmd.Dir, cmd.Stdin, cmd.Stderr = dir, &input, os.Stderr
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		return out
	}
	run("npm", "install", "--no-audit", "--no-fund", "--ignore-scripts")

	const count = 2000
	r := rand.New(rand.NewPCG(1, 0))
	for range count {
		if err := json.NewEncoder(&input).Encode(randomVector(r)); err != nil {
			t.Fatal(err)
		}
	}
	out := run("node", "encode.js")
	if n := checkVectors(t, bytes.NewReader(out)); n != count {
		t.Fatalf("checked %d frames of %d", n, count)
	}
	if *saveVectors != "" {
		if err := os.WriteFile(*saveVectors, bytes.Join(bytes.SplitAfter(out, []byte("\n"))[:60], nil), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
