package main

import (
	"context"
	"testing"

	"fernmoor.example/reweave/api"
)

// nodesInTurn answers with another node's view each time.
type nodesInTurn []view

func (n *nodesInTurn) GetStatus(context.Context, *api.StatusRequest) (*api.ClusterStatus, error) {
	status := (*n)[0].status
	*n = (*n)[1:]
	return status, nil
}

func TestAnErasureIsNotCompleteOnTheWordOfAnIsolatedNode(t *testing.T) {
	majority := viewOfFive("a", 1, 2, 4, 5)
	majority.status.Nodes[0].Alerts = []string{"Accepting loss overruled 2 of its replicas."}
	if _, err := checkNoCopyIsLeft(t.Context(), &nodesInTurn{viewOfFive("c", 3), majority}); err == nil {
		t.Error("node 1's copy went unnoticed")
	}
}
