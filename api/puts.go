package api

import "maps"

// Add adds the counts and lists of another call's response, which may be nil.
func (r *PutMetersResponse) Add(more *PutMetersResponse) {
	if more == nil {
		return
	}
	r.Added += more.Added
	r.Rekeyed += more.Rekeyed
	r.Known += more.Known
	r.PerhapsNew += more.PerhapsNew
	r.Superseded += more.Superseded
	r.Pending += more.Pending
	r.AppKeysChanged += more.AppKeysChanged
	r.Conflicts = append(r.Conflicts, more.Conflicts...)
	r.MixedKeys = append(r.MixedKeys, more.MixedKeys...)
	r.SupersededDevEuis = append(r.SupersededDevEuis, more.SupersededDevEuis...)
	r.RemovedDevEuis = append(r.RemovedDevEuis, more.RemovedDevEuis...)
	if r.LastErasures == nil {
		r.LastErasures = maps.Clone(more.LastErasures)
	} else {
		maps.Copy(r.LastErasures, more.LastErasures)
	}
	r.SharedFlagDevEuis = append(r.SharedFlagDevEuis, more.SharedFlagDevEuis...)
	r.OldKeyDevEuis = append(r.OldKeyDevEuis, more.OldKeyDevEuis...)
	r.StillClosedDevEuis = append(r.StillClosedDevEuis, more.StillClosedDevEuis...)
}
