package api

import (
	"container/list"
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/node/limiter"
)

// Concurrent requests. Each route of a read has its own limit, so that it cannot starve another. All streams share one.
const (
	maxStatusRequests   = 256
	maxSubmissions      = 32768
	maxEvidenceRequests = 256
	maxPointReads       = 256
	maxListReads        = 32
	maxPageReads        = 16
	// maxBlockDownloads is low because a block can have 64 MiB.
	maxBlockDownloads = 2
	maxStreams        = 512
	// maxUploads counts the requests, other than submissions, whose bodies are arriving.
	maxUploads = 16384

	maxQueuedReads    = 1024
	maxReadQueueDelay = 2 * time.Second
	// heightWaitTimeout covers the delay between two nodes' finalization of one block.
	heightWaitTimeout = 500 * time.Millisecond
)

// policy says in which states a node serves a route, and within which limits.
type policy struct {
	// limiter, unless nil, is shared by the policy's routes. Otherwise each has maxRequests permits of its own.
	// Probes have neither, because no other request may displace them.
	limiter     *limiter.Limiter
	maxRequests int
	// class selects the worker that a handler holds.
	class readClass
	// needsNoWorker is set only for the constant work of probes, and for submissions, which the ingress bounds.
	needsNoWorker                       bool
	isServedInRecovery, isRefusedInHalt bool
	isStream                            bool
	// isServedAfterSync is set if the route needs only the first recovery query. The rest of
	// recovery protects the key, and can take several blocks.
	isServedAfterSync bool
	// servesProofsInRecovery is set if the route returns finalized data, which recovery cannot change.
	// Its handler must not report the absence of such data during recovery.
	servesProofsInRecovery bool
	// readsLatestState is set if an answer from a node that is behind would be outdated.
	readsLatestState bool
	// hasBulkBodies makes each POST request with at least minBulkReadBodyBytes a bulkRead.
	hasBulkBodies bool
	// checkPrefix, unless nil, can refuse a request by the first minBulkRequestBytes of its body.
	checkPrefix func(e *exchange, prefix []byte) error
	// paceAnswer, unless nil, gets the answer to a body of sizeBytes before it is written, and may block.
	paceAnswer func(ctx context.Context, attempt submissionAttempt, sizeBytes int64, response any, err error)
	// maxBodyBytes replaces maxBodyBytesPerPolicy if it is larger.
	maxBodyBytes int64
	// smallBodyBytes replaces maxUnchargedBytes if it is larger.
	smallBodyBytes int64
	// bodyBytes and bodyCount describe the large bodies of the requests in progress.
	bodyBytes, bodyCount atomic.Int64
	// chargedBodies is the stallMonitor's index of those that are arriving.
	chargedBodies list.List
}

type policies struct {
	probe, scrape, status, submit, evidence, pointRead, pageRead, download, stream *policy
	latestPoint, latestList, latestPage, statement, proofRead, upload              *policy
}

func (s *Server) newPolicies() policies {
	streams := limiter.New("streams", maxStreams, 0, 0)
	p := policies{
		probe:       &policy{needsNoWorker: true, isServedInRecovery: true},
		scrape:      &policy{maxRequests: maxConcurrentScrapes, isServedInRecovery: true},
		status:      &policy{maxRequests: maxStatusRequests, isServedInRecovery: true},
		evidence:    &policy{limiter: limiter.New("evidence requests", maxEvidenceRequests, 0, 0), isServedInRecovery: true},
		upload:      &policy{limiter: limiter.New("uploads", maxUploads, 0, 0)},
		stream:      &policy{limiter: streams, isStream: true},
		statement:   &policy{limiter: streams, isStream: true, readsLatestState: true},
		pointRead:   &policy{maxRequests: maxPointReads},
		proofRead:   &policy{maxRequests: maxPointReads, servesProofsInRecovery: true, hasBulkBodies: true},
		latestPoint: &policy{maxRequests: maxPointReads, readsLatestState: true},
		latestList:  &policy{maxRequests: maxListReads, readsLatestState: true, hasBulkBodies: true},
		pageRead:    &policy{maxRequests: maxPageReads, class: bulkRead},
		latestPage:  &policy{maxRequests: maxPageReads, class: bulkRead, readsLatestState: true},
		download:    &policy{maxRequests: maxBlockDownloads, class: bulkRead},
		submit: &policy{
			limiter: limiter.New("submissions", maxSubmissions, 0, 0), needsNoWorker: true,
			isServedAfterSync: true, isRefusedInHalt: true, checkPrefix: s.checkCapacity,
		},
	}
	p.submit.maxBodyBytes = int64(s.config.Ingress.GetCapacityFactor()) * maxBodyBytesPerPolicy
	p.submit.paceAnswer = newRefusalPacer(s.config.Genesis.SlotDuration()).paceAnswer
	return p
}

// routeBudget is what one route may use. Its permits bound its memory, and its workers its CPU time.
type routeBudget struct {
	policy *policy
	// bulkPermits are for the bodies of policy.hasBulkBodies, which then cannot displace the route's small requests.
	permits, bulkPermits *limiter.Limiter
	workers              workerSet
}

func (s *Server) newRouteBudget(r route) *routeBudget {
	budget := &routeBudget{policy: r.policy, permits: r.policy.limiter, workers: newWorkerSet(s.readWorkers.coreCount)}
	if r.policy.maxRequests > 0 {
		budget.permits = limiter.New("requests to "+r.path, r.policy.maxRequests, maxQueuedReads, maxReadQueueDelay)
	}
	if r.policy.hasBulkBodies {
		budget.bulkPermits = limiter.New("large requests to "+r.path, maxListReads, maxQueuedReads, maxReadQueueDelay)
	}
	return budget
}

// enterBudget gives r a permit and a worker of its route. Every handler runs after it, and a POST request has its body by then.
func (s *Server) enterBudget(r *http.Request, bodyBytes int) error {
	budget := getExchange(r).budget
	permits, class := budget.permits, budget.policy.class
	if budget.policy.hasBulkBodies && bodyBytes >= minBulkReadBodyBytes {
		permits, class = budget.bulkPermits, bulkRead
	}
	if err := s.replacePermit(r, permits); err != nil || budget.policy.needsNoWorker {
		return err
	}
	return s.replaceWorker(r.Context(), class)
}

// serveWithBudget calls serve if the node's state and the route's budget allow it.
func (s *Server) serveWithBudget(budget *routeBudget, w http.ResponseWriter, r *http.Request, serve func()) {
	p, e := budget.policy, getExchange(r)
	e.budget = budget
	w.Header()[apitypes.GenesisHashHeader] = s.genesisHashValues
	err := checkParameters(p, r)
	if err == nil && !p.isServedInRecovery {
		err = s.checkClientVersion(r)
	}
	if err == nil {
		err = s.checkState(p, r)
	}
	if p == s.policies.download {
		e.maxBytesWithoutPermit = min(maxUnsentResponseBytes, s.access.MaxMemoryBytes/4)
	}
	defer e.releasePermit()
	defer e.flushStream()
	defer e.releaseWorker()
	if err == nil && r.Method == http.MethodPost && p != s.policies.submit {
		// servePost takes the route's scarce permit once it has the body.
		err = s.replacePermit(r, s.policies.upload.limiter)
	} else if err == nil {
		err = s.enterBudget(r, 0)
	}
	if err != nil {
		if p == s.policies.submit {
			s.refusals.recordError(s.config.Now, err)
		}
		s.writeProblem(w, err)
		return
	}
	serve()
}

// replacePermit gives r a permit of permits, and then releases the one that it has held.
func (f *Front) replacePermit(r *http.Request, permits *limiter.Limiter) error {
	e := getExchange(r)
	if e.limiter == permits {
		return nil
	}
	if err := f.acquirePermit(r.Context(), permits); err != nil {
		return err
	}
	e.releasePermit()
	e.limiter = permits
	return nil
}

func (e *exchange) releasePermit() {
	if e.limiter != nil {
		e.limiter.Release()
		e.limiter = nil
	}
}

// acquirePermit takes the permit of a stalled request if none is free.
func (f *Front) acquirePermit(ctx context.Context, permits *limiter.Limiter) error {
	if permits.TryAcquire() {
		return nil
	}
	if f.stalls.abortStalled(permits) {
		return permits.AcquireWithin(ctx, maxReadQueueDelay)
	}
	// A holder that is not stalled yet may be before the queue's delay ends.
	defer time.AfterFunc(stallTimeout, func() { f.stalls.abortStalled(permits) }).Stop()
	return permits.Acquire(ctx)
}

func (s *Server) checkState(p *policy, r *http.Request) error {
	status := s.config.Node.GetStatus()
	if status.State == apitypes.StateRecovering && status.HasSynced && p.isServedAfterSync {
		status.State = apitypes.StateObserver
	}
	allowsStale := r.Header.Get(apitypes.AllowStaleHeader) == "true"
	isStaleRead := allowsStale && p != s.policies.submit && p != s.policies.stream && s.isSyncStalled(&status)
	isRefused := (s.isRecovering(&status) && !p.isServedInRecovery && !p.servesProofsInRecovery && !isStaleRead) ||
		(status.State == apitypes.StateHalted && p.isRefusedInHalt)
	if isRefused || r.Header.Get(apitypes.RequireReadyHeader) == "true" {
		if err := s.checkReadiness(&status); err != nil {
			return err
		}
	}
	if p.readsLatestState && !allowsStale && s.isBehind(&status) {
		return s.newOutdatedProblem()
	}
	text := r.Header.Get(apitypes.MinHeightHeader)
	if text == "" || p.isServedInRecovery {
		return nil
	}
	minHeight, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return apitypes.NewProblem(apitypes.CodeInvalidRequest, "header %s is %.32q, expected a height", apitypes.MinHeightHeader, text)
	}
	return s.waitForHeight(r.Context(), minHeight)
}

// waitForHeight waits briefly until the block at height is readable. It holds no worker meanwhile.
func (s *Server) waitForHeight(ctx context.Context, height uint64) error {
	if height <= s.config.History.PeekCoverage().Height {
		return nil
	}
	e := getContextExchange(ctx)
	hasWorker := e.endLease != nil
	e.releaseWorker()
	waitCtx, cancel := context.WithTimeout(ctx, heightWaitTimeout)
	defer cancel()
	if s.config.History.WaitForHeight(waitCtx, height) != nil {
		return newBehindProblem(height)
	} else if hasWorker {
		return s.replaceWorker(ctx, e.class)
	}
	return nil
}

func newBehindProblem(height uint64) error {
	return apitypes.NewProblem(apitypes.CodeNotReady, "the node has not finalized height %d yet", height)
}
