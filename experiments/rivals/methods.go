package main

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

// A rival proposes frames for two or more copies. It may propose frames that
// fail the checks: those are dropped before they cost a tag trial.
type rival struct {
	propose func(l *frame.Layout, copies []repair.Copy) [][]byte
}

// candidates is a score.Rival. A rival searches once, when all copies are
// in, which is the cheapest for it in time and trials.
func (r rival) candidates(l *frame.Layout, copies []repair.Copy) (found []repair.Candidate) {
	if len(copies) < 2 {
		return nil
	}
	for _, f := range r.propose(l, copies) {
		if l.Intact(f) && len(found) < repair.MaxCandidates {
			found = append(found, repair.Candidate{Frame: f, Likely: len(found) == 0})
		}
	}
	return found
}

func drop(*frame.Layout, []repair.Copy) [][]byte { return nil }

// majority votes bit by bit, and also byte by byte, since wrong bytes rarely agree.
func majority(_ *frame.Layout, copies []repair.Copy) [][]byte {
	byBit, _ := bitVote(copies)
	return [][]byte{byBit, byteVote(copies)}
}

// bitVote gives each bit's commonest value, and by how many votes it won. A tie
// goes to the copy with the best signal.
func bitVote(copies []repair.Copy) (voted []byte, margins []int) {
	voted = slices.Clone(strongest(copies).Frame)
	margins = make([]int, 8*len(voted))
	for i := range margins {
		for _, c := range copies {
			margins[i] += 1 - 2*int((c.Frame[i/8]^voted[i/8])>>(i%8)&1)
		}
		if margins[i] < 0 {
			voted[i/8], margins[i] = voted[i/8]^1<<(i%8), -margins[i]
		}
	}
	return voted, margins
}

// byteVote gives each byte's commonest value, or the bitwise vote if no two agree.
func byteVote(copies []repair.Copy) []byte {
	voted, _ := bitVote(copies)
	for i := range voted {
		most := 1
		for _, a := range copies {
			votes := 0
			for _, b := range copies {
				if a.Frame[i] == b.Frame[i] {
					votes++
				}
			}
			if votes > most {
				most, voted[i] = votes, a.Frame[i]
			}
		}
	}
	return voted
}

func strongest(copies []repair.Copy) repair.Copy {
	return slices.MaxFunc(copies, func(a, b repair.Copy) int { return cmp.Compare(a.SNR, b.SNR) })
}

// searchedBits is how many bits bitSearch tries every setting of. 2^30 settings
// are the few seconds of a cloud core that OPR allows itself for a packet.
const searchedBits = 30

// bitSearch is in the manner of OPR: it takes the vote, and tries every setting
// of the bits that the copies disagree on, closest votes first. It meets in the
// middle, which finds what trying them in turn would in a small part of the time.
func bitSearch(l *frame.Layout, copies []repair.Copy) [][]byte {
	_, margins := bitVote(copies)
	var doubtful []int
	for i, margin := range margins {
		if margin < len(copies) {
			doubtful = append(doubtful, i)
		}
	}
	slices.SortStableFunc(doubtful, func(a, b int) int { return margins[a] - margins[b] })
	doubtful = doubtful[:min(len(doubtful), searchedBits)]
	low, high := doubtful[:len(doubtful)/2], doubtful[len(doubtful)/2:]

	found := majority(l, copies)
	if slices.ContainsFunc(found, l.Intact) {
		return found
	}
	base := found[1]
	lowSettings := make(map[frame.Syndrome]uint, 1<<len(low))
	everySetting(l, low, frame.Syndrome{}, func(s frame.Syndrome, setting uint) { lowSettings[s] = setting })
	everySetting(l, high, l.Syndrome(base), func(s frame.Syndrome, setting uint) {
		if lowSetting, ok := lowSettings[s]; ok {
			f := slices.Clone(base)
			for j, i := range doubtful {
				f[i/8] ^= byte((setting<<len(low)|lowSetting)>>j&1) << (i % 8)
			}
			found = append(found, f)
		}
	})
	return found
}

// everySetting visits each way to flip some of the frame bits, in Gray order,
// with the checks that then fail.
func everySetting(l *frame.Layout, frameBits []int, s frame.Syndrome, visit func(failing frame.Syndrome, setting uint)) {
	for n := range uint(1) << len(frameBits) {
		if n > 0 {
			s = s.Xor(l.Column(frameBits[bits.TrailingZeros(n)]))
		}
		visit(s.And(l.CheckMask()), n^n>>1)
	}
}

const maxSplices = 1 << 13

// chunkSplice is in the manner of ECCR: it tries the combinations of the copies'
// unmarked chunks. The copies' vote is one more version of each chunk, and so
// stands in where every copy is marked.
func chunkSplice(l *frame.Layout, copies []repair.Copy) (found [][]byte) {
	voted := byteVote(copies)
	versions, splices := make([][][]byte, l.Chunks()), 1
	for k := range versions {
		from, to := l.Chunk(k)
		add := func(f []byte) {
			if !slices.ContainsFunc(versions[k], func(v []byte) bool { return bytes.Equal(v, f[from:to]) }) {
				versions[k] = append(versions[k], f[from:to])
			}
		}
		for _, c := range copies {
			if !c.Marks.Has(k) {
				add(c.Frame)
			}
		}
		if !l.Marks(voted).Has(k) || len(versions[k]) == 0 {
			add(voted)
		}
		splices = min(splices*len(versions[k]), maxSplices)
	}
	var f []byte
	for n := range splices {
		f = f[:0]
		for _, v := range versions {
			f, n = append(f, v[n%len(v)]...), n/len(v)
		}
		if l.Intact(f) {
			found = append(found, slices.Clone(f))
		}
	}
	return append(found, voted)
}
