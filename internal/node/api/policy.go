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

// Concurrent requests of each policy. Each has its own limit, so that one kind cannot starve another.
const (
	maxStatusRequests   = 256
	maxSubmissions      = 32768
	maxEvidenceRequests = 256
	maxPointReads       = 256
	maxPageReads        = 32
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

// policy says in which states a node serves a route, and how many requests at once.
type policy struct {
	// limiter is nil for probes, which no other request may displace.
	limiter                             *limiter.Limiter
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
	// needsWorker is set if a response can take many milliseconds of CPU time.
	needsWorker bool
	// hasBulkBodies is needsWorker for the POST requests with at least minBulkReadBodyBytes.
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
	probe, scrape, status, submit, evidence, pointRead, pageRead, entryRead, download, stream *policy
	latestPoint, latestPage, latestEntries, statement                                         *policy
	proofRead, upload                                                                         *policy
}

// newLatestStatePolicy returns a policy that shares the limit of read.
func newLatestStatePolicy(read *policy) *policy {
	return &policy{limiter: read.limiter, isStream: read.isStream, needsWorker: read.needsWorker, readsLatestState: true}
}

func (s *Server) newPolicies() policies {
	newReadPolicy := func(name string, limit int) *policy {
		return &policy{limiter: limiter.New(name, limit, maxQueuedReads, maxReadQueueDelay)}
	}
	p := policies{
		scrape:    &policy{limiter: newReadPolicy("scrapes", maxConcurrentScrapes).limiter, isServedInRecovery: true},
		probe:     &policy{isServedInRecovery: true},
		status:    &policy{limiter: newReadPolicy("status requests", maxStatusRequests).limiter, isServedInRecovery: true},
		evidence:  &policy{limiter: limiter.New("evidence requests", maxEvidenceRequests, 0, 0), isServedInRecovery: true},
		submit:    &policy{limiter: limiter.New("submissions", maxSubmissions, 0, 0), isServedAfterSync: true, isRefusedInHalt: true, checkPrefix: s.checkCapacity},
		upload:    &policy{limiter: limiter.New("uploads", maxUploads, 0, 0)},
		stream:    &policy{limiter: limiter.New("streams", maxStreams, 0, 0), isStream: true},
		pointRead: newReadPolicy("reads", maxPointReads),
		pageRead:  newReadPolicy("bulk reads", maxPageReads),
		entryRead: &policy{limiter: newReadPolicy("entry pages", maxPageReads).limiter, needsWorker: true},
		download:  newReadPolicy("block downloads", maxBlockDownloads),
	}
	p.submit.maxBodyBytes = int64(s.config.Ingress.GetCapacityFactor()) * maxBodyBytesPerPolicy
	p.submit.paceAnswer = newRefusalPacer(s.config.Genesis.SlotDuration()).paceAnswer
	p.proofRead = &policy{limiter: p.pointRead.limiter, servesProofsInRecovery: true, hasBulkBodies: true}
	p.latestPoint, p.latestPage = newLatestStatePolicy(p.pointRead), newLatestStatePolicy(p.pageRead)
	p.latestEntries, p.statement = newLatestStatePolicy(p.entryRead), newLatestStatePolicy(p.stream)
	p.latestPage.hasBulkBodies = true
	return p
}

// serveWithPolicy calls serve if the node's state and the policy's limit allow it.
func (s *Server) serveWithPolicy(p *policy, w http.ResponseWriter, r *http.Request, serve func()) {
	w.Header()[apitypes.GenesisHashHeader] = s.genesisHashValues
	err := checkParameters(p, r)
	if err == nil && !p.isServedInRecovery {
		err = s.checkClientVersion(r)
	}
	if err == nil {
		err = s.checkState(p, r)
	}
	e, permits := getExchange(r), p.limiter
	if r.Method == http.MethodPost && p != s.policies.submit {
		// servePost takes the route's scarce permit once it has the body.
		permits = s.policies.upload.limiter
	}
	if p == s.policies.download {
		e.maxBytesWithoutPermit = min(maxUnsentResponseBytes, s.access.MaxMemoryBytes/4)
	}
	defer e.releasePermit()
	defer e.flushStream()
	if err == nil {
		err = s.replacePermit(r, permits)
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

// waitForHeight waits briefly until the block at height is readable.
func (s *Server) waitForHeight(ctx context.Context, height uint64) error {
	if height <= s.config.History.PeekCoverage().Height {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, heightWaitTimeout)
	defer cancel()
	if s.config.History.WaitForHeight(ctx, height) != nil {
		return newBehindProblem(height)
	}
	return nil
}

func newBehindProblem(height uint64) error {
	return apitypes.NewProblem(apitypes.CodeNotReady, "the node has not finalized height %d yet", height)
}
