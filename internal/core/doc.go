// Package core holds no code. The packages under it make all of a node's
// decisions, with no clock, goroutine or I/O: they are given the time and what
// has happened, so the same calls give the same results.
package core
