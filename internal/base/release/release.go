// Package release says which release a program is.
package release

import (
	"fmt"
	"runtime/debug"
	"sync"
)

// Number is in the source, since a build from an archive knows no tag. docs/releases.md lists them all.
const Number = "0.8"

// Version returns Number, with the commit if the program was built in a clone, as in 0.7+1a2b3c4d.
var Version = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.8s", Number, setting.Value)
			}
		}
	}
	return Number
})
