package api

import "slices"

// ExplainedSessions is how many of a meter's last sessions, in the order of ByUse, Admin.Explain searches unless it is asked for one.
const ExplainedSessions = 3

// ByUse returns a meter's sessions, oldest first, but with a pending one that has had no reading before the one that is in use.
func (m *MeterInfo) ByUse() []*SessionInfo {
	all := slices.Clone(m.GetSessions())
	if n := len(all); n > 1 && all[n-1].State == SessionState_SESSION_STATE_PENDING && all[n-1].LastDay == 0 && all[n-1].Sends == Profile_PROFILE_UNSPECIFIED {
		all[n-2], all[n-1] = all[n-1], all[n-2]
	}
	return all
}
