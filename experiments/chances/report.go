package main

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// at plays a price: a body is tried with the MICs that give most above their expected charge.
func (o *outcome) at(price float64) (recovered, charged, expected float64) {
	left := 1.0
	for _, t := range o.trials {
		mics, gain, sum, tried := 0, 0.0, 0.0, 0.0
		risk := max(left-float64(t.near), 1e-6)
		for m, chance := range t.chances {
			if sum += float64(chance); sum-price*float64(m+1)*risk > gain {
				mics, gain, tried = m+1, sum-price*float64(m+1)*risk, sum
			}
		}
		expected += float64(mics) * risk / left
		if t.match >= 0 && t.match < mics {
			return 1, charged, expected
		} else if !t.free {
			charged += float64(mics)
		}
		left -= tried
	}
	return 0, charged, expected
}

func report(all []outcome) {
	var times []time.Duration
	var total time.Duration
	var bins [8]struct{ count, expected, failed, expectedWrong, wrong float64 }
	for _, o := range all {
		if times, total = append(times, o.took), total+o.took; len(o.trials) > 0 {
			risk := float64(1 - o.trials[0].near)
			b := &bins[min(int(-math.Log10(risk)), len(bins)-1)]
			if b.count, b.expected = b.count+1, b.expected+risk; !o.trials[0].free {
				b.failed++
			}
			if b.expectedWrong += float64(1 - o.trials[0].body); !o.trials[0].right {
				b.wrong++
			}
		}
	}
	slices.Sort(times)
	fmt.Printf("%s %s crc=%v seed=%d: a search takes %v, median %v, 99%% %v\n", *payloads, *model, *crc, *seed, total/time.Duration(len(all)), times[len(all)/2], times[len(all)*99/100])
	fmt.Println("risk under   first candidates   charged failures: expected, and real; then the same for wrong bodies")
	for i, b := range bins {
		if b.count > 0 {
			fmt.Printf("%-12g %-18.0f %9.2f %6.0f %9.2f %6.0f\n", math.Pow(10, -float64(i)), b.count, b.expected, b.failed, b.expectedWrong, b.wrong)
		}
	}
	fmt.Println("price  for normal, then storm: % recovered, trials charged for a lost frame, and expected")
	for price := 1.0; price <= 1<<16; price *= 4 {
		var lost, recovered, charged, expected [2]float64
		for _, o := range all {
			r, c, e := o.at(price)
			for i, weight := range o.weights() {
				lost[i], recovered[i], charged[i], expected[i] = lost[i]+weight, recovered[i]+weight*r, charged[i]+weight*c, expected[i]+weight*e
			}
		}
		fmt.Printf("%-6.0f", price)
		for i := range lost {
			fmt.Printf("   %5.1f %.1e %.1e", 100*recovered[i]/lost[i], charged[i]/lost[i], expected[i]/lost[i])
		}
		fmt.Println()
	}
}
