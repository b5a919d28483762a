package main

import "math"

const states = 3

type vector = [states]float64

// A model is a hidden Markov chain along a frame's symbols, as in package infer.
type model struct {
	start, spoils vector
	next          [states]vector
}

// ratios returns how much likelier a symbol is in each state than by chance, without or with its proving bits.
func (m *model) ratios(s symbol, with int) vector {
	ratios := m.spoils
	for i := 0; i < states && !s.flipped[with]; i++ {
		ratios[i] += math.Ldexp(1-m.spoils[i], s.bits[with])
	}
	return ratios
}

// forward returns each state's chance at each symbol, given those so far, and the log of the ratio for all.
func (m *model) forward(symbols []symbol, with int) (chances []vector, logRatio float64) {
	before := m.start
	for _, s := range symbols {
		var now, after vector
		sum := 0.0
		for i, ratio := range m.ratios(s, with) {
			now[i] = before[i] * ratio
			sum += now[i]
		}
		for i := range states {
			now[i] /= sum
			for j := range states {
				after[j] += now[i] * m.next[i][j]
			}
		}
		chances, logRatio, before = append(chances, now), logRatio+math.Log2(sum), after
	}
	return chances, logRatio
}

func (m *model) evidence(symbols []symbol) float64 {
	_, all := m.forward(symbols, 1)
	_, others := m.forward(symbols, 0)
	return all - others
}

// fit is the Baum-Welch algorithm.
func fit(copies [][]symbol) *model {
	m := &model{start: vector{0.4, 0.3, 0.3}, spoils: vector{0.02, 0.5, 0.98}, next: [states]vector{{0.94, 0.03, 0.03}, {0.03, 0.94, 0.03}, {0.03, 0.03, 0.94}}}
	for range 60 {
		var counts model
		var visits vector
		for _, c := range copies {
			m.count(c, &counts, &visits)
		}
		for i := range states {
			counts.start[i], counts.spoils[i], counts.next[i] = counts.start[i]/float64(len(copies)), counts.spoils[i]/visits[i], normal(counts.next[i])
		}
		m = &counts
	}
	return m
}

func (m *model) count(symbols []symbol, counts *model, visits *vector) {
	chances, _ := m.forward(symbols, 1)
	later := vector{1, 1, 1}
	for k := len(symbols) - 1; k >= 0; k-- {
		ratios := m.ratios(symbols[k], 1)
		here := normal(vector{chances[k][0] * later[0], chances[k][1] * later[1], chances[k][2] * later[2]})
		var earlier vector
		sum := 0.0
		for i := range states {
			visits[i], counts.spoils[i] = visits[i]+here[i], counts.spoils[i]+here[i]*m.spoils[i]/ratios[i]
			if k == 0 {
				counts.start[i] += here[i]
				continue
			}
			for j := range states {
				earlier[i] += m.next[i][j] * ratios[j] * later[j]
			}
			sum += chances[k-1][i] * earlier[i]
		}
		for i := 0; i < states && k > 0; i++ {
			for j := range states {
				counts.next[i][j] += chances[k-1][i] * m.next[i][j] * ratios[j] * later[j] / sum
			}
		}
		later = normal(earlier)
	}
}

func normal(v vector) vector {
	sum := v[0] + v[1] + v[2]
	return vector{v[0] / sum, v[1] / sum, v[2] / sum}
}
