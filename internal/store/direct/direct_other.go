//go:build !linux

package direct

const uncached = 0
