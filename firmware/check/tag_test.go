//go:build integration

package check

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/frame"
)

// tagInC returns the payloads in hex.
func tagInC(t *testing.T, vectors []tagVector) []string {
	t.Helper()
	driver, input := filepath.Join(t.TempDir(), "driver"), ""
	run(t, "", "gcc", append(strictC99, "-O1", "-fsanitize=address,undefined", "-fno-sanitize-recover=all",
		"-o", driver, "testdata/tagdriver.c", "../conformant/reweave_tag.c", "-lcrypto")...)
	for _, v := range vectors {
		input += v.input() + "\n"
	}
	payloads := strings.Fields(run(t, input, driver))
	if len(payloads) != len(vectors) {
		t.Fatalf("%d answers to %d vectors", len(payloads), len(vectors))
	}
	return payloads
}

func ofEveryLength() []tagVector {
	var lengths []int
	for n := range frame.MaxReadingLen {
		lengths = append(lengths, n+1)
	}
	return slices.Concat(publishedTags, tagVectors(2, lengths...))
}

func TestCTagsMatchGo(t *testing.T) {
	good, bad := ofEveryLength(), tagVectors(3, frame.MaxReadingLen+1, 40, 40)
	bad[1].header.Port, bad[2].header.Port = 0, frame.RelayPort
	for i, got := range tagInC(t, slices.Concat(good, bad)) {
		want := "refused"
		if i < len(good) {
			want = hex.EncodeToString(good[i].payload())
		}
		if got != want {
			t.Fatalf("vector %d\nC:  %s\nGo: %s", i, got, want)
		}
	}
}

func TestTheTagIsOpenSSLsCMAC(t *testing.T) {
	for _, v := range publishedTags {
		key, first := v.fleet.TagKey(v.eui), [16]byte{0x52, 0, v.header.Port, byte(v.known())}
		if v.header.Confirmed {
			first[1] = 1
		}
		mac := run(t, string(first[:])+string(v.reading), "openssl", "mac", "-cipher", "AES-128-CBC", "-macopt", fmt.Sprintf("hexkey:%x", key.Key[:]), "CMAC")
		if want := fmt.Sprintf("%X", v.payload()[:frame.PayloadTagLen]); !strings.HasPrefix(mac, want) {
			t.Errorf("%s: the tag is %s, and the CMAC %s", v.input(), want, mac)
		}
	}
}

func TestTheTagFitsASmallMicrocontroller(t *testing.T) {
	checkSize(t, "../conformant/reweave_tag.c", "-UREWEAVE_NO_FULL", 384, 128)
}

// It needs node and npm.
func TestAnIndependentStackAndServerCarryConformantFrames(t *testing.T) {
	dir, vectors := t.TempDir(), ofEveryLength()
	if err := os.CopyFS(dir, os.DirFS("testdata/stack")); err != nil {
		t.Fatal(err)
	}
	run(t, "", "npm", "install", "--prefix", dir, "--no-audit", "--no-fund", "--ignore-scripts")
	var input strings.Builder
	var written []string
	for i, payload := range tagInC(t, vectors) {
		v, fcnt := vectors[i], uint32(i*i*i)
		s := frame.Session{Addr: frame.DevAddr(v.eui), NwkSKey: frame.Key{1, byte(i)}, AppSKey: frame.Key{2, byte(i)}}
		phy, err := frame.AppendPHYPayload(nil, &s, frame.Uplink{FCnt: fcnt, Header: v.header, Payload: v.payload()})
		if written = append(written, hex.EncodeToString(phy)); err == nil {
			err = json.NewEncoder(&input).Encode(map[string]any{
				"Addr": s.Addr, "NwkSKey": hex.EncodeToString(s.NwkSKey[:]), "AppSKey": hex.EncodeToString(s.AppSKey[:]), "FCnt": fcnt,
				"Confirmed": v.header.Confirmed, "Port": v.header.Port, "Payload": payload, "ReadingBytes": len(v.reading), "Written": written[i],
			})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	answers := json.NewDecoder(strings.NewReader(run(t, input.String(), "node", filepath.Join(dir, "roundtrip.js"), "../conformant/codec.js")))
	for i, v := range vectors {
		var got struct{ Sent, Decoded string }
		if err := answers.Decode(&got); err != nil || got.Sent != written[i] || got.Decoded != hex.EncodeToString(v.reading) {
			t.Fatalf("%s: the stack sent %s where Reweave writes %s, and the codec gave %q (%v)", v.input(), got.Sent, written[i], got.Decoded, err)
		}
	}
}
