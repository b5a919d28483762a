package recall

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Boot is one start of the gateway. The zero value is for a system that does not say.
type Boot struct {
	ID    string
	Began time.Time // by the wall clock as it is now
}

// A file of reports is named by its number in 16 hexadecimal digits and fileSuffix. It holds
// pages, each after a pageHead, little-endian. Damage costs the rest of the file only if it is in a length.
const fileSuffix = ".acked1"

type pageHead struct {
	Length uint32 // of the page's data
	CRC    uint32 // CRC-32C of the rest of the head, and the data
	// Boot is the XXH64 of the boot's id, or 0 if the page's times are guesses. Within that
	// boot the page is dated by SinceBootMs, and after it by UnixMs.
	Boot                uint64
	SinceBootMs, UnixMs int64
	Restore, FirstID    uint64
	ClockS              uint32
}

const headBytes, checkedFrom = 52, 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (b Boot) print() uint64 {
	if b.ID == "" {
		return 0
	}
	return xxhash.Sum64String(b.ID)
}

// appendPage goes by the page's age, so that no earlier step of the wall clock matters.
func appendPage(dst []byte, p *page, boot Boot, now time.Time) []byte {
	base := now.Round(0).Add(-now.Sub(p.base))
	head := pageHead{uint32(len(p.data)), 0, boot.print(), base.Sub(boot.Began).Milliseconds(), base.UnixMilli(), p.Restore, p.firstID, p.ClockS}
	if p.uncertain {
		head.Boot = 0
	}
	start := len(dst)
	dst, _ = binary.Append(dst, binary.LittleEndian, head) // which has a fixed size
	dst = append(dst, p.data...)
	binary.LittleEndian.PutUint32(dst[start+4:], crc32.Checksum(dst[start+checkedFrom:], castagnoli))
	return dst
}

// parsePages returns the sound pages of a file, and whether it has no others.
func parsePages(file []byte, boot Boot, now time.Time) (pages []*page, whole bool) {
	for whole = true; len(file) > 0; {
		var head pageHead
		if _, err := binary.Decode(file, binary.LittleEndian, &head); err != nil || uint64(head.Length) > uint64(min(pageBytes, len(file)-headBytes)) {
			return pages, false
		}
		stored := file[:headBytes+int(head.Length)]
		file = file[len(stored):]
		p := &page{Stamp: Stamp{head.Restore, head.ClockS}, firstID: head.FirstID, data: bytes.Clone(stored[headBytes:]), sealed: true}
		base := boot.Began.Add(time.Duration(head.SinceBootMs) * time.Millisecond)
		if p.uncertain = head.Boot == 0 || head.Boot != boot.print(); p.uncertain {
			base = time.UnixMilli(head.UnixMs)
		}
		p.base = now.Add(-max(now.Round(0).Sub(base), 0))
		if head.CRC == crc32.Checksum(stored[checkedFrom:], castagnoli) && p.recount() {
			pages = append(pages, p)
		} else {
			whole = false
		}
	}
	return pages, whole
}

// recount reports whether the page has reports, and nothing else.
func (p *page) recount() bool {
	for at := 0; at < len(p.data); p.count++ {
		if _, at = p.read(at); at == 0 {
			return false
		}
	}
	return p.count > 0
}
