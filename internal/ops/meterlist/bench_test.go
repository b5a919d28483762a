package meterlist

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkList times both readings of a list with serial numbers.
func BenchmarkList(b *testing.B) {
	const meters = 500_000
	text, random := []byte("dev_eui,dev_addr,nwk_s_key,app_s_key,last_fcnt,serial\n"), rand.New(rand.NewPCG(1, 2))
	for i := range meters {
		text = fmt.Appendf(text, "70b3d57e%08x,0x26%06x,%016x%016x,%016x%016x,%d,W-%010d\n", i, random.IntN(1<<24),
			random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64(), random.IntN(30_000), i*7919%1_000_000_007)
	}
	var list *List
	timed := func(name string, read func() (int, error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if good, err := read(); err != nil || good != meters {
					b.Fatalf("%d meters: %v", good, err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/meters, "ns/meter")
		})
	}
	timed("check", func() (_ int, err error) {
		if list, err = Check(bytes.NewReader(text), Defaults{IDColumn: "serial"}); err != nil {
			return 0, err
		}
		return list.Good, nil
	})
	timed("meters", func() (good int, _ error) {
		for range list.Meters(bytes.NewReader(text)) {
			good++
		}
		return good, list.Err()
	})
}
