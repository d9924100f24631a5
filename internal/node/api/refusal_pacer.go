package api

import (
	"context"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/retrybudget"
)

// The unit of cost is the refusal of a small request. Reading bytesPerRefusal costs as much.
const (
	bytesPerRefusal      = 32 << 10
	refusalBurst         = 2048
	minRefusalsPerSecond = 100
	// refusalsPerAdmission exceeds 1, so that the retries of a backlog can fill the node.
	refusalsPerAdmission = 1.25
	maxDelayedRefusals   = 8192
	maxRefusalDelay      = 10 * time.Second
)

// First attempts have these limits instead, which a tenfold overload does not reach. They bound
// a client whose retries the node cannot recognize.
const (
	firstRefusalBurst         = 1 << 16
	minFirstRefusalsPerSecond = 1000
	firstRefusalsPerAdmission = 12
)

// refusalPacer delays the refusals that exceed the admissions plus a floor. A client
// retries only after its answer, so this bounds the retries of one that ignores Retry-After.
type refusalPacer struct{ retries, firstAttempts *retrybudget.Budget }

func newRefusalPacer(slot time.Duration) refusalPacer {
	newBudget := func(burst, floorPerSecond float64) *retrybudget.Budget {
		return retrybudget.New(retrybudget.Config{
			Burst: burst, FloorPerSecond: floorPerSecond, RecoveryPeriod: 2 * slot, MaxWaiters: maxDelayedRefusals,
		})
	}
	return refusalPacer{
		retries:       newBudget(refusalBurst, minRefusalsPerSecond),
		firstAttempts: newBudget(firstRefusalBurst, minFirstRefusalsPerSecond),
	}
}

// paceAnswer runs before the answer to a submission of sizeBytes is written.
func (p refusalPacer) paceAnswer(
	ctx context.Context, attempt submissionAttempt, sizeBytes int64, response any, err error,
) {
	cost, code := 1+float64(sizeBytes)/bytesPerRefusal, apitypes.GetCode(err)
	attempt.refusal.SetPresent(code == apitypes.CodeOverloaded)
	if code == apitypes.CodeOverloaded || code == apitypes.CodeHistoryIncomplete {
		ctx, cancel := context.WithTimeout(ctx, maxRefusalDelay)
		defer cancel()
		if attempt.isRetry {
			p.retries.Wait(ctx, cost)
		} else {
			p.retries.Charge(cost)
			p.firstAttempts.Wait(ctx, cost)
		}
	} else if submitted, isSubmitted := response.(*apitypes.SubmitResponse); isSubmitted {
		admittedCost := cost * (1 - float64(countOverloaded(submitted))/float64(len(submitted.Results)))
		p.retries.RecordSuccess(refusalsPerAdmission * admittedCost)
		p.firstAttempts.RecordSuccess(firstRefusalsPerAdmission * admittedCost)
	}
}

func countOverloaded(response *apitypes.SubmitResponse) (count int) {
	for index := range response.Results {
		if problem := response.Results[index].Error; problem != nil && problem.Code == apitypes.CodeOverloaded {
			count++
		}
	}
	return count
}
