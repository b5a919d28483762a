package api

import "strings"

// TypeOf returns the type of the meter that sent the batch's reading i, or "" if none is known.
// Only a stream that asked for types has them.
func (b *ReadingBatch) TypeOf(i int) string {
	if i >= len(b.Types) {
		return ""
	}
	return b.Types[i]
}

// Name returns the profile as users write it, such as "lean".
func (p Profile) Name() string { return profileNames[p] }

var profileNames = func() map[Profile]string {
	names := map[Profile]string{}
	for number, name := range Profile_name {
		names[Profile(number)] = strings.ToLower(strings.TrimPrefix(name, "PROFILE_"))
	}
	return names
}()

// IsMetered reports whether a reading has anything of its meter's own to bill from, unlike MAC commands or a frame that a relay passes on.
func (r *Reading) IsMetered() bool { return !r.Erased && !r.Relayed && r.GetFport() > 0 }
