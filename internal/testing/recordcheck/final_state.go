package main

import (
	"encoding/json"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"marlowe.example/marrow/apitypes"
)

// checkFinalState runs after the last fault.
func checkFinalState() {
	modelMutex.Lock()
	keys := slices.Collect(maps.Keys(firstOutcomes))
	modelMutex.Unlock()
	var workers sync.WaitGroup
	for node := range firstColdHost {
		workers.Go(func() { checkHistoryOfNode(node, keys) })
	}
	workers.Wait()
	height := tipHeight.Load()
	if !waitUntil(30*time.Second, func() bool { return tipHeight.Load() > height+8 }) {
		reportViolation("final progress", nil, "finality stopped at height %d", tipHeight.Load())
	}
	deferCheck("final", 0, func() {
		runFinalChecks()
		for deferredHeight := range deferredChecks {
			if deferredHeight > tipHeight.Load()+8 {
				reportViolation("lost height", nil, "a response named height %d", deferredHeight)
			}
		}
	})
	// The audit reads every block that the observer has pruned through node 0.
	stopNode(observerInstance, syscall.SIGTERM)
	if _, err := runCommand(getMarrowPath(), "audit", getHome(observerInstance), "--node", formatURL(0)); err != nil {
		reportViolation("audit", nil, "%v", err)
	}
}

// checkHistoryOfNode requires complete history, and a receipt for a sample of keys, which are those of firstOutcomes.
func checkHistoryOfNode(node int, keys []string) {
	var status *apitypes.Status
	if !waitUntil(2*time.Minute, func() bool {
		status = getStatus(node)
		return status != nil && status.IsReady && status.IsHistoryComplete
	}) {
		reportViolation("incomplete history", nil, "node %d: %s", node, must(json.Marshal(status)))
	}
	for range 60 {
		pickRandom(readKinds)(node)
	}
	for range 200 {
		member, id, _ := strings.Cut(pickRandom(keys), " ")
		var e *exchange
		if !waitUntil(30*time.Second, func() bool {
			e = sendRequest(node, "/v1/members/"+member+"/outcome?id="+url.QueryEscape(id), nil, 0, 10*time.Second)
			return e.Status == 200
		}) {
			reportViolation("receipt not retrievable", e, "%s", e.Answer)
			return
		}
		if lookup := decodeAnswer[apitypes.Lookup](e); lookup != nil {
			checkLookup(e, member, time.Time{}, *lookup)
		}
	}
}
