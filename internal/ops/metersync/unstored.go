package metersync

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

// unstored keeps the joins that wait for the cluster in a file, since their server forgets a session at its device's next join.
// A join is any answer with a session, since a round finds those that were not announced.
// The file exists only while some have waited for a second, and may also have earlier ones, which are harmless to put again.
// Each line is the base64 of a savedJoin in JSON, sealed with AES-GCM. Its key comes from the API key, which can read those sessions anyway.
type unstored struct {
	path string
	seal cipher.AEAD

	mu sync.Mutex
	// Joins are numbered in the order of the backlog. Those below stored are in the cluster, and unsaved has the last of those below added.
	added, stored int
	unsaved       []savedJoin

	// Only one goroutine uses these. The file's first size bytes have the joins up to saved.
	saved int
	size  int64
}

type savedJoin struct {
	At                  time.Time
	Application, Device string
	Sessions            []byte // an api.PutMetersRequest
	OfRound             bool   `json:",omitempty"`
}

// savedFor is under the three days for which a cluster remembers a removal, so that no saved join brings an erased meter back.
const savedFor = 48 * time.Hour

func newUnstored(b *Bookmark, apiKey string) (*unstored, error) {
	key, err := hkdf.Key(sha256.New, []byte(apiKey), nil, "reweave sync: unstored joins", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	seal, err := cipher.NewGCMWithRandomNonce(block)
	return &unstored{path: b.path + ".joins", seal: seal}, err
}

func isJoin(a answer) bool { return len(a.sessions) > 0 }

// add takes each answer as it is queued.
func (u *unstored) add(a answer) {
	if !isJoin(a) {
		return
	}
	sessions, _ := proto.Marshal(&api.PutMetersRequest{Meters: a.sessions}) // the cluster would refuse what that does
	u.mu.Lock()
	defer u.mu.Unlock()
	u.added, u.unsaved = u.added+1, append(u.unsaved, savedJoin{time.Now(), a.device.Application, a.device.ID, sessions, a.errand.by == byRound})
}

// drop takes the number of joins that the cluster has just got.
func (u *unstored) drop(joins int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.stored += joins
	u.unsaved = u.unsaved[max(0, len(u.unsaved)-(u.added-u.stored)):]
}

// keep saves the joins that have waited for a second, until ctx ends.
func (u *unstored) keep(ctx context.Context, failed func(error)) error {
	for ctx.Err() == nil {
		sleep(ctx, time.Second)
		if err := u.save(time.Now().Add(-time.Second)); err != nil {
			failed(err)
		}
	}
	return ctx.Err()
}

// save appends all that the file lacks, if the first of them came before some time. It deletes a file whose joins are all stored.
func (u *unstored) save(before time.Time) error {
	u.mu.Lock()
	added, stored, joins := u.added, u.stored, u.unsaved
	u.mu.Unlock()
	if u.size > 0 && stored >= u.saved {
		if err := os.Remove(u.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		u.size = 0
	}
	if len(joins) == 0 || joins[0].At.After(before) {
		return nil
	}
	var lines []byte
	for _, join := range joins {
		text, _ := json.Marshal(join)
		lines = append(base64.StdEncoding.AppendEncode(lines, u.seal.Seal(nil, nil, text, nil)), '\n')
	}
	file, err := os.OpenFile(u.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(lines, u.size) // over any line that a crash or a full disk has torn
	if err := errors.Join(err, file.Truncate(u.size+int64(len(lines))), file.Sync(), file.Close()); err != nil {
		return err
	}
	u.saved, u.size = added, u.size+int64(len(lines))
	u.mu.Lock()
	defer u.mu.Unlock()
	u.unsaved = u.unsaved[max(0, len(u.unsaved)-(u.added-added)):]
	return nil
}

// load returns the answers that the last run has left, and counts them as added. It must come first.
// A round's go to an errand of that kind, which compares them for namesakes.
func (u *unstored) load(announced, ofRound *errand, log *slog.Logger) (answers []answer, _ error) {
	text, err := os.ReadFile(u.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	var unreadable, old int
	for line := range bytes.Lines(text) {
		switch join, sessions, err := u.open(line); {
		case err != nil:
			unreadable++
		case time.Since(join.At) > savedFor:
			old++
		default:
			e := announced
			if join.OfRound {
				e = ofRound
			}
			answers = append(answers, answer{errand: e, device: Device{Application: join.Application, ID: join.Device}, eui: sessions[0].DevEui, sessions: sessions, saved: true})
		}
	}
	answers = perhapsUnstored(answers, mostUnstored)
	u.added, u.saved, u.size = len(answers), len(answers), int64(len(text))
	log.Info("storing the joins that waited for the cluster when sync last stopped", "joins", len(answers), "too_old", old)
	if unreadable > 0 {
		aside := fmt.Sprintf("%s.%x", u.path, sha256.Sum256(text))[:len(u.path)+9]
		log.Error("some saved joins are damaged, or need the API key of their time: to store them, stop sync, rename this copy, and start it with that key", "joins", unreadable, "copy", aside, "name", u.path)
		err = os.WriteFile(aside, text, 0o600)
	}
	return answers, err
}

// perhapsUnstored leaves out those that must have been stored, since that happens in order, and each errand holds only so many.
func perhapsUnstored(answers []answer, mostOfErrand int) []answer {
	later := map[*errand]int{}
	for i, a := range slices.Backward(answers) {
		if later[a.errand]++; later[a.errand] > mostOfErrand {
			return answers[i+1:]
		}
	}
	return answers
}

func (u *unstored) open(line []byte) (join savedJoin, _ []*api.Meter, err error) {
	var request api.PutMetersRequest
	if line, err = base64.StdEncoding.AppendDecode(nil, line); err == nil {
		line, err = u.seal.Open(nil, nil, line, nil)
	}
	if err == nil {
		err = errors.Join(json.Unmarshal(line, &join), proto.Unmarshal(join.Sessions, &request))
	}
	if err == nil && len(request.Meters) == 0 {
		err = errors.New("it has no session")
	}
	return join, request.Meters, err
}

// resumeJoins queues those that the last run has left, ahead of every answer of this one.
func (s *Syncer) resumeJoins(ctx context.Context) (*unstored, error) {
	u, err := newUnstored(s.Bookmark, s.APIKey)
	if err != nil {
		return nil, err
	}
	answers, err := u.load(s.joins, newErrand(byRound, nil), s.Log)
	if err != nil {
		return nil, fmt.Errorf("reading the joins that wait for the cluster: %w", err)
	}
	for _, a := range answers {
		if err := a.errand.admit(ctx, 1); err != nil {
			return nil, err
		}
	}
	s.backlog.resume(answers)
	asked := map[deviceName]bool{}
	for _, a := range answers {
		// A later session that they displace must not wait for the round, since another restart would forget their order.
		// The round goes on from its own devices anyway, and only it can tell namesakes.
		if name := nameOf(a.device); s.following && a.errand == s.joins && !asked[name] {
			asked[name] = true
			s.noteEvent(a.device)
		}
	}
	return u, nil
}
