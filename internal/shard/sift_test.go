package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/derived"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
)

// newCrowd has eight meters at one address, whose last reading had the counter 100. Its search takes no faint copy.
func newCrowd(t *testing.T) (*rig, []meter) {
	r, crowd := newRig(t), make([]meter, 8)
	for i := range crowd {
		crowd[i] = newMeter(uint64(i+1), frame.Lean, 0)
		crowd[i].session.Addr, crowd[i].DevAddr = 0x26000001, 0x26000001
		r.put(crowd[i])
		r.offer(r.heard(crowd[i], 100, 0))
	}
	r.leader.Models, r.leader.Pace = steadyModels(), func() leader.Pace { return leader.Pace{Probing: true} }
	r.leader.Noise = func(heard record.Report, l *frame.Layout) bool {
		return l.Addr(heard.Frame()).Prefix() != frame.DevAddr(0x26000000).Prefix()
	}
	return r, crowd
}

// garbledFrom has noise in place of a copy's tail, and no meter's prefix.
func garbledFrom(at int, report *api.Report) *api.Report {
	last := report.Frame[len(report.Frame)-1]
	_, _ = rand.NewChaCha8([32]byte{byte(at)}).Read(report.Frame[at:])
	report.Frame[len(report.Frame)-1] = ^last
	return report
}

func TestOnlyTheMeterThatACopyIsLikeGoesToTheSearch(t *testing.T) {
	for sender := range 8 {
		r, crowd := newCrowd(t)
		r.offer(garbledFrom(30, r.heard(crowd[sender], 101+uint32(sender%3), 0)))
		if len(r.searches) != 1 || r.lobbied() > 0 || len(r.searches[0].Senders) != 1 || r.searches[0].Senders[0].AppKey != crowd[sender].session.AppSKey {
			t.Errorf("for meter %d the searches are %+v", sender, r.searches)
		}
	}
}

func TestACopyThatIsLikeNoMeterGoesToTheLobbyOnlyIfItAlsoLacksThePrefix(t *testing.T) {
	r, crowd := newCrowd(t)
	if r.offer(garbledFrom(4, r.heard(crowd[0], 101, 0))); len(r.searches) > 0 || r.lobbied() != 1 {
		t.Fatalf("the searches for noise are %+v", r.searches)
	}
	// This one has missed more readings than the sift allows for. It takes the other along.
	r.searches = nil
	if r.offer(damaged(r.heard(crowd[0], 120, 0))); r.lobbied() > 0 || len(r.searches) != 2 || len(r.searches[0].Senders) != len(crowd) {
		t.Fatalf("the searches are %+v", r.searches)
	}
	r.searches = nil
	if r.offer(garbledFrom(5, r.heard(crowd[0], 101, 0))); r.lobbied() > 0 || len(r.searches) != 1 {
		t.Errorf("beside a better copy, the searches are %+v", r.searches)
	}
}

func TestAMeterWithNoModelPassesTheSift(t *testing.T) {
	r, _ := newCrowd(t)
	other := newMeter(9, frame.Lean, 0)
	other.session.Addr, other.DevAddr, other.Type = 0x26000001, 0x26000001, new("unheard of")
	r.put(other)
	r.offer(r.heard(other, 0, 0))
	if r.offer(garbledFrom(4, r.heard(other, 1, 0))); r.lobbied() > 0 || len(r.searches) != 1 {
		t.Errorf("the searches are %+v", r.searches)
	}
}

func TestTheSiftFollowsABacklog(t *testing.T) {
	r, crowd := newCrowd(t)
	m := crowd[5]
	derived.Of(r.state).SetLearner(new(lessonList))
	r.offer(r.heard(m, 120, 0))
	r.offer(r.heard(m, 101, 0))
	r.wait(time.Second)
	if r.offer(garbledFrom(30, r.heard(m, 102, 0))); r.lobbied() > 0 || len(r.searches) != 1 || len(r.searches[0].Senders) != 1 {
		t.Errorf("the searches are %+v", r.searches)
	}
}

func TestACopyThatIsReferredIsSearchedOnlyIfThatBringsNothing(t *testing.T) {
	for _, answered := range []bool{false, true} {
		r, crowd := newCrowd(t)
		r.lookUpGives = leader.Referred
		sent := r.heard(crowd[0], 120, 0) // which the sift does not allow for
		r.offer(damaged(r.heard(crowd[0], 120, 0)))
		if r.wait(timing.SiblingsCome / 2); len(r.searches) > 0 {
			t.Fatalf("before any answer, the searches are %+v", r.searches)
		}
		if answered {
			r.offer(sent)
		}
		r.wait(timing.SiblingsCome)
		if searched := len(r.searches) == 1 && len(r.searches[0].Senders) == len(crowd); searched == answered || r.leader.InLobby() > 0 {
			t.Errorf("answered %t: the searches are %+v, and %d copies wait", answered, r.searches, r.leader.InLobby())
		}
	}
}

func TestAPressedLeaderWaitsLongerForAReferralsAnswer(t *testing.T) {
	r, crowd := newCrowd(t)
	r.lookUpGives, r.leader.Pace = leader.Claimed, func() leader.Pace { return leader.Pace{Choosy: true} }
	r.offer(damaged(r.heard(crowd[0], 120, 0)))
	for waited := timing.SiblingsCome; waited < timing.Hold/2; waited += timing.SiblingsCome {
		if r.wait(timing.SiblingsCome); (len(r.searches) == 1) != (waited > timing.Hold/3) {
			t.Errorf("after %v it has had %d searches", waited, len(r.searches))
		}
	}
}

func TestACopyThatOtherNodesLookUpWaitsLongerForItsAnswer(t *testing.T) {
	r, crowd := newCrowd(t)
	r.lookUpGives = leader.Advertised
	r.offer(damaged(r.heard(crowd[0], 120, 0)))
	for waited := timing.SiblingsCome; waited < timing.Hold/2; waited += timing.SiblingsCome {
		if r.wait(timing.SiblingsCome); (len(r.searches) == 1) != (waited > timing.Hold/3) {
			t.Errorf("after %v it has had %d searches", waited, len(r.searches))
		}
	}
}
