//go:build race

package simulation

// One thread runs a whole world, so the race detector has little to find, and is slow at it.
const usualSeeds = 2
