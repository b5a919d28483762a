package meterlist

import (
	"strings"
	"unicode"
)

// Inert keeps a spreadsheet from running a name that someone chose as a formula. A name
// that is guarded so already gets one more mark, since a list's reader takes one off.
func Inert(name string) string {
	if needsGuard(name) {
		return "'" + name
	}
	return name
}

// unguarded undoes Inert.
func unguarded(cell string) string {
	if name, marked := strings.CutPrefix(cell, "'"); marked && needsGuard(name) {
		return name
	}
	return cell
}

func needsGuard(name string) bool {
	start := strings.TrimLeftFunc(strings.TrimLeft(name, "'"), unicode.IsSpace)
	return start != "" && strings.ContainsAny(start[:1], "=+-@")
}
