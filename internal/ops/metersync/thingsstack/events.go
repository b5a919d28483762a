package thingsstack

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"fernmoor.example/reweave/internal/ops/metersync"
)

// eventNames are of a join whose keys both registries have, and of changes by an operator.
var eventNames = []string{"as.up.join.forward", "end_device.update", "ns.end_device.create", "ns.end_device.update", "as.end_device.create", "as.end_device.update"}

// tail asks for recent events, if the server stores them. It also sizes the
// server's queue for the stream, which otherwise drops events beyond 8.
const tail = 1024

func (s *Server) openEvents(ctx context.Context, applications ...string) (io.ReadCloser, error) {
	var entities []any
	for _, application := range applications {
		entities = append(entities, map[string]any{"application_ids": map[string]string{"application_id": application}})
	}
	request, err := json.Marshal(map[string]any{"identifiers": entities, "names": eventNames, "tail": tail})
	if err != nil {
		return nil, err
	}
	return s.send(ctx, http.MethodPost, s.cluster.JoinPath("events"), bytes.NewReader(request))
}

// notRefused tries each application alone, since the server refuses a whole stream for one.
func (s *Server) notRefused(ctx context.Context, applications []string) (allowed []string, leftOut error) {
	for _, application := range applications {
		stream, err := s.openEvents(ctx, application)
		if errors.Is(err, metersync.ErrRefused) {
			leftOut = errors.Join(leftOut, fmt.Errorf("the events of application %q: %w", application, err))
			continue
		}
		if allowed = append(allowed, application); err == nil {
			stream.Close()
		}
	}
	return allowed, leftOut
}

// Watch implements metersync.Server.
func (s *Server) Watch(ctx context.Context, applications []string, ready func(leftOut error), changed func(metersync.Device)) error {
	var leftOut error
	stream, err := s.openEvents(ctx, applications...)
	if errors.Is(err, metersync.ErrRefused) && len(applications) > 1 {
		if applications, leftOut = s.notRefused(ctx, applications); len(applications) > 0 {
			stream, err = s.openEvents(ctx, applications...)
		}
	}
	if err != nil {
		return err
	}
	defer stream.Close()
	ready(leftOut)
	limited := &io.LimitedReader{R: stream}
	for events := jsontext.NewDecoder(limited); ; {
		var message struct {
			Error struct {
				Message string `json:"message"`
			} `json:"error"`
			Event struct {
				Entities []struct {
					Device identifiers `json:"device_ids"`
				} `json:"identifiers"`
			} `json:"result"`
		}
		limited.N = mostAnswerBytes
		if json.UnmarshalDecode(events, &message) != nil { // whose error may quote a key
			return errors.New("the stream of events broke off")
		}
		if message.Error.Message != "" {
			return fmt.Errorf("the stream of events ended: %.200q", message.Error.Message)
		}
		for _, entity := range message.Event.Entities {
			if entity.Device.DeviceID != "" {
				changed(metersync.Device{Application: entity.Device.Application.ID, ID: entity.Device.DeviceID})
			}
		}
	}
}
