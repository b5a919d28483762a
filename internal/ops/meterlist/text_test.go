package meterlist

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestAFileThatIsNotTextIsRefusedAsThat(t *testing.T) {
	t.Parallel()
	for _, rows := range []int{1, 500} {
		list := []byte("dev_eui,dev_addr,nwk_s_key,app_s_key\n")
		for i := range rows {
			list = fmt.Appendf(list, "70b3d57ed1%06x,26a0%04x,%032x,%032x\n", i, i, 7919*i+1, 104729*i+2)
		}
		files := map[string][]byte{"pdf": []byte("%PDF-1.7\r1 0 obj\r"), "UTF-16 with no mark": []byte(strings.Join(strings.Split(string(list), ""), "\x00"))}
		for _, level := range []int{gzip.NoCompression, gzip.BestCompression} {
			var packed bytes.Buffer
			w, _ := gzip.NewWriterLevel(&packed, level)
			_, _ = w.Write(list)
			_ = w.Close()
			files[fmt.Sprint("gzip ", level)] = packed.Bytes()
		}
		var archive bytes.Buffer
		w := tar.NewWriter(&archive)
		_ = w.WriteHeader(&tar.Header{Name: "meters.csv", Size: int64(len(list))})
		_, _ = w.Write(list)
		encrypted := make([]byte, len(list))
		_, _ = rand.NewChaCha8([32]byte{}).Read(encrypted)
		encrypted[0] = '[' // as JSON begins
		files["tar"], files["zstd"], files["encrypted"] = archive.Bytes(), zstd.EncodeTo(nil, list), encrypted
		for name, file := range files {
			_, asMeters := Check(bytes.NewReader(file), Defaults{})
			_, asRules := ReadRules(bytes.NewReader(file), Defaults{})
			_, asGateways := readGateways(bytes.NewReader(file), NeedsAddresses)
			for _, err := range []error{asMeters, asRules, asGateways} {
				if !errors.Is(err, errNotText) {
					t.Errorf("%s, %d rows: %v", name, rows, err)
				}
			}
		}
	}
}

func TestAStrayControlCharacterIsStillText(t *testing.T) {
	t.Parallel()
	if list, err := readGateways(strings.NewReader("BMeters\x00 sites\neui,ip,note\n00800000a0001234,10.8.0.7,mast\x1f\v2\n"), NeedsAddresses); err != nil || len(list) != 1 {
		t.Errorf("got %v, %v", list, err)
	}
}
