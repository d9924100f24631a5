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

// refusalPacer delays the refusals that exceed the admissions plus a floor. A client
// retries only after its answer, so this bounds the retries of one that ignores Retry-After.
type refusalPacer struct{ budget *retrybudget.Budget }

func newRefusalPacer(slot time.Duration) refusalPacer {
	return refusalPacer{retrybudget.New(retrybudget.Config{
		Burst: refusalBurst, FloorPerSecond: minRefusalsPerSecond,
		RecoveryPeriod: 2 * slot, MaxWaiters: maxDelayedRefusals,
	})}
}

// paceAnswer runs before the answer to a submission of sizeBytes is written.
func (p refusalPacer) paceAnswer(ctx context.Context, sizeBytes int64, response any, err error) {
	cost := 1 + float64(sizeBytes)/bytesPerRefusal
	if apitypes.GetCode(err) == apitypes.CodeOverloaded {
		ctx, cancel := context.WithTimeout(ctx, maxRefusalDelay)
		defer cancel()
		p.budget.Wait(ctx, cost)
	} else if submitted, isSubmitted := response.(*apitypes.SubmitResponse); isSubmitted {
		admittedRatio := 1 - float64(countOverloaded(submitted))/float64(len(submitted.Results))
		p.budget.RecordSuccess(refusalsPerAdmission * cost * admittedRatio)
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
